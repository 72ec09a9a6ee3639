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
	// minHeadroom is the smallest window. Less work than that is no evidence of overload.
	minHeadroom = 32 * (types.RowWork + types.SignatureWork)
	// A timely commit doubles the headroom. A late one, which may be a faulty proposer's, halves it, and each further one in a
	// row divides it by headroomDivisor.
	headroomDivisor = 8
	// minHeadroomRatio of the busiest firm's work keeps the validators busy, and lets the window grow again within a few heights.
	minHeadroomRatio = 0.2
	// maxHeightStretch is the duration of a height, relative to an unloaded one, above which its commit is late. It is below
	// 1 + minHeadroomRatio, so a lasting overload keeps the headroom at its minimum.
	maxHeightStretch = 1.1
	// The chain has spare capacity if a recent height had over minSpareFactor times its rate. The window then grows by that
	// factor, up to maxSpareFactor, so that it does not keep blocks small after faulty turns, or at the end of a burst.
	minSpareFactor, maxSpareFactor = 1.5, 3
	// Load does not explain a late commit with spare capacity, so that leaves the headroom as it is. An overload can lower the
	// rate too, so only maxExcusedCount do so between two timely commits.
	maxExcusedCount = 4
	// Congestion lasts for congestedBlockCount commits after a repeated late one. In an overload of a fast chain, the headroom is
	// whole again and then removed within that many.
	congestedBlockCount = 6
	// minHeightTime keeps the target delay of a chain with short intervals above the fixed costs of a height.
	minHeightTime = time.Second
	// Rates are means over rateBlockCount blocks.
	rateBlockCount = 4
	// After lightBlockCount blocks with at most half the work of the largest of peakBlockCount, work does not explain slow heights.
	lightBlockCount, peakBlockCount = 3, 32
)

// route is the way of one firm's batches into the network.
type route struct {
	firm      types.FirmID
	entryNode crypto.Ed25519PublicKey
}

type blockSample struct {
	duration time.Duration
	work     types.Work
	// workByRoute is nil once the block is older than rateBlockCount.
	workByRoute map[route]types.Work
}

// window computes the work that each firm may have in the network: a little more than the busiest firm commits in a height,
// plus a headroom that late commits remove. All firms get the same size, so busy firms converge to equal rates.
type window struct {
	self                  crypto.Ed25519PublicKey
	interval, quorumDelay time.Duration
	// unloadedHeightTime is the duration of a height that work does not delay.
	unloadedHeightTime time.Duration
	samples            []blockSample
	// headroomFraction, at most 1, is the part of getMaxHeadroom that remains.
	headroomFraction float64
	// wasLate says that a late commit has lowered the headroom since the last timely one, and excusedCount counts those that have not.
	wasLate      bool
	excusedCount int
	// congestedCount is the remainder of congestedBlockCount.
	congestedCount int
	// needsCredit says that the congestion came with work. An idle chain that is slow has no backlog.
	needsCredit bool
	// busiestWorkRate is the mean of the busiest firm times the spare factor, and latestWorkRate the highest rate of a firm in the latest block.
	busiestWorkRate, latestWorkRate float64
	// firmWorkRates has the higher of each firm's mean and its rate in the latest block. meanWorkRate is that of the firms with any work.
	firmWorkRates map[types.FirmID]float64
	meanWorkRate  float64
	// localFractions has this node's part of the window of each firm that also enters through other nodes.
	localFractions map[types.FirmID]float64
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

func (w *window) getSize() types.Work {
	return types.Work(w.getBusiestWork() + w.headroomFraction*w.getMaxHeadroom())
}

func (w *window) getBusiestWork() float64 { return w.busiestWorkRate * w.getHeightTime().Seconds() }

// getMaxHeadroom lets a firm start at coldStartWorkRate, or double its rate in each height.
func (w *window) getMaxHeadroom() float64 {
	return max(float64(coldStartWorkRate)*w.getTargetDelay().Seconds(), 2*max(w.latestWorkRate, w.busiestWorkRate)*w.getHeightTime().Seconds()-w.getBusiestWork())
}

// getLocalSize returns the part of size, the window of firm, that it may fill through this node.
func (w *window) getLocalSize(firm types.FirmID, size types.Work) types.Work {
	if fraction, isShared := w.localFractions[firm]; isShared {
		return max(types.Work(fraction*float64(size)), 1)
	}
	return size
}

// addBlock adapts the window to a block. delay is the time that this node's work has spent in the network.
func (w *window) addBlock(sample blockSample, delay time.Duration) {
	hasWork := sample.work > 0 || delay > 0 || w.meanWorkRate > 0
	isStall := hasWork && sample.duration > w.getStallTime()
	if isStall {
		sample.duration = w.getStallTime() // The credit has admitted no more than the work of that time.
	}
	w.samples = append(w.samples[max(len(w.samples)+1-peakBlockCount, 0):], sample)
	if index := len(w.samples) - 1 - rateBlockCount; index >= 0 {
		w.samples[index].workByRoute = nil
	}
	w.updateUnloadedHeightTime()
	w.updateRates()
	// A stretched height shows an overload before any work misses a block, and to a node without work of its own.
	isLate := delay > w.getTargetDelay() || sample.duration.Seconds() > maxHeightStretch*w.getHeightTime().Seconds()
	w.congestedCount = max(w.congestedCount-1, 0)
	switch {
	case isStall:
		w.handleStall()
	case !isLate:
		w.headroomFraction, w.wasLate, w.excusedCount = 2*w.headroomFraction, false, 0
	case w.excusedCount < maxExcusedCount && w.getSpareFactor(w.getWorkRate(sample)) > 1:
		w.excusedCount++
	case w.wasLate:
		w.headroomFraction, w.congestedCount = w.headroomFraction/headroomDivisor, congestedBlockCount
	default:
		w.headroomFraction, w.wasLate = w.headroomFraction/2, true
	}
	w.headroomFraction = min(max(w.headroomFraction, (float64(minHeadroom)+minHeadroomRatio*w.getBusiestWork())/w.getMaxHeadroom()), 1)
	w.needsCredit = w.isCongested() && (w.needsCredit || (isLate && hasWork))
}

func (w *window) getWorkRate(sample blockSample) float64 {
	return float64(sample.work) / max(sample.duration, w.interval).Seconds()
}

// getSpareFactor returns the highest rate of a recent height divided by workRate, or 1 if workRate may be all that the chain can do.
func (w *window) getSpareFactor(workRate float64) float64 {
	var peakRate float64
	for _, sample := range w.samples {
		peakRate = max(peakRate, w.getWorkRate(sample))
	}
	if peakRate <= minSpareFactor*workRate {
		return 1
	}
	return min(peakRate/workRate, maxSpareFactor)
}

func (w *window) getLatestSamples(count int) []blockSample {
	return w.samples[max(len(w.samples)-count, 0):]
}

// updateUnloadedHeightTime keeps a chain that is slow for another reason than its load from shrinking the window without end.
func (w *window) updateUnloadedHeightTime() {
	var peakWork types.Work
	for _, sample := range w.samples {
		peakWork = max(peakWork, sample.work)
	}
	latest := w.getLatestSamples(lightBlockCount)
	if len(latest) == lightBlockCount && !slices.ContainsFunc(latest, func(sample blockSample) bool { return 2*sample.work > peakWork }) {
		w.unloadedHeightTime = latest[0].duration
	}
	for _, sample := range latest {
		w.unloadedHeightTime = min(w.unloadedHeightTime, sample.duration)
	}
}

func (w *window) updateRates() {
	var duration time.Duration
	workByRoute, workByFirm, otherNodeCounts := map[route]types.Work{}, map[types.FirmID]types.Work{}, map[types.FirmID]int{}
	for _, sample := range w.getLatestSamples(rateBlockCount) {
		duration += sample.duration
		for key, work := range sample.workByRoute {
			if workByRoute[key] == 0 && key.entryNode != w.self {
				otherNodeCounts[key.firm]++
			}
			workByRoute[key] += work
			workByFirm[key.firm] += work
		}
	}
	// A node that catches up commits faster than the chain did.
	duration = max(duration, time.Duration(len(w.getLatestSamples(rateBlockCount)))*w.interval)
	w.busiestWorkRate, w.latestWorkRate, w.localFractions = 0, 0, map[types.FirmID]float64{}
	var totalWorkRate float64
	for _, sample := range w.getLatestSamples(rateBlockCount) {
		totalWorkRate += float64(sample.work) / duration.Seconds()
	}
	w.firmWorkRates, w.meanWorkRate = map[types.FirmID]float64{}, totalWorkRate/float64(max(len(workByFirm), 1))
	for firm, work := range workByFirm {
		w.firmWorkRates[firm] = float64(work) / duration.Seconds()
		w.busiestWorkRate = max(w.busiestWorkRate, w.firmWorkRates[firm])
	}
	w.busiestWorkRate *= w.getSpareFactor(totalWorkRate)
	latest, latestWorkByFirm := &w.samples[len(w.samples)-1], map[types.FirmID]types.Work{}
	for key, work := range latest.workByRoute {
		latestWorkByFirm[key.firm] += work
		workRate := float64(latestWorkByFirm[key.firm]) / max(latest.duration, w.interval).Seconds()
		w.latestWorkRate, w.firmWorkRates[key.firm] = max(w.latestWorkRate, workRate), max(w.firmWorkRates[key.firm], workRate)
	}
	for firm, count := range otherNodeCounts {
		w.localFractions[firm] = max(float64(workByRoute[route{firm, w.self}])/float64(workByFirm[firm]), 1/float64(count+1))
	}
}
