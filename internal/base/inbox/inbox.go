// Package inbox gives every firm a fair share of the memory and the time of an event loop.
package inbox

import (
	"cmp"
	"container/heap"
	"maps"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	// maxIdlePeers is the number of queues at which a new peer causes the idle ones to be removed.
	maxIdlePeers = 4096
	// messageOverheadBytes bounds the number of queued messages.
	messageOverheadBytes = 32
	// costFactor times the loop time of a peer's message passes before that peer ranks equal with an idle one again.
	costFactor = 64
	// maxPenalty bounds that time, so that a stall of the process during one message is soon forgotten.
	maxPenalty = 2 * time.Second
)

// Limits bounds the messages that wait.
type Limits struct {
	// MaxPeerBytes applies to each peer. A message is accepted while the peer is below it.
	MaxPeerBytes int
	// MaxBytes is shared by all firms, under ratelimit.FitsFairShare.
	MaxBytes int
}

// Inbox holds the messages that wait for a loop. The firm that has lately used the loop least goes first, so firms
// that flood it or send costly messages delay another's message by at most one of each node. It is thread-safe.
type Inbox struct {
	loop   eventloop.Loop
	limits Limits
	handle transport.Handler
	// GetFirm, if set before the first Push, gives the nodes of a firm one share. A peer for which it returns "" has its own.
	GetFirm func(transport.PeerID) string

	mutex     sync.Mutex
	queues    map[transport.PeerID]*peerQueue
	shares    map[string]*share
	ready     readyHeap
	byteCount int
	turnCount uint64
}

// share is what a firm has used. rankTime is when its past costs are forgotten.
type share struct {
	byteCount int
	rankTime  time.Duration
}

type peerQueue struct {
	share     *share
	peer      transport.PeerID
	payloads  [][]byte
	byteCount int
	// isActive is set while the queue is in the heap or its message is being handled.
	isActive bool
	// rankTime is that of the share when the turn was scheduled, and turn orders equal times.
	rankTime time.Duration
	turn     uint64
}

// New returns an inbox that calls handle on loop.
func New(loop eventloop.Loop, limits Limits, handle transport.Handler) *Inbox {
	return &Inbox{loop: loop, limits: limits, handle: handle, queues: map[transport.PeerID]*peerQueue{}, shares: map[string]*share{}}
}

// Push queues payload, or returns false if the share of peer is full. It never blocks.
func (i *Inbox) Push(peer transport.PeerID, payload []byte) bool {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue, cost := i.queues[peer], len(payload)+messageOverheadBytes
	if queue == nil {
		i.forgetIdlePeers()
		queue = &peerQueue{peer: peer, share: i.openShare(peer)}
		i.queues[peer] = queue
	}
	if queue.byteCount >= i.limits.MaxPeerBytes || !ratelimit.FitsFairShare(cost, queue.share.byteCount, i.byteCount, i.limits.MaxBytes) {
		return false
	}
	queue.payloads, queue.byteCount, i.byteCount = append(queue.payloads, payload), queue.byteCount+cost, i.byteCount+cost
	if queue.share.byteCount += cost; !queue.isActive {
		i.scheduleTurn(queue)
	}
	return true
}

// openShare requires i.mutex.
func (i *Inbox) openShare(peer transport.PeerID) *share {
	var firm string
	if i.GetFirm != nil {
		firm = i.GetFirm(peer)
	}
	if firm == "" {
		return new(share)
	}
	if i.shares[firm] == nil {
		i.shares[firm] = new(share)
	}
	return i.shares[firm]
}

// forgetIdlePeers removes the queues that equal a new one, once there are maxIdlePeers. It requires i.mutex.
func (i *Inbox) forgetIdlePeers() {
	if len(i.queues) >= maxIdlePeers {
		now := i.loop.GetMonotonicTime()
		maps.DeleteFunc(i.queues, func(_ transport.PeerID, queue *peerQueue) bool { return !queue.isActive && queue.share.rankTime <= now })
	}
}

// scheduleTurn requires i.mutex. The loop holds one task for each queue in the heap.
func (i *Inbox) scheduleTurn(queue *peerQueue) {
	i.turnCount++
	queue.isActive, queue.turn, queue.rankTime = true, i.turnCount, max(queue.share.rankTime, i.loop.GetMonotonicTime())
	heap.Push(&i.ready, queue)
	i.loop.Post(i.runTurn)
}

func (i *Inbox) runTurn() {
	i.mutex.Lock()
	queue := heap.Pop(&i.ready).(*peerQueue)
	payload := queue.payloads[0]
	cost := len(payload) + messageOverheadBytes
	queue.payloads[0] = nil
	queue.payloads, queue.byteCount, i.byteCount = queue.payloads[1:], queue.byteCount-cost, i.byteCount-cost
	queue.share.byteCount -= cost
	i.mutex.Unlock()

	startTime := i.loop.GetMonotonicTime()
	i.handle(queue.peer, payload)
	now := i.loop.GetMonotonicTime()

	i.mutex.Lock()
	defer i.mutex.Unlock()
	queue.isActive, queue.share.rankTime = false, min(max(queue.rankTime, queue.share.rankTime)+costFactor*(now-startTime), now+maxPenalty)
	if len(queue.payloads) > 0 {
		i.scheduleTurn(queue)
	}
}

type readyHeap []*peerQueue

func (h readyHeap) Len() int             { return len(h) }
func (h readyHeap) Swap(left, right int) { h[left], h[right] = h[right], h[left] }
func (h *readyHeap) Push(queue any)      { *h = append(*h, queue.(*peerQueue)) }

func (h readyHeap) Less(left, right int) bool {
	return cmp.Or(cmp.Compare(h[left].rankTime, h[right].rankTime), cmp.Compare(h[left].turn, h[right].turn)) < 0
}

func (h *readyHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
