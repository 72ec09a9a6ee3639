package p2p

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestSocketIsSlowOnceWrittenBytesStayUnsent(t *testing.T) {
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := chaintest.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	sender := chaintest.Must(newSocket(connection, 0, time.Minute))
	expectLimits := func(expectedWriteBytes, expectedUnsentBytes int) {
		t.Helper()
		sender.unsent.sampleTime = time.Now().Add(-maxUnsentTime)
		writeBytes, unsentBytes := sender.prepareWrite(), 0
		_ = sender.raw.Control(func(descriptor uintptr) {
			unsentBytes, _ = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
		})
		if writeBytes != expectedWriteBytes || unsentBytes != expectedUnsentBytes {
			t.Fatalf("limits are %d bytes a write and %d unsent, expected %d and %d", writeBytes, unsentBytes, expectedWriteBytes, expectedUnsentBytes)
		}
	}
	expectLimits(maxWriteBytes, maxUnsentBytes)
	// The peer reads nothing, so its window closes.
	var writtenBytes int64
	for sender.readUnsentBytes() < maxUnsentBytes/4 {
		writtenBytes += int64(chaintest.Must(sender.Write(make([]byte, 1024))))
	}
	_ = connection.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	for err := error(nil); err == nil; writtenBytes += 1024 {
		_, err = sender.Write(make([]byte, 1024))
	}
	expectLimits(maxWriteBytes, maxUnsentBytes) // The bytes are younger than the last sample.
	expectLimits(maxSlowWriteBytes, maxSlowUnsentBytes)

	receiver := chaintest.Must(listener.Accept())
	defer receiver.Close()
	chaintest.Must(io.CopyN(io.Discard, receiver, writtenBytes-2048))
	waitUntil(t, "the kernel has sent every byte", func() bool { return sender.readUnsentBytes() == 0 })
	expectLimits(maxSlowWriteBytes, maxSlowUnsentBytes)
	sender.unsent.slowEndTime = time.Now()
	expectLimits(maxWriteBytes, maxUnsentBytes)
}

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

func TestQueueTimeCountsTheWaitForTheLinkAndNotForTheWriter(t *testing.T) {
	listener := chaintest.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	connection := chaintest.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	// The link has no writer goroutine, as in a process without processor time.
	sender := &link{socket: chaintest.Must(newSocket(connection, 0, time.Minute))}
	network := &Network{links: map[transport.PeerID]*link{{}: sender}}
	sender.queues[transport.Broadcast].push(make([]byte, 1), 1<<10)
	sender.queues[transport.Broadcast].occupiedTime = time.Now().Add(-time.Second)
	if queueTime := network.GetQueueTime(transport.PeerID{}, transport.Broadcast); queueTime != 0 {
		t.Errorf("the queue time is %v while the kernel has nothing to send, expected 0", queueTime)
	}
	// The peer reads nothing, so its window closes.
	sender.sendTime.markNow()
	for err := error(nil); err == nil || sender.socket.readUnsentBytes() < maxUnsentBytes/4; {
		_ = connection.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
		_, err = sender.socket.Write(make([]byte, 1024))
	}
	if queueTime := network.GetQueueTime(transport.PeerID{}, transport.Broadcast); queueTime < time.Second {
		t.Errorf("the queue time is %v behind unsent bytes, expected at least 1 s", queueTime)
	}
	waitUntil(t, "a channel with an empty queue shows the wait in the kernel", func() bool { return network.GetQueueTime(transport.PeerID{}, transport.Mempool) > 0 })
	waitUntil(t, "the link is stalled", func() bool {
		return network.GetQueueTime(transport.PeerID{}, transport.Mempool) > 0 && network.IsLinkStalled(transport.PeerID{})
	})
}
