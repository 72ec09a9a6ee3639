package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// deferredMessage waits until this node reaches position.
type deferredMessage struct {
	peer     transport.PeerID
	position Position
	message  Message
	// isSenderAsked says that a lag check has asked peer since the message arrived.
	isSenderAsked bool
}

// deferredQueue holds the messages that are ahead of this node, and asks their senders for help if it stays behind.
type deferredQueue struct {
	*environment
	messages   []deferredMessage
	counts     map[transport.PeerID]int
	lagCheckAt time.Duration
	// hasReplayed says that the messages deferred until this position have been dispatched.
	hasReplayed bool
}

func (q *deferredQueue) startRound() { q.hasReplayed = false }

// deferMessage keeps a message that is slightly ahead, which is normal around a commit or a round
// change. A peer that is further ahead is reported for catch-up.
func (q *deferredQueue) deferMessage(peer transport.PeerID, position Position, message Message) {
	if position.Height > q.view.GetHeight()+1 {
		q.emitEffect(ReportPeerTip{Peer: peer, Height: position.Height - 1})
	}
	if q.counts[peer] >= maxDeferredPerPeer {
		oldest := slices.IndexFunc(q.messages, func(entry deferredMessage) bool { return entry.peer == peer })
		q.messages = slices.Delete(q.messages, oldest, oldest+1)
		q.counts[peer]--
	}
	q.counts[peer]++
	q.messages = append(q.messages, deferredMessage{peer: peer, position: position, message: message})
	q.scheduleLagCheck(position)
}

// replayDeferred dispatches the messages whose position has been reached, and reports whether there were any.
func (q *deferredQueue) replayDeferred() bool {
	if q.hasReplayed {
		return false
	}
	q.hasReplayed = true
	var ready []deferredMessage
	q.messages = slices.DeleteFunc(q.messages, func(entry deferredMessage) bool {
		isReady := entry.position.Compare(q.GetPosition()) <= 0
		if isReady {
			ready = append(ready, entry)
			q.counts[entry.peer]--
		}
		return isReady
	})
	if len(q.messages) == 0 {
		q.lagCheckAt = never
	}
	for _, entry := range ready {
		if !q.isDistrusted(entry.peer) {
			q.dispatcher.dispatchMessage(entry.peer, entry.message)
		}
	}
	return len(ready) > 0
}
