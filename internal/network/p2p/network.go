// Package p2p implements transport.Network over TCP: a full mesh with one mutual TLS 1.3 connection
// for each pair of nodes, authenticated by their Ed25519 node keys.
//
// An idle link costs one blocked goroutine and sends nothing. Either side of a pair may dial, so a
// restarted node is linked again without waiting for the retries of its peers.
package p2p

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	defaultMaxFollowers    = 64
	defaultDeadLinkTimeout = 4 * time.Second
	acceptRetryDelay       = 50 * time.Millisecond
)

// Config holds the parameters of a Network. The callbacks run on the reader goroutine of the link,
// one at a time for each peer, and must not block.
type Config struct {
	ChainID types.Hash
	NodeKey *crypto.Ed25519PrivateKey
	// Listener accepts inbound connections and is closed by Run. With nil, the node only dials.
	Listener net.Listener
	// OnMessage receives every complete message and owns payload.
	OnMessage func(peer transport.PeerID, channel transport.Channel, payload []byte)
	// OnLinkChange, if set, reports that the link to peer came up or went down. The two alternate.
	OnLinkChange func(peer transport.PeerID, isUp bool)
	// AdmitFollower, if set, decides whether a key that SetPeers does not list may connect.
	// It is called concurrently, and again for the connected followers on every SetPeers.
	AdmitFollower func(peer transport.PeerID) bool
	// GetFollowerGroup, if set, names the party that authorized a follower's key. Groups share MaxFollowers equally.
	GetFollowerGroup func(peer transport.PeerID) string
	// AllowRestrictedMessage decides which messages pass on the link of a peer that IsRestricted, and is required for one.
	// It is called concurrently.
	AllowRestrictedMessage func(channel transport.Channel, payload []byte, isInbound bool) bool
	// EpochProofs, if set, are sent to a peer that refuses this node's key, and accepted from unlisted nodes.
	EpochProofs EpochProofs
	// MaxFollowers bounds the links admitted by AdmitFollower. The default is 64.
	MaxFollowers int
	// DeadLinkTimeout closes a link whose sent bytes stay unacknowledged for this long.
	// The default is 4 s.
	DeadLinkTimeout time.Duration
	// ChannelLimits overrides GetDefaultChannelLimits for the listed channels.
	ChannelLimits map[transport.Channel]ChannelLimits
	Logger        *slog.Logger
}

// Peer is a node that this node keeps a link with.
type Peer struct {
	ID transport.PeerID
	// Address is host:port. A peer with an empty Address is accepted but never dialed.
	Address string
	// IsRestricted limits the link to the messages that Config.AllowRestrictedMessage allows.
	IsRestricted bool
}

// Network is the set of links of one node. All methods are thread-safe.
type Network struct {
	config      Config
	self        transport.PeerID
	handshaker  *handshaker
	limits      [transport.ChannelCount]ChannelLimits
	counters    counters
	dialerWake  chan struct{}
	linkWorkers sync.WaitGroup
	// handshakeCount is the number of connections that are not links yet.
	handshakeCount atomic.Int64
	epochPushSlots *handshakeSlots
	// epochPushSemaphore also counts an evicted push until its signature checks have ended.
	epochPushSemaphore chan struct{}
	// startTime belongs to the goroutine of Run.
	startTime time.Time

	mutex            sync.RWMutex
	peers            map[transport.PeerID]*peerState
	links            map[transport.PeerID]*link
	lastRedialBurst  time.Time
	nextBudgetedDial time.Time
	nextPacedDial    time.Time
	isClosed         bool
}

var _ transport.Network = (*Network)(nil)

// New returns a Network without peers. It does nothing until Run is called.
func New(config Config) (*Network, error) {
	if config.NodeKey == nil || config.OnMessage == nil {
		return nil, errors.New("p2p: NodeKey and OnMessage are required")
	}
	if config.MaxFollowers <= 0 {
		config.MaxFollowers = defaultMaxFollowers
	}
	if config.DeadLinkTimeout <= 0 {
		config.DeadLinkTimeout = defaultDeadLinkTimeout
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	handshaker, err := newHandshaker(config.ChainID, config.NodeKey.GetSeed())
	if err != nil {
		return nil, err
	}
	network := &Network{
		config:     config,
		self:       config.NodeKey.GetPublicKey(),
		handshaker: handshaker,
		dialerWake: make(chan struct{}, 1),
		links:      make(map[transport.PeerID]*link),

		epochPushSlots:     newHandshakeSlots(maxEpochPushes),
		epochPushSemaphore: make(chan struct{}, maxEpochPushes),
	}
	for channel := range transport.ChannelCount {
		limits, isOverridden := config.ChannelLimits[channel]
		if !isOverridden {
			limits = GetDefaultChannelLimits(channel)
		}
		network.limits[channel] = limits
	}
	return network, nil
}

// Run accepts and dials until ctx is cancelled. It returns after every link is closed and the last
// callback has returned. Call SetPeers first, so that the first inbound connections are accepted.
func (n *Network) Run(ctx context.Context) {
	if n.config.Listener != nil {
		n.linkWorkers.Go(func() { n.acceptConnections(ctx) })
	}
	n.dialPeers(ctx)
	if n.config.Listener != nil {
		_ = n.config.Listener.Close()
	}
	n.mutex.Lock()
	n.isClosed = true
	for _, link := range n.links {
		link.close(net.ErrClosed)
	}
	n.mutex.Unlock()
	n.linkWorkers.Wait()
}

// SetPeers replaces the list of peers. The node's own ID is ignored, and the last entry for an ID
// wins, so address overrides can be appended. A link is closed if its peer is no longer listed and
// AdmitFollower refuses it, or if IsRestricted has changed. A changed address applies to the next dial.
func (n *Network) SetPeers(peers []Peer) {
	listed := make(map[transport.PeerID]Peer, len(peers))
	for _, peer := range peers {
		listed[peer.ID] = peer
	}
	delete(listed, n.self)

	n.mutex.Lock()
	states := make(map[transport.PeerID]*peerState, len(listed))
	for id, peer := range listed {
		state := n.peers[id]
		if state == nil {
			state = &peerState{}
		}
		if state.isRestricted = peer.IsRestricted; state.address != peer.Address {
			state.address = peer.Address
			if state.scheduleDial(time.Time{}); state.isDialing {
				state.cancelConnect()
			}
		}
		states[id] = state
	}
	n.peers = states
	var unlistedLinks []*link
	for id, link := range n.links {
		if link.isRestricted != listed[id].IsRestricted {
			link.close(errChangedRestriction)
		} else if states[id] == nil {
			unlistedLinks = append(unlistedLinks, link)
		}
	}
	n.mutex.Unlock()

	for _, link := range unlistedLinks {
		if !n.isAdmitted(link.peer) {
			link.close(errNotAdmitted)
		}
	}
	n.wakeDialer()
}

// Send queues payload for peer and returns at once. The caller must not modify payload afterwards;
// it may pass the same payload to many peers. The message is dropped and counted if the link is
// down, the channel's queue is full or payload exceeds the channel's MaxMessageBytes.
func (n *Network) Send(peer transport.PeerID, channel transport.Channel, payload []byte) {
	counters, link := &n.counters.channels[channel], n.getLink(peer)
	switch {
	case len(payload) > n.limits[channel].MaxMessageBytes:
		counters.oversized.Add(1)
		n.config.Logger.Error("message exceeds the channel's size limit", "channel", channel, "bytes", len(payload))
	case link == nil || !link.allowsMessage(channel, payload, false):
		counters.disconnected.Add(1)
	case !link.enqueue(channel, payload):
		counters.queueFull.Add(1)
	default:
		link.sendTime.markNow()
		counters.sentMessages.Add(1)
		counters.sentBytes.Add(uint64(len(payload)))
	}
}

// IsConnected reports whether the link to peer is up.
func (n *Network) IsConnected(peer transport.PeerID) bool {
	return n.getLink(peer) != nil
}

// GetConnectedPeers returns the peers and followers whose link is up, in no particular order.
func (n *Network) GetConnectedPeers() []transport.PeerID {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	peers := make([]transport.PeerID, 0, len(n.links))
	for id, link := range n.links {
		if link.isOpen() {
			peers = append(peers, id)
		}
	}
	return peers
}

// countBusyLinks returns the number of open links that have carried a message within busyLinkPeriod.
func (n *Network) countBusyLinks() (count int) {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	for _, link := range n.links {
		if link.isOpen() && (link.sendTime.isRecent() || link.receiveTime.isRecent()) {
			count++
		}
	}
	return count
}

// getLink returns the open link to peer, or nil.
func (n *Network) getLink(peer transport.PeerID) *link {
	n.mutex.RLock()
	link := n.links[peer]
	n.mutex.RUnlock()
	if !link.isOpen() {
		return nil
	}
	return link
}

func (n *Network) isAdmitted(peer transport.PeerID) bool {
	n.mutex.RLock()
	isListed := n.peers[peer] != nil
	n.mutex.RUnlock()
	return isListed || (peer != n.self && n.config.AdmitFollower != nil && n.config.AdmitFollower(peer))
}

func (n *Network) acceptConnections(ctx context.Context) {
	slots := newHandshakeSlots(maxInboundHandshakes)
	for {
		connection, err := n.config.Listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			n.config.Logger.Warn("cannot accept a peer connection", "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		slots.addConnection(connection)
		n.linkWorkers.Go(func() {
			defer slots.removeConnection(connection)
			if err := n.establishLink(ctx, connection, nil); err != nil {
				n.config.Logger.Debug("inbound connection refused", "address", connection.RemoteAddr(), "error", err)
			}
		})
	}
}
