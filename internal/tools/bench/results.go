package bench

import (
	"fmt"
	"io"
	"math"
	"strconv"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The files of an output directory.
const (
	ResultsFileName = "results.csv"
	// EndsFileName has the columns of ResultsFileName, for the end of each row that waited.
	EndsFileName     = "ends.csv"
	BalancesFileName = "balances.csv"
	SummaryFileName  = "summary.json"
	TimelineFileName = "timeline.csv"
	FirmsFileName    = "firms.csv"
	// OpeningBalancesFileName holds the balances that an existing or prefilled devnet had before the run.
	OpeningBalancesFileName = "opening_balances.csv"
)

const statusUnknown = "unknown"

var (
	infiniteLatency = float32(math.Inf(1))
	resultColumns   = []string{"row", "status", "height", "index", "latency_ms"}
	balanceColumns  = []string{"account", "balance"}
)

// result is the answer for one row. The zero value is a row without an answer.
type result struct {
	status unique.Handle[string]
	// height is 0 if the row has no position.
	height types.Height
	index  uint32
	// latencyMs is infinite if the row timed out. The other fields then have its later outcome, if that was found.
	latencyMs float32
}

func (r *result) getStatus() string {
	if r.status == (unique.Handle[string]{}) {
		return statusUnknown
	}
	return r.status.Value()
}

func (r *result) getPosition() types.Position {
	return types.Position{Height: r.height, Index: r.index}
}

func (r *result) hasTimedOut() bool {
	return r.latencyMs == infiniteLatency || r.getStatus() == statusUnknown
}

func (r *result) hasTimelyReceipt() bool { return r.height != 0 && !r.hasTimedOut() }

// getLatencyMs is infinite for a row without a timely receipt.
func (r *result) getLatencyMs() float32 {
	if r.height == 0 {
		return infiniteLatency
	}
	return r.latencyMs
}

func writeResults(path string, results []result) error {
	return tablefile.WriteFile(path, resultColumns, func(writer *tablefile.Writer) {
		for index := range results {
			results[index].writeRow(writer, index)
		}
	})
}

func (r *result) writeRow(writer *tablefile.Writer, index int) {
	if r.height == 0 {
		writer.WriteRow(strconv.Itoa(index+1), r.getStatus(), "", "", "")
	} else {
		writer.WriteRow(strconv.Itoa(index+1), r.getStatus(), formatUint(r.height), formatUint(r.index), formatMilliseconds(r.latencyMs))
	}
}

// readResults reads one result for each row, in row order.
func readResults(input io.Reader, _ tablefile.Options) (results []result, _ error) {
	err := tablefile.ScanRows(input, resultColumns, func(cells []string) error {
		value, err := parseResult(cells)
		if results = append(results, value); cells[0] != strconv.Itoa(len(results)) {
			return fmt.Errorf("row is %q, expected %d", cells[0], len(results))
		}
		return err
	})
	return results, err
}

func parseResult(cells []string) (result, error) {
	value := result{status: unique.Make(cells[1]), latencyMs: infiniteLatency}
	if cells[2] == "" && cells[3] == "" {
		return value, nil
	}
	height, heightErr := strconv.ParseUint(cells[2], 10, 64)
	index, indexErr := strconv.ParseUint(cells[3], 10, 32)
	if heightErr != nil || indexErr != nil {
		return value, fmt.Errorf("height %q and index %q are not a position", cells[2], cells[3])
	}
	if latencyMs, err := strconv.ParseFloat(cells[4], 32); err == nil {
		value.latencyMs = float32(latencyMs)
	}
	value.height, value.index = types.Height(height), uint32(index)
	return value, nil
}

// writeBalances writes balances, which parallels accounts.
func writeBalances(path string, accounts []tablefile.Account, balances []types.Amount) error {
	return tablefile.WriteFile(path, balanceColumns, func(writer *tablefile.Writer) {
		for index, account := range accounts {
			writer.WriteRow(formatUint(account.ID), account.Asset.FormatAmount(balances[index]))
		}
	})
}

// readBalances reads what writeBalances wrote for accounts.
func readBalances(path string, accounts []tablefile.Account) ([]types.Amount, error) {
	return tablefile.ReadFile(path, tablefile.Options{}, func(input io.Reader, _ tablefile.Options) ([]types.Amount, error) {
		var balances []types.Amount
		err := tablefile.ScanRows(input, balanceColumns, func(cells []string) error {
			index := len(balances)
			balances = append(balances, 0)
			if index >= len(accounts) || cells[0] != formatUint(accounts[index].ID) {
				return fmt.Errorf("account %q is not data row %d of %s", cells[0], index+1, AccountsFileName)
			}
			var err error
			balances[index], err = accounts[index].Asset.ParseAmount(cells[1])
			return err
		})
		if err == nil && len(balances) != len(accounts) {
			err = fmt.Errorf("has %d accounts, expected %d", len(balances), len(accounts))
		}
		return balances, err
	})
}

// formatMilliseconds returns "" for an infinite value.
func formatMilliseconds(value float32) string {
	if value == infiniteLatency {
		return ""
	}
	return strconv.FormatFloat(float64(value), 'f', 1, 32)
}
