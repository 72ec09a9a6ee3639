package transport

import "time"

// MaxRoundTrip is the longest round trip at which a link forms and its delay is measured.
const MaxRoundTrip = 15 * time.Second

// delayedNetwork is a Network with a quorum delay: the time within which a quorum answers a message, or 0 if that is short.
// Unlike the round trip of a TCP connection, it includes the delay behind a proxy, and follows a slower route at once.
type delayedNetwork struct {
	Network
	getQuorumDelay func() time.Duration
}

// AddQuorumDelay returns network with round trips of at least getQuorumDelay, which must be thread-safe.
func AddQuorumDelay(network Network, getQuorumDelay func() time.Duration) Network {
	return &delayedNetwork{network, getQuorumDelay}
}

// RemoveQuorumDelay undoes AddQuorumDelay, and returns any other network unchanged.
func RemoveQuorumDelay(network Network) Network {
	if delayed, isDelayed := network.(*delayedNetwork); isDelayed {
		return delayed.Network
	}
	return network
}

// GetQuorumDelay returns the delay of a result of AddQuorumDelay, and 0 for any other network.
func GetQuorumDelay(network Network) time.Duration {
	if delayed, isDelayed := network.(*delayedNetwork); isDelayed {
		return delayed.getQuorumDelay()
	}
	return 0
}

// GetRoundTrip implements Network.
func (n *delayedNetwork) GetRoundTrip(peer PeerID) (time.Duration, bool) {
	if roundTrip, isConnected := n.Network.GetRoundTrip(peer); isConnected {
		return max(roundTrip, n.getQuorumDelay()), true
	}
	return 0, false
}

// GetQueueTime implements QueueingNetwork.
func (n *delayedNetwork) GetQueueTime(peer PeerID, channel Channel) time.Duration {
	return GetQueueTime(n.Network, peer, channel)
}
