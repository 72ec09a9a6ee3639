package simulator

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proposalTiming says when a byzantine proposer sends its block.
type proposalTiming int

const (
	// scatteredTiming delays each copy by up to one block interval.
	scatteredTiming proposalTiming = iota
	immediateTiming
	dueTiming
	// lateTiming sends it after the due time, around the proposal timeout.
	lateTiming
	proposalTimingCount
)

const (
	// maxConfirmWait bounds how long a proposer polls for the parent's confirms.
	maxConfirmWait = 100 * time.Millisecond
	// claimNextHeight sends every claimInterval, for at most maxClaimDuration.
	claimInterval    = 20 * time.Millisecond
	maxClaimDuration = 3 * time.Second
)

type turnKey struct {
	contextHash types.Hash
	round       types.Round
}

// turn is a round whose proposer is byzantine.
type turn struct {
	view  *schedule.View
	round types.Round
	// proposals is nil until the blocks are built. waiting holds the nodes that entered the round before.
	proposals []*consensus.ProposalMessage
	waiting   []*node
	// excluded holds the nodes that are shown neither the whole block nor its certificates.
	excluded keySet
}

// findProposer returns the node that proposes in round.
func (c *cluster) findProposer(view *schedule.View, round types.Round) *node {
	return c.findNode(view.Validators.GetValidator(view.GetProposer(round)).NodeKey)
}

// handlePosition proposes to a replica that has entered a round of a byzantine proposer, and otherwise may
// try to end its round.
func (a *adversary) handlePosition(recipient *node) {
	if len(a.nodes) == 0 || (a.strategy.proposalRate == 0 && !a.strategy.timesOutEarly) {
		return
	}
	c, view, round := a.cluster, recipient.view, recipient.status.Position.Round
	if !c.findProposer(view, round).isByzantine {
		if a.strategy.timesOutEarly {
			a.sendEarlyTimeouts(recipient)
		}
		return
	}
	key := turnKey{view.Context.GetHash(), round}
	current := a.turns[key]
	if current == nil {
		current = &turn{view: view, round: round}
		if a.turns[key] = current; c.drawChance(a.strategy.proposalRate) {
			c.Schedule(a.drawProposalDelay(current), func() { a.buildProposals(current, c.GetTime()+maxConfirmWait) })
		}
	}
	if current.proposals == nil {
		current.waiting = append(current.waiting, recipient)
	} else {
		a.sendProposal(current, recipient)
	}
}

func (a *adversary) sendEarlyTimeouts(recipient *node) {
	position := recipient.status.Position
	timeout := types.Statement{Type: types.Timeout, Height: position.Height, Round: position.Round}
	for _, own := range a.nodes {
		a.send(own, recipient, &consensus.VoteMessage{Vote: a.signVote(own, timeout, recipient.view.Validators)}, 0)
		a.send(own, recipient, &consensus.AbstentionMessage{Position: position}, 0)
	}
}

func (a *adversary) drawProposalDelay(current *turn) (delay time.Duration) {
	if a.strategy.timing >= dueTiming && current.round == 0 {
		delay = current.view.Parameters.GetBlockInterval()
	}
	if a.strategy.timing == lateTiming {
		delay += a.cluster.DrawDuration(0, consensus.NewDefaultTiming().ProposalTimeout)
	}
	return delay
}

// buildProposals waits until deadline for the confirms from which the participation data is chosen.
func (a *adversary) buildProposals(current *turn, deadline time.Duration) {
	c := a.cluster
	if a.strategy.participation != noParticipation && c.GetTime() < deadline && a.lacksConfirms(current.view) {
		c.Schedule(min(c.getMaxDelay(), maxConfirmWait/10), func() { a.buildProposals(current, deadline) })
		return
	}
	current.proposals = append(current.proposals, a.drawProposal(current.view, current.round))
	if c.drawChance(a.strategy.splitRate) {
		current.proposals = append(current.proposals, a.drawProposal(current.view, current.round))
	}
	if c.drawChance(a.strategy.exclusionRate) {
		current.excluded = a.drawExcludedNodes(current.view)
	}
	a.proposedHeight, a.excluded = current.view.GetHeight(), current.excluded
	for _, recipient := range current.waiting {
		a.sendProposal(current, recipient)
	}
	if current.excluded != 0 && a.strategy.claimsToBeAhead {
		a.claimNextHeight(c.findNextProposer(current.view), current.view, c.GetTime()+maxClaimDuration)
	}
}

func (c *cluster) findNextProposer(view *schedule.View) *node {
	return c.findNode(view.Validators.GetValidator(view.PredictNextProposer(0)).NodeKey)
}

// claimNextHeight keeps sending victim votes of the height after view's until deadline, so that it asks the
// adversary for what it lacks instead of an honest peer.
func (a *adversary) claimNextHeight(victim *node, view *schedule.View, deadline time.Duration) {
	c := a.cluster
	if victim.isByzantine || victim.getTip() >= view.GetHeight() || c.GetTime() > deadline {
		return
	}
	for _, own := range a.nodes {
		a.send(own, victim, &consensus.VoteMessage{Vote: a.signVote(own, types.Statement{Type: types.Timeout, Height: view.GetHeight() + 1}, view.Validators)}, 0)
	}
	c.Schedule(claimInterval, func() { a.claimNextHeight(victim, view, deadline) })
}

// drawExcludedNodes returns as many validators as the block can commit without, the next proposer first.
func (a *adversary) drawExcludedNodes(view *schedule.View) keySet {
	c := a.cluster
	running := c.getRunningKeys()
	if a.strategy.showsToOne {
		return running &^ a.keys &^ newKeySet(drawElement(c.Scheduler, c.getHonestNodes()...).identity)
	}
	return running &^ a.reduceQuorum(running, view.Validators, slices.Insert(c.Random.Perm(len(c.nodes)), 0, c.findNextProposer(view).identity))
}

// reduceQuorum removes from keys each of identities that is not byzantine, as long as a quorum remains.
func (a *adversary) reduceQuorum(keys keySet, validators *types.ValidatorSet, identities []int) keySet {
	for _, identity := range identities {
		if reduced := keys&^newKeySet(identity) | a.keys; validators.IsQuorum(reduced.sumPower(validators)) {
			keys = reduced
		}
	}
	return keys
}

func (a *adversary) sendProposal(current *turn, recipient *node) {
	c := a.cluster
	if current.excluded.contains(recipient.identity) && !a.strategy.withholdsSlice {
		return
	}
	var delay time.Duration
	if a.strategy.timing == scatteredTiming {
		delay = c.DrawDuration(0, current.view.Parameters.GetBlockInterval())
	}
	a.send(c.findProposer(current.view, current.round), recipient, drawElement(c.Scheduler, current.proposals...), delay)
}
