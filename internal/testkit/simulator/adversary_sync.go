package simulator

import (
	"encoding/binary"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/historytree"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// This file restates the wire format of package blocksync, whose server refuses to hold a forged history.
// TestRandomFaultsBreakNoPromise fails if replicas stop accepting it.
const (
	syncVersion = 1

	syncStatusRequest  = 1
	syncStatusResponse = 2
	syncChunkRequest   = 3
	syncChunkResponse  = 4

	syncBlockObject        = 1
	syncCommitObject       = 2
	syncSnapshotObject     = 3
	syncEpochProofsObject  = 4
	syncHistoryProofObject = 5
)

// confirmRequestInterval stays within a replica's budget for answers.
const confirmRequestInterval = 100 * time.Millisecond

// serveRandomForgery replaces the served history with one that is forged from the chain below view.
func (a *adversary) serveRandomForgery(view *schedule.View) {
	if plan := a.drawForgery(view); plan != nil {
		a.serveHistory(a.forgeHistory(view, plan))
	}
}

// serveHistory announces history to every honest node, unless it is nil.
func (a *adversary) serveHistory(history *forgedHistory) {
	c := a.cluster
	if history == nil {
		return
	}
	c.tracef("the adversary serves %+v", *history.forgeryPlan)
	c.counts["forged history"]++
	a.history = history
	for _, recipient := range c.getHonestNodes() {
		a.drawNode().endpoint.Send(recipient.peerID, transport.Sync, history.encodeStatus())
	}
}

// requestConfirms keeps asking the honest nodes to confirm their old heights.
func (a *adversary) requestConfirms() {
	c := a.cluster
	for _, recipient := range c.getHonestNodes() {
		a.send(a.drawNode(), recipient, &consensus.ConfirmRequest{Height: 1 + types.Height(c.Random.IntN(int(recipient.getTip())+1))}, 0)
	}
	c.Schedule(confirmRequestInterval, a.requestConfirms)
}

func (a *adversary) handleSyncMessage(server *node, peer transport.PeerID, payload []byte) {
	client, reader := a.cluster.findNode(peer), codec.NewReader(payload)
	if a.history == nil || client.isByzantine || reader.ReadUint8() != syncVersion {
		return
	}
	switch reader.ReadUint8() {
	case syncStatusRequest:
		server.endpoint.Send(peer, transport.Sync, a.history.encodeStatus())
	case syncChunkRequest:
		downloadID, kind, index := reader.ReadUint32(), reader.ReadUint8(), reader.ReadUint64()
		// Every simulated object fits one chunk.
		object := a.encodeObject(client, kind, index)
		if kind == syncHistoryProofObject {
			object = a.history.encodeHistoryProof(types.Height(index), types.ReadHeight(reader))
		}
		chunkIndex := reader.ReadUint32()
		response := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{syncVersion, syncChunkResponse}, downloadID), chunkIndex)
		server.endpoint.Send(peer, transport.Sync, codec.AppendBytes(binary.BigEndian.AppendUint64(response, uint64(len(object))), object))
	}
}

func (h *forgedHistory) encodeStatus() []byte {
	buffer := codec.AppendOptional([]byte{syncVersion, syncStatusResponse}, h.blocks[len(h.blocks)-1].getCommit())
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, uint64(h.snapshotHeight)), uint64(len(h.snapshot)))
}

func (s *servedBlock) getCommit() *types.SignedStatement {
	return new(s.block.Header.GetCommit(s.commit))
}

// encodeObject returns nil for an object that the adversary lacks or withholds.
func (a *adversary) encodeObject(client *node, kind uint8, index uint64) []byte {
	history := a.history
	switch {
	case kind == syncEpochProofsObject:
		return history.encodeEpochProofs(a.cluster.config.parameters.EpochLength, types.Epoch(index))
	case index == 0 || index > uint64(len(history.blocks)):
		return nil
	case kind == syncSnapshotObject:
		return history.snapshot
	case kind == syncCommitObject && index < uint64(len(history.blocks)):
		return codec.AppendOptional(a.encodeCommit(&history.blocks[index-1], nil), history.blocks[index].getCommit())
	case kind == syncBlockObject && (!history.servesOnlyBackfill || types.Height(index) <= client.getTip()):
		served := &history.blocks[index-1]
		return served.block.AppendTo(codec.AppendBool(a.encodeCommit(served, served.results), false))
	default:
		return nil
	}
}

// encodeCommit returns a commit proof up to its successor.
func (a *adversary) encodeCommit(served *servedBlock, results []byte) []byte {
	header := &served.block.Header
	var confirm *types.Aggregate
	if statement := header.Context.GetConfirmStatement(&served.nextContext); a.history.servesConfirms {
		signers := a.cluster.votes.signers[statement] | a.keys
		confirm = new(a.cluster.chain.SignStatement(statement, served.validators, signers.getKeys()...).Aggregate)
	}
	buffer := served.nextContext.AppendTo(served.commit.AppendTo(header.AppendTo(nil)))
	return codec.AppendOptional(codec.AppendBytes(buffer, results), confirm)
}

// encodeHistoryProof returns nil for heights that the history lacks.
func (h *forgedHistory) encodeHistoryProof(first, last types.Height) (proof []byte) {
	var hashes []types.Hash
	for _, served := range h.blocks {
		hashes = append(hashes, served.executedHash)
	}
	disk := crashfs.New()
	tree := historytree.New(disk, "data/tree")
	if disk.CreateDirectory("data") == nil && tree.Append(historytree.GetRoot(&h.blocks[0].block.Header.Context), hashes) == nil {
		proof, _ = tree.Prove(first, last)
	}
	return proof
}

func (h *forgedHistory) encodeEpochProofs(length types.EpochLength, firstEpoch types.Epoch) (buffer []byte) {
	for _, served := range h.blocks {
		if height := served.block.GetHeight(); length.IsCutoffHeight(height) && length.GetEpoch(height) >= firstEpoch {
			proof := types.EpochProof{Header: served.block.Header, Commit: served.commit}
			if served.nextValidators.GetHash() != served.validators.GetHash() {
				proof.NextValidators = served.nextValidators
			}
			buffer = proof.AppendTo(buffer)
		}
	}
	return buffer
}
