package chain_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

type firmReference struct {
	firm      types.FirmID
	reference string
}

// naiveLedger states the rules of transfers and groups with maps, and forgets nothing.
type naiveLedger struct {
	genesis    *types.Genesis
	accounts   map[types.AccountID]types.Account
	references map[firmReference]types.Position
	batches    map[types.Hash]types.Position
	height     types.Height
	statuses   []types.Status
}

// isRemembered reports whether the block at m.height sees a use at position.
func (m *naiveLedger) isRemembered(position types.Position) bool {
	return position.Height != 0 && uint64(m.height-position.Height) <= m.genesis.Parameters.ReferenceWindow
}

func (m *naiveLedger) settleTransfer(transfer types.Transfer, firm types.FirmID) types.Status {
	debit, hasDebit := m.accounts[transfer.Debit]
	credit, hasCredit := m.accounts[transfer.Credit]
	switch {
	case !hasDebit || !hasCredit:
		return types.StatusUnknownAccount
	case debit.Firm != firm:
		return types.StatusNotAccountOwner
	case debit.Asset != transfer.Asset || credit.Asset != transfer.Asset:
		return types.StatusAssetMismatch
	case debit.Balance < transfer.Amount:
		return types.StatusInsufficientFunds
	}
	debit.Balance -= transfer.Amount
	m.accounts[debit.ID] = debit
	credit = m.accounts[credit.ID]
	credit.Balance += transfer.Amount
	m.accounts[credit.ID] = credit
	return types.StatusSettled
}

func (m *naiveLedger) executeBatch(batch *types.Batch) []types.Status {
	repeatStatus := func(status types.Status) []types.Status {
		return slices.Repeat([]types.Status{status}, len(batch.Transfers))
	}
	if m.isRemembered(m.batches[batch.ID]) {
		return repeatStatus(types.StatusRepeatedBatch)
	}
	m.batches[batch.ID] = types.Position{Height: m.height, Index: uint32(len(m.statuses))}
	for _, signer := range batch.Signers {
		if int(signer.Firm) >= len(m.genesis.Firms) || m.genesis.Firms[signer.Firm].Keys[0].PublicKey != signer.Key {
			return repeatStatus(types.StatusUnauthorized)
		}
	}
	statuses, used := repeatStatus(types.StatusGroupRefused), map[firmReference]types.Position{}
	for row, transfer := range batch.Transfers {
		key := firmReference{batch.GetRowFirm(row), transfer.Reference}
		if m.isRemembered(m.references[key]) || m.isRemembered(used[key]) {
			statuses[row] = types.StatusDuplicateReference
		} else {
			used[key] = types.Position{Height: m.height, Index: uint32(len(m.statuses) + row)}
		}
	}
	isGroup := batch.Kind == types.GroupBatch
	if isGroup && len(used) < len(statuses) {
		return statuses
	}
	maps.Copy(m.references, used)
	accountsBefore := maps.Clone(m.accounts)
	for row, transfer := range batch.Transfers {
		if statuses[row] == types.StatusDuplicateReference {
			continue
		}
		if statuses[row] = m.settleTransfer(transfer, batch.GetRowFirm(row)); isGroup && statuses[row] != types.StatusSettled {
			failed := repeatStatus(types.StatusGroupFailed)
			failed[row], m.accounts = statuses[row], accountsBefore
			return failed
		}
	}
	return statuses
}

// newRandomBatch draws from few references and accounts, so that every status occurs.
func newRandomBatch(random *rand.Rand, fixture *chaintest.Fixture, checkedHeight types.Height, referenceCount int) *types.Batch {
	body := types.BatchBody{Kind: types.TransferBatch + types.BatchKind(random.IntN(2)), CheckedHeight: checkedHeight}
	var firms []types.FirmID
	for range 1 + random.IntN(1+random.IntN(types.MaxGroupTransfers)) {
		debit, credit := fixture.Accounts[random.IntN(len(fixture.Accounts))], fixture.Accounts[random.IntN(len(fixture.Accounts))]
		number := random.IntN(referenceCount)
		transfer := types.Transfer{
			Debit: debit.ID, Credit: credit.ID + types.AccountID(random.IntN(40)/39), Amount: types.Amount(1 + random.IntN(700)),
			Asset: debit.Asset, Reference: fmt.Sprintf("%0*d", []int{1, 30, 31, 62, 63, 64}[number%6], number),
		}
		if len(firms) == 0 || (body.Kind == types.GroupBatch && !slices.Contains(firms, debit.Firm)) {
			firms = append(firms, debit.Firm)
		}
		if body.Transfers = append(body.Transfers, transfer); body.Kind == types.GroupBatch {
			body.RowSigners = append(body.RowSigners, uint8(slices.Index(firms, debit.Firm)))
		}
	}
	signers := chaintest.GetSigners(firms...)
	if random.IntN(20) == 0 {
		signers[len(signers)-1].KeyNumber++
	}
	return fixture.SignBody(body, signers...)
}

func newRandomFixture(random *rand.Rand) *chaintest.Fixture {
	accounts := make([]types.Account, 1+random.IntN(70))
	for index := range accounts {
		accounts[index] = types.Account{
			ID: types.AccountID(2*index) << (random.IntN(2) * 50), Firm: types.FirmID(random.IntN(3)), Balance: 1000,
			Asset: []types.Asset{chaintest.USD, chaintest.EUR}[random.IntN(12)/11],
		}
	}
	return chaintest.NewFixture(chaintest.Options{Accounts: accounts, Parameters: newShortParameters()})
}

func TestExecutionAgreesWithNaiveModel(t *testing.T) {
	seenStatuses := map[types.Status]bool{}
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 0))
		fixture := newRandomFixture(random)
		state, referenceCount := fixture.NewState(), 10<<random.IntN(8)
		model := &naiveLedger{
			genesis: fixture.Genesis, accounts: map[types.AccountID]types.Account{},
			references: map[firmReference]types.Position{}, batches: map[types.Hash]types.Position{}, height: 1,
		}
		for _, account := range fixture.Accounts {
			model.accounts[account.ID] = account
		}
		replayer := newRandomReplayer(fixture, seed)
		var recent []*types.Batch
		for range 30 {
			recent = slices.DeleteFunc(recent, func(batch *types.Batch) bool {
				return !batch.IsInWindow(model.height, fixture.Genesis.Parameters.ReferenceWindow)
			})
			var batches []*types.Batch
			for range random.IntN(1 << random.IntN(7)) {
				recent = append(recent, newRandomBatch(random, fixture, model.height-1, referenceCount))
				batches = append(batches, recent[max(len(recent)-1-random.IntN(10)/9*random.IntN(50), 0)])
			}
			isReplayed := replayer.applyResult(t, checkBlockAgainstModel(t, random, state, model, batches))
			for _, status := range model.statuses {
				seenStatuses[status] = true
			}
			if random.IntN(8) == 0 {
				state = restoreSnapshot(t, fixture, state)
			}
			if checkStateAgainstModel(t, state, model); isReplayed {
				checkStateAgainstModel(t, replayer.state, model)
			}
		}
	}
	requireEqual(t, "number of distinct statuses", len(seenStatuses), 10)
}

func checkBlockAgainstModel(t *testing.T, random *rand.Rand, state *chain.State, model *naiveLedger, batches []*types.Batch) *chain.Result {
	t.Helper()
	model.statuses = nil
	for _, batch := range batches {
		model.statuses = append(model.statuses, model.executeBatch(batch)...)
	}
	var blockSlices []*types.Slice
	for part := range slices.Chunk(batches, 1+random.IntN(60)) {
		blockSlices = append(blockSlices, chaintest.NewLegacySlice(part))
	}
	context := state.GetView().Context
	result := chaintest.CommitBlock(state, types.NewBlock(context, context.ParentTime+1, 0, blockSlices, nil, nil))
	model.height++
	decoded := chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode()))
	requireEqual(t, "outcome count", decoded.GetOutcomeCount(), len(model.statuses))
	leaves := make([]types.Hash, len(model.statuses))
	for index, status := range model.statuses {
		outcome := decoded.GetOutcome(index)
		requireEqual(t, "status", outcome.Status, status)
		leaves[index] = outcome.GetHash()
	}
	requireEqual(t, "root of the outcomes", crypto.NewMerkleTree(leaves).GetRoot(), result.NextView.Context.ResultsRoot)
	for _, batch := range batches {
		first, count, _ := decoded.GetBatchRange(batch.ID)
		proven := chaintest.Must(crypto.NewMerkleRange(leaves[first:first+count], first, len(leaves), decoded.ProveRange(first, count)))
		requireEqual(t, "root of a batch's proof", proven.GetRoot(), result.NextView.Context.ResultsRoot)
		requireEqual(t, "last row of a batch", decoded.GetOutcome(first+count-1).Transfer, batch.Transfers[len(batch.Transfers)-1])
	}
	return result
}

func checkStateAgainstModel(t *testing.T, state *chain.State, model *naiveLedger) {
	t.Helper()
	for id, expected := range model.accounts {
		proof, context, _ := state.ProveAccount(id)
		requireEqual(t, "account", proof.Account, expected)
		requireNoError(t, verify.VerifyAccount(&context, proof))
	}
	checkPosition := func(expected, position types.Position, isFound bool) {
		if isFound != model.isRemembered(expected) || (isFound && position != expected) {
			t.Fatalf("before height %d, the use at %v is found: %t, at %v", model.height, expected, isFound, position)
		}
	}
	for key, expected := range model.references {
		position, isFound := state.FindReference(key.firm, types.ReferenceQuery{Reference: key.reference})
		checkPosition(expected, position, isFound)
	}
	for id, expected := range model.batches {
		position, isFound := state.FindBatch(id)
		checkPosition(expected, position, isFound)
	}
}
