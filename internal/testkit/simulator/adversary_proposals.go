package simulator

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// blockTimeChoice says which valid time a byzantine proposer gives its block.
type blockTimeChoice int

const (
	clockBlockTime blockTimeChoice = iota
	earliestBlockTime
	latestBlockTime
	blockTimeChoiceCount
)

// newFaultyBlock returns an empty block of round's proposer.
func newFaultyBlock(view *schedule.View, round types.Round, blockTime types.Time, participation *types.Aggregate) *types.Block {
	return types.NewBlock(view.Context, blockTime, uint16(view.GetProposer(round)), nil, nil, participation)
}

// drawProposal ignores all locks and omits all real evidence. It returns a new block, which may break a
// rule, or an earlier one.
func (a *adversary) drawProposal(view *schedule.View, round types.Round) *consensus.ProposalMessage {
	c := a.cluster
	context, blockTime := view.Context, a.getBlockTime(view)
	participation := a.drawParticipation(view, round, blockTime)
	if a.strategy.isCompliant {
		block := types.NewBlock(context, blockTime, uint16(view.GetProposer(round)), a.newCompliantBody(view, round), nil, participation)
		manifest := a.addReport(view, block).GetManifest()
		a.addManifest(manifest)
		return a.signProposal(view, round, manifest, nil)
	}
	blockTime += types.Time(c.Random.IntN(50))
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
	manifest := a.addReport(view, types.NewBlock(context, blockTime, uint16(view.GetProposer(round)), blockSlices, evidence, participation)).GetManifest()
	if context == view.Context {
		a.addManifest(manifest)
	}
	return a.signProposal(view, round, manifest, nil)
}

func (a *adversary) getBlockTime(view *schedule.View) types.Time {
	clock := simnet.StartTime + types.Time(a.cluster.GetTime().Milliseconds())
	choices := [blockTimeChoiceCount]types.Time{clockBlockTime: clock, latestBlockTime: clock + types.Time(view.Parameters.MaxClockDriftMs)}
	return max(choices[a.strategy.blockTime], view.Context.ParentTime+1)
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
