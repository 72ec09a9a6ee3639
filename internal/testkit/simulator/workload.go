package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// workload plays the clients: it submits transfers, resubmits them, and reads behind the barrier.
type workload struct {
	cluster        *cluster
	referenceCount int
	// batches holds what clients have submitted, which the adversary can replay.
	batches   []*types.Bundle
	isStopped bool
}

// makeRequests makes one request about every meanGap until the workload is stopped.
func (w *workload) makeRequests(meanGap time.Duration) {
	c := w.cluster
	c.Schedule(c.DrawDuration(0, 2*meanGap), func() {
		if w.isStopped {
			return
		}
		if entry := drawElement(c.Scheduler, c.nodes...); entry.replica != nil && c.drawChance(0.5) {
			w.submitTransfers(entry)
		} else if entry.replica != nil {
			w.readCurrentHeight(entry, func() {})
		}
		w.makeRequests(meanGap)
	})
}

// newBatch returns a batch in which many rows fail: amounts are near the balances, and one account
// does not exist.
func (w *workload) newBatch(checkedHeight types.Height) *types.Bundle {
	c := w.cluster
	accountCount := len(c.chain.Accounts)
	debit := types.AccountID(c.Random.IntN(accountCount))
	transfers := make([]types.Transfer, 1+c.Random.IntN(4))
	for index := range transfers {
		w.referenceCount++
		transfers[index] = types.Transfer{
			Debit: debit, Credit: types.AccountID(c.Random.IntN(accountCount + 1)), Reference: fmt.Sprint(w.referenceCount),
			Amount: 1 + types.Amount(c.Random.Uint64N(uint64(modelchain.OpeningBalance))),
		}
	}
	return c.attestBatch(c.chain.SignTransfers(checkedHeight, transfers...), 0)
}

// newConflictingBatch returns another batch with the references of batch.
func (w *workload) newConflictingBatch(batch *types.Bundle) *types.Bundle {
	transfers := slices.Clone(batch.Batches[0].Transfers)
	transfers[0].Amount++
	return w.cluster.attestBatch(w.cluster.chain.SignTransfers(batch.Batches[0].CheckedHeight, transfers...), 0)
}

// submitAuditedBatches gives an honest node a batch about every meanGap, for the check of inclusion.
func (w *workload) submitAuditedBatches(meanGap time.Duration) {
	c := w.cluster
	if c.inclusion.proposals == nil {
		c.inclusion.proposals, c.inclusion.sendTimes = map[types.Hash]firstPrevote{}, map[types.Hash]time.Duration{}
	}
	c.Schedule(c.DrawDuration(0, 2*meanGap), func() {
		if entry := drawElement(c.Scheduler, c.getHonestNodes()...); entry.getTip() > lastFencedHeight {
			if batch := w.newBatch(entry.getTip()); entry.replica.Mempool.SubmitBundle(batch) == nil {
				c.inclusion.pending = append(c.inclusion.pending, admittedBatch{batch, entry, c.GetTime()})
			}
		}
		w.submitAuditedBatches(meanGap)
	})
}

// submitTransfers sometimes races a batch with itself, or with another that has the same references.
func (w *workload) submitTransfers(entry *node) {
	c := w.cluster
	batch := w.newBatch(entry.getTip())
	w.batches = append(w.batches, batch)
	_ = entry.replica.Mempool.SubmitBundle(batch) // A refusal is a legitimate answer.
	if !c.drawChance(0.3) {
		return
	}
	if c.drawChance(0.5) {
		batch = w.newConflictingBatch(batch)
	}
	c.Schedule(c.DrawDuration(0, 2*time.Second), func() {
		if other := drawElement(c.Scheduler, c.nodes...); other.replica != nil {
			_ = other.replica.Mempool.SubmitBundle(c.attestBatch(batch.Batches[0], 1))
		}
	})
}

// readCurrentHeight checks that a read is never older than an earlier acknowledgement.
func (w *workload) readCurrentHeight(entry *node, done func()) {
	c := w.cluster
	acknowledgedHeight := c.commits.acknowledgedHeight
	entry.replica.Syncer.WaitUntilCurrent(func(height types.Height) {
		c.counts["current read"]++
		if height < acknowledgedHeight && entry.isHonest() {
			c.fail("%v read height %d as current after height %d was acknowledged", entry, height, acknowledgedHeight)
		}
		done()
	})
}

// checkLedger replays the history that holder stores on the independent model, and compares every outcome
// and the final accounts. No reference may execute twice.
func (w *workload) checkLedger(holder *node) {
	c := w.cluster
	model := ledgermodel.NewChain(c.chain.Genesis, c.chain.Accounts)
	var ids []types.AccountID
	for _, account := range c.chain.Accounts {
		ids = append(ids, account.ID)
	}
	accounts, tip := holder.replica.State.GetAccounts(ids)
	for height := types.Height(1); height <= tip; height++ {
		committed := modelchain.Must(holder.replica.Store.ReadCommitted(height))
		results := modelchain.Must(ledger.DecodeResults(committed.Block, committed.Results))
		block := ledgermodel.NewBlock(&committed.Block.Header, results.GetBatches(), results.GetOutcomes())
		if err := model.ReplayBlock(block); err != nil {
			c.fail("%v", err)
			return
		}
		if committed.Block.Report.IsUpgradeMarker() && c.commits.views[height].IsProtocol5Due {
			model.StartProtocol5()
		}
		if slices.ContainsFunc(block.Outcomes, func(outcome types.Outcome) bool { return outcome.Transfer.Reference == forgedReference }) {
			c.fail("height %d has a forged row", height)
		}
	}
	c.counts["transfer"] += len(model.Uses)
	for path, count := range model.Counts {
		c.counts["ledger: "+path] += count
	}
	for _, account := range accounts {
		if expected := model.GetAccount(account.ID); account != expected {
			c.fail("height %d has account %+v, expected %+v", tip, account, expected)
		}
	}
}
