package chain_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// randomDesk gives the same random instructions to a chain and to the independent model.
type randomDesk struct {
	*consortium
	random *rand.Rand
	model  *ledgermodel.Chain
	// signers holds the limited key of each firm.
	signers [4]chaintest.Signer
	rows    []ledgermodel.Row
	posts   []deskPost
	// expected holds "reference=status" for each outcome of the current block.
	expected []string
}

type deskPost struct {
	*action.PostGroup
	reference string
	posters   []types.FirmID
}

func toModelKey(signer chaintest.Signer) ledgermodel.Key {
	return ledgermodel.Key{Firm: uint16(signer.Firm), Number: uint32(signer.KeyNumber)}
}

func toModelTransfer(debit, credit types.AccountID, amount types.Amount) ledgermodel.Transfer {
	return ledgermodel.Transfer{Debit: uint64(debit), Credit: uint64(credit), Amount: uint64(amount), Asset: "USD"}
}

func toModelConditions(conditions types.Conditions) ledgermodel.Conditions {
	return ledgermodel.Conditions{Deadline: uint64(conditions.Deadline), WaitsForFunds: conditions.WaitsForFunds, IsNet: conditions.IsNet}
}

func newRandomDesk(t *testing.T, seed uint64) *randomDesk {
	d := &randomDesk{consortium: newConsortium(t), random: rand.New(rand.NewPCG(seed, 19))}
	accounts := ledgermodel.Ledger{}
	for _, account := range d.Accounts {
		accounts[uint64(account.ID)] = ledgermodel.Account{Firm: uint16(account.Firm), Asset: account.Asset.GetCode(), Balance: uint64(account.Balance)}
	}
	d.model = ledgermodel.NewChain(accounts, len(d.Genesis.Firms), 1000, uint64(d.getParentTime()))
	for firm := range d.signers {
		d.signers[firm] = getSigner(types.FirmID(firm))
	}
	return d
}

func (d *randomDesk) expect(reference, status string, outcomes []ledgermodel.Outcome) {
	if status != "" {
		d.expected = append(d.expected, reference+"="+status)
	}
	for _, outcome := range outcomes {
		d.expected = append(d.expected, outcome.Reference+"="+outcome.Status)
	}
}

func (d *randomDesk) drawConditions(isGroup bool) types.Conditions {
	return types.Conditions{
		Deadline: d.getParentTime() + types.Time(d.random.IntN(15_000)), WaitsForFunds: d.random.IntN(4) > 0, IsNet: isGroup && d.random.IntN(2) == 0,
	}
}

func (d *randomDesk) drawRows(count int) []types.Transfer {
	rows := make([]types.Transfer, count)
	for index := range rows {
		rows[index] = newRow(types.AccountID(d.random.IntN(6)), types.AccountID(d.random.IntN(6)), types.Amount(1+d.random.IntN(1300)), d.newReference())
	}
	return rows
}

func (d *randomDesk) drawInstruction(kind types.BatchKind, rowCount int) *types.Batch {
	transfers, conditions := d.drawRows(rowCount), d.drawConditions(kind == types.GroupBatch)
	var signers []chaintest.Signer
	for _, transfer := range transfers {
		signer := d.signers[transfer.Debit%4]
		d.rows = append(d.rows, ledgermodel.Row{Transfer: toModelTransfer(transfer.Debit, transfer.Credit, transfer.Amount), Signer: toModelKey(signer), Reference: transfer.Reference})
		if !slices.Contains(signers, signer) {
			signers = append(signers, signer)
		}
	}
	for index, status := range d.model.Execute(d.rows[len(d.rows)-rowCount:], toModelConditions(conditions)) {
		d.expect(transfers[index].Reference, status, nil)
	}
	return d.signBody(kind, conditions, transfers, signers...)
}

// drawPost posts a new trade, or a recent one for another of its firms.
func (d *randomDesk) drawPost() *types.Batch {
	if len(d.posts) == 0 || d.random.IntN(2) == 0 {
		post := deskPost{PostGroup: new(action.PostGroup), reference: d.newReference()}
		for _, row := range d.drawRows(1 + d.random.IntN(3)) {
			post.Rows = append(post.Rows, action.GroupRow{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset})
		}
		d.posts = append(d.posts[max(0, len(d.posts)-3):], post)
	}
	post, conditions := &d.posts[d.random.IntN(len(d.posts))], d.drawConditions(true)
	firm := types.FirmID(drawElement(d.random, post.Rows).Debit % 4)
	if slices.Contains(post.posters, firm) {
		return d.drawInstruction(types.TransferBatch, 1)
	}
	value := &action.PostGroup{Rows: post.Rows, Deadline: conditions.Deadline, WaitsForFunds: conditions.WaitsForFunds, IsNet: conditions.IsNet}
	var transfers []ledgermodel.Transfer
	for _, row := range post.Rows {
		transfers = append(transfers, toModelTransfer(row.Debit, row.Credit, row.Amount))
	}
	status, outcomes := d.model.PostGroup(toModelKey(d.signers[firm]), post.reference, transfers, toModelConditions(conditions))
	d.expect(post.reference, status, outcomes)
	post.posters = append(post.posters, firm)
	return d.signAs(d.signers[firm], post.reference, value)
}

// drawRotation gives a firm a new limited key.
func (d *randomDesk) drawRotation() []*types.Batch {
	firm := types.FirmID(d.random.IntN(4))
	previous, next := d.signers[firm], chaintest.Signer{Firm: firm, KeyNumber: uint64(100 + d.referenceCount)}
	d.signers[firm] = next
	actions := []action.Action{&action.SetKeys{Keys: []types.FirmKey{newFirmKey(next.KeyNumber, clerkRoles), newFirmKey(previous.KeyNumber, 0)}}}
	if previous == getSigner(firm) {
		limit := newDebitLimit(next.KeyNumber, 4000)
		limit.PeriodMs = 5000
		actions = []action.Action{&action.SetKeys{Keys: []types.FirmKey{newFirmKey(next.KeyNumber, clerkRoles)}}, limit}
		d.model.SetDebitLimit(toModelKey(next), "USD", uint64(limit.Amount), limit.PeriodMs)
	} else {
		d.model.RotateKey(toModelKey(previous), toModelKey(next))
	}
	var batches []*types.Batch
	for _, value := range actions {
		batches = append(batches, d.signAction(getSigner(firm), value))
		d.expect(batches[len(batches)-1].ActionReference, ledgermodel.Settled, nil)
	}
	return batches
}

func (d *randomDesk) drawBatches() []*types.Batch {
	switch choice := d.random.IntN(40); {
	case choice == 0:
		return d.drawRotation()
	case choice < 5 && len(d.rows) > 0:
		row := drawElement(d.random, d.rows[max(0, len(d.rows)-20):])
		batch := d.signAction(d.signers[row.Signer.Firm], &action.CancelWaiting{Reference: row.Reference})
		status, outcomes := d.model.CancelWaiting(row.Signer.Firm, row.Reference)
		d.expect(batch.ActionReference, status, outcomes)
		return []*types.Batch{batch}
	case choice < 18:
		return []*types.Batch{d.drawPost()}
	case choice < 26:
		return []*types.Batch{d.drawInstruction(types.GroupBatch, 1+d.random.IntN(4))}
	}
	return []*types.Batch{d.drawInstruction(types.TransferBatch, 1)}
}

// commitBlock also executes a rival of the block, which must leave no trace.
func (d *randomDesk) commitBlock() *chain.Result {
	blockTime := d.getParentTime() + drawElement(d.random, []types.Time{1, 1000, 1000, 1000, 1000, 4000})
	d.expected = nil
	d.model.StartBlock(uint64(blockTime))
	var batches []*types.Batch
	for range d.random.IntN(8) {
		batches = append(batches, d.drawBatches()...)
	}
	d.expect("", "", d.model.CloseBlock())
	result := chaintest.Must(d.state.ExecuteBlock(d.newBlockAt(blockTime, batches...)))
	chaintest.Must(d.state.ExecuteBlock(d.newBlockAt(blockTime+2000, batches[len(batches)/2:]...)))
	d.state.Commit(result)
	return result
}

func TestRandomInstructionsMatchTheModelAcrossRivalsSnapshotsAndReplays(t *testing.T) {
	counts := map[types.Status]int{}
	for seed := range uint64(30) {
		d := newRandomDesk(t, seed)
		replayer, follower := newRandomReplayer(d.Fixture, seed), d.NewState()
		for range 100 {
			result := d.commitBlock()
			var actual []string
			for _, outcome := range chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode())).GetOutcomes() {
				actual = append(actual, fmt.Sprint(outcome.GetReference(), "=", outcome.Status))
				counts[outcome.Status]++
			}
			requireEqual(t, fmt.Sprintf("outcomes of seed %d at height %d", seed, result.Block.GetHeight()), fmt.Sprint(actual), fmt.Sprint(d.expected))
			if replayer.applyResult(t, result); d.random.IntN(5) == 0 {
				follower = restoreSnapshot(t, d.Fixture, follower)
			}
			requireEqual(t, "follower's context", chaintest.CommitBlock(follower, result.Block).NextView.Context, result.NextView.Context)
		}
		for id, account := range d.model.Accounts {
			d.expectBalance(types.AccountID(id), types.Amount(account.Balance))
		}
	}
	if len(counts) < 11 {
		t.Errorf("the seeds exercise too few statuses: %v", counts)
	}
}

func TestEverySnapshotByteOfWaitingRowsTradesAndLimitsIsAuthenticated(t *testing.T) {
	c, post := newLimitedConsortium(t), newExchange(types.MaxExactInteger)
	c.expectOutcomes("d=settled a=waiting b=waiting c=waiting t=pending t=applied t=settled t=settled t=matched step=pending",
		c.signDebits(types.TransferBatch, 50, 1), c.signRows(unlimitedWait, newRow(2, 1, 5000, "a")),
		c.signGroup(unlimitedWait, newRow(2, 1, 1, "b"), newRow(3, 1, 1, "c")), c.signPost(0, post), c.signPost(1, post), c.signStep(0, post))
	snapshot := encodeSnapshot(t, c.state)
	for index := range snapshot {
		altered := slices.Clone(snapshot)
		altered[index] ^= 1 << (index % 8)
		restored, err := chain.ReadSnapshot(c.Genesis, bytes.NewReader(altered), modelscheme.Scheme{})
		if err == nil && restored.GetView().Context == c.state.GetView().Context {
			t.Fatalf("snapshot altered at byte %d of %d gives the true context", index, len(snapshot))
		}
	}
}
