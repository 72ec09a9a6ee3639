package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// junkKind is a way to use up the room that a node has for a signer or a peer, without any offense.
type junkKind int

const (
	// invalidSignatureJunk is one statement with many invalid signatures, in the step of the offense or in another round.
	invalidSignatureJunk junkKind = iota
	// invalidValueJunk is many values for one step, none validly signed.
	invalidValueJunk
	// surplusRoundJunk is one valid vote in each of many rounds, and surplusHeightJunk at each of many future heights.
	surplusRoundJunk
	surplusHeightJunk
	junkKindCount
)

// firstJunkRound is above the rounds of the offenses.
const firstJunkRound = 5

// commitOffense sends junk and then two conflicting statements of offender, for a recent height, to one honest
// node or to all. It calls onShown once they have arrived, unless the network has lost them.
func (a *adversary) commitOffense(offender *node, onShown func(types.Offense)) {
	c := a.cluster
	view := c.commits.views[c.commits.tip+1-min(c.commits.tip, drawElement[types.Height](c.Scheduler, 0, 0, 1, 5))]
	if view == nil || newKeySet(offender.identity).sumPower(view.Validators) == 0 {
		return
	}
	recipients := c.getHonestNodes()
	// Gossip from the most distant node takes longest.
	farthest := slices.MaxFunc(recipients, func(left, right *node) int { return cmp.Compare(left.extraLinkDelay, right.extraLinkDelay) })
	recipients = drawElement(c.Scheduler, recipients, []*node{farthest}, []*node{drawElement(c.Scheduler, recipients...)})
	statementType, round := drawElement(c.Scheduler, types.Proposal, types.Prevote, types.Precommit), types.Round(c.Random.IntN(2))
	var statements [2]types.Statement
	var messages [2]consensus.Message
	for index := range messages {
		manifest := newFaultyBlock(view, round, view.Context.ParentTime+1+types.Time(index), nil).GetManifest()
		statements[index] = manifest.Header.GetStatement(statementType, round)
		vote := a.signVote(offender, statements[index], view.Validators)
		if messages[index] = (&consensus.VoteMessage{Vote: vote}); statementType == types.Proposal {
			messages[index] = &consensus.ProposalMessage{Round: round, Signature: vote.Signature, Manifest: manifest}
		}
	}
	sender, delay := drawElement(c.Scheduler, offender, offender, a.drawNode()), c.DrawDuration(0, 200*time.Millisecond)
	junk := a.drawJunk(offender, view, statements[0])
	for _, recipient := range recipients {
		for _, message := range junk {
			a.send(sender, recipient, message, 0)
		}
		for _, message := range messages {
			a.send(offender, recipient, message, delay)
		}
	}
	c.tracef("%v sends %d junk votes to %v, and %v then signs %s twice", sender, len(junk), recipients, offender, describeStatement(statements[0]))
	if len(junk) > 0 {
		c.counts["offense after junk"]++
	}
	conflict, _ := verify.ClassifyStatements(statements[0], statements[1])
	offense := types.Offense{Validator: offender.getKey().GetPublicKey(), Height: conflict.Height, Class: conflict.Class}
	c.Schedule(delay+c.getMaxDelay(), func() { onShown(offense) })
}

// drawJunk returns votes in the name of offender that precede its offense in step.
func (a *adversary) drawJunk(offender *node, view *schedule.View, step types.Statement) []consensus.Message {
	if !a.strategy.sendsJunk {
		return nil
	}
	c := a.cluster
	kind, junk := junkKind(c.Random.IntN(int(junkKindCount))), make([]consensus.Message, drawElement(c.Scheduler, 1<<c.Random.IntN(10)+c.Random.IntN(64), 300))
	if step.Type = max(step.Type, types.Prevote); c.drawChance(0.5) {
		step.Round = firstJunkRound
	}
	for index := range junk {
		statement := step
		switch kind {
		case invalidSignatureJunk:
		case invalidValueJunk:
			statement.ValueHash[0], statement.ValueHash[1] = byte(index), byte(index>>8)
		case surplusRoundJunk:
			statement.Round = firstJunkRound + types.Round(index)
		case surplusHeightJunk:
			statement.Height, statement.ParentTime = 1<<30+types.Height(index), 1<<50+types.Time(index)
		}
		vote := a.signVote(offender, statement, view.Validators)
		if kind < surplusRoundJunk {
			vote.Signature[0], vote.Signature[1] = vote.Signature[0]^byte(index+1), vote.Signature[1]^byte((index+1)>>8)
		}
		junk[index] = &consensus.VoteMessage{Vote: vote}
	}
	return junk
}
