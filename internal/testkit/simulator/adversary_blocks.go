package simulator

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// forgedReference marks a transfer whose signature is invalid. It must never execute.
const forgedReference = "forged"

// attachDataPath gives a byzantine node a production broadcast service for its parts. Only this file of
// the adversary depends on how block bodies travel.
func (a *adversary) attachDataPath(own *node) {
	loop := own.process.NewLoop()
	own.overlay = overlay.New(overlay.Config{Loop: loop, Network: own.endpoint, Self: own.peerID})
	own.endpoint.Handlers[transport.Overlay] = own.overlay.HandleMessage
	own.broadcast = broadcast.New(broadcast.Config{
		Loop: loop, Overlay: own.overlay, Network: own.endpoint, ChainID: a.cluster.chain.ID, NodeKey: modelchain.GetNodeKey(own.identity),
		OnPart: func(broadcast.Part) {},
	})
	own.endpoint.Handlers[transport.Broadcast] = func(peer transport.PeerID, payload []byte) {
		isServed := a.strategy.withholdsSlice || a.cluster.drawChance(a.strategy.answerRate)
		if isServed && !a.excluded.contains(a.cluster.findNode(peer).identity) {
			own.broadcast.HandleMessage(peer, payload)
		}
	}
}

func (a *adversary) getBroadcast(view *schedule.View, round types.Round) *broadcast.Service {
	proposer := a.cluster.findProposer(view, round)
	proposer.overlay.SetView(view)
	service := proposer.broadcast
	service.SetView(view)
	service.SetRound(round)
	return service
}

// newCompliantBody returns the slices of a valid block. They are served on request only.
func (a *adversary) newCompliantBody(view *schedule.View, round types.Round) []*types.Slice {
	if !a.strategy.withholdsSlice {
		return nil
	}
	slice := types.NewSlice([]*types.Batch{a.cluster.workload.newBatch(view.GetHeight() - 1)})
	a.getBroadcast(view, round).Retain(view.GetHeight(), slice.Hash, slice.Bytes)
	return []*types.Slice{slice}
}

// drawBody returns the body of a faulty block, and streams, merely serves, or withholds its parts. It
// replays the clients' batches, committed or not, and sometimes forges a batch or evidence.
func (a *adversary) drawBody(view *schedule.View, round types.Round) (blockSlices []*types.Slice, evidence []types.Evidence) {
	c := a.cluster
	for range min(c.Random.IntN(3), len(c.workload.batches)) {
		recent := c.workload.batches[max(0, len(c.workload.batches)-4):]
		blockSlices = append(blockSlices, types.NewSlice([]*types.Batch{drawElement(c.Scheduler, recent...), drawElement(c.Scheduler, recent...)}))
	}
	switch c.Random.IntN(8) {
	case 0:
		blockSlices = append(blockSlices, types.NewSlice([]*types.Batch{a.forgeBatch(view)}))
	case 1:
		evidence = a.forgeEvidence(view)
	}
	service := a.getBroadcast(view, round)
	for index, slice := range blockSlices {
		if choice := c.Random.IntN(8); choice < 4 {
			service.Publish(view.GetHeight(), round, uint32(index), slice.Bytes)
		} else if choice < 7 {
			service.Retain(view.GetHeight(), slice.Hash, slice.Bytes)
		}
	}
	if section := types.EncodeEvidenceList(evidence); len(evidence) > 0 {
		service.Retain(view.GetHeight(), crypto.HashBytes(section), section)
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
