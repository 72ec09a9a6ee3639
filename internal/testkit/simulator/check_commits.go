package simulator

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// commitAudit holds what the replicas have committed and acknowledged.
type commitAudit struct {
	// views holds the first view that any replica entered at each height, and viewsByContext every view.
	views          map[types.Height]*schedule.View
	viewsByContext map[types.Hash]*schedule.View
	// proofs holds the first commit of each height by an honest node.
	proofs map[types.Height]*verify.ProofFile
	// fork is the lowest pair of conflicting commits by honest nodes, or nil.
	fork                    []*verify.ProofFile
	tip, acknowledgedHeight types.Height
	maxClockOffset          time.Duration
}

func newCommitAudit() commitAudit {
	return commitAudit{
		views: map[types.Height]*schedule.View{}, viewsByContext: map[types.Hash]*schedule.View{},
		proofs: map[types.Height]*verify.ProofFile{},
	}
}

// findValidators returns the set under which statement is certified, or nil if no replica has its context.
func (c *cluster) findValidators(statement types.Statement) *types.ValidatorSet {
	view := c.commits.viewsByContext[statement.ContextHash]
	if statement.Type == types.Timeout {
		view = c.commits.views[statement.Height]
	}
	if view == nil {
		return nil
	}
	return view.Validators
}

// checkView is agreement: a context covers every earlier block, the state and the results.
func (c *cluster) checkView(observer *node, view *schedule.View) {
	audit, height := &c.commits, view.GetHeight()
	first := audit.views[height]
	if first != nil && first.Context == view.Context {
		return
	}
	audit.viewsByContext[view.Context.GetHash()] = view
	if first != nil {
		if !c.canFork() {
			c.fail("%v entered height %d with context %+v, and another node with %+v", observer, height, view.Context, first.Context)
		}
		return
	}
	audit.views[height], audit.tip = view, max(audit.tip, height-1)
	parent := audit.views[height-1]
	if parent == nil || c.canFork() {
		return
	}
	c.checkPace(height - 1)
	if parent.Validators.GetHash() != view.Validators.GetHash() {
		c.counts["validator set change"]++
	}
	latestClock := simnet.StartTime + types.Time((c.GetTime() + audit.maxClockOffset).Milliseconds())
	blockTime, parentTime := view.Context.ParentTime, parent.Context.ParentTime
	if blockTime <= parentTime || blockTime > max(latestClock+types.Time(parent.Parameters.MaxClockDriftMs), parentTime+1) {
		c.fail("block %d has time %d; its parent has %d and no clock was past %d", height-1, blockTime, parentTime, latestClock)
	}
}

// checkCertificate checks the signature and, with arithmetic of its own, the quorum.
func (c *cluster) checkCertificate(observer *node, certificate types.SignedStatement, validators *types.ValidatorSet) {
	var signedPower, unsignedPower types.Power
	for index, validator := range validators.GetValidators() {
		if certificate.Signers.Contains(index) {
			signedPower += validator.Power
		} else {
			unsignedPower += validator.Power
		}
	}
	if err := certificate.Verify(modelscheme.Scheme{}, c.chain.ID, validators); err != nil || signedPower <= 2*unsignedPower {
		c.fail("%v accepted %s with power %d against %d, signature error %v",
			observer, describeStatement(certificate.Statement), signedPower, unsignedPower, err)
	}
}

func (c *cluster) checkCommit(observer *node, result *chain.Result, certificate types.Certificate) {
	header, height := &result.Block.Header, result.Block.GetHeight()
	c.checkCertificate(observer, header.GetCommit(certificate), result.View.Validators)
	first := c.commits.proofs[height]
	if !observer.isHonest() || observer.replica == nil || (first != nil && first.Header == *header) {
		return
	}
	proof := observer.replica.LightClient.NewCommitFile(&verify.CommitProof{Header: *header, Commit: certificate})
	if first == nil {
		c.checkInclusion(result.Block)
		// This commit can stand in for the parent's confirm certificate, so it must imply the same durability.
		if parent := c.commits.views[height-1]; parent != nil && !c.canFork() {
			c.checkDurableAcknowledgement(parent.Context.GetConfirmStatement(&header.Context), result.View.Validators)
		}
		if c.commits.proofs[height] = proof; certificate.Round > 0 {
			c.counts["height decided after round 0"]++
		}
	} else if c.commits.fork == nil || height < c.commits.fork[0].GetHeight() {
		c.commits.fork = []*verify.ProofFile{first, proof}
	}
}

// checkAcknowledgement checks a confirm certificate, on which a node acknowledges a height to clients.
func (c *cluster) checkAcknowledgement(observer *node, height types.Height, confirm types.Aggregate) {
	view, nextView := c.commits.views[height], c.commits.views[height+1]
	if c.canFork() || view == nil || nextView == nil {
		return
	}
	statement := view.Context.GetConfirmStatement(&nextView.Context)
	c.checkCertificate(observer, types.SignedStatement{Statement: statement, Aggregate: confirm}, view.Validators)
	if height > c.commits.acknowledgedHeight {
		c.commits.acknowledgedHeight = height
		c.checkDurableAcknowledgement(statement, view.Validators)
	}
}
