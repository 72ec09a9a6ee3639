package simulator

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// maxFailures is the number of failed seeds after which a batch stops.
const maxFailures = 20

// Summary accumulates the results of many seeds.
type Summary struct {
	SeedCount     uint64
	SimulatedTime time.Duration
	Counts        map[string]int
	// Failures is ordered by seed.
	Failures []Result
}

// RunSeeds runs seedCount seeds from firstSeed on workerCount goroutines. It stops early when ctx is
// done or maxFailures seeds have failed. onProgress, if not nil, is called serially after each seed.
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
				result := Run(firstSeed+count-1, nil)
				mutex.Lock()
				if summary.Add(result); len(summary.Failures) >= maxFailures {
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
