package node

import (
	"os"
	"runtime"
	"runtime/debug"
	runtimemetrics "runtime/metrics"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
)

// The heap is mostly pointer-free state, so a collection costs about the same at any size, and Go's default
// of 100 percent would double the resident size for nothing. journal/ledger-state.md has the measurements.
const (
	minGCPercent, maxGCPercent = 20, 40
	// gcInterval is the time between collections that the percentage aims for.
	gcInterval = 3 * time.Second
)

// tuneRuntime makes the garbage collector's headroom follow the allocation rate, for the life of the
// process. The GOGC environment variable overrides it.
var tuneRuntime = sync.OnceFunc(func() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(maxGCPercent)
		go adjustGCPercent()
	}
})

// getMachine follows the process's CPU affinity and quota, and the GOMAXPROCS environment variable.
func getMachine() limits.Machine { return limits.Machine{CoreCount: runtime.GOMAXPROCS(0)} }

func adjustGCPercent() {
	samples := []runtimemetrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	var lastTotalBytes uint64
	for range time.Tick(gcInterval) {
		runtimemetrics.Read(samples)
		totalBytes, liveBytes := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		debug.SetGCPercent(computeGCPercent(totalBytes-lastTotalBytes, liveBytes))
		lastTotalBytes = totalBytes
	}
}

// computeGCPercent returns the percentage of liveBytes that holds the allocatedBytes of one gcInterval.
func computeGCPercent(allocatedBytes, liveBytes uint64) int {
	return int(min(max(100*allocatedBytes/max(liveBytes, 1), minGCPercent), maxGCPercent))
}
