package p2p

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

const (
	kernelReadInterval = 10 * time.Millisecond
	// A new congestion window sends maxUnsentBytes in slowStartRoundTrips.
	slowStartRoundTrips, minSlowStartTime = 3, 100 * time.Millisecond
)

var (
	_ transport.QueueingNetwork = (*Network)(nil)
	_ transport.StallingNetwork = (*Network)(nil)
)

// GetQueueTime implements transport.QueueingNetwork. The sockets of one slow uplink can hide seconds of data, so the wait in the kernel
// counts too. While the kernel has nothing to send, a message waits for a processor and not for the link, and that does not count.
func (n *Network) GetQueueTime(peer transport.PeerID, channel transport.Channel) time.Duration {
	link := n.getLink(peer)
	if link == nil {
		return 0
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	queue, kernel := &link.queues[channel], &link.kernelQueue
	if now := time.Since(processStartTime); now >= kernel.readTime+kernelReadInterval || len(queue.messages) > 0 {
		link.readKernelQueue(now)
	}
	if canReadUnsentBytes && !kernel.hasUnsentBytes() {
		return 0
	}
	var queueTime time.Duration
	if len(queue.messages) > 0 {
		queueTime = time.Since(queue.occupiedTime)
	}
	return max(queueTime, link.getKernelQueueTime())
}

// IsLinkStalled implements transport.StallingNetwork, as of the last GetQueueTime for peer.
func (n *Network) IsLinkStalled(peer transport.PeerID) bool {
	link := n.getLink(peer)
	if link == nil {
		return false
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.kernelQueue.isStalled()
}

// kernelQueue follows the written bytes that the kernel has not sent. Its times count from processStartTime.
type kernelQueue struct {
	// The first markedBytes had been written by markTime, and sentBytes had left at readTime. The mark moves once it has left.
	markedBytes, sentBytes int64
	markTime, readTime     time.Duration
	// lastWaitTime is what the previous mark was seen to wait. A new mark is young, but the bytes before it wait as long.
	lastWaitTime time.Duration
	// progressTime is the last readTime at which bytes had left, or none had been waiting.
	progressTime time.Duration
}

// readKernelQueue requires l.mutex. It makes no system call for an idle link.
func (l *link) readKernelQueue(now time.Duration) {
	kernel := &l.kernelQueue
	if l.socket.unsent.writtenBytes.Load() == kernel.sentBytes {
		return
	}
	unsentBytes := l.socket.readUnsentBytes()
	writtenBytes := l.socket.unsent.writtenBytes.Load()
	kernel.addSample(now, writtenBytes, unsentBytes, time.Duration(l.sendTime.Load()))
}

// addSample takes the state of the socket at now, whose latest message was queued at sendTime.
func (k *kernelQueue) addSample(now time.Duration, writtenBytes int64, unsentBytes int, sendTime time.Duration) {
	sentBytes := writtenBytes - int64(unsentBytes)
	if sentBytes > k.sentBytes || !k.hasUnsentBytes() {
		k.progressTime = now
	}
	if sentBytes >= k.markedBytes {
		if k.lastWaitTime = 0; k.hasUnsentBytes() && now < k.readTime+minSlowStartTime {
			k.lastWaitTime = k.readTime - k.markTime
		}
		k.markedBytes, k.markTime = writtenBytes, sendTime
	}
	k.sentBytes, k.readTime = sentBytes, now
}

func (k *kernelQueue) hasUnsentBytes() bool { return k.sentBytes < k.markedBytes }

func (k *kernelQueue) isStalled() bool {
	return k.hasUnsentBytes() && k.readTime >= k.progressTime+maxUnsentTime
}

// getWaitTime returns how long the unsent bytes wait.
func (k *kernelQueue) getWaitTime(now time.Duration) time.Duration {
	if !k.hasUnsentBytes() {
		return 0
	}
	return max(now-k.markTime, k.lastWaitTime)
}

// getKernelQueueTime returns the wait in the kernel, less a slow start unless the socket is slow. It requires l.mutex.
func (l *link) getKernelQueueTime() time.Duration {
	waitTime := l.kernelQueue.getWaitTime(time.Since(processStartTime))
	if waitTime == 0 || l.socket.unsent.isSlow.Load() {
		return waitTime
	}
	return max(waitTime-max(slowStartRoundTrips*l.roundTrip.getLowest(), minSlowStartTime), 0)
}
