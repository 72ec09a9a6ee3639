// Package fuzzbounds fails a fuzz input whose memory or time is out of proportion to its size.
package fuzzbounds

import (
	"runtime/metrics"
	"syscall"
	"testing"
	"time"
)

// The fixed parts cover a target's own setup and checks. The time is that of the processors, so a busy machine does not add to it.
const (
	fixedBytes, bytesPerInputByte = 32 << 20, 512
	fixedTime, timePerInputByte   = 5 * time.Second, 20 * time.Microsecond
)

type usage struct {
	allocatedBytes uint64
	userTime       time.Duration
}

func readUsage() usage {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	var resources syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &resources) // It fails only for invalid arguments.
	return usage{samples[0].Value.Uint64(), time.Duration(resources.Utime.Nano())}
}

// Enforce bounds what the process allocates and computes until t ends, for an input of inputBytes. No other test may run meanwhile.
func Enforce(t testing.TB, inputBytes int) {
	t.Helper()
	start := readUsage()
	t.Cleanup(func() {
		end := readUsage()
		if allocated, limit := end.allocatedBytes-start.allocatedBytes, uint64(fixedBytes+bytesPerInputByte*inputBytes); allocated > limit {
			t.Errorf("an input of %d bytes allocated %d bytes, expected at most %d", inputBytes, allocated, limit)
		}
		if elapsed, limit := end.userTime-start.userTime, fixedTime+timePerInputByte*time.Duration(inputBytes); elapsed > limit {
			t.Errorf("an input of %d bytes took %s of processor time, expected at most %s", inputBytes, elapsed, limit)
		}
	})
}
