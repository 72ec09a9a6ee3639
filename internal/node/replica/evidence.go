package replica

import (
	"encoding/binary"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const evidenceDirectoryName = "evidence"

// openEvidence opens the evidence layer, and directs to it what the syncer's search for a fork will find.
func (r *Replica) openEvidence() (*evidencenet.Service, error) {
	r.config.Sync.OnPeerCommit = func(commit *verify.CommitProof) { r.Evidence.CompareCommit(commit) }
	r.config.Sync.OnPeerStatement = func(peer transport.PeerID, statement types.SignedStatement) {
		r.observeStatement(consensus.Observe{Peer: peer, Statement: statement})
	}
	seed, logID := r.deriveSecret("evidence"), r.deriveSecret("evidence-log")
	return evidencenet.New(evidencenet.Config{
		Loop: r.config.NewLoop(), Network: r.config.Network, FS: r.config.FS, Directory: filepath.Join(r.config.DataDirectory, evidenceDirectoryName),
		State: r.State, Store: r.Store, LightClient: r.LightClient, Self: r.config.NodeKey.GetPublicKey(), Peers: r.config.Sync.Peers,
		ListConnectedPeers: r.config.ListConnectedPeers,
		Seed:               binary.BigEndian.Uint64(seed[:]), LogID: binary.BigEndian.Uint64(logID[:]), Logger: r.config.Logger, Metrics: r.config.Metrics,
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

// observeCertifiedBlock shows the evidence layer the commit certificate of a block from catch-up. The syncer has verified it
// under the set of the node's own context, so for a block with another context it counts as unverified.
func (r *Replica) observeCertifiedBlock(header *types.Header, certificate types.Certificate) {
	var validatorsHash types.Hash
	if header.Context == r.view.Context {
		validatorsHash = r.view.Validators.GetHash()
	}
	r.Evidence.Observe(r.config.NodeKey.GetPublicKey(), header.GetCommit(certificate), validatorsHash)
}

// observeDroppedMessage passes on the statement of a message that the consensus inbox has refused. It is thread-safe.
func (r *Replica) observeDroppedMessage(peer transport.PeerID, payload []byte) {
	if message, err := consensus.DecodeMessage(payload); err == nil {
		if statement, isFound := consensus.FindStatement(r.State.GetView().Validators, peer, message); isFound {
			r.Evidence.Observe(peer, statement, types.Hash{})
		}
	}
}
