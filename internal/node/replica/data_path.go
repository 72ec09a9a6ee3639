package replica

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

// buildDataPath creates the services that carry a batch from its entry node to every validator.
func (r *Replica) buildDataPath() {
	self, network, relayLoop := r.config.NodeKey.GetPublicKey(), r.config.Network, r.config.NewLoop()
	r.Overlay = overlay.New(overlay.Config{Loop: relayLoop, Network: network, Self: self})
	r.Mempool = mempool.New(mempool.Config{
		Loop: r.config.NewLoop(), Network: network, Overlay: r.Overlay, Self: self, ChainID: r.view.ChainID, CheckBatch: r.State.CheckBatch,
		Relay: func(tree overlay.Tree, batches []broadcast.Batch) { r.Broadcast.Relay(tree, batches) },
	})
	r.Broadcast = broadcast.New(broadcast.Config{
		Loop: relayLoop, Network: network, Overlay: r.Overlay, ChainID: r.view.ChainID, NodeKey: r.config.NodeKey,
		OnPart: r.handlePart, OnBatches: r.Mempool.HandlePooledBatches,
	})
}

// announceProposer tells the mempool of a new position. Peers may reach the next one first, and then send batches to its proposer.
func (r *Replica) announceProposer(position consensus.Position) {
	proposer := r.view.GetProposer(position.Round)
	self, isValidator := r.view.Validators.FindNodeKey(r.config.NodeKey.GetPublicKey())
	isAboutToPropose := isValidator && (self == proposer || self == r.view.GetProposer(position.Round+1) || self == r.view.PredictProposer(position.Height+1, 0))
	r.Mempool.SetProposer(position.Height, r.view.Validators.GetValidator(proposer).NodeKey, isAboutToPropose)
}
