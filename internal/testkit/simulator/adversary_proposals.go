package simulator

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type proposalKey struct {
	contextHash types.Hash
	round       types.Round
}

// findProposer returns the node that proposes in round.
func (c *cluster) findProposer(view *schedule.View, round types.Round) *node {
	nodeKey := view.Validators.GetValidator(view.GetProposer(round)).NodeKey
	return c.nodes[slices.IndexFunc(c.nodes, func(candidate *node) bool { return candidate.peerID == nodeKey })]
}

// handlePosition proposes to a replica that has entered a round of a byzantine proposer. Its blocks
// omit all real evidence.
func (a *adversary) handlePosition(recipient *node) {
	if a.strategy.proposalRate == 0 || len(a.nodes) == 0 {
		return
	}
	c, view, round := a.cluster, recipient.view, recipient.status.Position.Round
	proposer := c.findProposer(view, round)
	if !proposer.isByzantine {
		return
	}
	key := proposalKey{view.Context.GetHash(), round}
	proposals, isDecided := a.proposals[key]
	if !isDecided {
		if c.drawChance(a.strategy.proposalRate) {
			proposals = append(proposals, a.drawProposal(view, round))
			if c.drawChance(a.strategy.splitRate) {
				proposals = append(proposals, a.drawProposal(view, round))
			}
		}
		a.proposals[key] = proposals
	}
	if len(proposals) > 0 {
		a.send(proposer, recipient, drawElement(c.Scheduler, proposals...), c.DrawDuration(0, view.Parameters.GetBlockInterval()))
	}
}

// drawProposal ignores all locks. It returns a new block, which may break a rule, or an earlier one.
func (a *adversary) drawProposal(view *schedule.View, round types.Round) *consensus.ProposalMessage {
	c := a.cluster
	context, blockTime := view.Context, a.getBlockTime(view)+types.Time(c.Random.IntN(50))
	switch earlier := a.manifests[view.GetHeight()]; c.Random.IntN(12) {
	case 0:
		blockTime += 3_600_000
	case 1:
		blockTime = context.ParentTime
	case 2:
		context.StateRoot[0]++
	case 3, 4, 5, 6:
		if len(earlier) > 0 {
			manifest := drawElement(c.Scheduler, earlier...)
			return a.signProposal(view, round, manifest, a.findPolka(manifest, round))
		}
	}
	blockSlices, evidence := a.drawBody(view, round)
	manifest := types.NewBlock(context, blockTime, uint16(view.GetProposer(round)), blockSlices, evidence, nil).GetManifest()
	if context == view.Context {
		a.addManifest(manifest)
	}
	return a.signProposal(view, round, manifest, nil)
}

func (a *adversary) getBlockTime(view *schedule.View) types.Time {
	return max(simnet.StartTime+types.Time(a.cluster.GetTime().Milliseconds()), view.Context.ParentTime+1)
}

// findPolka returns the oldest polka for manifest, which a locked validator must not follow, or else
// sometimes an aggregate without a quorum.
func (a *adversary) findPolka(manifest *types.Manifest, round types.Round) *types.Certificate {
	for polkaRound := range round {
		statement := manifest.Header.GetStatement(types.Prevote, polkaRound)
		if a.canAssemble(statement) || (polkaRound == round-1 && a.cluster.drawChance(a.strategy.forgeryRate)) {
			return new(a.aggregateVotes(statement).GetCertificate())
		}
	}
	return nil
}

func (a *adversary) signProposal(view *schedule.View, round types.Round, manifest *types.Manifest, polka *types.Certificate) *consensus.ProposalMessage {
	key := modelscheme.Key(a.cluster.findProposer(view, round).identity)
	signature := key.Sign(manifest.Header.GetStatement(types.Proposal, round).GetSigningBytes(view.ChainID))
	return &consensus.ProposalMessage{Round: round, Signature: signature, Manifest: manifest, Polka: polka}
}
