package blocksync

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// Channels have priorities within a link, but the links of a node, and of the other nodes on its machine, share one uplink whose
// rate nobody knows. So all chunks for other machines share one rate, which follows a queueProbe. See journal/recovery-traffic.md.
const (
	// minUplinkBytesPerSecond applies whatever the probes and the commits.
	minUplinkBytesPerSecond = 64 << 10
	// The rate starts at that of one chunk on an idle TCP connection to the client, taken to be at most maxStartRoundTrip away.
	minStartRoundTrip, maxStartRoundTrip = 2 * time.Millisecond, 40 * time.Millisecond
	// After uplinkIdleTimeout without a chunk, the rate starts again.
	uplinkIdleTimeout = 10 * time.Second
	// uplinkBurst makes up for the precision of timers.
	uplinkBurst = 2 * time.Millisecond
	// Background requests get one turn in backgroundTurnPeriod while others wait.
	backgroundTurnPeriod = 16
	// Until a probe is late, the rate grows by slowStartFactor in slowStartRoundTrips of the probe.
	slowStartFactor     = 2
	slowStartRoundTrips = 3
	// A probe cannot distinguish jitter, or busy peers, from a queue. But a queue grows without bound while the rate exceeds the
	// uplink's, and jitter does not. So below the rate that catch-up requires, only a delay above maxJitter counts as a queue.
	maxJitter = 200 * time.Millisecond
	// Probes that stay late at the minimum rate do not show a queue of chunks. Each floorProbeCount of them double maxJitter, up to
	// maxJitterDoublings times. One doubling is undone after jitterLifetime, because the delay may have been a queue of other traffic.
	floorProbeCount, maxJitterDoublings = 3, 3
	jitterLifetime                      = time.Minute
	// The required rates of all validators, counted as at least minHolderCount, add up to catchUpRateFactor times the chain's byte rate.
	catchUpRateFactor, minHolderCount = 8, 4
	// They also suffice to send a snapshot in snapshotIntervalCount block intervals.
	snapshotIntervalCount = 30
)

// rateControl holds the parameters of the rate for one class of requests.
type rateControl struct {
	maxQueueDelay, probeInterval   time.Duration
	increaseFactor, decreaseFactor float64
}

// The classes, by descending priority. Urgent is catch-up while this node commits no live blocks itself: the quorum may need the client.
var (
	urgentControl     = rateControl{maxQueueDelay: 75 * time.Millisecond, probeInterval: 50 * time.Millisecond, increaseFactor: 1.25, decreaseFactor: 0.8}
	catchUpControl    = rateControl{maxQueueDelay: 25 * time.Millisecond, probeInterval: 50 * time.Millisecond, increaseFactor: 1.2, decreaseFactor: 0.75}
	backgroundControl = rateControl{maxQueueDelay: 10 * time.Millisecond, probeInterval: 200 * time.Millisecond, increaseFactor: 1.15, decreaseFactor: 0.6}
)

// uplinkBudget gives turns to the request queues of clients. A turn sends one chunk, and a queue waits for one turn at a time.
type uplinkBudget struct {
	*services
	probe queueProbe
	// isUrgent reports whether this node is behind, or the chain has stalled.
	isUrgent func() bool
	// getBlockBytes returns the size of recent blocks.
	getBlockBytes func() int64

	catchUpTurns, backgroundTurns []func()
	turnCount                     int
	bytesPerSecond                float64
	// servedBlockBytes is the size of the blocks that were lately served for a catch-up, or its equivalent for a snapshot.
	servedBlockBytes int64
	// lateFloorCount probes were late at the minimum rate since jitterTime, when jitterDoublings last changed.
	lateFloorCount, jitterDoublings int
	jitterTime                      time.Duration
	// debtBytes were not yet paid at debtTime.
	debtBytes float64
	debtTime  time.Duration
	// idleTime is uplinkIdleTimeout after the last turn, and catchUpEndTime a second after the last one of catchUpTurns.
	idleTime, catchUpEndTime time.Duration
	// isLimited says that a turn has waited for the rate since the last probe began, and isPaused that this probe is overdue.
	isSlowStart, isLimited, isPaused, isProbing bool
	cancelTimer                                 func()
}

// requestTurn calls serve, possibly at once, which must be followed by finishTurn.
func (b *uplinkBudget) requestTurn(client *peer, isBackground bool, serve func()) {
	if now := b.config.Loop.GetMonotonicTime(); now >= b.idleTime {
		roundTrip, _ := b.config.Network.GetRoundTrip(client.id)
		roundTrip = min(max(roundTrip, minStartRoundTrip), maxStartRoundTrip)
		b.bytesPerSecond = chunkBytes / (roundTrip + transport.GetSlowStartTime(chunkBytes, roundTrip)).Seconds()
		b.isSlowStart, b.idleTime, b.servedBlockBytes, b.lateFloorCount, b.jitterDoublings = true, now+uplinkIdleTimeout, 0, 0, 0
	}
	if isBackground {
		b.backgroundTurns = append(b.backgroundTurns, serve)
	} else {
		b.catchUpTurns = append(b.catchUpTurns, serve)
	}
	b.grantTurns()
}

// finishTurn refunds what a turn that has sent byteCount did not use.
func (b *uplinkBudget) finishTurn(byteCount int) {
	b.payDebt()
	b.debtBytes = max(b.debtBytes-float64(chunkBytes-byteCount), 0)
	b.grantTurns()
}

func (b *uplinkBudget) getRate() float64 {
	if b.isPaused {
		return minUplinkBytesPerSecond
	}
	return b.bytesPerSecond
}

// payDebt precedes each change of the rate.
func (b *uplinkBudget) payDebt() {
	now := b.config.Loop.GetMonotonicTime()
	b.debtBytes, b.debtTime = max(b.debtBytes-b.getRate()*(now-b.debtTime).Seconds(), 0), now
}

func (b *uplinkBudget) hasWaitingTurns() bool { return len(b.catchUpTurns)+len(b.backgroundTurns) > 0 }

func (b *uplinkBudget) grantTurns() {
	if b.cancelTimer != nil {
		b.cancelTimer()
		b.cancelTimer = nil
	}
	for b.payDebt(); b.hasWaitingTurns(); {
		if delay := ratelimit.GetCost(b.debtBytes, b.getRate()); delay > uplinkBurst {
			b.isLimited, b.cancelTimer = true, b.config.Loop.PostAfter(delay-uplinkBurst/2, b.grantTurns)
			if !b.isProbing {
				b.isProbing = true
				b.config.Loop.Post(b.runProbes)
			}
			return
		}
		turns := &b.backgroundTurns
		if b.turnCount++; len(b.catchUpTurns) > 0 && (len(b.backgroundTurns) == 0 || b.turnCount%backgroundTurnPeriod != 0) {
			turns, b.catchUpEndTime = &b.catchUpTurns, b.debtTime+time.Second
		}
		serve := (*turns)[0]
		*turns, b.debtBytes, b.idleTime = slices.Delete(*turns, 0, 1), b.debtBytes+chunkBytes, b.debtTime+uplinkIdleTimeout
		serve()
	}
}

// recordServedObject lets the required rate follow what clients lack, which can be far larger than the latest blocks.
func (b *uplinkBudget) recordServedObject(kind objectKind, byteCount int64) {
	if kind == snapshotObject {
		byteCount /= catchUpRateFactor * snapshotIntervalCount
	} else if kind != blockObject && kind != sharedBlockObject {
		return
	}
	b.servedBlockBytes = max(byteCount, b.servedBlockBytes-b.servedBlockBytes/maxCatchUpWindow)
}

// updateJitter follows a probe of the rate for catch-up.
func (b *uplinkBudget) updateJitter(now time.Duration, isPrompt bool) {
	if !isPrompt && b.bytesPerSecond <= 2*minUplinkBytesPerSecond {
		b.lateFloorCount++
	}
	if b.lateFloorCount >= floorProbeCount {
		b.lateFloorCount, b.jitterDoublings, b.jitterTime = 0, min(b.jitterDoublings+1, maxJitterDoublings), now
	} else if now >= b.jitterTime+jitterLifetime {
		b.lateFloorCount, b.jitterDoublings, b.jitterTime = 0, max(b.jitterDoublings-1, 0), now
	}
}

// getRequiredRate returns this node's share of the bytes per second with which a client gains on the chain.
func (b *uplinkBudget) getRequiredRate() float64 {
	view := b.config.GetView()
	chainBytesPerSecond := float64(max(b.getBlockBytes(), b.servedBlockBytes)) * 1000 / float64(view.Parameters.BlockIntervalMs)
	return catchUpRateFactor * chainBytesPerSecond / float64(max(view.Validators.GetCount(), minHolderCount))
}

func (b *uplinkBudget) selectControl(now time.Duration) rateControl {
	if len(b.catchUpTurns) == 0 && now >= b.catchUpEndTime {
		return backgroundControl
	}
	control := catchUpControl
	if b.isUrgent() {
		control = urgentControl
	}
	if b.bytesPerSecond < b.getRequiredRate() {
		control.maxQueueDelay = maxJitter << b.jitterDoublings
	}
	return control
}

// runProbes adjusts the rate while it limits the clients.
func (b *uplinkBudget) runProbes() {
	if b.isProbing = b.isLimited || b.hasWaitingTurns(); !b.isProbing {
		return
	}
	startTime := b.config.Loop.GetMonotonicTime()
	control := b.selectControl(startTime)
	b.isLimited = false
	pause := func() {
		b.payDebt()
		b.isPaused = true
	}
	b.probe.startProbe(control.maxQueueDelay, pause, func(isPrompt bool) {
		factor, interval := control.decreaseFactor, control.probeInterval
		if b.isSlowStart && isPrompt {
			factor, interval = slowStartFactor, slowStartRoundTrips*min(max(b.config.Loop.GetMonotonicTime()-startTime, minStartRoundTrip), maxStartRoundTrip)
		} else if b.isSlowStart {
			factor, b.isSlowStart = 1.0/slowStartFactor, false
		} else if isPrompt {
			factor = control.increaseFactor
		}
		if b.payDebt(); control.maxQueueDelay >= maxJitter {
			b.updateJitter(b.debtTime, isPrompt)
		}
		b.isPaused = false
		maxRate := float64(max(b.config.TotalBytesPerSecond, b.config.ServedBackgroundBytesPerSecond))
		b.bytesPerSecond = max(min(factor*b.bytesPerSecond, maxRate), minUplinkBytesPerSecond)
		b.grantTurns()
		b.config.Loop.PostAfter(max(startTime+interval-b.debtTime, 0), b.runProbes)
	})
}
