package simulator

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// sendFalseSum plays a faulty aggregator or member of the committee. It sends a valid sum that overlaps the honest ones, a
// sum of members that have not voted, or one with another group's signers, and reports a running validator as silent.
func (a *adversary) sendFalseSum(statement types.Statement) {
	c, validators := a.cluster, a.cluster.findValidators(statement)
	if len(a.nodes) == 0 || validators == nil || statement.Type == types.Proposal {
		return
	}
	sender := a.drawNode()
	senderIndex, isValidator := validators.FindNodeKey(sender.peerID)
	if !isValidator || !c.drawChance(0.5) {
		return
	}
	group, isForged, isForeign := schedule.GetGroup(validators, senderIndex), c.drawChance(a.strategy.forgeryRate), c.drawChance(0.1)
	var signers keySet
	for index, validator := range validators.GetValidators() {
		member := c.findNode(validator.NodeKey)
		if (group.Contains(index) || isForeign) && (c.votes.signers[statement] | a.keys).contains(member.identity) && c.drawChance(0.7) {
			signers |= newKeySet(member.identity)
		}
	}
	sum := c.chain.SignStatement(statement, validators, (signers | newKeySet(sender.identity)).getKeys()...)
	for index := group.First; isForged && index < group.End; index++ {
		sum.Signers.Add(index)
	}
	report := &consensus.SilenceReport{Height: statement.Height, Index: uint16(c.Random.IntN(validators.GetCount() + 1))}
	for _, recipient := range c.nodes {
		a.send(sender, recipient, &consensus.VoteMessage{Vote: sum, IsSum: true, IsRetry: c.drawChance(0.2)}, 0)
		a.send(sender, recipient, report, 0)
	}
}
