package admission

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// coldStartWorkRate is the work a second that a firm can start with: 100,000 rows, 50 for each signature.
	coldStartWorkRate = 100_000*types.RowWork + 100_000/50*types.SignatureWork
	// minWindow is the smallest window. Less work than that is no evidence of overload.
	minWindow = 32 * (types.RowWork + types.SignatureWork)
	// A height that lasts longer than stallHeightCount is a stall.
	stallHeightCount = 3
	// A late commit, which may be a faulty proposer's, halves the headroom, and each further one in a row divides it by headroomDivisor.
	// A timely one multiplies it by headroomFactor, unless a backlog waits for it.
	headroomDivisor, headroomFactor = 8, 4
	// slowLinkHeadroomFactor applies instead while links are claimed to be slow. A backlog at other nodes would take the headroom at once.
	slowLinkHeadroomFactor = 1.25
	// maxHeightStretch is the duration of a height, relative to an unloaded one, above which its commit is late.
	maxHeightStretch = 1.1
	// Congestion lasts for congestedBlockCount commits after a repeated late one.
	congestedBlockCount = 6
	// minHeightTime keeps the target delay of a chain with short intervals above the fixed costs of a height.
	minHeightTime = time.Second
	// After lightBlockCount blocks that are light, or have at most half the work of the largest recent one, work does not explain slow heights.
	lightBlockCount = 3
)

// window computes the work that each firm may have in the network: its credit, and a headroom for a rise of its load. The headroom
// is a guess of what the network can carry, so late commits remove it.
type window struct {
	self                  crypto.Ed25519PublicKey
	interval, quorumDelay time.Duration
	// unloadedHeightTime is the duration of a height that work does not delay.
	unloadedHeightTime time.Duration
	rates              commitRates
	// headroomFraction, at most 1, is the part of getMaxHeadroom that remains.
	headroomFraction float64
	// wasLate and areLinksSlow are those of the last commit. A peer can claim slow links, so they count only beside late commits.
	wasLate, areLinksSlow bool
	// congestedCount is the remainder of congestedBlockCount.
	congestedCount int
}

func (w *window) getHeightTime() time.Duration {
	return max(w.interval, w.unloadedHeightTime, minHeightTime) + 2*w.quorumDelay
}

// getTargetDelay is the mean delay of work that has missed one block.
func (w *window) getTargetDelay() time.Duration { return w.getHeightTime() * 3 / 2 }

// isCongested needs more than one late commit.
func (w *window) isCongested() bool {
	return w.headroomFraction < 1.0/headroomDivisor || w.congestedCount > 0
}

func (w *window) getMaxHeadroom() float64 {
	return float64(coldStartWorkRate) * w.getTargetDelay().Seconds()
}

// getFirmSize returns the window of firm for all its entry nodes, heightAge after the last commit.
func (w *window) getFirmSize(firm types.FirmID, heightAge time.Duration) types.Work {
	size, headroomFraction := usualCredit, w.headroomFraction
	switch {
	case w.rates.isQuiet(firm):
		// On slow links a firm can be quiet because its backlog waits behind those of others.
		if !w.areLinksSlow {
			headroomFraction = 1
		}
	case w.areLinksSlow && w.isCongested():
		size, headroomFraction = slowLinkCredit, 0
	case heightAge > w.getTargetDelay():
		size, headroomFraction = overdueCredit, 0
	}
	return max(w.rates.getCredit(firm, size, w.getHeightTime())+types.Work(headroomFraction*w.getMaxHeadroom()), minWindow)
}

// getBusiestSize returns the window of the firm with the highest rate after a commit.
func (w *window) getBusiestSize() types.Work {
	var busiest types.FirmID
	for firm, rate := range w.rates.firmRates {
		if rate > w.rates.firmRates[busiest] {
			busiest = firm
		}
	}
	return w.getFirmSize(busiest, 0)
}

// getLocalSize returns the part of size, the window of firm, that it may fill through this node.
func (w *window) getLocalSize(firm types.FirmID, size types.Work) types.Work {
	if fraction, isShared := w.rates.localFractions[firm]; isShared {
		return max(types.Work(fraction*float64(size)), 1)
	}
	return size
}

// addBlock adapts the window to a block. delay is the time that this node's work has spent in the network, and hasBacklog says
// that a window of this node was full since the last block.
func (w *window) addBlock(sample blockSample, delay time.Duration, hasBacklog bool) {
	stallTime := stallHeightCount * w.getHeightTime()
	isStall := sample.duration > stallTime
	sample.duration = min(sample.duration, stallTime) // The credit has admitted no more than the work of that time.
	w.rates.addSample(sample, w.self, w.interval)
	w.updateUnloadedHeightTime()
	// A stretched height shows an overload before any work misses a block, and to a node without work of its own.
	isLate := delay > w.getTargetDelay() || sample.duration.Seconds() > maxHeightStretch*w.getHeightTime().Seconds()
	isUnloaded := w.isDelayUnloaded(delay)
	isLate = isLate && !isUnloaded
	w.congestedCount = max(w.congestedCount-1, 0)
	switch {
	case w.rates.chainRate < float64(minWindow) && delay == 0:
		w.headroomFraction, isLate = 1, false // An idle chain that is slow has no backlog.
	case isStall || (isLate && w.areLinksSlow):
		w.headroomFraction, w.congestedCount = 0, congestedBlockCount
	case isLate && w.wasLate:
		w.headroomFraction, w.congestedCount = w.headroomFraction/headroomDivisor, congestedBlockCount
	case isLate:
		w.headroomFraction /= 2
	case !hasBacklog || isUnloaded:
		factor := float64(headroomFactor)
		if w.areLinksSlow {
			factor = slowLinkHeadroomFactor
		}
		w.headroomFraction = min(max(factor*w.headroomFraction, float64(minWindow)/w.getMaxHeadroom()), 1)
	}
	if w.wasLate = isLate; !isLate {
		w.rates.includeLatestRates(w.interval)
	}
}

// isDelayUnloaded reports whether heights that are long without any load, as on slow disks, explain delay. Such a height cuts its block at
// its start, so all work misses one block. Work that misses more is a backlog, which other nodes may have although this one is idle.
func (w *window) isDelayUnloaded(delay time.Duration) bool {
	latest, longTime := w.rates.getLatestSamples(lightBlockCount), maxHeightStretch*(max(w.interval, minHeightTime)+2*w.quorumDelay).Seconds()
	if len(latest) < lightBlockCount || slices.ContainsFunc(latest, func(sample blockSample) bool { return !sample.isLight || sample.duration.Seconds() <= longTime }) {
		return false
	}
	return delay.Seconds() <= maxHeightStretch*(latest[lightBlockCount-2].duration+latest[lightBlockCount-1].duration).Seconds()
}

// updateUnloadedHeightTime keeps a chain that is slow for another reason than its load from shrinking the window without end.
func (w *window) updateUnloadedHeightTime() {
	var peakWork types.Work
	for _, sample := range w.rates.samples {
		peakWork = max(peakWork, sample.work)
	}
	latest := w.rates.getLatestSamples(lightBlockCount)
	if len(latest) == lightBlockCount && !slices.ContainsFunc(latest, func(sample blockSample) bool { return !sample.isLight && 2*sample.work > peakWork }) {
		w.unloadedHeightTime = latest[0].duration
	}
	for _, sample := range latest {
		w.unloadedHeightTime = min(w.unloadedHeightTime, sample.duration)
	}
}
