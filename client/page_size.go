package client

import (
	"cmp"
	"sync/atomic"
	"time"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
)

const (
	// A default page starts with initialPageSize outcomes, about 400 kB of a feed or 60 kB of a statement.
	// It doubles or halves to take about targetPageTime. Only a slow download takes it lower, down to minPageSize.
	initialPageSize = 625
	minPageSize     = 32
	targetPageTime  = 2 * time.Second
)

// pageSizer chooses the default page size of one kind of read, so that a page arrives before it is requested again.
type pageSizer struct{ size atomic.Uint32 }

// readPage calls read with the current size, and adapts that to its duration.
func (s *pageSizer) readPage(downloads *downloadMeter, read func(pageSize uint32) (entryCount int)) {
	size, startTime := cmp.Or(s.size.Load(), initialPageSize), time.Now()
	isFull := read(size) >= int(size)
	if duration := time.Since(startTime); duration > 2*targetPageTime {
		size /= 2
	} else if isFull && duration < targetPageTime/2 {
		size *= 2
	}
	if arrivalTime := downloads.arrivalTime.Load(); arrivalTime == nil || !arrivalTime.After(startTime) {
		size = max(size, initialPageSize)
	}
	s.size.Store(min(max(size, minPageSize), zuvarov1.MaxPageSize))
}
