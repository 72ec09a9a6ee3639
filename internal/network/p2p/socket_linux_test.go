package p2p

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestKeepAliveHasTheDeadLinkTimeoutForItsAnswer(t *testing.T) {
	const timeoutSeconds = 4
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := chaintest.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	err := chaintest.Must(newSocket(connection, 0, timeoutSeconds*time.Second)).raw.Control(func(descriptor uintptr) {
		if seconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_KEEPINTVL); err != nil || seconds != timeoutSeconds {
			t.Errorf("TCP_KEEPINTVL is %d with error %v, expected %d", seconds, err, timeoutSeconds)
		}
	})
	if err != nil {
		t.Fatal(err)
	}
}
