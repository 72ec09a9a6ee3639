package mempool

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A pull request is: pullRequestKind (1 byte) | height (8 bytes) | batch IDs to the end. Forward messages answer it.
const pullRequestKind = 2

// SetValidators selects the peers to which each submitted batch is sent once, ahead of its slice.
func (m *Mempool) SetValidators(validators *types.ValidatorSet) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.forwarder.validators = validators
}

// listSpreadPeers returns proposers, followed by the other validators from this node's index on.
func (m *Mempool) listSpreadPeers(proposers []transport.PeerID, validators *types.ValidatorSet) []transport.PeerID {
	peers := slices.Clone(proposers)
	selfIndex, _ := validators.FindNodeKey(m.config.Self)
	for offset := range validators.GetCount() {
		if peer := validators.GetValidator((selfIndex + offset) % validators.GetCount()).NodeKey; !slices.Contains(proposers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// FindBatches returns the verified batches with ids, and the ids that are not stored. If there are any,
// it calls onAdmitted, which must not block or call the Mempool, once after the next batch is stored.
func (m *Mempool) FindBatches(ids []types.Hash, onAdmitted func()) (batches []*types.Batch, missingIDs []types.Hash) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, id := range ids {
		if stored := m.entries[id]; stored != nil {
			batches = append(batches, stored.batch)
		} else {
			missingIDs = append(missingIDs, id)
		}
	}
	if len(missingIDs) > 0 && onAdmitted != nil {
		m.onAdmitted = onAdmitted
	}
	return batches, missingIDs
}

// PullBatches requests the batches with ids, which a slice of height names, from peer.
func (m *Mempool) PullBatches(peer transport.PeerID, height types.Height, ids []types.Hash) {
	m.mutex.Lock()
	m.statistics.PulledBatches += uint64(len(ids))
	m.mutex.Unlock()
	payload := binary.BigEndian.AppendUint64([]byte{pullRequestKind}, uint64(height))
	for _, id := range ids {
		payload = append(payload, id[:]...)
	}
	m.config.Network.Send(peer, transport.Mempool, payload)
}

func (m *Mempool) answerPullRequest(peer transport.PeerID, payload []byte) {
	var ids []types.Hash
	for remaining := payload[messageHeaderBytes:]; len(remaining) >= crypto.HashSize; remaining = remaining[crypto.HashSize:] {
		ids = append(ids, types.Hash(remaining))
	}
	batches, _ := m.FindBatches(ids, nil)
	m.sendBatches([]transport.PeerID{peer}, types.Height(binary.BigEndian.Uint64(payload[1:])), batches)
}
