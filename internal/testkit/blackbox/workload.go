package blackbox

import (
	"math/rand/v2"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// These shares of the operations are groups, and are made to fail for each of two causes.
	groupShare   = 0.02
	invalidShare = 0.005
	// largeAmountShare of the rows draw up to twice the opening balance, so that their status depends on the order.
	largeAmountShare    = 0.05
	accountZipfExponent = 1.1
)

// workload draws transfers between skewed accounts. It is not safe for concurrent use.
type workload struct {
	record *Record
	random *rand.Rand
	// pools holds, for each asset that has accounts, their indexes from the busiest down.
	pools               []accountPool
	absentAccountID     types.AccountID
	lastReferenceNumber uint32
}

type accountPool struct {
	accountIndexes []int
	ranks          *rand.Zipf
}

// newWorkload requires record.Accounts in ascending order of ID.
func newWorkload(record *Record, seed uint64) *workload {
	w := &workload{record: record, random: rand.New(rand.NewPCG(seed, 0)), pools: make([]accountPool, len(record.AssetCodes))}
	for _, index := range w.random.Perm(len(record.Accounts)) {
		pool := &w.pools[record.Accounts[index].AssetIndex]
		pool.accountIndexes = append(pool.accountIndexes, index)
	}
	w.pools = slices.DeleteFunc(w.pools, func(pool accountPool) bool { return len(pool.accountIndexes) == 0 })
	for index := range w.pools {
		w.pools[index].ranks = rand.NewZipf(w.random, accountZipfExponent, 1, uint64(len(w.pools[index].accountIndexes)-1))
	}
	for _, account := range record.Accounts {
		if account.ID == w.absentAccountID {
			w.absentAccountID++
		}
	}
	if record.Settlement != nil { // Account 0 is one of its accounts.
		w.absentAccountID = record.Accounts[len(record.Accounts)-1].ID + 1
	}
	return w
}

// drawOperation returns a transfer or a group with unused references.
func (w *workload) drawOperation() []Row {
	rowCount := 1
	if w.random.Float64() < groupShare {
		rowCount = min(2+int(2*w.random.ExpFloat64()), types.MaxGroupTransfers)
	}
	rows := make([]Row, rowCount)
	for index := range rows {
		rows[index] = w.drawRow()
	}
	return rows
}

func (w *workload) drawRow() Row {
	poolIndex := w.random.IntN(len(w.pools))
	debitIndex := w.drawAccountIndex(poolIndex)
	debit, maxAmount := w.record.Accounts[debitIndex], uint64(w.record.OpeningBalances[debitIndex])
	if w.random.Float64() < largeAmountShare {
		maxAmount = 2 * min(maxAmount, 1<<61)
	} else {
		maxAmount /= 1000
	}
	w.lastReferenceNumber++
	row := Row{
		Debit: debit.ID, Credit: w.record.Accounts[w.drawAccountIndex(poolIndex)].ID, Amount: types.Amount(1 + w.random.Uint64N(maxAmount+1)),
		ReferenceNumber: w.lastReferenceNumber, Firm: debit.Firm, AssetIndex: debit.AssetIndex,
	}
	switch draw := w.random.Float64(); {
	case draw < invalidShare:
		row.Credit = w.absentAccountID
	case draw < 2*invalidShare:
		row.Credit = w.record.Accounts[w.drawAccountIndex((poolIndex+1)%len(w.pools))].ID
	}
	return row
}

func (w *workload) drawAccountIndex(poolIndex int) int {
	pool := &w.pools[poolIndex]
	return pool.accountIndexes[pool.ranks.Uint64()]
}

// alterAmount returns rows with the same references and another last amount.
func alterAmount(rows []Row) []Row {
	rows = slices.Clone(rows)
	rows[len(rows)-1].Amount++
	return rows
}

// canRespell selects the operations that may be repeated in another spelling. They never get another
// amount, because a row with both changes is a second payment.
func canRespell(rows []Row) bool {
	return len(rows) == 1 && rows[0].ReferenceNumber%2 == 1 && rows[0].Spelling != previousSpelling
}

func (w *workload) respellRow(row Row) []Row {
	row.Spelling = uint8((int(row.Spelling) + 1 + w.random.IntN(len(spellings)-1)) % len(spellings))
	return []Row{row}
}

// newDistinctLookalike returns a second payment under a lookalike of the reference of lastRow, which drawRow returned last.
func (w *workload) newDistinctLookalike(lastRow Row) []Row {
	w.lastReferenceNumber++
	// alterAmount never bridges the difference in amount.
	lastRow.ReferenceNumber, lastRow.Spelling, lastRow.Amount = w.lastReferenceNumber, previousSpelling, lastRow.Amount+1000
	return []Row{lastRow}
}
