package p2p

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxEpochPushes bounds the pushes that are received at once, and so their memory and signature checks.
const maxEpochPushes = 4

// EpochProofs lets a validator prove its membership to a node that was down when it joined, and so refuses its key. The
// refused node connects again with another ALPN protocol, reads the receiver's last epoch, and sends the proofs from that
// epoch on. Such a connection never becomes a link. The methods are called concurrently.
type EpochProofs interface {
	// GetLastEpoch returns the epoch of the first proof that this node lacks. isAccepting is false if it needs no push.
	GetLastEpoch() (epoch types.Epoch, isAccepting bool)
	// EncodeEpochProofs returns a bounded run of proofs, which is empty if this node has none of firstEpoch.
	EncodeEpochProofs(firstEpoch types.Epoch) []byte
	// ReceiveEpochProofs reads and verifies such a run from an unauthenticated sender.
	ReceiveEpochProofs(firstEpoch types.Epoch, reader io.Reader) error
}

// isRefusedByPeer reports whether err is a TLS alert of the peer.
func isRefusedByPeer(err error) bool {
	operationError, isOperationError := errors.AsType[*net.OpError](err)
	return isOperationError && operationError.Op == "remote error"
}

// pushEpochProofs sends one run. If that is too short, the next dial is refused and sends the next.
func (n *Network) pushEpochProofs(ctx context.Context, peer transport.PeerID, address string) error {
	config := n.handshaker.newTLSConfig(func(key transport.PeerID) error { return checkDialedKey(key, peer) })
	config.NextProtos = []string{n.handshaker.pushProtocol}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout, KeepAlive: -1}, Config: config}
	stream, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if err := stream.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	var firstEpoch uint64
	if err := binary.Read(stream, binary.BigEndian, &firstEpoch); err != nil {
		return err
	}
	_, err = stream.Write(n.config.EpochProofs.EncodeEpochProofs(types.Epoch(firstEpoch)))
	return err
}

// receiveEpochProofs serves one push, within the deadline of the handshake. stream runs over connection. A push takes a
// slot only with its first byte, and evicts another if none is free, so idle or slow senders cannot keep a run out.
func (n *Network) receiveEpochProofs(connection net.Conn, stream *tls.Conn) error {
	defer func() { _ = stream.Close() }()
	firstEpoch, isAccepting := n.config.EpochProofs.GetLastEpoch()
	if !isAccepting {
		return nil
	}
	if err := binary.Write(stream, binary.BigEndian, uint64(firstEpoch)); err != nil {
		return err
	}
	reader := bufio.NewReader(stream)
	if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
		return nil // The sender has no proof of firstEpoch.
	} else if err != nil {
		return err
	}
	n.epochPushSlots.addConnection(connection)
	defer n.epochPushSlots.removeConnection(connection)
	n.epochPushSemaphore <- struct{}{}
	defer func() { <-n.epochPushSemaphore }()
	if !n.epochPushSlots.hasConnection(connection) {
		return errors.New("a later push of epoch proofs has evicted this one")
	}
	return n.config.EpochProofs.ReceiveEpochProofs(firstEpoch, reader)
}
