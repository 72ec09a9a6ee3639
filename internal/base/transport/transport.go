// Package transport is the network as deterministic components see it.
package transport

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// PeerID is the node key by which a link is authenticated.
type PeerID = crypto.Ed25519PublicKey

// MaxDirectFanout is the size of the largest validator set in which a node writes to everyone at once, or everyone to one
// node. In a larger set that takes a large part of a block interval, most of all over links that have been idle.
const MaxDirectFanout = 256

// Channel multiplexes a link. A lower channel is sent first, but Health precedes all.
type Channel uint8

// The channels, by descending priority.
const (
	Consensus Channel = iota
	// Overlay carries the roles of the relay trees.
	Overlay
	Broadcast
	Mempool
	Sync
	Evidence
	// References carries the reference lookups of nodes that do not index a firm.
	References
	// Health carries operators' probes, which the node answers outside its deterministic components.
	Health
	ChannelCount
)

// String returns the channel's name.
func (c Channel) String() string {
	return [ChannelCount]string{"consensus", "overlay", "broadcast", "mempool", "sync", "evidence", "references", "health"}[c]
}

// Network sends messages to peers. Its methods are thread-safe and never block.
type Network interface {
	// Send queues payload, which nobody may modify afterwards. Delivery is best effort: a message
	// for an unknown or disconnected peer, or for a full queue, is dropped.
	Send(peer PeerID, channel Channel, payload []byte)
	// IsConnected reports whether a link to peer is up.
	IsConnected(peer PeerID) bool
	// GetRoundTrip returns the round trip of the link to peer without queueing, and false if the link is down.
	GetRoundTrip(peer PeerID) (time.Duration, bool)
}

// Handler receives a message, and owns payload. It is called from any goroutine and does not block.
type Handler func(peer PeerID, payload []byte)
