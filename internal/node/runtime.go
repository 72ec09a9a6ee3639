package node

import (
	"os"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"slices"
	"sync"
	"time"
)

// The heap is mostly pointer-free state, so a collection costs about the same at any size, and Go's default
// of 100 percent would double the resident size for nothing. journal/ledger-state.md has the measurements.
const (
	minGCPercent, burstGCPercent, maxGCPercent = 20, 40, 100
	// gcInterval is the time between collections that the percentage aims for.
	gcInterval = 3 * time.Second
	// An allocation rate must last sustainedIntervalCount intervals to get more than burstGCPercent,
	// because the page faults of a larger heap cost more than the collections of a short burst.
	sustainedIntervalCount = 4
)

// tuneRuntime makes the garbage collector's headroom follow the allocation rate, for the life of the
// process. The GOGC environment variable overrides it.
var tuneRuntime = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(burstGCPercent)
		go adjustGCPercent()
	}
})

func adjustGCPercent() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var lastTotalBytes uint64
	allocatedBytes := make([]uint64, sustainedIntervalCount)
	for range time.Tick(gcInterval) {
		runtimemetrics.Read(samples)
		totalBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		allocatedBytes, lastTotalBytes = append(allocatedBytes[1:], totalBytes-lastTotalBytes), totalBytes
		debug.SetGCPercent(computeGCPercent(allocatedBytes, liveBytes))
	}
}

// computeGCPercent returns the percentage of liveBytes that holds the allocations of one gcInterval.
// allocatedBytes has those of the last intervals, oldest first.
func computeGCPercent(allocatedBytes []uint64, liveBytes uint64) int {
	toPercent := func(byteCount uint64) uint64 { return 100 * byteCount / max(liveBytes, 1) }
	last, sustained := toPercent(allocatedBytes[len(allocatedBytes)-1]), toPercent(slices.Min(allocatedBytes))
	return int(max(minGCPercent, min(last, burstGCPercent), min(sustained, maxGCPercent)))
}
