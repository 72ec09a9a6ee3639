package bench

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Milliseconds is a latency. It is infinite, and null in JSON, if it falls on a row without a receipt.
type Milliseconds float32

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(m), 0) {
		return []byte("null"), nil
	}
	return []byte(formatMilliseconds(float32(m))), nil
}

func (m Milliseconds) formatCell() string { return cmp.Or(formatMilliseconds(float32(m)), "inf") }

// Summary is the content of summary.json.
type Summary struct {
	TransferCount int `json:"transfer_count"`
	// ExecutedPerSecond divides the rows with a receipt by the time from the start to the last receipt.
	ExecutedPerSecond float64      `json:"executed_per_second"`
	P50Ms             Milliseconds `json:"p50_ms"`
	P99Ms             Milliseconds `json:"p99_ms"`
	P999Ms            Milliseconds `json:"p999_ms"`
	MaxMs             Milliseconds `json:"max_ms"`
	RefusedCount      int          `json:"refused_count"`
	// UnknownCount is the number of rows that timed out, whatever their later outcome.
	UnknownCount          int     `json:"unknown_count"`
	TransfersPerSignature float64 `json:"transfers_per_signature"`
	// BlockIntervalMs is the measured mean.
	BlockIntervalMs float64 `json:"block_interval_ms"`
	// ValidatorCPUSeconds is the sum over all validators during the replay.
	ValidatorCPUSeconds  float64 `json:"validator_cpu_seconds"`
	MaxValidatorRSSBytes uint64  `json:"max_validator_rss_bytes"`

	ValidatorCount int `json:"validator_count"`
	// MeasuredValidatorCount is the number of validators whose metrics were read at least twice.
	MeasuredValidatorCount int     `json:"measured_validator_count"`
	ElapsedSeconds         float64 `json:"elapsed_seconds"`
	CoresPerValidator      float64 `json:"cores_per_validator"`
	// CPUMicrosecondsPerTransfer is the mean of the measured validators, with the fixed cost of the heights.
	CPUMicrosecondsPerTransfer float64        `json:"cpu_microseconds_per_transfer"`
	PrefillCount               int            `json:"prefill_count"`
	LoadCPUSeconds             float64        `json:"load_cpu_seconds"`
	StatusCounts               map[string]int `json:"status_counts"`
	// ModelCheck is "passed", or the first disagreement with the ledger model.
	ModelCheck string `json:"model_check"`
	// Waiting is set for a workload with rows that can wait. The latencies above are then to each row's first receipt.
	Waiting *WaitingSummary `json:"waiting,omitempty"`
	// Firms has the firms with rows. A group counts for the firm of its first row. FirmsFileName holds them.
	Firms []PartSummary `json:"-"`
	// Machines is set for a run from several machines.
	Machines []PartSummary `json:"machines,omitempty"`
}

// PartSummary describes the rows of some firms.
type PartSummary struct {
	Firms         []string     `json:"firms"`
	TransferCount int          `json:"transfer_count"`
	P50Ms         Milliseconds `json:"p50_ms"`
	P99Ms         Milliseconds `json:"p99_ms"`
	MaxMs         Milliseconds `json:"max_ms"`
}

// summarizeParts returns a summary for each of firmLists that has rows. No firm is in two lists.
func (r *replay) summarizeParts(firmLists [][]types.FirmID) (parts []PartSummary) {
	firmLatencies, firm := make([][]float32, len(r.firms)), types.FirmID(0)
	for index := range r.results {
		if !r.workload.rows[index].continuesGroup {
			firm = r.signers[index]
		}
		firmLatencies[firm] = append(firmLatencies[firm], r.results[index].getLatencyMs())
	}
	for _, firms := range firmLists {
		var part PartSummary
		var latencies []float32
		for _, firm := range firms {
			part.Firms, latencies = append(part.Firms, r.firms[firm]), append(latencies, firmLatencies[firm]...)
		}
		if slices.Sort(latencies); len(latencies) > 0 {
			part.TransferCount, part.P50Ms = len(latencies), getQuantile(latencies, 500)
			part.P99Ms, part.MaxMs = getQuantile(latencies, 990), getQuantile(latencies, 1000)
			parts = append(parts, part)
		}
	}
	return parts
}

func (r *replay) summarizeFirms() []PartSummary {
	firmLists := make([][]types.FirmID, len(r.firms))
	for firm := range firmLists {
		firmLists[firm] = []types.FirmID{types.FirmID(firm)}
	}
	return r.summarizeParts(firmLists)
}

func summarizeResults(w *workload, results []result) *Summary {
	summary := &Summary{TransferCount: len(results), StatusCounts: map[string]int{}}
	latencies := make([]float32, len(results))
	executedCount, lastReceipt := 0, time.Duration(0)
	for index := range results {
		latencies[index] = results[index].getLatencyMs()
		if results[index].hasTimedOut() {
			summary.StatusCounts[statusUnknown]++
			continue
		}
		summary.StatusCounts[results[index].getStatus()]++
		if results[index].height != 0 {
			executedCount++
			lastReceipt = max(lastReceipt, getReceiptOffset(w, results, index))
		}
	}
	slices.Sort(latencies)
	summary.P50Ms, summary.P99Ms = getQuantile(latencies, 500), getQuantile(latencies, 990)
	summary.P999Ms, summary.MaxMs = getQuantile(latencies, 999), getQuantile(latencies, 1000)
	summary.UnknownCount = summary.StatusCounts[statusUnknown]
	summary.RefusedCount = len(results) - executedCount - summary.UnknownCount
	summary.ExecutedPerSecond = computeRatio(float64(executedCount), lastReceipt.Seconds())
	return summary
}

// getQuantile returns the nearest-rank quantile of sorted latencies, which is not empty.
func getQuantile(sorted []float32, permille int) Milliseconds {
	return Milliseconds(sorted[(len(sorted)*permille+999)/1000-1])
}

func getReceiptOffset(w *workload, results []result, index int) time.Duration {
	return w.rows[index].offset + time.Duration(float64(results[index].latencyMs)*float64(time.Millisecond))
}

// computeRatio rounds to three decimal places, and gives 0 for a divisor of 0.
func computeRatio(dividend, divisor float64) float64 {
	if divisor == 0 {
		return 0
	}
	return math.Round(dividend/divisor*1000) / 1000
}

func (s *Summary) writeFile(path string) error {
	text, err := json.MarshalIndent(s, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

func (s *Summary) writeFirms(path string) error {
	return tablefile.WriteFile(path, []string{"firm", "transfer_count", "p50_ms", "p99_ms", "max_ms"}, func(writer *tablefile.Writer) {
		for _, firm := range s.Firms {
			writer.WriteRow(firm.Firms[0], strconv.Itoa(firm.TransferCount), firm.P50Ms.formatCell(), firm.P99Ms.formatCell(), firm.MaxMs.formatCell())
		}
	})
}

// WriteText writes the summary for a terminal.
func (s *Summary) WriteText(output io.Writer) {
	fmt.Fprintf(output, "Transfers    %d (%d refused, %d unknown), %.0f executed a second, %.1f a signature\n",
		s.TransferCount, s.RefusedCount, s.UnknownCount, s.ExecutedPerSecond, s.TransfersPerSignature)
	fmt.Fprintf(output, "Latency      p50 %.0f ms, p99 %.0f ms, p99.9 %.0f ms, max %.0f ms\n", s.P50Ms, s.P99Ms, s.P999Ms, s.MaxMs)
	if w := s.Waiting; w != nil {
		fmt.Fprintf(output, "  Other rows p50 %.0f ms, p99 %.0f ms, without the %d rows that can wait\n", w.OtherP50Ms, w.OtherP99Ms, w.RowCount)
		fmt.Fprintf(output, "  Waiting    %d rows waited; %d of them settled, and %d expired\n", s.StatusCounts[client.StatusWaiting], w.EndCounts[client.StatusSettled], w.EndCounts[statusExpired])
	}
	if len(s.Firms) > 1 {
		compareP99 := func(left, right PartSummary) int { return cmp.Compare(left.P99Ms, right.P99Ms) }
		fastest, slowest := slices.MinFunc(s.Firms, compareP99), slices.MaxFunc(s.Firms, compareP99)
		fmt.Fprintf(output, "  Firms      p99 from %.0f ms (%s) to %.0f ms (%s)\n", fastest.P99Ms, fastest.Firms[0], slowest.P99Ms, slowest.Firms[0])
	}
	for _, machine := range s.Machines {
		fmt.Fprintf(output, "  Machine    p50 %.0f ms, p99 %.0f ms for %d transfers of %s and %d more firms\n",
			machine.P50Ms, machine.P99Ms, machine.TransferCount, machine.Firms[0], len(machine.Firms)-1)
	}
	fmt.Fprintf(output, "Blocks       one every %.0f ms\n", s.BlockIntervalMs)
	fmt.Fprintf(output, "Validators   %d (%d measured), %.3f cores each, %.2f µs a transfer, at most %d MB resident\n",
		s.ValidatorCount, s.MeasuredValidatorCount, s.CoresPerValidator, s.CPUMicrosecondsPerTransfer, s.MaxValidatorRSSBytes/1e6)
	fmt.Fprintf(output, "Load         %.2f cores\n", computeRatio(s.LoadCPUSeconds, s.ElapsedSeconds))
	fmt.Fprintf(output, "Model check  %s\n", s.ModelCheck)
}

// writeTimeline writes, for each second, the latencies of the rows scheduled in it and the receipts that arrived in it.
func writeTimeline(path string, w *workload, results []result) error {
	type second struct {
		latencies    []float32
		receiptCount int
	}
	var seconds []second
	getSecond := func(offset time.Duration) *second {
		for len(seconds) <= int(offset/time.Second) {
			seconds = append(seconds, second{})
		}
		return &seconds[offset/time.Second]
	}
	for index := range results {
		scheduled := getSecond(w.rows[index].offset)
		scheduled.latencies = append(scheduled.latencies, results[index].getLatencyMs())
		if results[index].hasTimelyReceipt() {
			getSecond(getReceiptOffset(w, results, index)).receiptCount++
		}
	}
	columns := []string{"second", "scheduled_count", "receipt_count", "p50_ms", "p99_ms", "max_ms"}
	return tablefile.WriteFile(path, columns, func(writer *tablefile.Writer) {
		for index, entry := range seconds {
			slices.Sort(entry.latencies)
			cells := []string{strconv.Itoa(index), strconv.Itoa(len(entry.latencies)), strconv.Itoa(entry.receiptCount)}
			for _, permille := range []int{500, 990, 1000} {
				if len(entry.latencies) == 0 {
					cells = append(cells, "")
				} else {
					cells = append(cells, getQuantile(entry.latencies, permille).formatCell())
				}
			}
			writer.WriteRow(cells...)
		}
	})
}
