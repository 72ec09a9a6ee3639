package replica

import (
	"encoding/binary"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (r *Replica) openEvidence() (*evidencenet.Service, error) {
	seed := r.deriveSecret("evidence")
	return evidencenet.New(evidencenet.Config{
		Loop: r.config.NewLoop(), Network: r.config.Network, FS: r.config.FS, Directory: filepath.Join(r.config.DataDirectory, "evidence"),
		State: r.State, Store: r.Store, LightClient: r.LightClient, Self: r.config.NodeKey.GetPublicKey(), Peers: r.config.Sync.Peers,
		Seed: binary.BigEndian.Uint64(seed[:]), Logger: r.config.Logger, Metrics: r.config.Metrics,
	})
}

func (r *Replica) observeStatement(effect consensus.Observe) {
	r.Evidence.Observe(effect.Peer, effect.Statement, effect.IsVerified)
}

// observeForeignCutoff shows the evidence layer the light client's cutoff commit of the height of own, if
// a peer supplied it before this node got there and it certifies another header.
func (r *Replica) observeForeignCutoff(own *types.Header) {
	proofs, epoch := r.LightClient.GetEpochProofs(), r.view.Parameters.EpochLength.GetEpoch(own.Context.Height)
	if epoch >= types.Epoch(len(proofs)) {
		return
	}
	if known := proofs[epoch]; known.Header.Context.Height == own.Context.Height && known.Header != *own {
		r.observeStatement(consensus.Observe{Peer: r.config.NodeKey.GetPublicKey(), Statement: known.Header.GetCommit(known.Commit)})
	}
}
