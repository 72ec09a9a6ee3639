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
	// A late commit divides the headroom by headroomDivisor, and a timely one doubles it.
	headroomDivisor = 8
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

// window computes the work that each firm may have in the network: what the busiest firm commits within the target delay,
// plus a headroom that late commits remove. All firms get the same size, so busy firms converge to equal rates.
type window struct {
	self                  crypto.Ed25519PublicKey
	interval, quorumDelay time.Duration
	// unloadedHeightTime is the duration of a height that work does not delay.
	unloadedHeightTime time.Duration
	samples            []blockSample
	// headroomFraction, at most 1, is the part of a cold start's window that is added to busiestWorkRate.
	headroomFraction float64
	busiestWorkRate  float64
	meanHeightTime   time.Duration
	// localFractions has this node's part of the window of each firm that also enters through other nodes.
	localFractions map[types.FirmID]float64
}

// getTargetDelay allows one height, and half of another so that the next block fills while this one is decided.
func (w *window) getTargetDelay() time.Duration {
	return max(w.interval, w.unloadedHeightTime, minHeightTime)*3/2 + 3*w.quorumDelay
}

// isCongested also holds on a node without work of its own, if the heights are late. One late commit is not enough.
func (w *window) isCongested() bool {
	return w.headroomFraction < 1.0/headroomDivisor || w.meanHeightTime > w.getTargetDelay()
}

func (w *window) getSize() types.Work {
	return types.Work((w.busiestWorkRate + w.headroomFraction*float64(coldStartWorkRate)) * w.getTargetDelay().Seconds())
}

// getLocalSize returns the part of the window that firm may fill through this node.
func (w *window) getLocalSize(firm types.FirmID) types.Work {
	if fraction, isShared := w.localFractions[firm]; isShared {
		return max(types.Work(fraction*float64(w.getSize())), 1)
	}
	return w.getSize()
}

// addBlock adapts the window to a block. delay is the time that this node's work has spent in the network.
func (w *window) addBlock(sample blockSample, delay time.Duration) {
	w.samples = append(w.samples[max(len(w.samples)+1-peakBlockCount, 0):], sample)
	if index := len(w.samples) - 1 - rateBlockCount; index >= 0 {
		w.samples[index].workByRoute = nil
	}
	w.updateUnloadedHeightTime()
	w.updateRates()
	if target := w.getTargetDelay(); delay > target {
		w.headroomFraction = max(w.headroomFraction/headroomDivisor, float64(minHeadroom)/float64(coldStartWorkRate)/target.Seconds())
	} else {
		w.headroomFraction = min(2*w.headroomFraction, 1)
	}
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
	w.meanHeightTime = duration / time.Duration(len(w.getLatestSamples(rateBlockCount)))
	// A node that catches up commits faster than the chain did.
	duration = max(duration, time.Duration(len(w.getLatestSamples(rateBlockCount)))*w.interval)
	w.busiestWorkRate, w.localFractions = 0, map[types.FirmID]float64{}
	for _, work := range workByFirm {
		w.busiestWorkRate = max(w.busiestWorkRate, float64(work)/duration.Seconds())
	}
	for firm, count := range otherNodeCounts {
		w.localFractions[firm] = max(float64(workByRoute[route{firm, w.self}])/float64(workByFirm[firm]), 1/float64(count+1))
	}
}
