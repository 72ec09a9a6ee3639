package simulator

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// participationChoice says which confirms a byzantine proposer lists in its block.
type participationChoice int

const (
	noParticipation participationChoice = iota
	fullParticipation
	// randomParticipation lists a random minimal quorum, and fixedParticipation the same one in every block.
	randomParticipation
	fixedParticipation
	// steeringParticipation omits validators until the next proposer is byzantine.
	steeringParticipation
	participationChoiceCount
)

// findParentConfirm returns the statement that the participation data of a block for view signs.
func (c *cluster) findParentConfirm(view *schedule.View) (types.Statement, bool) {
	parent := c.commits.views[view.GetHeight()-1]
	if parent == nil || view.Parameters.EpochLength.IsFirstHeight(view.GetHeight()) {
		return types.Statement{}, false
	}
	return parent.Context.GetConfirmStatement(&view.Context), true
}

// lacksConfirms reports whether a running validator, other than a distant one, has not confirmed the parent yet.
func (a *adversary) lacksConfirms(view *schedule.View) bool {
	c := a.cluster
	confirm, isFound := c.findParentConfirm(view)
	missing := c.getRunningKeys() &^ (c.votes.signers[confirm] | a.keys)
	return isFound && (!a.canAssemble(confirm) || slices.ContainsFunc(c.nodes, func(member *node) bool {
		return member.extraLinkDelay == 0 && (missing&newKeySet(member.identity)).sumPower(view.Validators) > 0
	}))
}

// drawParticipation returns nil if the confirms so far are no quorum.
func (a *adversary) drawParticipation(view *schedule.View, round types.Round, blockTime types.Time) *types.Aggregate {
	c := a.cluster
	confirm, isFound := c.findParentConfirm(view)
	if a.strategy.participation == noParticipation || !isFound || !a.canAssemble(confirm) {
		return nil
	}
	signers, order := c.votes.signers[confirm]|a.keys, c.Random.Perm(len(c.nodes))
	aggregate := func() *types.Aggregate {
		return new(c.chain.SignStatement(confirm, view.Validators, signers.getKeys()...).Aggregate)
	}
	switch a.strategy.participation {
	case fixedParticipation:
		slices.Sort(order)
		fallthrough
	case randomParticipation:
		signers = a.reduceQuorum(signers, view.Validators, order)
	case steeringParticipation:
		// The adversary knows no rule of the schedule. It executes each candidate and sees who proposes next.
		execution := c.beginExecution(view)
		for previous := keySet(0); execution != nil && signers != previous; {
			result, err := execution.Finish(a.addReport(view, newFaultyBlock(view, round, blockTime, aggregate())))
			if err != nil {
				break
			}
			previous, signers = signers, a.reduceQuorum(signers, view.Validators, []int{c.findProposer(result.NextView, 0).identity})
		}
	default:
	}
	return aggregate()
}

// beginExecution returns a speculative execution on the state of a replica that has view, or nil.
func (c *cluster) beginExecution(view *schedule.View) *chain.Execution {
	for _, holder := range c.nodes {
		if holder.replica != nil && holder.replica.State.GetView().Context == view.Context {
			return holder.replica.State.BeginBlock()
		}
	}
	return nil
}

// addReport returns block with the adversary's schedule report, if it makes one.
func (a *adversary) addReport(view *schedule.View, block *types.Block) *types.Block {
	if a.strategy.reportRate == 0 {
		return block
	}
	c, missing := a.cluster, types.NewBitmap(view.Validators.GetCount())
	for index, validator := range view.Validators.GetValidators() {
		if member := c.findNode(validator.NodeKey); member.isHonest() && member.isRunning() && c.drawChance(a.strategy.reportRate) {
			missing.Add(index)
		}
	}
	return block.WithReport(&types.ScheduleReport{Missing: missing})
}
