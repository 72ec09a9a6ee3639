package bench

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sort"
	"strconv"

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
	waits, err := readWaitRecord(w, func(name string) string { return filepath.Join(outputDirectory, name) })
	if err != nil {
		return 0, 0, err
	}
	return len(w.rows), len(w.accounts), checkRun(w, results, waits, opening, final)
}

// checkRun returns the first disagreement with the model. A nil opening selects the workload's balances.
// waits is nil unless rows may wait for funds.
func checkRun(w *workload, results []result, waits *waitRecord, opening, final []types.Amount) error {
	starts, err := sortByPosition(w, results, waits)
	if err != nil {
		return err
	}
	model, firms := make(ledgermodel.Ledger, len(w.accounts)), map[string]uint16{}
	for index, account := range w.accounts {
		if opening != nil {
			account.Balance = opening[index]
		}
		if _, isKnown := firms[account.Firm]; !isKnown {
			firms[account.Firm] = uint16(len(firms))
		}
		model[uint64(account.ID)] = ledgermodel.Account{Asset: account.Asset.GetCode(), Balance: uint64(account.Balance), Firm: firms[account.Firm]}
	}
	run := modelRun{workload: w, results: results, waits: waits, chain: &ledgermodel.Chain{Accounts: model}}
	if waits == nil {
		err = run.replayRows(starts)
	} else {
		err = run.replayBlocks(starts, len(firms))
	}
	if err != nil {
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

// modelRun compares the results of a run with the model.
type modelRun struct {
	*workload
	results []result
	waits   *waitRecord
	chain   *ledgermodel.Chain
	// waitingCount rows wait in the model.
	waitingCount int
}

// replayRows executes the groups and transfers that begin at starts.
func (m *modelRun) replayRows(starts []int) error {
	var group []ledgermodel.Row
	for _, first := range starts {
		group = group[:0]
		for _, r := range m.rows[first:m.getGroupEnd(first)] {
			group = append(group, ledgermodel.Row{Transfer: ledgermodel.Transfer{
				Debit: uint64(r.debit), Credit: uint64(r.credit), Amount: uint64(r.amount), Asset: m.assets[r.assetIndex].GetCode(),
			}})
		}
		var conditions ledgermodel.Conditions
		if m.mayWait(first) {
			conditions, group[0].Reference = ledgermodel.Conditions{Deadline: uint64(m.waits.rows[first].Deadline), WaitsForFunds: true}, strconv.Itoa(first)
		}
		for offset, expected := range m.chain.Execute(group, conditions) {
			actual := m.results[first+offset].getStatus()
			if m.mayWait(first) && m.waits.rows[first].Height != 0 {
				actual = ledgermodel.Waiting
				m.waitingCount++
			}
			if actual != expected {
				return fmt.Errorf("row %d has status %s, but the model gives %s", first+offset+1, actual, expected)
			}
		}
	}
	return nil
}

// replayBlocks is replayRows block by block. It also compares the status, the height and the order of each waiting row's end.
func (m *modelRun) replayBlocks(starts []int, firmCount int) error {
	m.chain = ledgermodel.NewChain(m.chain.Accounts, firmCount, m.waits.blockIntervalMs, 0)
	for offset, blockTime := range m.waits.blockTimes {
		height := m.waits.firstHeight + types.Height(offset)
		count := sort.Search(len(starts), func(order int) bool { return m.waits.getFirstPosition(m.results, starts[order]).Height > height })
		m.chain.StartBlock(uint64(blockTime))
		if err := m.replayRows(starts[:count]); err != nil {
			return err
		}
		starts = starts[count:]
		var previous *result
		for _, outcome := range m.chain.CloseBlock() {
			index, _ := strconv.Atoi(outcome.Reference) // replayRows formatted it.
			actual := &m.results[index]
			if actual.getStatus() != outcome.Status || actual.height != height || (previous != nil && actual.index != previous.index+1) {
				return fmt.Errorf("row %d ended as %s at %v, but the model ends it as %s at height %d, or in another order",
					index+1, actual.getStatus(), actual.getPosition(), outcome.Status, height)
			}
			previous = actual
			m.waitingCount--
		}
	}
	if len(starts) > 0 || m.waitingCount > 0 {
		return fmt.Errorf("after the last known block, %d rows still wait in the model, and %d have not executed", m.waitingCount, len(starts))
	}
	return nil
}

// sortByPosition returns the first rows of the executed groups and transfers in execution order. It checks
// that positions are distinct, and consecutive within a group.
func sortByPosition(w *workload, results []result, waits *waitRecord) ([]int, error) {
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
	slices.SortFunc(starts, func(a, b int) int {
		return waits.getFirstPosition(results, a).Compare(waits.getFirstPosition(results, b))
	})
	for order := 1; order < len(starts); order++ {
		previous := w.getGroupEnd(starts[order-1]) - 1
		if waits.getFirstPosition(results, previous).Compare(waits.getFirstPosition(results, starts[order])) >= 0 {
			return nil, fmt.Errorf("rows %d and %d overlap in the total order", previous+1, starts[order]+1)
		}
	}
	return starts, nil
}
