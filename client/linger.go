package client

import (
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
	// Without a prediction, a busy client waits lingerPerJob for each unfinished job, so that it
	// sends fewer signatures and requests to a chain that is falling behind.
	lingerPerJob = time.Millisecond
	// Beyond maxFastJobs unfinished jobs that wait applies whatever the options say, up to
	// maxStalledLinger. It bounds goroutines and open requests while the chain is stalled.
	maxFastJobs      = 256
	maxStalledLinger = time.Second
	// A chain whose receipts take saturationDelay longer than at best is saturated. A busy client then
	// lingers at least for half of the further delay, because fewer signatures shorten the queue by more.
	saturationDelay = 200 * time.Millisecond
	// A mean response time above maxUnsaturatedResponseTime means that requests queue in the nodes.
	maxUnsaturatedResponseTime = 100 * time.Millisecond
)

// lingerPolicy decides how long queued rows wait. A row's latency depends only on which block it
// reaches, so waiting is free until shortly before a block's deadline: the last moment at which a job
// can start and still be included. The policy learns that deadline from receipts. It waits for half of
// the time until the next one or twice the time since the last, whichever is shorter, but at least for half of
// the usual prediction error, within which shorter jobs only add signatures. See journal/sdk-batching.md.
type lingerPolicy struct {
	minimum, maximum, interval time.Duration

	mutex sync.Mutex
	// The latest block with receipts, how many, and the start of the last job that it included.
	height       types.Height
	blockTime    time.Time
	rowCount     int
	lastJobStart time.Time
	// firstReceiptTime is when the first of those receipts arrived.
	firstReceiptTime time.Time
	// offsets holds lastJobStart - blockTime of earlier blocks. It absorbs any offset between the clocks.
	offsets []time.Duration
	// predictionErrors holds the distances of those blocks' lastJobStart from a whole number of intervals
	// after previousDeadline, the lastJobStart of the block before.
	predictionErrors []time.Duration
	previousDeadline time.Time
	// minReceiptDelay is the least firstReceiptTime - lastJobStart of any busy block.
	minReceiptDelay time.Duration
}

func newLingerPolicy(minimum, maximum, interval time.Duration) *lingerPolicy {
	return &lingerPolicy{minimum: minimum, maximum: maximum, interval: interval, minReceiptDelay: time.Hour}
}

// recordInclusion notes that the block of header holds rowCount rows of the job that began at jobStart.
// Their receipts arrived at now.
func (p *lingerPolicy) recordInclusion(header *types.Header, jobStart, now time.Time, rowCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height := header.Context.Height; height < p.height {
		return
	} else if height > p.height {
		p.recordDeadline()
		p.height, p.blockTime, p.rowCount, p.lastJobStart = height, header.Payload.Time.ToTime(), 0, jobStart
		p.firstReceiptTime = now
	}
	p.rowCount += rowCount
	if jobStart.After(p.lastJobStart) {
		p.lastJobStart = jobStart
	}
}

// recordDeadline takes the samples of the latest block, once a later one has receipts.
func (p *lingerPolicy) recordDeadline() {
	if p.rowCount < minBusyRows {
		p.offsets, p.predictionErrors = nil, nil
		return
	}
	p.minReceiptDelay = min(p.minReceiptDelay, p.firstReceiptTime.Sub(p.lastJobStart))
	var predictionError time.Duration
	if len(p.offsets) > 0 {
		elapsed := p.lastJobStart.Sub(p.previousDeadline)
		predictionError = (elapsed - elapsed.Round(p.interval)).Abs()
	}
	p.offsets = appendSample(p.offsets, p.lastJobStart.Sub(p.blockTime))
	p.predictionErrors, p.previousDeadline = appendSample(p.predictionErrors, predictionError), p.lastJobStart
}

// appendSample keeps the last lingerSampleCount samples.
func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(samples[max(0, len(samples)+1-lingerSampleCount):], sample)
}

func computeMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

// getDelay returns the linger of a job whose first row arrives at now, while jobCount earlier
// jobs with rowCount rows are unfinished.
func (p *lingerPolicy) getDelay(now time.Time, jobCount, rowCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay, isPredicted := p.predictDelay(now)
	if rowCount >= minBusyRows {
		if !isPredicted {
			delay = time.Duration(jobCount) * lingerPerJob
		}
		delay = max(delay, (p.firstReceiptTime.Sub(p.lastJobStart)-p.minReceiptDelay-saturationDelay)/2)
	}
	stalledDelay := min(time.Duration(jobCount-maxFastJobs)*lingerPerJob, maxStalledLinger)
	return max(min(delay, p.maximum), p.minimum, stalledDelay)
}

// predictDelay returns the linger that the predicted deadlines allow at now, or 0 and false. The caller holds the mutex.
func (p *lingerPolicy) predictDelay(now time.Time) (delay time.Duration, isPredicted bool) {
	if len(p.offsets) == 0 {
		return 0, false
	}
	sinceDeadline := now.Sub(p.blockTime.Add(computeMedian(p.offsets)))
	if sinceDeadline < 0 || sinceDeadline > maxPredictedBlocks*p.interval {
		return 0, false
	}
	phase := sinceDeadline % p.interval
	return max(min(2*phase, (p.interval-phase)/2), computeMedian(p.predictionErrors)/2), true
}

// getBacklogLinger lets rows that would queue anyway fill their requests and batches meanwhile. Small requests
// alone can keep a node saturated at a fraction of its capacity.
func (c *Client) getBacklogLinger() time.Duration {
	if c.activeRowCount.Load() < minBusyRows {
		return 0
	}
	excessResponseTime := time.Duration(c.pool.meanResponseTime.Load()) - maxUnsaturatedResponseTime
	return min(max(c.window.getQueueingDelay()/4, excessResponseTime/2), maxStalledLinger)
}
