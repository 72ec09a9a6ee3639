package transport

import "time"

// congestionTime is how long a send queue may stay occupied before it counts as congested.
const congestionTime = 250 * time.Millisecond

// QueueingNetwork is a Network whose messages can wait in send queues.
type QueueingNetwork interface {
	Network
	// GetQueueTime returns the time since the queue of channel to peer was last empty.
	GetQueueTime(peer PeerID, channel Channel) time.Duration
}

// StallingNetwork is a Network whose links can stop sending before they close.
type StallingNetwork interface {
	Network
	// IsLinkStalled reports whether data waits for the link to peer and none of it leaves, as when peer is paused or cut off.
	IsLinkStalled(peer PeerID) bool
}

// IsLinkStalled is StallingNetwork.IsLinkStalled, and false for any other network.
func IsLinkStalled(network Network, peer PeerID) bool {
	stalling, canStall := RemoveQuorumDelay(network).(StallingNetwork)
	return canStall && stalling.IsLinkStalled(peer)
}

// IsCongested reports whether messages of channel wait for the link to peer. Data that is sent again may then still be in
// the queue, and repeating it faster than the link drains would starve the channels below for ever.
func IsCongested(network Network, peer PeerID, channel Channel) bool {
	return GetQueueTime(network, peer, channel) > congestionTime
}

// GetQueueTime is QueueingNetwork.GetQueueTime, and 0 for a network without queues.
func GetQueueTime(network Network, peer PeerID, channel Channel) time.Duration {
	if queueing, hasQueues := network.(QueueingNetwork); hasQueues {
		return queueing.GetQueueTime(peer, channel)
	}
	return 0
}
