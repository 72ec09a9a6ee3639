package p2p

import (
	"crypto/tls"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// busyLinkPeriod is how long after a message a link counts as busy.
const busyLinkPeriod = 30 * time.Second

// processStartTime is the origin of every messageTime.
var processStartTime = time.Now()

// messageTime is the monotonic time of a link's latest message, or 0 if there was none.
type messageTime struct{ atomic.Int64 }

func (t *messageTime) markNow() { t.Store(max(int64(time.Since(processStartTime)), 1)) }

func (t *messageTime) isRecent() bool {
	return t.Load() != 0 && time.Since(processStartTime)-time.Duration(t.Load()) < busyLinkPeriod
}

// link is one authenticated connection. It has a permanent reader goroutine, and a writer goroutine
// only while messages are queued.
type link struct {
	network         *Network
	peer            transport.PeerID
	followerGroup   string
	isRestricted    bool
	id              uint64
	peerIncarnation uint64
	socket          *socket
	stream          *tls.Conn
	closeCause      atomic.Pointer[error]
	readerDone      chan struct{}
	roundTrip       roundTripEstimate

	sendTime, receiveTime messageTime

	mutex       sync.Mutex
	queues      sendQueues
	isWriting   bool
	kernelQueue kernelQueue
}

// isOpen accepts a nil receiver.
func (l *link) isOpen() bool {
	return l != nil && l.closeCause.Load() == nil
}

func (l *link) allowsMessage(channel transport.Channel, payload []byte, isInbound bool) bool {
	return !l.isRestricted || l.network.config.AllowRestrictedMessage(channel, payload, isInbound)
}

// close ends the link without a TLS alert, whose write could block. The first cause is kept.
func (l *link) close(cause error) {
	if l.closeCause.CompareAndSwap(nil, &cause) {
		_ = l.socket.Close()
	}
}

func (l *link) enqueue(channel transport.Channel, payload []byte) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.queues[channel].push(payload, l.network.limits[channel].MaxQueuedBytes) {
		return false
	}
	if !l.isWriting {
		l.isWriting = true
		go l.writeQueued()
	}
	return true
}

// writeQueued drains the queues with one system call for each buffer of frames. The caller has set
// isWriting.
func (l *link) writeQueued() {
	frames := bufferPool.Get().(*buffer)
	defer bufferPool.Put(frames)
	for {
		writeBytes := l.socket.prepareWrite()
		l.mutex.Lock()
		encoded := l.queues.appendFrames(frames[:0:writeBytes])
		if len(encoded) == 0 {
			l.isWriting = false
			l.mutex.Unlock()
			return
		}
		l.mutex.Unlock()
		if err := l.socket.writeRecords(l.stream, encoded); err != nil {
			l.close(err)
			return
		}
	}
}

// serveLink delivers the messages of link until it fails. It first waits for the reader of the
// replaced link, so that the callbacks for one peer never overlap.
func (n *Network) serveLink(link, previous *link) {
	defer close(link.readerDone)
	if previous != nil {
		<-previous.readerDone
	}
	startTime := time.Now()
	n.reportLinkChange(link.peer, true)
	link.close(n.readMessages(link))
	cause := *link.closeCause.Load()
	if errors.Is(cause, errInvalidFrame) {
		n.config.Logger.Warn("link closed on a protocol violation", "peer", link.peer, "error", cause)
	} else {
		n.config.Logger.Debug("link closed", "peer", link.peer, "error", cause)
	}
	n.reportLinkChange(link.peer, false)

	n.mutex.Lock()
	if n.links[link.peer] == link {
		delete(n.links, link.peer)
		if state := n.peers[link.peer]; state != nil {
			delay := reconnectDelay
			if state.wasBusy = link.receiveTime.isRecent(); n.isLargeSet() && !state.wasBusy {
				delay = n.drawRedialDelay(state)
			}
			state.scheduleDial(time.Now().Add(delay))
			state.hasFailed = time.Since(startTime) < minStableLinkAge
		}
	}
	n.mutex.Unlock()
	n.wakeDialer()
}

func (n *Network) reportLinkChange(peer transport.PeerID, isUp bool) {
	if n.config.OnLinkChange != nil {
		n.config.OnLinkChange(peer, isUp)
	}
}

func (n *Network) readMessages(link *link) error {
	reader := frameReader{source: link.stream, limits: &n.limits}
	var buckets [transport.ChannelCount]ratelimit.Bucket
	startTime := time.Now()
	for {
		channel, payload, err := reader.readMessage()
		if err != nil {
			return err
		}
		counters := &n.counters.channels[channel]
		// Dropping, unlike delaying, does not hold up the other channels of the link.
		if !n.limits[channel].chargeInbound(&buckets[channel], len(payload), time.Since(startTime)) {
			counters.rateLimited.Add(1)
			continue
		}
		link.receiveTime.markNow()
		counters.receivedMessages.Add(1)
		counters.receivedBytes.Add(uint64(len(payload)))
		if link.allowsMessage(channel, payload, true) {
			n.config.OnMessage(link.peer, channel, payload)
		}
	}
}
