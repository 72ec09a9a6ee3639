package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// replay submits a workload open loop: a row's latency runs from its scheduled time, however late it was sent.
type replay struct {
	workload *workload
	// starts holds the first row of each group or single transfer, in order of scheduled time.
	starts []int
	// firms names the signing firms, and signers indexes it for each row.
	firms   []string
	signers []types.FirmID
	// localFirms are the firms whose rows this machine submits.
	localFirms []types.FirmID
	results    []result
	// ends has the end of each row whose result is waiting. It is nil unless a row can wait.
	ends []result
	// resultCount is the number of rows that have their result.
	resultCount atomic.Int64
	// firstError is the cause of the first row without a receipt.
	firstError atomic.Pointer[error]
}

func newReplay(w *workload) *replay {
	r := &replay{workload: w, starts: w.listGroupStarts(), signers: make([]types.FirmID, len(w.rows)), results: make([]result, len(w.rows))}
	clear(r.results) // The first write to each page would otherwise delay a receipt.
	if w.waitCount > 0 {
		r.ends = make([]result, len(w.rows))
	}
	compareOffsets := func(a, b int) int { return cmp.Compare(w.rows[a].offset, w.rows[b].offset) }
	if !slices.IsSortedFunc(r.starts, compareOffsets) {
		slices.SortStableFunc(r.starts, compareOffsets)
	}
	return r
}

// assignSigners makes the owner of each debit account its signer. The first firm signs for an unknown account.
func (r *replay) assignSigners(genesis *types.Genesis) error {
	names := tablefile.FirmNames{}
	for _, firm := range genesis.Firms {
		names.Add(firm.Name)
		r.firms = append(r.firms, firm.Name)
	}
	firmIDs, owners := map[string]types.FirmID{}, make(map[types.AccountID]types.FirmID, len(r.workload.accounts))
	for _, account := range r.workload.accounts {
		firmID, isKnown := firmIDs[account.Firm]
		if !isKnown {
			name, _ := names.Add(account.Firm)
			if firmID, isKnown = genesis.FindFirm(name); !isKnown {
				return fmt.Errorf("firm %s of account %d is not in the devnet's genesis", account.Firm, account.ID)
			}
			firmIDs[account.Firm] = firmID
		}
		owners[account.ID] = firmID
	}
	for index := range r.signers {
		r.signers[index] = owners[r.workload.rows[index].debit]
	}
	return nil
}

// selectLocalFirms sets localFirms to the firms with names, or to all if there are none.
func (r *replay) selectLocalFirms(names []string, genesis *types.Genesis) error {
	if len(names) == 0 {
		names = r.firms
	}
	for _, name := range names {
		firm, isKnown := genesis.FindFirm(name)
		if !isKnown || slices.Contains(r.localFirms, firm) {
			return fmt.Errorf("firm %q is not in the devnet's genesis, or is listed twice", name)
		}
		r.localFirms = append(r.localFirms, firm)
	}
	return nil
}

// markFirms returns, for each firm id, whether it is in firms.
func (r *replay) markFirms(firms []types.FirmID) []bool {
	isListed := make([]bool, len(r.firms))
	for _, firm := range firms {
		isListed[firm] = true
	}
	return isListed
}

// listRows returns, in row order, the rows of the transfers and groups whose first signer is in firms.
func (r *replay) listRows(firms []types.FirmID) (rows []int) {
	isListed, isSelected := r.markFirms(firms), false
	for index := range r.workload.rows {
		if !r.workload.rows[index].continuesGroup {
			isSelected = isListed[r.signers[index]]
		}
		if isSelected {
			rows = append(rows, index)
		}
	}
	return rows
}

// getDuration returns the scheduled time of the last row.
func (r *replay) getDuration() time.Duration {
	return r.workload.rows[r.starts[len(r.starts)-1]].offset
}

func (r *replay) recordResults(first int, answers []client.Result, elapsed time.Duration) {
	latencyMs := float32((elapsed - r.workload.rows[first].offset).Seconds() * 1000)
	for offset := range answers {
		answer := &answers[offset]
		r.results[first+offset] = result{unique.Make(answer.Status), answer.Height, answer.Index, latencyMs}
		if answer.Status == client.StatusUnknown {
			r.results[first+offset].latencyMs = infiniteLatency
		}
		if errors.Is(answer.Err, client.ErrNotSent) { // Its reference is new, so no earlier submission can execute it.
			r.results[first+offset].status = unique.Make(client.StatusRefused)
		}
		if (answer.Err != nil || answer.IsRepeat) && r.firstError.Load() == nil {
			cause := fmt.Errorf("row %d: %w", first+offset+1, cmp.Or(answer.Err, errRepeat))
			r.firstError.CompareAndSwap(nil, &cause)
		}
	}
	r.resultCount.Add(int64(len(answers)))
}

func sleepUntil(ctx context.Context, deadline time.Time) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(time.Until(deadline)):
		return nil
	}
}
