package p2p

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

// A keep-alive only reclaims an idle link to a vanished peer. A link in use is checked by Config.DeadLinkTimeout, which
// costs no packet. The idle time is at least minKeepAliveIdle, and keepAliveIdlePerPeer for each peer.
const (
	minKeepAliveIdle     = 2 * time.Minute
	keepAliveIdlePerPeer = 500 * time.Millisecond
)

// drawKeepAliveIdle spreads the probes of links that came up together.
func drawKeepAliveIdle(peerCount int) time.Duration {
	idle := max(minKeepAliveIdle, time.Duration(peerCount)*keepAliveIdlePerPeer)
	return idle + rand.N(idle/2)
}

// buffer holds maxWriteBytes of frames with their TLS record overhead.
type buffer [maxWriteBytes + 1024]byte

// bufferPool is shared by all links, so that an idle link holds no buffer.
var bufferPool = sync.Pool{New: func() any { return new(buffer) }}

// socket is the connection below TLS. crypto/tls issues one system call for each 16 KiB record;
// socket combines them in both directions.
type socket struct {
	net.Conn
	raw           syscall.RawConn
	setKeepAlive  func(net.KeepAliveConfig) error
	keepAliveIdle time.Duration

	readBuffer *buffer
	unread     []byte

	writeMutex sync.Mutex
	records    []byte // Non-nil while writeRecords collects.
	unsent     unsentMonitor
}

func newSocket(connection net.Conn, peerCount int, deadLinkTimeout time.Duration) (*socket, error) {
	tcpConnection, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return nil, fmt.Errorf("connection has type %T, expected *net.TCPConn", connection)
	}
	raw, err := tcpConnection.SyscallConn()
	if err != nil {
		return nil, err
	}
	socket := &socket{Conn: connection, raw: raw, setKeepAlive: tcpConnection.SetKeepAliveConfig, keepAliveIdle: drawKeepAliveIdle(peerCount)}
	return socket, socket.setTimeouts(deadLinkTimeout)
}

// setTimeouts adds two of the kernel's round trips to deadLinkTimeout, because no acknowledgement can arrive before one.
func (s *socket) setTimeouts(deadLinkTimeout time.Duration) error {
	roundTrip, isKnown := s.readMinRoundTrip()
	if !isKnown {
		roundTrip = 0
	}
	deadLinkTimeout += (2 * roundTrip).Truncate(time.Second)
	// With TCP_USER_TIMEOUT, Linux closes the link one Interval after its first unanswered probe.
	if err := s.setKeepAlive(net.KeepAliveConfig{Enable: true, Idle: s.keepAliveIdle, Interval: deadLinkTimeout}); err != nil {
		return err
	}
	return s.setOptions(deadLinkTimeout, roundTrip)
}

// Read implements io.Reader for crypto/tls.
func (s *socket) Read(destination []byte) (int, error) {
	if len(s.unread) == 0 {
		if err := s.fillReadBuffer(); err != nil {
			return 0, err
		}
	}
	byteCount := copy(destination, s.unread)
	if s.unread = s.unread[byteCount:]; len(s.unread) == 0 {
		bufferPool.Put(s.readBuffer)
		s.readBuffer, s.unread = nil, nil
	}
	return byteCount, nil
}

// Write implements io.Writer for crypto/tls.
func (s *socket) Write(record []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.records != nil {
		s.records = append(s.records, record...)
		return len(record), nil
	}
	if err := s.writeAll(record); err != nil {
		return 0, err
	}
	return len(record), nil
}

// writeRecords encrypts plaintext with stream, which wraps s, and writes all its records at once.
func (s *socket) writeRecords(stream *tls.Conn, plaintext []byte) error {
	ciphertext := bufferPool.Get().(*buffer)
	defer bufferPool.Put(ciphertext)
	s.writeMutex.Lock()
	s.records = ciphertext[:0]
	s.writeMutex.Unlock()

	_, err := stream.Write(plaintext)

	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	records := s.records
	s.records = nil
	if err != nil {
		return err
	}
	return s.writeAll(records)
}
