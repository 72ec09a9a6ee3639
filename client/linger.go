package client

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// lingerSampleCount blocks give the median deadline.
	lingerSampleCount = 5
	// A block with fewer than minBusyRows of the client's rows says little about its deadline.
	minBusyRows = 256
	// maxPredictedBlocks bounds how far past the latest receipt deadlines are predicted.
	maxPredictedBlocks = 3
	// The earliest 1/stragglerDivisor of a block's rows do not move the deadline, as they do not move the p99.
	stragglerDivisor = 100
	// A busy client waits lingerPerJob for each unfinished job, up to maxBacklogLinger.
	lingerPerJob     = time.Millisecond
	maxBacklogLinger = time.Second
	// minBurstDelay bounds the requests of a very busy firm. Below minBurstNetworkDelay, they cost more than the round trip that they save.
	minBurstDelay, minBurstNetworkDelay = 25 * time.Millisecond, 60 * time.Millisecond
)

// lingerPolicy decides how long queued rows wait, by two rules. See journal/sdk-batching.md.
//
// A row's latency depends only on which block it reaches, so waiting is free until shortly before a block's deadline:
// the last moment at which a job can start and still be included with all of its firms, the most distant too. The
// policy learns that from receipts, and waits for half of the time until the next deadline or twice the time since
// the last, whichever is shorter.
//
// The wait also grows with the number of unfinished jobs, so a chain that falls behind gets fewer signatures and requests.
type lingerPolicy struct {
	minimum, maximum, interval time.Duration

	mutex sync.Mutex
	// latest and previous are the last two blocks with receipts.
	latest, previous includedJobs
	// offsets holds deadline - blockTime of earlier blocks. It absorbs any offset between the clocks.
	offsets []time.Duration
}

// includedJobs says which of the client's jobs a block has rows of.
type includedJobs struct {
	height           types.Height
	blockTime        time.Time
	lastStart        time.Time
	rowCount         int
	rowCountsByStart map[time.Time]int
}

// getFirstStart returns the start of the block's earliest job, stragglers aside.
func (b *includedJobs) getFirstStart() (start time.Time) {
	rowCount := 0
	for _, start = range slices.SortedFunc(maps.Keys(b.rowCountsByStart), time.Time.Compare) {
		if rowCount += b.rowCountsByStart[start]; rowCount > b.rowCount/stragglerDivisor {
			break
		}
	}
	return start
}

func newLingerPolicy(minimum, maximum, interval time.Duration) *lingerPolicy {
	return &lingerPolicy{minimum: minimum, maximum: maximum, interval: interval, latest: includedJobs{rowCountsByStart: map[time.Time]int{}}}
}

// recordInclusion notes that the block of header holds rowCount rows of the job that began at jobStart.
func (p *lingerPolicy) recordInclusion(header *types.Header, jobStart time.Time, rowCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height := header.Context.Height; height < p.latest.height {
		return
	} else if height > p.latest.height {
		p.recordDeadline()
		p.previous, p.latest = p.latest, includedJobs{height: height, blockTime: header.Payload.Time.ToTime(), rowCountsByStart: map[time.Time]int{}}
	}
	p.latest.rowCount += rowCount
	p.latest.rowCountsByStart[jobStart] += rowCount
	if jobStart.After(p.latest.lastStart) {
		p.latest.lastStart = jobStart
	}
}

// recordDeadline takes the sample of the previous block, once the latest has all its receipts: the start of its last
// job, or of an earlier one whose rows missed it.
func (p *lingerPolicy) recordDeadline() {
	if min(p.previous.rowCount, p.latest.rowCount) < minBusyRows {
		p.offsets = nil
		return
	}
	offset := min(p.previous.lastStart.Sub(p.previous.blockTime), p.latest.getFirstStart().Sub(p.previous.blockTime))
	p.offsets = append(p.offsets[max(0, len(p.offsets)+1-lingerSampleCount):], offset)
}

// getDelay returns the linger of a job whose first row arrives at now.
func (p *lingerPolicy) getDelay(now time.Time) time.Duration {
	return max(min(p.getFreeDelay(now), p.maximum), p.minimum)
}

// getLinger is dispatcher.getLinger.
func (c *Client) getLinger() (delay, burstDelay time.Duration) {
	// Nodes that answer slowly are short of CPU, and a request costs them as much as many rows.
	busyDelay := min(time.Duration(c.pool.meanResponseTime.Load()), c.options.MaxLinger)
	backlogDelay := max(getBacklogDelay(c.activeJobCount.Load(), c.activeRowCount.Load()), busyDelay)
	delay = max(c.linger.getDelay(time.Now()), backlogDelay)
	if time.Duration(c.pool.networkDelay.Load()) < minBurstNetworkDelay {
		return delay, delay
	}
	return delay, max(backlogDelay, minBurstDelay, c.options.Linger)
}

// getBacklogDelay returns the least linger while jobCount jobs and rowCount rows are unfinished.
func getBacklogDelay(jobCount, rowCount int64) time.Duration {
	if rowCount < minBusyRows {
		return 0
	}
	return min(time.Duration(jobCount)*lingerPerJob, maxBacklogLinger)
}

// getFreeDelay returns the linger that the predicted deadlines allow at now, or 0 without a prediction.
func (p *lingerPolicy) getFreeDelay(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.offsets) == 0 {
		return 0
	}
	sinceDeadline := now.Sub(p.latest.blockTime.Add(slices.Sorted(slices.Values(p.offsets))[len(p.offsets)/2]))
	if sinceDeadline < 0 || sinceDeadline > maxPredictedBlocks*p.interval {
		return 0
	}
	phase := sinceDeadline % p.interval
	return min(2*phase, (p.interval-phase)/2)
}
