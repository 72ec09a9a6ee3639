package simulator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxFailures is the number of failed seeds after which a batch stops.
	maxFailures = 20
	// seedTimeout bounds the wall time of a seed, which is typically 30 ms. A task that never returns
	// is beyond the reach of simulated time.
	seedTimeout = 3 * time.Minute
)

var errSeedTimeout = fmt.Errorf("still running after %v: a task loops without end", seedTimeout)

// Summary accumulates the results of many seeds.
type Summary struct {
	SeedCount     uint64
	SimulatedTime time.Duration
	Counts        map[string]int
	// Failures is ordered by seed.
	Failures []Result
}

// RunSeeds runs seedCount seeds from firstSeed on workerCount goroutines. It stops early when ctx is
// done, maxFailures seeds have failed or one exceeds seedTimeout. onProgress, if not nil, is called
// serially after each seed.
func RunSeeds(ctx context.Context, firstSeed, seedCount uint64, workerCount int, onProgress func(*Summary)) *Summary {
	summary := &Summary{Counts: map[string]int{}}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var startedCount atomic.Uint64
	var mutex sync.Mutex
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for count := startedCount.Add(1); count <= seedCount && ctx.Err() == nil; count = startedCount.Add(1) {
				result := runWithTimeout(firstSeed + count - 1)
				mutex.Lock()
				if summary.Add(result); len(summary.Failures) >= maxFailures || errors.Is(result.Violation, errSeedTimeout) {
					stop()
				}
				if onProgress != nil {
					onProgress(summary)
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	slices.SortFunc(summary.Failures, func(left, right Result) int { return cmp.Compare(left.Seed, right.Seed) })
	return summary
}

// runWithTimeout abandons the goroutine of a seed that exceeds seedTimeout.
func runWithTimeout(seed uint64) Result {
	results := make(chan Result, 1)
	go func() { results <- Run(seed, nil) }()
	select {
	case result := <-results:
		return result
	case <-time.After(seedTimeout):
		return Result{Seed: seed, Violation: errSeedTimeout}
	}
}

// Add counts one result.
func (s *Summary) Add(result Result) {
	s.SeedCount++
	s.SimulatedTime += result.SimulatedTime
	for name, count := range result.Counts {
		s.Counts[name] += count
	}
	if result.Violation != nil {
		s.Failures = append(s.Failures, result)
	}
}

// WriteText writes the counts, and each failure with the command that replays it.
func (s *Summary) WriteText(writer io.Writer) error {
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(s.Counts)) {
		fmt.Fprintf(&text, "%12d  %s\n", s.Counts[name], name)
	}
	for _, failure := range s.Failures {
		fmt.Fprintf(&text, "seed %d FAILED %v\n  replay: zuvaro-testkit simulate --seeds 1 --first-seed %d --trace\n", failure.Seed, failure.Violation, failure.Seed)
	}
	fmt.Fprintf(&text, "%d seeds, %d failed, %v simulated\n", s.SeedCount, len(s.Failures), s.SimulatedTime.Round(time.Second))
	_, err := io.WriteString(writer, text.String())
	return err
}
