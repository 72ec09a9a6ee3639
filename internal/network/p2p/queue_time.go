package p2p

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

var _ transport.QueueingNetwork = (*Network)(nil)

// GetQueueTime implements transport.QueueingNetwork.
func (n *Network) GetQueueTime(peer transport.PeerID, channel transport.Channel) time.Duration {
	link := n.getLink(peer)
	if link == nil {
		return 0
	}
	link.mutex.Lock()
	defer link.mutex.Unlock()
	if queue := &link.queues[channel]; len(queue.messages) > 0 {
		return time.Since(queue.occupiedTime)
	}
	return 0
}
