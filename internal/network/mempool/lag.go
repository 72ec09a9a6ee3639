package mempool

import (
	"math/bits"
	"time"
)

const (
	// A node lags in a height if it commits minLagTime after the quorum's decision, and was busy for two thirds of that height.
	// One that only got the block late was not.
	minLagTime = 100 * time.Millisecond
	// It is reported once it has lagged in minLagCount of the heights in lagHistoryMask.
	minLagCount, lagHistoryMask = 2, 0b1111
)

// lagDetector compares this node's processors with the quorum's.
type lagDetector struct {
	// decisionTime is 0 until the height has a commit certificate.
	decisionTime, commitTime time.Duration
	// previousCommitTime is that of the height before commitTime.
	previousCommitTime time.Duration
	// history has a bit for each height, the latest in bit 0.
	history uint8
}

func (d *lagDetector) addCommit(now, busyTime time.Duration) {
	if d.history <<= 1; d.decisionTime > 0 && now >= d.decisionTime+minLagTime && isMostlyBusy(busyTime, now-d.commitTime) {
		d.history |= 1
	}
	d.decisionTime, d.commitTime, d.previousCommitTime = 0, now, d.commitTime
}

func isMostlyBusy(busyTime, elapsed time.Duration) bool { return 3*busyTime >= 2*elapsed }

func (d *lagDetector) isLagging() bool {
	return d.history&1 != 0 && bits.OnesCount8(d.history&lagHistoryMask) >= minLagCount
}

// HandleDecision reports that a quorum has decided the current height. Only the first call of a height counts.
func (m *Mempool) HandleDecision() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lag.decisionTime == 0 {
		m.lag.decisionTime = m.getNow()
	}
}

// IsLagging reports whether this node's processors have kept it behind the quorum in the last height, and in a recent one.
func (m *Mempool) IsLagging() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lag.isLagging()
}

// IsBusy reports whether this node has spent most of this height and the last one on checks.
func (m *Mempool) IsBusy() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.meter.addActivity(m.getNow(), 0)
	return isMostlyBusy(m.meter.lastBusyTime+m.meter.busyTime, m.getNow()-m.lag.previousCommitTime)
}
