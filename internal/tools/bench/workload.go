package bench

import (
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// shortRowBytes is below the mean length of a generated row; it estimates the row count from the file size.
const shortRowBytes = 32

// workload holds its rows without pointers, so that tens of millions of them cost the garbage
// collector nothing during a run.
type workload struct {
	accounts []tablefile.Account
	rows     []row
	assets   []types.Asset
	// references is the concatenation of all rows' references.
	references string
	// waitCount is the number of rows that can wait.
	waitCount int
}

type row struct {
	debit, credit types.AccountID
	amount        types.Amount
	// offset is the scheduled time; every row of a group has that of the group's first row.
	offset          time.Duration
	referenceStart  int
	assetIndex      uint16
	referenceLength uint8
	continuesGroup  bool
	canWait         bool
}

// loadWorkload reads the accounts and the transfers, and puts referencePrefix before every reference.
func loadWorkload(directory string, assets []types.Asset, referencePrefix string) (*workload, error) {
	options := tablefile.Options{Assets: assets}
	accounts, err := tablefile.ReadFile(filepath.Join(directory, AccountsFileName), options, tablefile.ReadAccounts)
	if err != nil {
		return nil, err
	}
	transfersPath := filepath.Join(directory, TransfersFileName)
	info, err := os.Stat(transfersPath)
	if err != nil {
		return nil, err
	}
	// Growing by append took two thirds of the time for 33 million rows. Unused capacity is never touched.
	w := &workload{accounts: accounts, rows: make([]row, 0, info.Size()/shortRowBytes)}
	var references strings.Builder
	references.Grow(int(info.Size() * 2 / 3))
	// The reader needs a deadline for a row that waits. The replay sets the real one.
	options.Deadline = 1
	plainOptions, _ := types.NewRowOptions(types.OptionalFields{Deadline: options.Deadline})
	waitingOptions, _ := types.NewRowOptions(types.OptionalFields{Deadline: options.Deadline, CanWait: true})
	addRow := func(source tablefile.TransferRow) error {
		assetIndex := slices.Index(w.assets, source.Asset)
		if assetIndex < 0 {
			assetIndex, w.assets = len(w.assets), append(w.assets, source.Asset)
		}
		if assetIndex > math.MaxUint16 {
			return errors.New("the workload has more than 65536 assets")
		}
		if source.ContinuesGroup && len(w.rows) > 0 {
			source.Offset = w.rows[len(w.rows)-1].offset
		}
		canWait := source.Options == waitingOptions && source.Group == ""
		if canWait {
			w.waitCount++
		} else if source.Options != plainOptions {
			return errors.New("of the optional fields, a workload has only wait, and only outside groups")
		}
		reference := referencePrefix + source.Reference
		w.rows = append(w.rows, row{
			source.Debit, source.Credit, source.Amount, source.Offset,
			references.Len(), uint16(assetIndex), uint8(len(reference)), source.ContinuesGroup, canWait,
		})
		references.WriteString(reference)
		return types.ValidateReference(reference)
	}
	_, err = tablefile.ReadFile(transfersPath, options,
		func(input io.Reader, options tablefile.Options) (tablefile.Layout, error) {
			return tablefile.ScanTransfers(input, options, addRow)
		})
	w.references = references.String()
	return w, err
}

func (w *workload) getTransfer(index int) types.Transfer {
	r := &w.rows[index]
	return types.Transfer{
		Debit: r.debit, Credit: r.credit, Amount: r.amount, Asset: w.assets[r.assetIndex],
		Reference: w.references[r.referenceStart : r.referenceStart+int(r.referenceLength)],
	}
}

// getGroupEnd returns the index after the last row of the group, or single transfer, that starts at first.
func (w *workload) getGroupEnd(first int) int {
	end := first + 1
	for end < len(w.rows) && w.rows[end].continuesGroup {
		end++
	}
	return end
}

// listGroupStarts returns the first row of every group and single transfer, in file order.
func (w *workload) listGroupStarts() []int {
	starts := make([]int, 0, len(w.rows))
	for first := 0; first < len(w.rows); first = w.getGroupEnd(first) {
		starts = append(starts, first)
	}
	return starts
}
