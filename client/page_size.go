package client

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const (
	// A default page starts with initialPageSize outcomes, about 150 kB of a feed or 60 kB of a statement.
	// It doubles or halves to take about targetPageTime. Only a slow download takes it lower, down to minPageSize.
	initialPageSize = 625
	minPageSize     = 32
	targetPageTime  = 2 * time.Second
	// maxComparisonDoublings bounds the growth of the interval between comparisons.
	maxComparisonDoublings = 3
)

// pageSizer chooses the default page size of one kind of read, so that a page arrives before it is requested again.
type pageSizer struct {
	size atomic.Uint32
	// slowPageTime is the duration in nanoseconds of the consecutive slow pages since the last of comparisonCount comparisons.
	slowPageTime, comparisonCount atomic.Int64
	// entryTime is the duration in nanoseconds of the last slow page, divided by its size.
	entryTime atomic.Int64
}

// nodeComparison makes a pass ask one further node early, to tell a slow node from a full downlink.
type nodeComparison struct {
	// candidateIndex selects that node, modulo the number of candidates.
	candidateIndex int
	// expectedDuration is what the page would take at the previous rate. On a full link, no copy arrives sooner.
	expectedDuration time.Duration
}

type nodeComparisonKey struct{}

// planComparison marks ctx once slow pages have together taken downloadHedgeDelay, which then doubles. No single page takes that long.
func (s *pageSizer) planComparison(ctx context.Context, pageSize uint32) context.Context {
	if time.Duration(s.slowPageTime.Load()) < downloadHedgeDelay<<min(s.comparisonCount.Load(), maxComparisonDoublings) {
		return ctx
	}
	s.slowPageTime.Store(0)
	return context.WithValue(ctx, nodeComparisonKey{}, nodeComparison{
		candidateIndex: int(s.comparisonCount.Add(1) - 1), expectedDuration: time.Duration(s.entryTime.Load() * int64(pageSize)),
	})
}

// readPage calls read with the current size, and adapts that to its duration.
func (s *pageSizer) readPage(ctx context.Context, downloads *downloadMeter, read func(ctx context.Context, pageSize uint32) (entryCount int)) {
	size, startTime := cmp.Or(s.size.Load(), initialPageSize), time.Now()
	isFull, requestedSize := read(s.planComparison(ctx, size), size) >= int(size), size
	if duration := time.Since(startTime); duration > 2*targetPageTime {
		size /= 2
	} else if isFull && duration < targetPageTime/2 {
		size *= 2
	}
	if arrivalTime := downloads.arrivalTime.Load(); arrivalTime == nil || !arrivalTime.After(startTime) {
		size = max(size, initialPageSize)
		s.slowPageTime.Store(0)
		s.comparisonCount.Store(0)
	} else {
		s.slowPageTime.Add(int64(time.Since(startTime)))
		s.entryTime.Store(int64(time.Since(startTime)) / int64(requestedSize))
	}
	s.size.Store(min(max(size, minPageSize), zuvarov1.MaxPageSize))
}
