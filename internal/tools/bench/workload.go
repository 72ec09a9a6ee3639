package bench

import (
	"cmp"
	"errors"
	"io"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// shortRowBytes is below the mean length of a generated row; it estimates the row count from the file size.
const shortRowBytes = 32

// transferColumns are those of a generated workload in which no row waits.
var transferColumns = []string{"debit_account", "credit_account", "amount", "asset", "reference", "group", "offset_ms"}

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
	reader := transferReader{options: tablefile.Options{Assets: assets}, referencePrefix: referencePrefix}
	var accounts []tablefile.Account
	var accountTask errgroup.Group
	accountTask.Go(func() (err error) {
		accounts, err = tablefile.ReadFile(filepath.Join(directory, AccountsFileName), reader.options, tablefile.ReadAccounts)
		return err
	})
	w, transfersErr := reader.readFile(filepath.Join(directory, TransfersFileName), runtime.GOMAXPROCS(0))
	if err := cmp.Or(accountTask.Wait(), transfersErr); err != nil {
		return nil, err
	}
	w.accounts = accounts
	return w, nil
}

// transferReader reads the transfers of a workload.
type transferReader struct {
	options         tablefile.Options
	referencePrefix string
}

// readFile uses up to partCount cores.
func (r transferReader) readFile(path string, partCount int) (*workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	if w, err := r.readInParts(file, info.Size(), partCount); err == nil {
		return w, nil
	}
	w, _, err := r.readRows(file, info.Size())
	return w, tablefile.AddPath(path, err)
}

// getAssetIndex adds asset to the workload if it is new.
func (w *workload) getAssetIndex(asset types.Asset) (uint16, error) {
	index := slices.Index(w.assets, asset)
	if index < 0 {
		index, w.assets = len(w.assets), append(w.assets, asset)
	}
	if index > math.MaxUint16 {
		return 0, errors.New("the workload has more than 65536 assets")
	}
	return uint16(index), nil
}

// readRows reads a header and about byteCount bytes of rows.
func (r transferReader) readRows(input io.Reader, byteCount int64) (*workload, tablefile.Layout, error) {
	// Growing by append took two thirds of the time for 33 million rows. Unused capacity is never touched.
	w, options := &workload{rows: make([]row, 0, byteCount/shortRowBytes)}, r.options
	var references strings.Builder
	references.Grow(int(byteCount * 2 / 3))
	// The reader needs a deadline for a row that waits. The replay sets the real one.
	options.Deadline = 1
	plainOptions, _ := types.NewRowOptions(types.OptionalFields{Deadline: options.Deadline})
	waitingOptions, _ := types.NewRowOptions(types.OptionalFields{Deadline: options.Deadline, CanWait: true})
	addRow := func(source tablefile.TransferRow) error {
		assetIndex, err := w.getAssetIndex(source.Asset)
		if err != nil {
			return err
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
		reference := r.referencePrefix + source.Reference
		w.rows = append(w.rows, row{
			source.Debit, source.Credit, source.Amount, source.Offset,
			references.Len(), assetIndex, uint8(len(reference)), source.ContinuesGroup, canWait,
		})
		references.WriteString(reference)
		return types.ValidateReference(reference)
	}
	layout, err := tablefile.ScanTransfers(input, options, addRow)
	w.references = references.String()
	return w, layout, err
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
