package simulator

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// forgedReference marks a transfer whose signature is invalid. It must never execute.
const forgedReference = "forged"

// newCompliantBody returns the slices of a valid block, with the pending batches that the adversary does not censor.
func (a *adversary) newCompliantBody(view *schedule.View, round types.Round) []*types.Slice {
	c := a.cluster
	var batches []*types.Bundle
	for _, admitted := range c.inclusion.pending {
		if admitted.Batches[0].CheckedHeight < view.GetHeight() && !a.censored.contains(admitted.entry.identity) && !c.hasVoidAttestations(admitted.Bundle, view) {
			batches = append(batches, admitted.Bundle)
		}
	}
	if a.strategy.withholdsSlice {
		batches = append(batches, c.workload.newBatch(view.GetHeight()-1))
	}
	if len(batches) == 0 {
		return nil
	}
	slice := types.NewBundleSlice(batches)
	c.findProposer(view, round).dataPath.offerPart(view, round, 0, slice.Bytes, !a.strategy.withholdsSlice)
	return []*types.Slice{slice}
}

// showBatchToFew plays an entry node that shows a batch to some validators only, so that they might refuse an
// honest block without it. The batch may be about to expire, and a second one may have the same references.
func (a *adversary) showBatchToFew() {
	c, audience := a.cluster, keySet(0)
	for range drawElement(c.Scheduler, 1, 1, len(c.nodes)/3, len(c.nodes)) {
		audience |= newKeySet(drawElement(c.Scheduler, c.getHonestNodes()...).identity)
	}
	window := types.Height(c.config.parameters.ReferenceWindow)
	batch := c.workload.newBatch(c.commits.tip - min(c.commits.tip, drawElement(c.Scheduler, 0, 0, window-1, window-2)))
	a.drawNode().dataPath.showBatch(batch, audience)
	if c.drawChance(0.3) {
		a.drawNode().dataPath.showBatch(c.workload.newConflictingBatch(batch), ^audience)
	}
	c.counts["batch shown to some validators only"]++
}

// drawBody returns the body of a faulty block, and streams, merely serves, or withholds its parts. It
// replays the clients' batches, committed or not, and sometimes forges a batch or evidence.
func (a *adversary) drawBody(view *schedule.View, round types.Round) (blockSlices []*types.Slice, evidence []types.Evidence) {
	c := a.cluster
	for range min(c.Random.IntN(3), len(c.workload.batches)) {
		recent := c.workload.batches[max(0, len(c.workload.batches)-4):]
		blockSlices = append(blockSlices, types.NewBundleSlice([]*types.Bundle{drawElement(c.Scheduler, recent...), drawElement(c.Scheduler, recent...)}))
	}
	switch c.Random.IntN(8) {
	case 0:
		blockSlices = append(blockSlices, types.NewBundleSlice([]*types.Bundle{a.forgeProposedBatch(view, round)}))
	case 1:
		evidence = a.forgeEvidence(view)
	}
	path := c.findProposer(view, round).dataPath
	for index, slice := range blockSlices {
		if choice := c.Random.IntN(8); choice < 7 {
			path.offerPart(view, round, index, slice.Bytes, choice < 4)
		}
	}
	if len(evidence) > 0 {
		path.offerPart(view, round, types.MaxBlockSlices, types.EncodeEvidenceList(evidence), false)
	}
	return blockSlices, evidence
}

// forgeBatch returns a batch whose signature is invalid.
func (a *adversary) forgeBatch(view *schedule.View) *types.Batch {
	encoded := a.cluster.chain.SignTransfers(view.GetHeight()-1, types.Transfer{Credit: 1, Amount: 1, Reference: forgedReference}).Bytes
	encoded[len(encoded)-40] ^= 1
	return modelchain.Must(types.DecodeBatch(encoded))
}

// forgeEvidence pairs a real vote of an honest validator with another real one, or with a conflicting
// statement that carries the first one's signature.
func (a *adversary) forgeEvidence(view *schedule.View) []types.Evidence {
	c := a.cluster
	victim := drawElement(c.Scheduler, c.getHonestNodes()...)
	statements := slices.DeleteFunc(slices.Clone(victim.signatures.statements), func(statement types.Statement) bool { return c.findValidators(statement) == nil })
	if len(statements) == 0 {
		return nil
	}
	drawVote := func() types.EvidenceStatement {
		statement := drawElement(c.Scheduler, statements...)
		validators := c.findValidators(statement)
		return types.EvidenceStatement{SignedStatement: c.chain.SignStatement(statement, validators, modelscheme.Key(victim.identity)), ValidatorsHash: validators.GetHash()}
	}
	forged := types.Evidence{First: drawVote(), Second: drawVote()}
	if c.drawChance(0.7) {
		forged.Second = forged.First
		forged.Second.ValueHash = view.Context.StateRoot
	}
	return []types.Evidence{forged}
}
