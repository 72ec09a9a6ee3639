package blackbox

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkModel replays the executions in the model, and compares every status, read and final balance. A
// row that executed twice, or after its refusal, makes the balances differ.
func (c *checker) checkModel() {
	record := c.record
	model := make(ledgermodel.Ledger, len(record.Accounts))
	for index, account := range record.Accounts {
		model[uint64(account.ID)] = ledgermodel.Account{Asset: record.AssetCodes[account.AssetIndex], Balance: uint64(record.OpeningBalances[index])}
	}
	reads := slices.SortedFunc(slices.Values(record.Reads), func(a, b Read) int { return cmp.Compare(a.Height, b.Height) })
	reads = slices.DeleteFunc(reads, func(read Read) bool { return read.Height >= c.modelEndHeight })
	for _, execution := range c.executions {
		if execution.Answers[0].Height >= c.modelEndHeight {
			break
		}
		for ; len(reads) > 0 && reads[0].Height < execution.Answers[0].Height; reads = reads[1:] {
			c.compareRead(model, reads[0])
		}
		c.replayExecution(model, execution)
	}
	for _, read := range reads {
		c.compareRead(model, read)
	}
	if len(record.FinalBalances) != len(record.Accounts) {
		c.addViolation(CompleteRecord, "%d final balances for %d accounts", len(record.FinalBalances), len(record.Accounts))
		return
	}
	if len(c.unseenCounts) > 0 {
		return
	}
	c.Counts["final_balances"] = len(record.Accounts)
	for index, account := range record.Accounts {
		if expected := model[uint64(account.ID)].Balance; uint64(record.FinalBalances[index]) != expected {
			c.addViolation(ModelAgreement, "account %d has the final balance %d, expected %d", account.ID, record.FinalBalances[index], expected)
		}
	}
}

func (c *checker) replayExecution(model ledgermodel.Ledger, execution *Submission) {
	group := make([]ledgermodel.Transfer, len(execution.Rows))
	for index, row := range execution.Rows {
		group[index] = ledgermodel.Transfer{
			Debit: uint64(row.Debit), Credit: uint64(row.Credit), Amount: uint64(row.Amount), Asset: c.record.AssetCodes[row.AssetIndex],
		}
	}
	for index, expected := range model.Execute(group) {
		if answer := execution.Answers[index]; answer.Status != expected {
			c.addViolation(ModelAgreement, "%+v has the answer %+v, expected %s", execution.Rows[index], answer, expected)
		}
	}
}

func (c *checker) compareRead(model ledgermodel.Ledger, read Read) {
	expected := make([]types.Amount, len(read.AccountIDs))
	for index, id := range read.AccountIDs {
		expected[index] = types.Amount(model[uint64(id)].Balance)
	}
	if !slices.Equal(read.Balances, expected) {
		c.addViolation(ModelAgreement, "%s gave accounts %v at height %d the balances %v, expected %v",
			read.Validator, read.AccountIDs, read.Height, read.Balances, expected)
	}
}

// checkConservation compares each asset's opening and final totals with the genesis.
func (c *checker) checkConservation() {
	record := c.record
	for _, balances := range [][]types.Amount{record.OpeningBalances, record.FinalBalances} {
		if len(balances) != len(record.Accounts) {
			continue
		}
		differences := make([]int64, len(record.AssetCodes))
		for index, account := range record.Accounts {
			differences[account.AssetIndex] += int64(balances[index]) - int64(account.GenesisBalance)
		}
		for assetIndex, difference := range differences {
			if difference != 0 {
				c.addViolation(Conservation, "the total of %s differs from the genesis by %d minor units", record.AssetCodes[assetIndex], difference)
			}
		}
	}
}
