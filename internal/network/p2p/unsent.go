package p2p

import (
	"sync/atomic"
	"time"
)

const (
	// A socket is slow once written bytes have stayed unsent in the kernel for maxUnsentTime, which exceeds a slow start between
	// continents. For slowSocketPeriod its backlog then stays in the send queues, where votes pass it and GetQueueTime shows it.
	// See journal/slow-links.md.
	maxUnsentTime    = 500 * time.Millisecond
	slowSocketPeriod = 30 * time.Second
	// maxUnsentBytes and maxSlowUnsentBytes bound the bulk data that a vote waits for in the kernel's send buffer.
	maxUnsentBytes, maxSlowUnsentBytes = 128 << 10, 4 << 10
	// maxSlowWriteBytes is maxWriteBytes for a slow socket.
	maxSlowWriteBytes = frameHeaderBytes + maxFragmentBytes
)

// unsentMonitor detects a slow socket.
type unsentMonitor struct {
	// writtenBytes and isSlow may be read without the socket's writeMutex.
	writtenBytes atomic.Int64
	isSlow       atomic.Bool
	// sampledBytes is writtenBytes at sampleTime.
	sampledBytes            int64
	sampleTime, slowEndTime time.Time
}

// addSample takes the written bytes that the kernel has not sent, at least maxUnsentTime after the last sample.
func (m *unsentMonitor) addSample(now time.Time, unsentBytes int) {
	if m.writtenBytes.Load()-int64(unsentBytes) < m.sampledBytes {
		m.slowEndTime = now.Add(slowSocketPeriod)
	}
	m.sampledBytes, m.sampleTime = m.writtenBytes.Load(), now
	m.isSlow.Store(now.Before(m.slowEndTime))
}

// prepareWrite adapts the kernel's limit to the socket's speed, and returns the most bytes for the next write.
func (s *socket) prepareWrite() int {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if now, wasSlow := time.Now(), s.unsent.isSlow.Load(); now.Sub(s.unsent.sampleTime) >= maxUnsentTime {
		if s.unsent.addSample(now, s.readUnsentBytes()); s.unsent.isSlow.Load() != wasSlow {
			s.setUnsentLimit()
		}
	}
	if s.unsent.isSlow.Load() {
		return maxSlowWriteBytes
	}
	return maxWriteBytes
}
