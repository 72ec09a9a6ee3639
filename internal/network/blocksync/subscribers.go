package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// maxSubscribers bounds what followers cost one node: two small messages each a height, and the
// blocks that they then request within the serving budget.
const maxSubscribers = 16

// subscriberList holds the leases of the peers to which this node announces commits and confirms.
type subscriberList struct {
	config  *Config
	entries []subscriber
}

type subscriber struct {
	client       *peer
	leaseEndTime time.Duration
}

func (l *subscriberList) sendToSubscribers(outgoing message) {
	payload := encodeMessage(outgoing)
	for _, entry := range l.entries {
		l.config.Network.Send(entry.client.id, transport.Sync, payload)
	}
}

// hasSubscribers drops the expired leases and reports whether any remains.
func (l *subscriberList) hasSubscribers() bool {
	now := l.config.Loop.GetMonotonicTime()
	l.entries = slices.DeleteFunc(l.entries, func(entry subscriber) bool { return entry.leaseEndTime <= now })
	return len(l.entries) > 0
}

// addSubscriber starts or renews a lease, unless the list is full.
func (l *subscriberList) addSubscriber(client *peer) bool {
	l.entries = slices.DeleteFunc(l.entries, func(entry subscriber) bool { return entry.client == client })
	if l.hasSubscribers() && len(l.entries) >= maxSubscribers {
		return false
	}
	l.entries = append(l.entries, subscriber{client, l.config.Loop.GetMonotonicTime() + leaseDuration})
	return true
}
