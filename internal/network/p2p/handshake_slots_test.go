package p2p

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"
)

func TestIdleConnectionsDoNotKeepAPeerOut(t *testing.T) {
	listening, dialing := startNode(t, 1), startNode(t, 2)
	listening.SetPeers([]Peer{{ID: dialing.peer.ID}})
	var connections []net.Conn
	for range maxInboundHandshakes {
		connection, err := net.Dial("tcp", listening.peer.Address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		connections = append(connections, connection)
	}
	waitUntil(t, "every slot is in use", func() bool { return listening.handshakeCount.Load() == maxInboundHandshakes })
	dialing.SetPeers([]Peer{listening.peer})
	waitForLink(t, listening, dialing)

	// Only the oldest connection has made room. This one is among the first to time out.
	early := connections[8]
	_ = early.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
	if _, err := early.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the link came up only after the idle connections were closed: %v", err)
	}
}
