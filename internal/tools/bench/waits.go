package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The further output files of a workload with rows that wait for funds.
const (
	WaitResultsFileName = "wait_results.csv"
	BlockTimesFileName  = "block_times.csv"
)

const maxCommitRequests = 16

var (
	waitResultColumns = []string{"row", "deadline_ms", "waiting_height", "waiting_index"}
	blockTimeColumns  = []string{"height", "time_ms", "block_interval_ms"}
)

// waitResult describes a row that may wait for funds. Position is that of its waiting outcome, or zero if it did not wait.
type waitResult struct {
	Deadline types.Time
	types.Position
}

// waitRecord is what the model needs besides the results if rows wait for funds.
type waitRecord struct {
	// rows has an element for each row of the workload.
	rows []waitResult
	// blockTimes has consecutive heights from firstHeight on, which is the parent of the run's first block.
	firstHeight     types.Height
	blockTimes      []types.Time
	blockIntervalMs uint64
}

// WaitSummary separates the rows that may wait for funds from the others.
type WaitSummary struct {
	// WaitedCount of the RowCount rows did wait. Their latency runs to the final receipt.
	RowCount    int          `json:"row_count"`
	WaitedCount int          `json:"waited_count"`
	P50Ms       Milliseconds `json:"p50_ms"`
	P99Ms       Milliseconds `json:"p99_ms"`
	OtherP50Ms  Milliseconds `json:"other_p50_ms"`
	OtherP99Ms  Milliseconds `json:"other_p99_ms"`
}

// scanNumbers reads a table whose cells are all unsigned integers.
func scanNumbers(path string, columns []string, handleRow func(numbers []uint64) error) error {
	numbers := make([]uint64, len(columns))
	_, err := tablefile.ReadFile(path, tablefile.Options{}, func(input io.Reader, _ tablefile.Options) (struct{}, error) {
		return struct{}{}, tablefile.ScanRows(input, columns, func(cells []string) (err error) {
			for index, cell := range cells {
				if numbers[index], err = strconv.ParseUint(cell, 10, 64); err != nil {
					return fmt.Errorf("%s is %q, expected a whole number", columns[index], cell)
				}
			}
			return handleRow(numbers)
		})
	})
	return err
}

func (w *workload) loadWaits(path string) error {
	err := scanNumbers(path, waitColumns, func(numbers []uint64) error {
		index, timeoutMs := numbers[0]-1, numbers[1]
		if index >= uint64(len(w.rows)) || w.rows[index].continuesGroup || w.getGroupEnd(int(index)) > int(index)+1 {
			return fmt.Errorf("row is %d, expected a row of %s outside a group", numbers[0], TransfersFileName)
		}
		if timeoutMs == 0 || timeoutMs > uint64(maxGeneratedDuration.Milliseconds()) {
			return fmt.Errorf("timeout_ms is %d, expected 1 to %d", timeoutMs, maxGeneratedDuration.Milliseconds())
		}
		if w.waitTimeouts == nil {
			w.waitTimeouts = make([]time.Duration, len(w.rows))
		}
		w.waitTimeouts[index] = time.Duration(timeoutMs) * time.Millisecond
		return nil
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (w *workload) mayWait(index int) bool { return w.waitTimeouts != nil && w.waitTimeouts[index] > 0 }

// submitWaitingRow submits the row at index with a deadline, and records its final result.
func (r *replay) submitWaitingRow(ctx context.Context, c *client.Client, index int, transfer client.Transfer, startTime time.Time) error {
	transfer.WaitsForFunds, transfer.Deadline = true, startTime.Add(r.workload.rows[index].offset+r.workload.waitTimeouts[index]).Truncate(time.Second)
	r.waits[index].Deadline = types.Time(transfer.Deadline.UnixMilli())
	recordFinal := func(answers []client.Result) {
		r.waits[index].Position = answers[0].InterimPosition
		r.recordResults(index, answers, time.Since(startTime))
		r.openWaits.Done()
	}
	r.openWaits.Add(1)
	err := c.Submit(ctx, []client.Transfer{transfer}, func(answers []client.Result) {
		if answers[0].Status != client.StatusWaiting || c.WatchResults(answers, recordFinal) != nil {
			recordFinal(answers)
		}
	})
	if err != nil {
		r.openWaits.Done()
	}
	return err
}

// summarizeWaits returns nil for a workload without waiting rows.
func (r *replay) summarizeWaits() *WaitSummary {
	if r.waits == nil {
		return nil
	}
	var waiting, others []float32
	summary := new(WaitSummary)
	for index := range r.results {
		if !r.workload.mayWait(index) {
			others = append(others, r.results[index].getLatencyMs())
		} else if waiting = append(waiting, r.results[index].getLatencyMs()); r.waits[index].Height != 0 {
			summary.WaitedCount++
		}
	}
	slices.Sort(waiting)
	summary.RowCount, summary.P50Ms, summary.P99Ms = len(waiting), getQuantile(waiting, 500), getQuantile(waiting, 990)
	if slices.Sort(others); len(others) > 0 {
		summary.OtherP50Ms, summary.OtherP99Ms = getQuantile(others, 500), getQuantile(others, 990)
	}
	return summary
}

// saveWaitRecord reads the times of the run's blocks, and writes both files. It returns nil without waiting rows.
func (r *runner) saveWaitRecord(ctx context.Context) (*waitRecord, error) {
	if r.replay.waits == nil {
		return nil, nil
	}
	record := &waitRecord{rows: r.replay.waits, firstHeight: math.MaxUint64, blockIntervalMs: r.cluster.Genesis.Parameters.BlockIntervalMs}
	var lastHeight types.Height
	for index, result := range r.replay.results {
		if result.height != 0 {
			record.firstHeight, lastHeight = min(record.firstHeight, record.getFirstPosition(r.replay.results, index).Height-1), max(lastHeight, result.height)
		}
	}
	record.firstHeight = min(record.firstHeight, lastHeight)
	record.blockTimes = make([]types.Time, lastHeight-record.firstHeight+1)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxCommitRequests)
	for height := max(record.firstHeight, 1); height <= lastHeight; height++ {
		group.Go(func() error {
			proof, err := r.client.GetCommitProof(ctx, height)
			if err == nil {
				record.blockTimes[height-record.firstHeight] = proof.Header.Payload.Time
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("read the block times: %w", err)
	}
	return record, record.writeFiles(r.getOutputPath)
}

// getFirstPosition returns where the row at index was first executed. The receiver may be nil.
func (r *waitRecord) getFirstPosition(results []result, index int) types.Position {
	if r != nil && r.rows[index].Height != 0 {
		return r.rows[index].Position
	}
	return results[index].getPosition()
}

func (r *waitRecord) writeFiles(getPath func(name string) string) error {
	return errors.Join(
		tablefile.WriteFile(getPath(WaitResultsFileName), waitResultColumns, func(writer *tablefile.Writer) {
			for index, row := range r.rows {
				if row.Deadline != 0 {
					writer.WriteRow(strconv.Itoa(index+1), formatUint(row.Deadline), formatUint(row.Height), formatUint(row.Index))
				}
			}
		}),
		tablefile.WriteFile(getPath(BlockTimesFileName), blockTimeColumns, func(writer *tablefile.Writer) {
			for offset, blockTime := range r.blockTimes {
				writer.WriteRow(formatUint(r.firstHeight+types.Height(offset)), formatUint(blockTime), formatUint(r.blockIntervalMs))
			}
		}))
}

// readWaitRecord reads what writeFiles wrote for w. It returns nil without waiting rows.
func readWaitRecord(w *workload, getPath func(name string) string) (*waitRecord, error) {
	if w.waitTimeouts == nil {
		return nil, nil
	}
	record := &waitRecord{rows: make([]waitResult, len(w.rows))}
	return record, errors.Join(
		scanNumbers(getPath(WaitResultsFileName), waitResultColumns, func(numbers []uint64) error {
			if numbers[0]-1 >= uint64(len(w.rows)) || !w.mayWait(int(numbers[0]-1)) {
				return fmt.Errorf("row %d is not in %s", numbers[0], WaitsFileName)
			}
			record.rows[numbers[0]-1] = waitResult{types.Time(numbers[1]), types.Position{Height: types.Height(numbers[2]), Index: uint32(numbers[3])}}
			return nil
		}),
		scanNumbers(getPath(BlockTimesFileName), blockTimeColumns, func(numbers []uint64) error {
			if record.blockTimes == nil {
				record.firstHeight = types.Height(numbers[0])
			} else if expected := uint64(record.firstHeight) + uint64(len(record.blockTimes)); numbers[0] != expected {
				return fmt.Errorf("height is %d, expected %d", numbers[0], expected)
			}
			record.blockTimes, record.blockIntervalMs = append(record.blockTimes, types.Time(numbers[1])), numbers[2]
			return nil
		}))
}
