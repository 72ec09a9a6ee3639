package simulator

import (
	"context"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// maxOffenseHeights is the number of heights within which an offense commits.
const maxOffenseHeights = 20

// offenseAudit holds the height at which each offense was committed.
type offenseAudit struct {
	commitHeights map[types.Offense]types.Height
	// shown holds the uncommitted offenses whose two statements have reached an honest node on timely links.
	shown []shownOffense
}

type shownOffense struct {
	types.Offense
	shownHeight types.Height
}

func newOffenseAudit() offenseAudit {
	return offenseAudit{commitHeights: map[types.Offense]types.Height{}}
}

// checkAccusation is the promise that evidence names only faulty validators, and that a fork is
// reported only if one is possible.
func (c *cluster) checkAccusation(accuser *node, offense types.Offense) {
	if evidence.IsForkReport(offense) {
		if !c.canFork() {
			c.fail("%v reported a fork of class %s at height %d with under a third faulty", accuser, offense.Class, offense.Height)
		}
	} else if !slices.ContainsFunc(c.faultyKeys.getKeys(), func(key modelscheme.Key) bool { return key.GetPublicKey() == offense.Validator }) {
		c.fail("%v named the honest key %x for %s at height %d", accuser, offense.Validator[:8], offense.Class, offense.Height)
	}
}

// checkOffenses checks the offenses of a committed block: each is real, and is committed once.
func (c *cluster) checkOffenses(observer *node, result *chain.Result) {
	height := result.Block.GetHeight()
	for index, offense := range result.Offenses {
		c.checkAccusation(observer, offense)
		earlierHeight, isCommitted := c.offenses.commitHeights[offense]
		if (isCommitted && earlierHeight != height && !c.canFork()) || slices.Contains(result.Offenses[:index], offense) {
			c.fail("%s of height %d was committed at heights %d and %d", offense.Class, offense.Height, earlierHeight, height)
		}
		if !isCommitted {
			c.offenses.commitHeights[offense] = height
			c.counts["committed offense"]++
		}
	}
}

func (c *cluster) expectOffense(offense types.Offense) {
	c.offenses.shown = append(c.offenses.shown, shownOffense{offense, c.commits.tip})
}

// checkShownOffenses is the promise that an offense commits in time, whatever was sent before it.
func (c *cluster) checkShownOffenses() {
	c.offenses.shown = slices.DeleteFunc(c.offenses.shown, func(shown shownOffense) bool {
		height, isCommitted := c.offenses.commitHeights[shown.Offense]
		deadline := shown.shownHeight + maxOffenseHeights
		if height > deadline || (!isCommitted && c.commits.tip > deadline) {
			isDetected := isCommitted || slices.ContainsFunc(c.getHonestNodes(), func(holder *node) bool {
				return slices.Contains(holder.replica.Evidence.ListPending(), shown.Offense)
			})
			c.fail("%s of height %d reached an honest node at height %d and is not committed at height %d; detected is %t",
				shown.Class, shown.Height, shown.shownHeight, deadline, isDetected)
		}
		return isCommitted
	})
}

// steppingContext lets the simulation's only goroutine call a method that posts to a loop and waits
// for the result. Such a method asks for Done just before it blocks, and Done runs the simulation.
type steppingContext struct {
	context.Context
	cluster *cluster
	step    time.Duration
}

// Done returns a channel that closes only if the method is still blocked after a second of real time.
func (s steppingContext) Done() <-chan struct{} {
	s.cluster.RunFor(s.step)
	expired := make(chan struct{})
	time.AfterFunc(time.Second, func() { close(expired) })
	return expired
}

func (steppingContext) Err() error { return context.DeadlineExceeded }

// listCases returns the evidence that holder has, after checking whom it names.
func (c *cluster) listCases(holder *node) []evidencenet.Case {
	process := holder.process
	list, err := holder.replica.Evidence.ListCases(steppingContext{context.Background(), c, 5 * time.Millisecond}, 0)
	if err != nil && !process.IsStopped() {
		c.fail("%v cannot list its evidence: %w", holder, err)
	}
	for _, held := range list.Cases {
		for _, offense := range getOffenses(held.Verdict) {
			c.checkAccusation(holder, offense)
		}
	}
	return list.Cases
}

func getOffenses(verdict verify.Verdict) (offenses []types.Offense) {
	var class types.EvidenceClass
	_ = class.UnmarshalText([]byte(verdict.Class)) // A verdict without a class has no culprit.
	for _, culprit := range verdict.Culprits {
		offenses = append(offenses, types.Offense{Validator: culprit.PublicKey, Height: verdict.Height, Class: class})
	}
	return offenses
}

// listPendingOffenses returns the offenses that honest nodes have seen and that wait for a block.
func (c *cluster) listPendingOffenses() (pending []types.Offense) {
	for _, holder := range c.getHonestNodes() {
		if holder.replica.Evidence.GetStatus() == (evidencenet.Status{}) {
			continue
		}
		for _, held := range c.listCases(holder) {
			if held.State == evidencenet.Pending {
				pending = append(pending, getOffenses(held.Verdict)...)
			}
		}
	}
	return pending
}

// checkOffensesCommit is the promise that an offense commits within 20 heights, unless it expires.
func (c *cluster) checkOffensesCommit(pending []types.Offense, seenHeight types.Height) bool {
	length, witness := c.config.parameters.EpochLength, c.getHonestNodes()[0]
	isSettled := func(offense types.Offense) bool {
		isExpired := offense.Height < witness.replica.State.GetEvidenceRegistry().GetFirstUnexpiredHeight()
		if offense.Class == types.ForwardLunatic {
			offense.Height = length.GetFirstHeight(length.GetEpoch(offense.Height))
		}
		_, isCommitted := c.offenses.commitHeights[offense]
		return isCommitted || isExpired
	}
	return c.pollUntil(maxOffenseHeights*recoveryTimeout, "the pending offenses commit", func() bool {
		if pending = slices.DeleteFunc(pending, isSettled); len(pending) > 0 && witness.getTip() >= seenHeight+maxOffenseHeights {
			c.fail("%s of height %d was pending at height %d and is not committed at height %d",
				pending[0].Class, pending[0].Height, seenHeight, witness.getTip())
		}
		return len(pending) == 0
	})
}

// checkHeldEvidence checks whom the evidence of the running honest nodes names.
func (c *cluster) checkHeldEvidence() {
	for _, holder := range c.getHonestNodes() {
		if holder.isRunning() {
			c.listCases(holder)
		}
	}
}

// checkForkAccountability shows the lowest pair of conflicting commits, if there is one, to an honest
// node. Its evidence must verify offline and name a third of the power, or be an amnesia report.
func (c *cluster) checkForkAccountability() {
	c.runFor(time.Second)
	c.checkHeldEvidence()
	fork, running := c.commits.fork, slices.DeleteFunc(c.getHonestNodes(), func(candidate *node) bool { return !candidate.isRunning() })
	if fork == nil || len(running) == 0 {
		return
	}
	shown := drawElement(c.Scheduler, running...)
	process, anchor := shown.process, shown.replica.LightClient.GetAnchor()
	submission := evidencenet.Submission{ProofFiles: [][]byte{fork[0].Encode(), fork[1].Encode()}}
	result, err := shown.replica.Evidence.Submit(steppingContext{context.Background(), c, time.Second}, submission)
	if process.IsStopped() {
		return
	}
	if err != nil || len(result.Cases) == 0 {
		c.fail("%v gave no evidence for the conflicting commits of height %d: error %v", shown, fork[0].GetHeight(), err)
		return
	}
	verdict := verify.CheckProofs(anchor, result.Cases[0].File.Encode())
	for _, offense := range getOffenses(verdict) {
		c.checkAccusation(shown, offense)
	}
	isAmnesia := fork[0].Header.Context == fork[1].Header.Context && fork[0].Commit.Round != fork[1].Commit.Round
	switch {
	case verdict.Result == verify.CulpritsNamed && 3*verdict.CulpritPower >= verdict.TotalPower:
		c.counts["fork with culprits named"]++
	case verdict.Result == verify.ForkUnattributed && isAmnesia:
		c.counts["fork by amnesia"]++
	default:
		c.fail("%v gave the verdict %+v for the conflicting commits of height %d", shown, verdict, fork[0].GetHeight())
	}
}
