package simnet

import (
	"math"
	"time"
)

// These are the values of Linux.
const (
	packetBytes   = 1448
	initialWindow = 10 * packetBytes
	// The retransmission timeout is the round trip plus minRetransmissionDelay.
	minRetransmissionDelay = 200 * time.Millisecond
	// A loss multiplies the window by lossFactor. cubicFactor is in packets per cubed second.
	lossFactor  = 0.7
	cubicFactor = 0.4
	// renoPackets is the least growth of the window in a round trip after a loss.
	renoPackets = 3 * (1 - lossFactor) / (1 + lossFactor)
)

// congestionWindow approximates CUBIC with net.ipv4.tcp_slow_start_after_idle. Sizes are in bytes.
type congestionWindow struct {
	roundTrip time.Duration
	// Below threshold, size doubles in each round trip in which it is used.
	size, threshold float64
	// lossSize is the size at the last loss, which was at lossTime.
	lossSize float64
	lossTime time.Duration
	// flights are the unacknowledged bursts, oldest first, and flightBytes their sum.
	flights      []flight
	flightBytes  int
	lastSendTime time.Duration
	// usedBytes is the highest flightBytes since usedSince, when the window was last full or reduced.
	usedBytes int
	usedSince time.Duration
}

type flight struct {
	acknowledgedAt time.Duration
	byteCount      int
}

func newCongestionWindow(roundTrip time.Duration) *congestionWindow {
	return &congestionWindow{roundTrip: roundTrip, size: initialWindow, threshold: math.Inf(1)}
}

// getFreeBytes returns how much may be sent at now. If that is 0, flights is not empty.
func (w *congestionWindow) getFreeBytes(now time.Duration) int {
	for len(w.flights) > 0 && w.flights[0].acknowledgedAt <= now {
		w.acknowledgeFlight(w.flights[0])
		w.flights = w.flights[1:]
	}
	timeout := w.roundTrip + minRetransmissionDelay
	if idleTime := now - w.lastSendTime; w.flightBytes == 0 && idleTime > timeout {
		w.reduceTo(math.Ldexp(w.size, -int(idleTime/timeout)), now)
		w.lastSendTime = now
	} else if now-w.usedSince > timeout {
		// Small messages keep a connection from being idle, but not its window from shrinking.
		w.reduceTo((w.size+float64(w.usedBytes))/2, now)
	}
	return max(0, int(w.size)-w.flightBytes)
}

func (w *congestionWindow) reduceTo(size float64, now time.Duration) {
	w.threshold, w.size = max(w.threshold, 0.75*w.size), min(w.size, max(size, initialWindow))
	w.usedBytes, w.usedSince = 0, now
}

func (w *congestionWindow) acknowledgeFlight(acknowledged flight) {
	w.flightBytes -= acknowledged.byteCount
	switch byteCount, usedBytes := float64(acknowledged.byteCount), float64(w.usedBytes); {
	case w.size < w.threshold:
		w.size = max(w.size, min(w.size+byteCount, 2*usedBytes, w.threshold))
	case 2*usedBytes >= w.size && acknowledged.acknowledgedAt > w.lossTime+w.roundTrip:
		offset := (acknowledged.acknowledgedAt - w.lossTime).Seconds() - math.Cbrt(w.lossSize*(1-lossFactor)/packetBytes/cubicFactor)
		target := w.lossSize + cubicFactor*packetBytes*offset*offset*offset
		w.size += min(max(target-w.size, renoPackets*packetBytes), w.size/2) * byteCount / w.size
	}
}

func (w *congestionWindow) addFlight(now time.Duration, sent flight) {
	w.flights, w.flightBytes, w.lastSendTime = append(w.flights, sent), w.flightBytes+sent.byteCount, now
	if w.usedBytes = max(w.usedBytes, w.flightBytes); 2*float64(w.flightBytes) >= w.size {
		w.usedSince = now
	}
}

// handleLoss returns the delay of a burst that loses a packet. A short burst causes too few duplicate
// acknowledgements, and waits for the tail loss probe.
func (w *congestionWindow) handleLoss(now time.Duration, byteCount int) time.Duration {
	w.lossSize, w.lossTime = w.size, now
	w.size = max(lossFactor*w.size, 2*packetBytes)
	if w.threshold = w.size; byteCount <= 3*packetBytes {
		return 2 * w.roundTrip
	}
	return w.roundTrip
}
