//go:build !linux

package p2p

import "time"

// setOptions does nothing: only Linux has TCP_USER_TIMEOUT. Elsewhere a dead link is detected by
// the system's retransmission timeout, or by the write deadline once the send buffer is full.
func (s *socket) setOptions(_, _ time.Duration) error {
	return nil
}

const writeTimeout = 10 * time.Second

func (s *socket) fillReadBuffer() error {
	readBuffer := bufferPool.Get().(*buffer)
	byteCount, err := s.Conn.Read(readBuffer[:])
	if byteCount == 0 {
		bufferPool.Put(readBuffer)
		return err
	}
	s.readBuffer, s.unread = readBuffer, readBuffer[:byteCount]
	return nil
}

func (s *socket) writeAll(data []byte) error {
	if err := s.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return err
	}
	_, err := s.Conn.Write(data)
	return err
}

func (*socket) setUnsentLimit() {}

const canReadUnsentBytes = false

func (*socket) readUnsentBytes() int { return 0 }

func (*socket) readMinRoundTrip() (time.Duration, bool) { return 0, false }
