package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Check replays the rows of a finished run in the ledger model, in the order of their positions, and
// compares every status and final balance. It returns the numbers of rows and accounts compared.
func Check(workloadDirectory, outputDirectory string, assets []types.Asset) (rowCount, accountCount int, err error) {
	w, err := loadWorkload(workloadDirectory, assets, "")
	if err != nil {
		return 0, 0, err
	}
	results, err := tablefile.ReadFile(filepath.Join(outputDirectory, ResultsFileName), tablefile.Options{}, readResults)
	if err != nil {
		return 0, 0, err
	}
	opening, err := readBalances(filepath.Join(outputDirectory, OpeningBalancesFileName), w.accounts)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, 0, err
	}
	final, err := readBalances(filepath.Join(outputDirectory, BalancesFileName), w.accounts)
	if err != nil {
		return 0, 0, err
	}
	var ends []result
	if w.waitCount > 0 {
		if ends, err = readEnds(filepath.Join(outputDirectory, EndsFileName), len(w.rows)); err != nil {
			return 0, 0, err
		}
	}
	return len(w.rows), len(w.accounts), checkRun(w, results, ends, opening, final)
}

// checkRun returns the first disagreement with the model. A nil opening selects the workload's balances.
func checkRun(w *workload, results, ends []result, opening, final []types.Amount) error {
	starts, err := sortByPosition(w, results)
	if err != nil {
		return err
	}
	model := make(ledgermodel.Ledger, len(w.accounts))
	for index, account := range w.accounts {
		if opening != nil {
			account.Balance = opening[index]
		}
		model[uint64(account.ID)] = ledgermodel.Account{Asset: account.Asset.GetCode(), Balance: uint64(account.Balance)}
	}
	queue, err := newModelQueue(w, model, results, ends)
	if err != nil {
		return err
	}
	var group []ledgermodel.Transfer
	for _, first := range starts {
		if err := queue.settleEndsBelow(results[first].height); err != nil {
			return err
		}
		if w.rows[first].canWait {
			if err := queue.executeRow(first, &results[first]); err != nil {
				return err
			}
			continue
		}
		group = group[:0]
		for index, end := first, w.getGroupEnd(first); index < end; index++ {
			group = append(group, w.getModelTransfer(index))
		}
		for offset, expected := range model.Execute(group) {
			if actual := results[first+offset].getStatus(); actual != expected {
				return fmt.Errorf("row %d has status %s, but the model gives %s", first+offset+1, actual, expected)
			}
		}
	}
	if err := queue.settleEndsBelow(math.MaxUint64); err != nil {
		return err
	}
	for index, account := range w.accounts {
		if expected := types.Amount(model[uint64(account.ID)].Balance); final[index] != expected {
			return fmt.Errorf("account %d has the final balance %s, but the model gives %s",
				account.ID, account.Asset.FormatAmount(final[index]), account.Asset.FormatAmount(expected))
		}
	}
	return nil
}

func (w *workload) getModelTransfer(index int) ledgermodel.Transfer {
	r := &w.rows[index]
	return ledgermodel.Transfer{Debit: uint64(r.debit), Credit: uint64(r.credit), Amount: uint64(r.amount), Asset: w.assets[r.assetIndex].GetCode()}
}

// sortByPosition returns the first rows of the executed groups and transfers in execution order. It checks
// that positions are distinct, and consecutive within a group.
func sortByPosition(w *workload, results []result) ([]int, error) {
	if len(results) != len(w.rows) {
		return nil, fmt.Errorf("the run has %d results for %d rows", len(results), len(w.rows))
	}
	for index := range results {
		r := &results[index]
		if status := r.getStatus(); r.height == 0 && status != "refused" {
			return nil, fmt.Errorf("row %d has status %s and no position, so the final state cannot be checked", index+1, status)
		}
		if !w.rows[index].continuesGroup {
			continue
		}
		if previous := &results[index-1]; r.height != previous.height || (r.height != 0 && r.index != previous.index+1) {
			return nil, fmt.Errorf("rows %d and %d are in one group but not at consecutive positions", index, index+1)
		}
	}
	starts := slices.DeleteFunc(w.listGroupStarts(), func(first int) bool { return results[first].height == 0 })
	slices.SortFunc(starts, func(a, b int) int { return results[a].getPosition().Compare(results[b].getPosition()) })
	for order := 1; order < len(starts); order++ {
		previous := w.getGroupEnd(starts[order-1]) - 1
		if results[previous].getPosition().Compare(results[starts[order]].getPosition()) >= 0 {
			return nil, fmt.Errorf("rows %d and %d overlap in the total order", previous+1, starts[order]+1)
		}
	}
	return starts, nil
}
