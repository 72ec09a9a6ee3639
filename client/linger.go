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
	// Without a prediction, a busy client waits lingerPerRound for each unfinished round, so that it
	// sends fewer signatures and requests to a chain that is falling behind.
	lingerPerRound = time.Millisecond
	// Beyond maxFastRounds unfinished rounds that wait applies whatever the options say, up to
	// maxStalledLinger. It bounds goroutines and open requests while the chain is stalled.
	maxFastRounds    = 256
	maxStalledLinger = time.Second
	// A chain whose receipts take saturationDelay longer than at best is saturated. A busy client then
	// lingers at least for half of the further delay, because fewer signatures shorten the queue by more.
	saturationDelay = 200 * time.Millisecond
	// A mean response time above maxUnsaturatedResponseTime means that requests queue in the nodes.
	maxUnsaturatedResponseTime = 100 * time.Millisecond
)

// lingerPolicy decides how long queued rows wait. A row's latency depends only on which block it
// reaches, so waiting is free until shortly before a block's deadline: the last moment at which a round
// can start and still be included. The policy learns that deadline from receipts. It waits for half of
// the time until the next one or twice the time since the last, whichever is shorter, but at least for half of
// the usual prediction error, within which shorter rounds only add signatures. See journal/sdk-batching.md.
type lingerPolicy struct {
	minimum, maximum, interval time.Duration

	mutex sync.Mutex
	// The latest block with receipts, how many, and the start of the last round that it included.
	height         types.Height
	blockTime      time.Time
	rowCount       int
	lastRoundStart time.Time
	// firstReceiptTime is when the first of those receipts arrived.
	firstReceiptTime time.Time
	// offsets holds lastRoundStart - blockTime of earlier blocks. It absorbs any offset between the clocks.
	offsets []time.Duration
	// predictionErrors holds the distances of those blocks' lastRoundStart from a whole number of intervals
	// after previousDeadline, the lastRoundStart of the block before.
	predictionErrors []time.Duration
	previousDeadline time.Time
	// minReceiptDelay is the least firstReceiptTime - lastRoundStart of any busy block.
	minReceiptDelay time.Duration
}

func newLingerPolicy(minimum, maximum, interval time.Duration) *lingerPolicy {
	return &lingerPolicy{minimum: minimum, maximum: maximum, interval: interval, minReceiptDelay: time.Hour}
}

// recordInclusion notes that the block of header holds rowCount rows of the round that began at roundStart.
// Their receipts arrived at now.
func (p *lingerPolicy) recordInclusion(header *types.Header, roundStart, now time.Time, rowCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height := header.Context.Height; height < p.height {
		return
	} else if height > p.height {
		p.recordDeadline()
		p.height, p.blockTime, p.rowCount, p.lastRoundStart = height, header.Payload.Time.ToTime(), 0, roundStart
		p.firstReceiptTime = now
	}
	p.rowCount += rowCount
	if roundStart.After(p.lastRoundStart) {
		p.lastRoundStart = roundStart
	}
}

// recordDeadline takes the samples of the latest block, once a later one has receipts.
func (p *lingerPolicy) recordDeadline() {
	if p.rowCount < minBusyRows {
		p.offsets, p.predictionErrors = nil, nil
		return
	}
	p.minReceiptDelay = min(p.minReceiptDelay, p.firstReceiptTime.Sub(p.lastRoundStart))
	var predictionError time.Duration
	if len(p.offsets) > 0 {
		elapsed := p.lastRoundStart.Sub(p.previousDeadline)
		predictionError = (elapsed - elapsed.Round(p.interval)).Abs()
	}
	p.offsets = appendSample(p.offsets, p.lastRoundStart.Sub(p.blockTime))
	p.predictionErrors, p.previousDeadline = appendSample(p.predictionErrors, predictionError), p.lastRoundStart
}

// appendSample keeps the last lingerSampleCount samples.
func appendSample(samples []time.Duration, sample time.Duration) []time.Duration {
	return append(samples[max(0, len(samples)+1-lingerSampleCount):], sample)
}

func computeMedian(samples []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(samples))[len(samples)/2]
}

// getDelay returns the linger of a round whose first row arrives at now, while roundCount earlier
// rounds with rowCount rows are unfinished.
func (p *lingerPolicy) getDelay(now time.Time, roundCount, rowCount int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delay, isPredicted := p.predictDelay(now)
	if rowCount >= minBusyRows {
		if !isPredicted {
			delay = time.Duration(roundCount) * lingerPerRound
		}
		delay = max(delay, (p.firstReceiptTime.Sub(p.lastRoundStart)-p.minReceiptDelay-saturationDelay)/2)
	}
	stalledDelay := min(time.Duration(roundCount-maxFastRounds)*lingerPerRound, maxStalledLinger)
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
