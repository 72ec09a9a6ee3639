package replica

import (
	"cmp"
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// buildDataPath creates the services that carry a batch from its entry node to every validator.
func (r *Replica) buildDataPath() {
	self, network, relayLoop := r.config.NodeKey.GetPublicKey(), r.config.Network, r.config.NewLoop()
	r.Overlay = overlay.New(overlay.Config{Loop: relayLoop, Network: transport.RemoveQuorumDelay(network), Self: self})
	r.Broadcast = broadcast.New(broadcast.Config{
		Loop: relayLoop, Network: network, Overlay: r.Overlay, ChainID: r.view.ChainID, NodeKey: r.config.NodeKey, OnPart: r.handlePart,
		OnBatches: func(source transport.PeerID, batches []broadcast.Batch, isProposing bool) {
			r.Mempool.HandlePooledBatches(source, batches, isProposing)
		},
	})
	r.Signatures = signatures.NewVerifier(r.view.ChainID)
	r.Mempool = mempool.New(mempool.Config{
		Loop: r.config.NewLoop(), Network: network, Overlay: r.Overlay, Broadcast: r.Broadcast, Self: self,
		VerifyBatches: r.Signatures.VerifyBundles, CheckBatch: r.checkBatch,
	})
}

// checkBatch also checks the attestations of an early batch, because the mempool keeps such a batch.
func (r *Replica) checkBatch(batch *types.Bundle) error {
	err := r.State.CheckBundle(batch)
	if r.config.IgnoresAttestations && errors.Is(err, chain.ErrUnattested) {
		return nil
	}
	if err != nil && !errors.Is(err, chain.ErrBatchEarly) {
		return err
	}
	return cmp.Or(r.checkAttestations(batch), err)
}

func (r *Replica) checkAttestations(batch *types.Bundle) error {
	if r.config.IgnoresAttestations {
		return nil
	}
	return r.State.CheckAttesters(batch)
}

// announceRound tells the mempool of a new position.
func (r *Replica) announceRound(effect consensus.EnterRound) {
	self, number := r.config.NodeKey.GetPublicKey(), effect.Position.Round
	r.Mempool.EnterRound(mempool.Round{
		Height: effect.Position.Height, Number: number, Proposer: r.view.Validators.GetValidator(r.view.GetProposer(number)).NodeKey,
		IsAboutToPropose: r.view.IsAboutToPropose(self, number),
	})
}

// GetExecutedRowCount is assembly.Assembler.GetExecutedRowCount.
func (r *Replica) GetExecutedRowCount() uint64 { return r.assembler.GetExecutedRowCount() }

// getSiteCollectors returns the roots of one tree, if it has several.
func (r *Replica) getSiteCollectors(position consensus.Position) []transport.PeerID {
	topology, tree := r.Overlay.GetTopology(), overlay.Tree((uint64(position.Height)+uint64(position.Round))%overlay.TreeCount)
	roots := topology.Roots[tree]
	if topology.RootTrees.Contains(tree) {
		roots = append(slices.Clone(roots), r.config.NodeKey.GetPublicKey())
	}
	if len(roots) < 2 {
		return nil
	}
	return roots
}
