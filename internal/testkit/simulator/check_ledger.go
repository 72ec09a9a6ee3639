package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ledgerAudit executes a stored history on the independent model.
type ledgerAudit struct {
	*cluster
	model          *ledgermodel.Chain
	usedReferences map[string]bool
	// block and results are those of the current height.
	block   *types.Block
	results *ledger.Results
}

// checkLedger compares every status of the history that holder stores, and the final balances, with the model. No
// reference may execute twice, and nothing may settle late.
func (w *workload) checkLedger(holder *node) {
	c, modelAccounts := w.cluster, ledgermodel.Ledger{}
	var ids []types.AccountID
	for _, account := range c.chain.Accounts {
		modelAccounts[uint64(account.ID)], ids = ledgermodel.Account{Firm: uint16(account.Firm), Balance: uint64(account.Balance)}, append(ids, account.ID)
	}
	audit := ledgerAudit{
		cluster: c, model: ledgermodel.NewChain(modelAccounts, len(c.chain.Genesis.Firms), c.config.parameters.BlockIntervalMs, uint64(c.chain.Genesis.Time)), usedReferences: map[string]bool{},
	}
	accounts, tip := holder.replica.State.GetAccounts(ids)
	for height := types.Height(1); height <= tip; height++ {
		committed := modelchain.Must(holder.replica.Store.ReadCommitted(height))
		audit.block, audit.results = committed.Block, modelchain.Must(ledger.DecodeResults(committed.Block, committed.Results))
		audit.model.StartBlock(uint64(committed.Block.Header.Payload.Time))
		for index, batch := range audit.results.GetBatches() {
			first, count := audit.results.GetRangeAt(index)
			audit.checkBatch(batch, first, count)
		}
		first, count := audit.results.GetClosingRange()
		audit.compareOutcomes(first, count, audit.model.CloseBlock())
	}
	for _, account := range accounts {
		if expected := modelAccounts[uint64(account.ID)].Balance; uint64(account.Balance) != expected {
			c.fail("account %d has balance %d at height %d, expected %d", account.ID, account.Balance, tip, expected)
		}
	}
}

func (a *ledgerAudit) checkBatch(batch *types.Batch, first, count int) {
	var rows []ledgermodel.Row
	for row := range batch.GetRowCount() {
		key, status := fmt.Sprint(batch.GetRowFirm(row), " ", batch.GetRowReference(row)), a.results.GetOutcome(first+row).Status
		if a.usedReferences[key] && !status.UsesReference() {
			continue
		}
		if batch.Kind == types.ActionBatch {
			a.checkAction(batch, first, count, key)
			continue
		}
		transfer := &batch.Transfers[row]
		a.useReference(key, transfer.Reference)
		rows = append(rows, ledgermodel.Row{
			Transfer: ledgermodel.Transfer{Debit: uint64(transfer.Debit), Credit: uint64(transfer.Credit), Amount: uint64(transfer.Amount)},
			Signer:   ledgermodel.Key{Firm: uint16(batch.GetRowFirm(row))}, Reference: transfer.Reference,
		})
		if batch.Kind == types.GroupBatch && row+1 < count {
			continue
		}
		var expected []ledgermodel.Outcome
		conditions := ledgermodel.Conditions{Deadline: uint64(batch.Deadline), WaitsForFunds: batch.WaitsForFunds, IsNet: batch.IsNet}
		for index, status := range a.model.Execute(rows, conditions) {
			expected = append(expected, ledgermodel.Outcome{Reference: rows[index].Reference, Status: status, Deadline: conditions.Deadline})
		}
		a.compareOutcomes(first+row+1-len(rows), len(rows), expected)
		a.counts["transfer"], rows = a.counts["transfer"]+len(rows), nil
	}
}

func (a *ledgerAudit) useReference(key, reference string) {
	if a.usedReferences[key] || reference == forgedReference {
		a.fail("firm and reference %s execute at height %d; used before is %t", key, a.block.GetHeight(), a.usedReferences[key])
	}
	a.usedReferences[key] = true
}

// checkAction ignores the actions of a reconfiguration, which move no money.
func (a *ledgerAudit) checkAction(batch *types.Batch, first, count int, key string) {
	expected, firm := ledgermodel.Outcome{Reference: batch.ActionReference}, uint16(batch.Signers[0].Firm)
	var effects []ledgermodel.Outcome
	switch decoded := modelchain.Must(action.Decode(batch.Action)).(type) {
	case *action.CancelWaiting:
		expected.Status, effects = a.model.CancelWaiting(firm, decoded.Reference)
	case *action.PostGroup:
		var transfers []ledgermodel.Transfer
		for _, row := range decoded.Rows {
			transfers = append(transfers, ledgermodel.Transfer{Debit: uint64(row.Debit), Credit: uint64(row.Credit), Amount: uint64(row.Amount)})
		}
		expected.Status, effects = a.model.PostGroup(ledgermodel.Key{Firm: firm}, batch.ActionReference, transfers,
			ledgermodel.Conditions{Deadline: uint64(decoded.Deadline), WaitsForFunds: decoded.WaitsForFunds, IsNet: decoded.IsNet})
	default:
		return
	}
	a.useReference(key, batch.ActionReference)
	a.compareOutcomes(first, count, slices.Insert(effects, 0, expected))
}

func (a *ledgerAudit) compareOutcomes(first, count int, expected []ledgermodel.Outcome) {
	if count != len(expected) {
		a.fail("height %d has %d outcomes from index %d, expected %+v", a.block.GetHeight(), count, first, expected)
		return
	}
	for offset := range expected {
		outcome := a.results.GetOutcome(first + offset)
		if outcome.GetReference() != expected[offset].Reference || outcome.Status.String() != expected[offset].Status {
			a.fail("reference %s has status %s at height %d, expected %+v", outcome.GetReference(), outcome.Status, a.block.GetHeight(), expected[offset])
		}
		a.counts["outcome "+outcome.Status.String()]++
		if deadline := types.Time(expected[offset].Deadline); deadline != 0 && outcome.Status == types.StatusSettled {
			a.checkSettlementTime(outcome.GetReference(), deadline)
		}
	}
}

// checkSettlementTime fails if the block is dated at or after deadline, or was first proposed when every clock was
// more than the allowed drift past it.
func (a *ledgerAudit) checkSettlementTime(reference string, deadline types.Time) {
	payload := &a.block.Header.Payload
	earliestClock := int64(simnet.StartTime) + (a.commits.proposalTimes[payload.GetHash()] + a.commits.minClockOffset).Milliseconds()
	if lateness := time.Duration(earliestClock-int64(deadline)) * time.Millisecond; payload.Time >= deadline || lateness.Milliseconds() > int64(a.config.parameters.MaxClockDriftMs) {
		a.fail("reference %s has deadline %d, and settles in block %d, which has time %d and was proposed %v after it", reference, deadline, a.block.GetHeight(), payload.Time, lateness)
	}
}
