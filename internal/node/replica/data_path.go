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
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// buildDataPath creates the services that carry a batch from its entry node to every validator.
func (r *Replica) buildDataPath() {
	self, network, relayLoop := r.config.NodeKey.GetPublicKey(), r.config.Network, r.config.NewLoop()
	r.Overlay = overlay.New(overlay.Config{Loop: relayLoop, Network: transport.RemoveQuorumDelay(network), Self: self})
	r.Broadcast = broadcast.New(broadcast.Config{
		Loop: relayLoop, Network: network, Overlay: r.Overlay, ChainID: r.view.ChainID, NodeKey: r.config.NodeKey, OnPart: r.handlePart,
		GetPeerFirm: r.getPeerFirm, Machine: r.config.Machine,
	})
	r.Signatures = signatures.NewVerifier(r.view.ChainID)
	r.Mempool = mempool.New(mempool.Config{
		Loop: r.config.NewLoop(), Network: network, Overlay: r.Overlay, Broadcast: r.Broadcast, Self: self, Machine: r.config.Machine,
		Ledger: mempoolLedger{r.State, r.config.ignoresAttestations}, View: r.view, VerifyBundles: r.Signatures.VerifyBundles, OnOmission: r.ReportOmission,
	})
}

// poolListener is the mempool as the broadcast.Listener, and also shows the pooled bundles to the assembler.
type poolListener struct {
	*mempool.Mempool
	assembler *assembly.Assembler
}

func (l poolListener) HandlePooledBundles(source transport.PeerID, tree overlay.Tree, bundles []broadcast.Bundle) {
	l.Mempool.HandlePooledBundles(source, tree, bundles)
	l.assembler.HandlePooledBundles(source, bundles)
}

// mempoolLedger implements mempool.Ledger.
type mempoolLedger struct {
	*chain.State
	ignoresAttestations bool
}

// CheckBundle also checks the attesters of an early bundle, because the mempool keeps such a bundle.
func (l mempoolLedger) CheckBundle(bundle *types.Bundle) error {
	err := l.State.CheckBundle(bundle)
	if l.ignoresAttestations && errors.Is(err, chain.ErrUnattested) {
		return nil
	}
	if errors.Is(err, chain.ErrBatchEarly) {
		return cmp.Or(l.CheckAttesters(bundle), err)
	}
	return err
}

func (l mempoolLedger) FindOpenDeadline(bundle *types.Bundle) types.Time {
	return l.GetDeadlineFinder().FindOpenDeadline(bundle.Batches)
}

func (l mempoolLedger) GetFirmCount() int { return len(l.GetFirms()) }

// announceRound tells the mempool of a new position.
func (r *Replica) announceRound(effect consensus.EnterRound) {
	r.Mempool.EnterRound(r.view, effect.Position.Round, effect.DueAt)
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
