package mempool

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// minBudget is the cost that any proposer takes in an ordinary round. The largest batch of typical rows fits it.
	minBudget types.Work = 2 * types.MaxBatchTransfers * types.RowWork
	// minLateBudget is that of any later round: a few packets.
	minLateBudget types.Work = 128
	// targetUtilization is the part of a block interval that checking a block may take.
	targetUtilization = 0.9
	// A light height is mostly fixed costs, up to fixedUtilization of an interval. Its time counts at least minTimeWeight,
	// which bounds how far a first full block can overshoot.
	fixedUtilization, minTimeWeight = 0.25, 1.0 / 3
	// With shorter intervals, a block may still take minPeriod. The time of a short height is mostly latency, not work.
	minPeriod = time.Second
	// Each commit multiplies the weight of earlier measurements by sampleDecay.
	sampleDecay = 0.75
	// Without measurements a node assumes limits.Machine.GetInitialWork. That counts as priorWeight blocks.
	priorWeight = 1.0 / 64
	// Only the wait for a block's data shows that entry nodes send more than the links carry. It has other causes too, which smaller
	// blocks do not remove. So a height counts at most maxWaitPeriods of it, and it leaves the budget at throughputFactor times the
	// best throughput of throughputHeightCount heights. See journal/outage-recovery.md.
	maxWaitPeriods, throughputFactor, throughputHeightCount = 2, 2, 16
)

// getCost returns the work of bundle, or more if it takes a larger part of a block's bytes or signatures. So bundles whose
// costs sum to at most MaxBlockWork fit every limit of a block.
func getCost(bundle *types.Bundle, parameters *types.Parameters) types.Work {
	signatureCount := 0
	for _, batch := range bundle.Batches {
		signatureCount += len(batch.Signers)
	}
	return scaleCost(bundle.GetWork(), len(bundle.Bytes), signatureCount, parameters)
}

func scaleCost(work types.Work, byteCount, signatureCount int, parameters *types.Parameters) types.Work {
	scaleToWork := func(amount int, limit uint64) types.Work {
		return types.Work((uint64(amount)*uint64(parameters.MaxBlockWork) + limit - 1) / limit)
	}
	return max(work, scaleToWork(byteCount+2*binary.MaxVarintLen32, parameters.MaxBlockBytes), scaleToWork(signatureCount, parameters.MaxBlockSignatures))
}

// capacityMeter relates the cost of the committed blocks to the time in which this node was checking any bundle or slice.
type capacityMeter struct {
	activeCount int
	updateTime  time.Duration
	// busyTime is that since the last commit, and lastBusyTime that of the height before.
	busyTime, lastBusyTime time.Duration
	// wasLight says that the height before has spent under fixedUtilization of a period on checks and on the wait for data.
	wasLight bool
	// jobTime and serialTime sum the durations of the jobs, which run in parallel, and of the executions since the last commit.
	jobTime, serialTime time.Duration
	// fixedSecondsSum is the part of secondsSum that is not attributed to costSum.
	costSum, secondsSum, fixedSecondsSum float64
	// waitSeconds is the wait for data since commitTime, and waitSecondsSum that of the heights before.
	waitSeconds, waitSecondsSum float64
	// excessWaitSum is waitSecondsSum of getExcessWait.
	excessWaitSum float64
	commitTime    time.Duration
	// throughputs holds the cost that each of the last heights has committed in a period.
	throughputs [throughputHeightCount]float64
	// usualThroughput is their upper quartile.
	usualThroughput float64
}

// addActivity records that delta checks have started, or ended if it is negative.
func (c *capacityMeter) addActivity(now time.Duration, delta int) {
	if c.activeCount > 0 {
		c.busyTime += now - c.updateTime
	}
	c.activeCount, c.updateTime = c.activeCount+delta, now
}

// getLoadTime returns the busy time since the last commit, or less if its jobs have left cores idle that a fuller block would use.
func (c *capacityMeter) getLoadTime(machine limits.Machine) time.Duration {
	if coreCount := machine.GetJobCoreCount(); coreCount > 1 {
		return min(c.busyTime, c.serialTime+c.jobTime/time.Duration(coreCount))
	}
	return c.busyTime
}

func (c *capacityMeter) addBlock(now time.Duration, cost types.Work, interval time.Duration, machine limits.Machine) {
	c.addActivity(now, 0)
	c.wasLight = c.busyTime.Seconds()+c.waitSeconds < fixedUtilization*getPeriod(interval)
	// The fixed part falls to 0 at targetUtilization, where the budget binds.
	seconds := c.getLoadTime(machine).Seconds()
	fixedSeconds := (targetUtilization*getPeriod(interval) - seconds) * fixedUtilization / (targetUtilization - fixedUtilization)
	c.fixedSecondsSum = sampleDecay*c.fixedSecondsSum + min(max(fixedSeconds, 0), (1-minTimeWeight)*seconds)
	c.costSum, c.secondsSum = sampleDecay*c.costSum+float64(cost), sampleDecay*c.secondsSum+seconds
	c.excessWaitSum = sampleDecay*c.excessWaitSum + c.getExcessWait(interval)
	c.waitSecondsSum, c.waitSeconds = sampleDecay*c.waitSecondsSum+c.waitSeconds, 0
	copy(c.throughputs[1:], c.throughputs[:])
	c.throughputs[0], c.commitTime = float64(cost)/max((now-c.commitTime).Seconds()/getPeriod(interval), 1), now
	c.usualThroughput = slices.Sorted(slices.Values(c.throughputs[:]))[throughputHeightCount*3/4]
	c.lastBusyTime, c.busyTime, c.jobTime, c.serialTime = c.busyTime, 0, 0, 0
}

// getExcessWait returns the wait for data since the last commit that the block's size may explain. Any block can wait for a pull.
func (c *capacityMeter) getExcessWait(interval time.Duration) float64 {
	return max(c.waitSeconds-fixedUtilization*getPeriod(interval), 0)
}

// getPeriod returns the seconds that a height offers for checks.
func getPeriod(interval time.Duration) float64 { return max(interval, minPeriod).Seconds() }

// isSaturated reports whether this node was busy, or waited for data, for more than half of the recent block intervals.
func (c *capacityMeter) isSaturated(parameters *types.Parameters) bool {
	return 2*(1-sampleDecay)*(c.secondsSum+c.waitSecondsSum+c.waitSeconds) > getPeriod(parameters.GetBlockInterval())
}

// getBudget returns the cost that this node can check in a block interval.
func (c *capacityMeter) getBudget(parameters *types.Parameters, machine limits.Machine) types.Work {
	cost := c.costSum + priorWeight*float64(min(uint64(parameters.MaxBlockWork), machine.GetInitialWork()))
	interval := parameters.GetBlockInterval()
	getBlockCost := func(seconds float64) float64 {
		return cost / (seconds/(targetUtilization*getPeriod(interval)) + priorWeight)
	}
	workSeconds := c.secondsSum - c.fixedSecondsSum
	budget := min(getBlockCost(workSeconds), max(getBlockCost(workSeconds+c.excessWaitSum+c.getExcessWait(interval)), throughputFactor*slices.Max(c.throughputs[:])))
	// The quorum sets the capacity, so a slow proposer still takes what the chain usually carries.
	budget = max(budget, targetUtilization*c.usualThroughput)
	return min(max(types.Work(budget), minBudget), parameters.MaxBlockWork)
}

// getBudget returns the cost of a full block of this round. After the filtered rounds the links may be too slow for the
// blocks, so it halves with each round until one decides. Rounds that proposers have passed in time say nothing about the links.
func (m *Mempool) getBudget() types.Work {
	budget := m.meter.getBudget(&m.view.Parameters, m.config.Machine)
	if m.round >= schedule.FirstUnfilteredRound && m.isRoundOverdue {
		return max(budget>>m.round, minLateBudget)
	}
	return budget
}

// GetBusyTime implements broadcast.Listener.
func (m *Mempool) GetBusyTime() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.meter.lastBusyTime
}

// WasHeightLight reports whether this node has hardly worked on the last committed block, or waited for its data.
func (m *Mempool) WasHeightLight() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.meter.wasLight
}

// HandleChecking reports that this node has started or stopped checking slices. The calls alternate.
func (m *Mempool) HandleChecking(isChecking bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if isChecking {
		m.meter.addActivity(m.getNow(), 1)
	} else {
		m.meter.addActivity(m.getNow(), -1)
	}
}

// HandleCheckTimes reports that slices have taken jobTime in background jobs, and serialTime in their execution.
func (m *Mempool) HandleCheckTimes(jobTime, serialTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.meter.jobTime += jobTime
	m.meter.serialTime += serialTime
}

// HandleDataWait reports that a proposed block has lacked parts for duration.
func (m *Mempool) HandleDataWait(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.meter.waitSeconds = min(m.meter.waitSeconds+duration.Seconds(), maxWaitPeriods*getPeriod(m.view.Parameters.GetBlockInterval()))
}
