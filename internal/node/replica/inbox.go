package replica

import (
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
)

const (
	// maxQueuedBytesPerPeer bounds one peer's waiting consensus messages; further ones are dropped.
	// It holds about 2,000 votes, and an honest peer sends about ten messages a height.
	maxQueuedBytesPerPeer = 512 << 10
	queueEntryBytes       = 32
)

// inbox holds the consensus messages that wait for the loop. Peers take turns, so a flooding peer
// delays another's vote by at most one message and never displaces it.
type inbox struct {
	mutex  sync.Mutex
	queues map[transport.PeerID]*peerQueue
}

type peerQueue struct {
	payloads  [][]byte
	byteCount int
}

// push queues payload if there is room, and reports whether the peer's queue was empty.
func (i *inbox) push(peer transport.PeerID, payload []byte) (wasEmpty bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue := i.queues[peer]
	if wasEmpty = queue == nil; wasEmpty {
		queue = new(peerQueue)
		i.queues[peer] = queue
	}
	if queue.byteCount < maxQueuedBytesPerPeer {
		queue.payloads, queue.byteCount = append(queue.payloads, payload), queue.byteCount+len(payload)+queueEntryBytes
	}
	return wasEmpty
}

// pop removes the oldest message of a peer that has one, and reports whether more wait.
func (i *inbox) pop(peer transport.PeerID) (payload []byte, hasMore bool) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue := i.queues[peer]
	payload, queue.payloads[0] = queue.payloads[0], nil
	queue.payloads, queue.byteCount = queue.payloads[1:], queue.byteCount-len(payload)-queueEntryBytes
	if len(queue.payloads) == 0 {
		delete(i.queues, peer)
	}
	return payload, len(queue.payloads) > 0
}

func (r *Replica) handleConsensusMessage(peer transport.PeerID, payload []byte) {
	if r.inbox.push(peer, payload) {
		r.postTurn(peer)
	}
}

// postTurn queues the handling of the next message of peer. Each peer has at most one turn queued.
func (r *Replica) postTurn(peer transport.PeerID) {
	r.loop.Post(func() {
		payload, hasMore := r.inbox.pop(peer)
		if hasMore {
			r.postTurn(peer)
		}
		if message, err := consensus.DecodeMessage(payload); err == nil {
			r.runStep(func() { r.machine.HandleMessage(peer, message) })
		}
	})
}
