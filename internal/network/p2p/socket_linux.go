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
	// maxUnsentBytes bounds the bulk data that a vote waits for in the kernel's send buffer.
	maxUnsentBytes = 128 << 10
	// tcpRTOMaxMilliseconds is the socket option TCP_RTO_MAX_MS of Linux 6.15.
	tcpRTOMaxMilliseconds   = 44
	maxRetransmissionPeriod = time.Second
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

// transferBytes calls read or write on a non-blocking descriptor. It bypasses the scheduler's
// system call hooks, which wake the runtime's monitor thread for every message of an idle process.
func transferBytes(systemCall, descriptor uintptr, data []byte) (int, unix.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data))) // Data is not empty and outlives the call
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
		byteCount, errno := transferBytes(unix.SYS_READ, descriptor, readBuffer[:])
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
	err := s.raw.Write(func(descriptor uintptr) bool {
		for len(data) > 0 {
			byteCount, errno := transferBytes(unix.SYS_WRITE, descriptor, data)
			if errno == unix.EAGAIN {
				return false
			}
			if errno != 0 {
				writeErr = errno
				break
			}
			data = data[byteCount:]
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
