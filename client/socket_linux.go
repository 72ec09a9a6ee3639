package client

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds what the kernel still sends of a canceled request, and what a probe waits for.
const maxUnsentBytes = 32 << 10

// controlSocket calls control unless socket is closed.
func controlSocket(socket net.Conn, control func(descriptor uintptr)) {
	if systemSocket, hasDescriptor := socket.(syscall.Conn); hasDescriptor {
		if raw, err := systemSocket.SyscallConn(); err == nil {
			_ = raw.Control(control)
		}
	}
}

func limitUnsentBytes(socket net.Conn) {
	controlSocket(socket, func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes) // It only saves time.
	})
}

func sampleSocket(socket net.Conn) (sample socketSample, isOpen bool) {
	controlSocket(socket, func(descriptor uintptr) {
		info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		queuedBytes, queueErr := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		if isOpen = infoErr == nil && queueErr == nil; isOpen {
			sample = socketSample{
				acknowledgedBytes: info.Bytes_acked, queuedBytes: uint64(queuedBytes), unsentBytes: uint64(info.Notsent_bytes),
				receiverLimitedTime: time.Duration(info.Rwnd_limited) * time.Microsecond,
				roundTrip:           time.Duration(info.Rtt) * time.Microsecond, minRoundTrip: time.Duration(info.Min_rtt) * time.Microsecond,
			}
		}
	})
	return sample, isOpen
}
