package admission

import (
	"maps"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A firm's credit is the part of its window that commits have earned. Every node reads it from the blocks, so it survives the loss
// of an entry node. See journal/credit-and-pacing.md.
const (
	// Rates are means over rateBlockCount blocks, and the credit follows the highest of peakBlockCount. So a lost round or a
	// slow proposer, which lower the rate without any overload, do not lower the credit.
	rateBlockCount, peakBlockCount = 4, 16
	// A firm is quiet below the mean firm's rate divided by quietDivisor.
	quietDivisor = 8
)

// creditSize is a credit in heights of the firm's own work, and of the mean firm's, with which a small firm can catch up.
type creditSize struct{ ownHeights, meanHeights float64 }

var (
	// With usualCredit a rate can double in each height, and holds if all work misses a block.
	usualCredit = creditSize{2, 1}
	// Excess work waits unverified for busy processors, but it takes its part of a slow link. Work needs two heights there.
	slowLinkCredit = creditSize{2.2, 0.3}
	// overdueCredit covers a lost round.
	overdueCredit = creditSize{stallHeightCount, 1}
)

// route is the way of one firm's batches into the network.
type route struct {
	firm      types.FirmID
	entryNode crypto.Ed25519PublicKey
}

type blockSample struct {
	duration time.Duration
	work     types.Work
	// isLight says that this node's own measurements rule out the work as the cause of a long duration.
	isLight bool
	// workByRoute is nil once the block is older than rateBlockCount.
	workByRoute map[route]types.Work
	// firmRates has each firm's work a second in the rateBlockCount blocks up to this one, and chainRate is their sum.
	firmRates map[types.FirmID]float64
	chainRate float64
}

// commitRates holds the work a second that the recent blocks have committed.
type commitRates struct {
	samples []blockSample
	// firmRates has the peak of each firm with any work, and chainRate that of their sum.
	firmRates map[types.FirmID]float64
	chainRate float64
	// localFractions has this node's part of the window of each firm that also enters through other nodes.
	localFractions map[types.FirmID]float64
}

func (r *commitRates) getLatestSamples(count int) []blockSample {
	return r.samples[max(len(r.samples)-count, 0):]
}

// addSample counts a block as lasting at least interval, because a node that catches up commits faster than the chain did.
func (r *commitRates) addSample(sample blockSample, self crypto.Ed25519PublicKey, interval time.Duration) {
	r.samples = append(r.getLatestSamples(peakBlockCount-1), sample)
	if index := len(r.samples) - 1 - rateBlockCount; index >= 0 {
		r.samples[index].workByRoute = nil
	}
	var duration time.Duration
	var chainWork types.Work
	workByRoute, workByFirm, otherNodeCounts := map[route]types.Work{}, map[types.FirmID]types.Work{}, map[types.FirmID]int{}
	for _, recent := range r.getLatestSamples(rateBlockCount) {
		duration, chainWork = duration+recent.duration, chainWork+recent.work
		for key, work := range recent.workByRoute {
			if workByRoute[key] == 0 && key.entryNode != self {
				otherNodeCounts[key.firm]++
			}
			workByRoute[key] += work
			workByFirm[key.firm] += work
		}
	}
	seconds := max(duration, time.Duration(len(r.getLatestSamples(rateBlockCount)))*interval).Seconds()
	latest := &r.samples[len(r.samples)-1]
	latest.firmRates, latest.chainRate = map[types.FirmID]float64{}, float64(chainWork)/seconds
	for firm, work := range workByFirm {
		latest.firmRates[firm] = float64(work) / seconds
	}
	r.firmRates, r.chainRate, r.localFractions = maps.Clone(latest.firmRates), 0, map[types.FirmID]float64{}
	for _, recent := range r.samples {
		r.chainRate = max(r.chainRate, recent.chainRate)
		for firm, rate := range recent.firmRates {
			r.firmRates[firm] = max(r.firmRates[firm], rate)
		}
	}
	for firm, count := range otherNodeCounts {
		r.localFractions[firm] = max(float64(workByRoute[route{firm, self}])/float64(workByFirm[firm]), 1/float64(count+1))
	}
}

// includeLatestRates raises the rate of each firm to that of the latest block, until the next one.
func (r *commitRates) includeLatestRates(interval time.Duration) {
	latest, workByFirm := &r.samples[len(r.samples)-1], map[types.FirmID]types.Work{}
	for key, work := range latest.workByRoute {
		workByFirm[key.firm] += work
		r.firmRates[key.firm] = max(r.firmRates[key.firm], float64(workByFirm[key.firm])/max(latest.duration, interval).Seconds())
	}
}

func (r *commitRates) getMeanRate() float64 { return r.chainRate / float64(max(len(r.firmRates), 1)) }

// isQuiet reports whether firm has committed too little to have caused an overload, or to have a backlog after a stall.
func (r *commitRates) isQuiet(firm types.FirmID) bool {
	return r.chainRate < float64(minWindow) || quietDivisor*r.firmRates[firm] < r.getMeanRate()
}

func (r *commitRates) getCredit(firm types.FirmID, size creditSize, heightTime time.Duration) types.Work {
	return types.Work((size.ownHeights*r.firmRates[firm] + size.meanHeights*r.getMeanRate()) * heightTime.Seconds())
}
