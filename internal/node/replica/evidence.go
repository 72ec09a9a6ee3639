package replica

import (
	"encoding/binary"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
)

func (r *Replica) openEvidence() (*evidencenet.Service, error) {
	seed, logID := r.deriveSecret("evidence"), r.deriveSecret("evidence-log")
	return evidencenet.New(evidencenet.Config{
		Loop: r.config.NewLoop(), Network: r.config.Network, FS: r.config.FS, Directory: filepath.Join(r.config.DataDirectory, "evidence"),
		State: r.State, Store: r.Store, LightClient: r.LightClient, Self: r.config.NodeKey.GetPublicKey(), Peers: r.config.Sync.Peers,
		Seed: binary.BigEndian.Uint64(seed[:]), LogID: binary.BigEndian.Uint64(logID[:]), Logger: r.config.Logger, Metrics: r.config.Metrics,
	})
}

func (r *Replica) observeStatement(effect consensus.Observe) {
	r.Evidence.Observe(effect.Peer, effect.Statement, effect.ValidatorsHash)
}

// reportForeignCutoff shows the evidence layer the cutoff commit of another branch that recordEpoch has
// replaced, if any, and makes the syncer forget what it derived from it.
func (r *Replica) reportForeignCutoff() {
	if proof := r.foreignCutoff; proof != nil {
		r.foreignCutoff = nil
		r.observeStatement(consensus.Observe{Peer: r.config.NodeKey.GetPublicKey(), Statement: proof.Header.GetCommit(proof.Commit)})
		r.Syncer.HandleReplacedEpochProof()
	}
}
