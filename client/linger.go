package client

import (
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// lingerSampleCount blocks give the median deadline, and minLingerSamples suffice to use it.
	lingerSampleCount = 5
	minLingerSamples  = 2
	// A block with fewer than minBusyRows of the client's rows says little about its deadline.
	minBusyRows = 256
	// maxPredictedBlocks bounds how far past the latest receipt deadlines are predicted.
	maxPredictedBlocks = 3
)

// lingerPolicy decides how long queued rows wait. A row's latency depends only on which block it
// reaches, so waiting is free until shortly before a block's deadline: the last moment at which a round
// can start and still be included. The policy learns that deadline from receipts, and waits for half of
// the distance to the nearest one. See journal/sdk-batching.md.
type lingerPolicy struct {
	minimum, maximum, interval time.Duration

	mutex sync.Mutex
	// The latest block with receipts, how many, and the start of the last round that it included.
	height         types.Height
	blockTime      time.Time
	rowCount       int
	lastRoundStart time.Time
	// offsets holds lastRoundStart - blockTime of earlier blocks. It absorbs any offset between the clocks.
	offsets []time.Duration
}

func newLingerPolicy(minimum, maximum, interval time.Duration) *lingerPolicy {
	return &lingerPolicy{minimum: minimum, maximum: maximum, interval: interval}
}

// recordInclusion notes that the block of header holds rowCount rows of the round that began at roundStart.
func (p *lingerPolicy) recordInclusion(header *types.Header, roundStart time.Time, rowCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if height := header.Context.Height; height < p.height {
		return
	} else if height > p.height {
		if p.rowCount < minBusyRows {
			p.offsets = nil
		} else {
			p.offsets = append(p.offsets[max(0, len(p.offsets)+1-lingerSampleCount):], p.lastRoundStart.Sub(p.blockTime))
		}
		p.height, p.blockTime, p.rowCount, p.lastRoundStart = height, header.Payload.Time.ToTime(), 0, roundStart
	}
	p.rowCount += rowCount
	if roundStart.After(p.lastRoundStart) {
		p.lastRoundStart = roundStart
	}
}

// getDelay returns the linger of a round whose first row arrives at now.
func (p *lingerPolicy) getDelay(now time.Time) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.offsets) < minLingerSamples {
		return p.minimum
	}
	medianOffset := slices.Sorted(slices.Values(p.offsets))[len(p.offsets)/2]
	sinceDeadline := now.Sub(p.blockTime.Add(medianOffset))
	if sinceDeadline < 0 || sinceDeadline > maxPredictedBlocks*p.interval {
		return p.minimum
	}
	phase := sinceDeadline % p.interval
	return min(max(min(phase, p.interval-phase)/2, p.minimum), p.maximum)
}
