package p2p

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"math/big"
	mathrand "math/rand/v2"
	"net"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// protocolVersion covers the hello and the frame format. It is negotiated by ALPN.
	protocolVersion = 2
	// handshakeTimeout covers the 2.5 round trips until the second hello has arrived.
	handshakeTimeout = 3 * transport.MaxRoundTrip
)

var (
	errNotAdmitted        = errors.New("the node key is neither a listed peer nor an admitted follower")
	errKeyRefused         = errors.New("the peer does not admit this node's key")
	errDuplicateLink      = errors.New("a link to this peer is already up")
	errReplacedLink       = errors.New("replaced by a newer connection")
	errChangedRestriction = errors.New("the peer's IsRestricted has changed")
	errEvictedFollower    = errors.New("its group has more than its share of MaxFollowers")
	errTooManyFollowers   = errors.New("the number of followers has reached MaxFollowers")
)

// hello follows the TLS handshake and resolves simultaneous dials. The node with the lower ID is the
// arbiter of its pair: it reads the other's hello, and answers with its own only if it keeps the
// connection. So both sides always choose the same connection.
type hello struct {
	// Incarnation is random for each process, and tells a restart from a simultaneous dial.
	Incarnation uint64
	// LinkID is, from the arbiter, the ID of the new link; from the other node, the ID of the
	// last link that it has lost, which the arbiter may still believe to be up.
	LinkID uint64
}

type handshaker struct {
	certificate tls.Certificate
	protocol    string
	// pushProtocol selects a push of EpochProofs instead of a link.
	pushProtocol string
	incarnation  uint64
}

// newHandshaker wraps the node key in a self-signed certificate. Peers read only its public key, so its
// validity period is never checked.
func newHandshaker(chainID types.Hash, nodeSeed crypto.Seed) (*handshaker, error) {
	nodeKey := ed25519.NewKeyFromSeed(nodeSeed[:])
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), // RFC 5280: no expiry
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, nodeKey.Public(), nodeKey)
	if err != nil {
		return nil, fmt.Errorf("p2p: create the node certificate: %w", err)
	}
	return &handshaker{
		certificate:  tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: nodeKey},
		protocol:     fmt.Sprintf("zuvaro/%d/%x", protocolVersion, chainID[:]),
		pushProtocol: fmt.Sprintf("zuvaro-epochs/1/%x", chainID[:]),
		incarnation:  mathrand.Uint64(), // Needs uniqueness, not secrecy
	}, nil
}

// newTLSConfig returns a configuration that passes the peer's node key to checkPeer. The key is
// authenticated only once the handshake has completed.
func (h *handshaker) newTLSConfig(checkPeer func(transport.PeerID) error) *tls.Config {
	var config *tls.Config
	config = &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{h.certificate},
		NextProtos:                  []string{h.protocol},
		ClientAuth:                  tls.RequireAnyClientCert,
		InsecureSkipVerify:          true, // VerifyConnection pins the key instead of a CA chain
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			if !slices.Contains(config.NextProtos, state.NegotiatedProtocol) {
				return fmt.Errorf("peer negotiated protocol %q, expected one of %q", state.NegotiatedProtocol, config.NextProtos)
			}
			if len(state.PeerCertificates) != 1 {
				return fmt.Errorf("peer sent %d certificates, expected 1", len(state.PeerCertificates))
			}
			publicKey, isEd25519 := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey)
			if !isEd25519 {
				return errors.New("peer certificate has no Ed25519 key")
			}
			// crypto/tls accepts a key of small order, for which anyone can complete the handshake.
			if crypto.Ed25519PublicKey(publicKey).HasSmallOrder() {
				return errors.New("peer certificate has an Ed25519 key of small order")
			}
			if state.NegotiatedProtocol == h.pushProtocol && len(config.NextProtos) > 1 {
				return nil // The listener of a push trusts only the proofs.
			}
			return checkPeer(transport.PeerID(publicKey))
		},
	}
	return config
}

func checkDialedKey(key, expected transport.PeerID) error {
	if key != expected {
		return fmt.Errorf("peer has node key %x, expected %x", key[:], expected[:])
	}
	return nil
}

// establishLink authenticates connection and starts a link on it, or closes it. dialedPeer is nil
// for an inbound connection.
func (n *Network) establishLink(ctx context.Context, connection net.Conn, dialedPeer *transport.PeerID) (err error) {
	stopCancellation := context.AfterFunc(ctx, func() { _ = connection.Close() })
	n.handshakeCount.Add(1)
	defer func() {
		n.handshakeCount.Add(-1)
		stopCancellation()
		if err != nil {
			_ = connection.Close()
		}
	}()
	n.mutex.RLock()
	peerCount := len(n.peers)
	n.mutex.RUnlock()
	socket, err := newSocket(connection, peerCount, handshakeTimeout)
	if err != nil {
		return err
	}
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	link := &link{network: n, socket: socket, readerDone: make(chan struct{})}
	tlsConfig := n.handshaker.newTLSConfig(func(peer transport.PeerID) error {
		link.peer = peer
		if dialedPeer != nil && peer != *dialedPeer {
			return checkDialedKey(peer, *dialedPeer)
		}
		if !n.isAdmitted(peer) {
			return errNotAdmitted
		}
		return nil
	})
	if dialedPeer != nil {
		link.stream = tls.Client(socket, tlsConfig)
	} else {
		if n.config.EpochProofs != nil {
			tlsConfig.NextProtos = append(tlsConfig.NextProtos, n.handshaker.pushProtocol)
		}
		link.stream = tls.Server(socket, tlsConfig)
	}
	startTime := time.Now()
	if err := link.stream.Handshake(); err != nil { // Cancelling ctx closes the connection
		n.counters.failedHandshakes.Add(1)
		return fmt.Errorf("TLS handshake: %w", err)
	}
	if link.stream.ConnectionState().NegotiatedProtocol == n.handshaker.pushProtocol {
		return n.receiveEpochProofs(connection, link.stream)
	}
	link.roundTrip.lowest = time.Since(startTime)
	if err := socket.setTimeouts(n.config.DeadLinkTimeout); err != nil {
		return err
	}
	return n.exchangeHellos(link)
}

func (n *Network) exchangeHellos(link *link) error {
	isArbiter := bytes.Compare(n.self[:], link.peer[:]) < 0
	if !isArbiter {
		if err := link.writeHello(n.getLostLinkID(link.peer)); err != nil {
			return err
		}
	}
	var received hello
	if err := binary.Read(link.stream, binary.BigEndian, &received); isRefusedByPeer(err) {
		// A TLS 1.3 server checks the client's key last, so this alert is encrypted and comes from the authenticated peer.
		return fmt.Errorf("%w: %w", errKeyRefused, err)
	} else if err != nil {
		return fmt.Errorf("read hello: %w", err)
	}
	if err := link.socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	link.id, link.peerIncarnation = received.LinkID, received.Incarnation
	if isArbiter {
		link.id = mathrand.Uint64() // Needs uniqueness, not secrecy
	}
	if n.config.GetFollowerGroup != nil {
		link.followerGroup = n.config.GetFollowerGroup(link.peer)
	}
	link.isWriting = true // Holds back the writer until the hello is out.
	if err := n.installLink(link, isArbiter, received.LinkID); err != nil {
		return err
	}
	if isArbiter {
		if err := link.writeHello(link.id); err != nil {
			link.close(err)
		}
	}
	link.writeQueued()
	return nil
}

func (l *link) writeHello(linkID uint64) error {
	return binary.Write(l.stream, binary.BigEndian, hello{Incarnation: l.network.handshaker.incarnation, LinkID: linkID})
}

func (n *Network) getLostLinkID(peer transport.PeerID) uint64 {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	if state := n.peers[peer]; state != nil && !n.links[peer].isOpen() {
		return state.lastLinkID
	}
	return 0
}

// installLink makes link the connection to its peer and starts its reader.
func (n *Network) installLink(link *link, isArbiter bool, lostLinkID uint64) error {
	isFollower := n.config.AdmitFollower != nil && n.config.AdmitFollower(link.peer)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	previous, state := n.links[link.peer], n.peers[link.peer]
	switch {
	case n.isClosed:
		return net.ErrClosed
	case state == nil && !isFollower: // SetPeers has removed it during the handshake.
		return errNotAdmitted
	case state == nil && previous == nil && !n.reserveFollowerSlot(link.followerGroup):
		return errTooManyFollowers
	case isArbiter && previous.isOpen() && previous.peerIncarnation == link.peerIncarnation && previous.id != lostLinkID:
		return errDuplicateLink
	}
	if previous != nil {
		previous.close(errReplacedLink)
	}
	if state != nil {
		state.isRefusing, link.isRestricted = false, state.isRestricted
		// A link to a peer that had failed, whichever side dialed, indicates a healed partition.
		if state.lastLinkID = link.id; state.hasFailed {
			n.startDialBurst(time.Now())
		}
	}
	n.links[link.peer] = link
	n.counters.establishedLinks.Add(1)
	// A new goroutine, because the handshake has grown the stack of this one.
	n.linkWorkers.Go(func() { n.serveLink(link, previous) })
	return nil
}

// reserveFollowerSlot reports whether a follower of group may connect. At the limit it closes a link of the largest
// group, unless group would then be larger than that one. It requires n.mutex.
func (n *Network) reserveFollowerSlot(group string) bool {
	followerCount, groupCounts := 0, map[string]int{}
	var evicted *link
	for id, link := range n.links {
		if n.peers[id] == nil && link.isOpen() {
			followerCount++
			if groupCounts[link.followerGroup]++; evicted == nil || groupCounts[link.followerGroup] > groupCounts[evicted.followerGroup] {
				evicted = link
			}
		}
	}
	if followerCount < n.config.MaxFollowers {
		return true
	}
	if groupCounts[evicted.followerGroup] < groupCounts[group]+2 {
		return false
	}
	evicted.close(errEvictedFollower)
	return true
}
