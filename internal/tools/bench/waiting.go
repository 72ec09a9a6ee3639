package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// waitDuration is the time from a row's scheduled time to its deadline.
	waitDuration = 10 * time.Second
	// endTimeout is how long waitForEnds goes on without a new end.
	endTimeout = waitDuration + resolutionTimeout
)

var statusExpired = types.StatusExpired.String()

// prepareWaitingRow sets the options of transfer, and returns a callback that also watches for the row's end.
func (s *submitter) prepareWaitingRow(ctx context.Context, index int, transfer *types.Transfer, done func([]client.Result)) func([]client.Result) {
	scheduledTime := s.startTime.Add(s.workload.rows[index].offset)
	transfer.Options, _ = types.NewRowOptions(types.OptionalFields{Deadline: types.NewTime(scheduledTime.Add(waitDuration)), CanWait: true}) // The fields are valid.
	return func(answers []client.Result) {
		if answers[0].IsOpen() {
			s.openCount.Add(1)
			s.firmClient.WatchEnd(ctx, answers[0], func(end client.Result, err error) {
				if err == nil {
					s.ends[index] = result{unique.Make(end.Status), end.Height, end.Index, float32(time.Since(scheduledTime).Seconds() * 1000)}
				}
				s.openCount.Add(-1)
			})
		}
		done(answers)
	}
}

func (s *submitter) waitForEnds(ctx context.Context) error {
	for openCount, progressTime := s.openCount.Load(), time.Now(); openCount > 0; {
		if err := wait.ForDelay(ctx, resolutionRetryDelay); err != nil {
			return err
		}
		if count := s.openCount.Load(); count < openCount {
			openCount, progressTime = count, time.Now()
		} else if time.Since(progressTime) > endTimeout {
			return fmt.Errorf("%d waiting rows have no end, and none has ended for %v", openCount, endTimeout)
		}
	}
	return nil
}

// WaitingSummary separates the rows that can wait from the others.
type WaitingSummary struct {
	RowCount   int            `json:"row_count"`
	EndCounts  map[string]int `json:"end_counts"`
	OtherP50Ms Milliseconds   `json:"other_p50_ms"`
	OtherP99Ms Milliseconds   `json:"other_p99_ms"`
}

// summarizeWaiting returns nil unless a row can wait.
func (r *replay) summarizeWaiting() *WaitingSummary {
	if r.workload.waitCount == 0 {
		return nil
	}
	summary := &WaitingSummary{RowCount: r.workload.waitCount, EndCounts: map[string]int{}}
	var latencies []float32
	for index := range r.results {
		if !r.workload.rows[index].canWait {
			latencies = append(latencies, r.results[index].getLatencyMs())
		} else if r.results[index].getStatus() == client.StatusWaiting {
			summary.EndCounts[r.ends[index].getStatus()]++
		}
	}
	if slices.Sort(latencies); len(latencies) > 0 {
		summary.OtherP50Ms, summary.OtherP99Ms = getQuantile(latencies, 500), getQuantile(latencies, 990)
	}
	return summary
}

func writeEnds(path string, results, ends []result) error {
	return tablefile.WriteFile(path, resultColumns, func(writer *tablefile.Writer) {
		for index := range results {
			if results[index].getStatus() == client.StatusWaiting {
				ends[index].writeRow(writer, index)
			}
		}
	})
}

func readEnds(path string, rowCount int) ([]result, error) {
	return tablefile.ReadFile(path, tablefile.Options{}, func(input io.Reader, _ tablefile.Options) ([]result, error) {
		ends := make([]result, rowCount)
		return ends, tablefile.ScanRows(input, resultColumns, func(cells []string) error {
			row, err := strconv.Atoi(cells[0])
			if err != nil || row < 1 || row > rowCount || ends[row-1] != (result{}) {
				return fmt.Errorf("row is %q, expected 1 to %d, each once", cells[0], rowCount)
			}
			ends[row-1], err = parseResult(cells)
			return err
		})
	})
}
