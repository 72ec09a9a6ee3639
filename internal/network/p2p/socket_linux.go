package p2p

import (
	"errors"
	"io"
	"math"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// tcpRTOMaxMilliseconds is the socket option TCP_RTO_MAX_MS of Linux 6.15.
	tcpRTOMaxMilliseconds   = 44
	maxRetransmissionPeriod = time.Second
	canReadUnsentBytes      = true
)

func (s *socket) setOptions(deadLinkTimeout, roundTrip time.Duration) error {
	var optionErr error
	err := s.raw.Control(func(descriptor uintptr) {
		setOption := func(name, value int) error {
			return unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, name, value)
		}
		optionErr = setOption(unix.TCP_USER_TIMEOUT, int(deadLinkTimeout.Milliseconds()))
		// These two only reduce latency, and some kernels lack them.
		_ = setOption(unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		_ = setOption(tcpRTOMaxMilliseconds, int(max(maxRetransmissionPeriod, 2*roundTrip).Milliseconds()))
	})
	return errors.Join(err, os.NewSyscallError("setsockopt TCP_USER_TIMEOUT", optionErr))
}

func (s *socket) setUnsentLimit() {
	limit := maxUnsentBytes
	if s.unsent.isSlow.Load() {
		limit = maxSlowUnsentBytes
	}
	_ = s.raw.Control(func(descriptor uintptr) { // The next write reports a closed socket.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, limit)
	})
}

// readUnsentBytes returns the bytes in the kernel's send buffer that were never sent, or 0 if they are unknown.
func (s *socket) readUnsentBytes() (byteCount int) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if count, err := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQNSD); err == nil {
			byteCount = int(count)
		}
	})
	return byteCount
}

// transferBytes calls recvfrom or sendto on a non-blocking descriptor. It bypasses the scheduler's
// system call hooks, which wake the runtime's monitor thread for every message of an idle process.
func transferBytes(systemCall, descriptor uintptr, data []byte, flags uintptr) (int, unix.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall6(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), flags, 0, 0) // Data is not empty and outlives the call
		if errno != unix.EINTR {
			return int(byteCount), errno
		}
	}
}

// fillReadBuffer waits for data without holding a buffer.
func (s *socket) fillReadBuffer() error {
	var readErr error
	err := s.raw.Read(func(descriptor uintptr) bool {
		readBuffer := bufferPool.Get().(*buffer)
		byteCount, errno := transferBytes(unix.SYS_RECVFROM, descriptor, readBuffer[:], 0)
		switch {
		case errno != 0:
			readErr = errno
		case byteCount == 0:
			readErr = io.EOF
		default:
			s.readBuffer, s.unread, readErr = readBuffer, readBuffer[:byteCount], nil
			return true
		}
		bufferPool.Put(readBuffer)
		return errno != unix.EAGAIN
	})
	if err != nil {
		return err
	}
	return readErr
}

func (s *socket) writeAll(data []byte) error {
	var writeErr error
	flags := uintptr(unix.MSG_NOSIGNAL)
	if s.unsent.isSlow.Load() {
		flags |= unix.MSG_EOR // Otherwise the kernel extends its last segment to 64 KiB, whatever the limit.
	}
	err := s.raw.Write(func(descriptor uintptr) bool {
		for len(data) > 0 {
			byteCount, errno := transferBytes(unix.SYS_SENDTO, descriptor, data, flags)
			if errno == unix.EAGAIN {
				return false
			}
			if errno != 0 {
				writeErr = errno
				break
			}
			data = data[byteCount:]
			s.unsent.writtenBytes.Add(int64(byteCount))
		}
		return true
	})
	if err != nil {
		return err
	}
	return writeErr
}

// readMinRoundTrip returns the lowest round trip that the kernel has measured in the last minutes.
func (s *socket) readMinRoundTrip() (roundTrip time.Duration, isKnown bool) {
	_ = s.raw.Control(func(descriptor uintptr) { // A closed socket has no measurement.
		if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			roundTrip, isKnown = time.Duration(info.Min_rtt)*time.Microsecond, info.Min_rtt != 0 && info.Min_rtt != math.MaxUint32
		}
	})
	return roundTrip, isKnown
}
