package replica

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// buildDataPath creates the services that carry a batch from its entry node to every validator.
func (r *Replica) buildDataPath() {
	self, network, relayLoop := r.config.NodeKey.GetPublicKey(), r.config.Network, r.config.NewLoop()
	r.Overlay = overlay.New(overlay.Config{Loop: relayLoop, Network: network, Self: self})
	r.Mempool = mempool.New(mempool.Config{Loop: r.config.NewLoop(), Network: network, Self: self, ChainID: r.view.ChainID, CheckBatch: r.State.CheckBatch})
	r.Broadcast = broadcast.New(broadcast.Config{
		Loop: relayLoop, Network: network, Overlay: r.Overlay, ChainID: r.view.ChainID, NodeKey: r.config.NodeKey,
		OnPart: r.handlePart,
	})
}

// forwardBatchesTo points the mempool at the proposer of height, at its successor in case it fails, and at the proposer of
// the next height, whose link is then warm and who has the batches that miss the cut.
func (r *Replica) forwardBatchesTo(height types.Height, proposer, successor int) {
	indexes := []int{proposer, successor, r.view.PredictProposer(height+1, 0)}
	var peers []transport.PeerID
	for _, index := range indexes {
		if peer := r.view.Validators.GetValidator(index).NodeKey; !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	r.Mempool.SetProposers(height, peers)
}
