package chain_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	farDeadline = types.Time(80_000_000) // On the UTC day of the genesis.
	// accountsPerFirm accounts, one for each of settlementAssets, belong to each firm of a settlementChain.
	accountsPerFirm = 3
)

var settlementAssets = [accountsPerFirm]types.Asset{chaintest.USD, chaintest.EUR, chaintest.Must(types.NewAsset("GILT30", 0))}

func getUSD(firm types.FirmID) types.AccountID { return accountsPerFirm * types.AccountID(firm) }

func getEUR(firm types.FirmID) types.AccountID { return getUSD(firm) + 1 }

func getOwner(id types.AccountID) types.FirmID { return types.FirmID(id / accountsPerFirm) }

// settlementChain is a chain of types.Protocol4 or later that checks the invariants of instructions after each block.
type settlementChain struct {
	*consortium
	// isUnchecked omits those checks, for large inputs.
	isUnchecked bool
	// openReferences has each reference whose first outcome was interim, until its end.
	openReferences map[firmReference]bool
}

// runInEachProtocol runs check as a subtest for each protocol with instructions in which this release votes.
func runInEachProtocol(t *testing.T, check func(t *testing.T, protocol types.ProtocolVersion)) {
	for _, protocol := range []types.ProtocolVersion{types.Protocol4, types.Protocol5} {
		t.Run(fmt.Sprint("protocol ", protocol), func(t *testing.T) { check(t, protocol) })
	}
}

// newSettlementChain gives the account with id the opening balance getBalance(id).
func newSettlementChain(t testing.TB, protocol types.ProtocolVersion, firmCount int, getBalance func(types.AccountID) types.Amount) *settlementChain {
	accounts := make([]types.Account, accountsPerFirm*firmCount)
	for id := range types.AccountID(len(accounts)) {
		accounts[id] = types.Account{ID: id, Firm: getOwner(id), Asset: settlementAssets[id%accountsPerFirm], Balance: getBalance(id)}
	}
	fixture := chaintest.NewFixture(chaintest.Options{FirmCount: firmCount, Accounts: accounts, Protocol: protocol})
	fixture.Genesis.Assets = append(fixture.Genesis.Assets, types.GenesisAsset{Asset: settlementAssets[2], Issuer: chaintest.GetFirmName(0)})
	fixture.ChainID = fixture.Genesis.GetChainID()
	return &settlementChain{consortium: &consortium{Fixture: fixture, t: t, state: fixture.NewState()}, openReferences: map[firmReference]bool{}}
}

func newFundedChain(t testing.TB, protocol types.ProtocolVersion, balance types.Amount) *settlementChain {
	return newSettlementChain(t, protocol, 4, func(types.AccountID) types.Amount { return balance })
}

func (c *settlementChain) getTime() types.Time { return c.state.GetView().Context.ParentTime }

func newLeg(debit, credit types.AccountID, amount types.Amount) action.GroupRow {
	return action.GroupRow{Debit: debit, Credit: credit, Amount: amount, Asset: settlementAssets[debit%accountsPerFirm]}
}

func newRow(debit, credit types.AccountID, amount types.Amount, reference string, fields types.OptionalFields) types.Transfer {
	row := newLeg(debit, credit, amount).GetTransfer(reference)
	row.Options = chaintest.Must(types.NewRowOptions(fields))
	return row
}

var waitFields = types.OptionalFields{CanWait: true, Deadline: farDeadline}

func (c *settlementChain) newBody(kind types.BatchKind, rows []types.Transfer) types.BatchBody {
	context := &c.state.GetView().Context
	return types.BatchBody{Kind: kind, CheckedHeight: context.Height - 1, CheckedHash: context.ParentHash, Transfers: rows}
}

// signRows returns a transfer batch of the firm that owns the first debit account.
func (c *settlementChain) signRows(rows ...types.Transfer) *types.Batch {
	return c.SignBody(c.newBody(types.TransferBatch, rows), getSigner(getOwner(rows[0].Debit)))
}

// signGroup returns a group in which the owner of each debit account signs its row.
func (c *settlementChain) signGroup(rows ...types.Transfer) *types.Batch {
	body := c.newBody(types.GroupBatch, rows)
	var firms []types.FirmID
	for _, row := range rows {
		if !slices.Contains(firms, getOwner(row.Debit)) {
			firms = append(firms, getOwner(row.Debit))
		}
		body.RowSigners = append(body.RowSigners, uint8(slices.Index(firms, getOwner(row.Debit))))
	}
	return c.SignBody(body, chaintest.GetSigners(firms...)...)
}

func (c *settlementChain) signAs(firm types.FirmID, reference string, value action.Action) *types.Batch {
	return c.SignAction(getSigner(firm), c.state.GetView().GetHeight()-1, reference, value)
}

func (c *settlementChain) newBlock(duration types.Time, batches []*types.Batch) *types.Block {
	const sliceBatchCount = 2
	view := c.state.GetView()
	var blockSlices []*types.Slice
	for chunk := range slices.Chunk(batches, max(sliceBatchCount, len(batches)/100)) {
		blockSlices = append(blockSlices, chaintest.NewSlice(view, chunk...))
	}
	return types.NewBlock(view.Context, c.getTime()+duration, 0, blockSlices, nil, nil)
}

// commitAfter commits a block with batches, duration after its parent.
func (c *settlementChain) commitAfter(duration types.Time, batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	block := c.newBlock(duration, batches)
	if c.isUnchecked {
		return chaintest.CommitBlock(c.state, block)
	}
	accountsBefore, restored := c.state.CaptureSnapshot().GetAccounts(), restoreSnapshot(c.t, c.Fixture, c.state)
	replayed := restoreSnapshot(c.t, c.Fixture, c.state)
	replay := replayed.BeginReplay(block.GetHeight())
	// A lost round has finished the same slices with another time.
	execution := c.state.BeginBlock()
	for _, slice := range block.Slices {
		requireNoError(c.t, execution.AddSlice(slice))
	}
	chaintest.Must(execution.Finish(types.NewBlock(block.Header.Context, c.getTime()+1, 0, block.Slices, nil, nil)))
	result := chaintest.Must(execution.Finish(block))
	c.state.Commit(result)
	requireEqual(c.t, "context after a snapshot", chaintest.CommitBlock(restored, block).NextView.Context, result.NextView.Context)
	requireNoError(c.t, errors.Join(replayResult(replay, result), replay.Finish()))
	requireEqual(c.t, "snapshot after a replay", string(encodeSnapshot(c.t, replayed)) == string(encodeSnapshot(c.t, c.state)), true)
	requireEqual(c.t, "root of the decoded results", chaintest.Must(ledger.DecodeResults(block, result.Results.Encode())).GetRoot(), result.Results.GetRoot())
	entries, _ := result.GetReferenceChanges()
	listedEntries := result.Results.ListReferenceEntries(func(types.FirmID) bool { return true }, false)
	for firm := range types.FirmID(len(c.Genesis.Firms)) {
		requireEqual(c.t, "reference entries", fmt.Sprint(listedEntries.GetEntries(firm)), fmt.Sprint(entries.GetEntries(firm)))
	}
	c.checkBalances(accountsBefore, result)
	c.checkEnds(result)
	return result
}

func (c *settlementChain) commit(batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	return c.commitAfter(1000, batches...)
}

// checkBalances requires that exactly the settled outcomes have moved money, and that the reservations are those of the open legs.
func (c *settlementChain) checkBalances(expected []types.Account, result *chain.Result) {
	c.t.Helper()
	for _, outcome := range result.Results.GetOutcomes() {
		if outcome.Status != types.StatusSettled || outcome.Action != nil {
			continue
		}
		if outcome.Kind != types.CreditOutcome {
			expected[outcome.Transfer.Debit].Balance -= outcome.Transfer.Amount
		}
		if outcome.Kind != types.DebitOutcome {
			expected[outcome.Transfer.Credit].Balance += outcome.Transfer.Amount
		}
	}
	instructions, _ := c.state.GetInstructions()
	for instruction := range instructions.GetOpenInstructions() {
		for _, leg := range instruction.Legs {
			if leg.IsReserved {
				expected[leg.Debit].Reserved += leg.Amount
			}
		}
	}
	supplies := map[types.Asset]types.Amount{chaintest.USD: chaintest.OpeningBond * types.Amount(len(c.Genesis.Firms))}
	for _, account := range expected {
		proof, _, _ := c.state.ProveAccount(account.ID)
		account.IsClosed = proof.Account.IsClosed
		requireEqual(c.t, "proven account", proof.Account, account)
		if supplies[account.Asset] += account.Balance; account.Reserved > account.Balance || account.Balance > types.MaxAmount {
			c.t.Fatalf("account %d has the balance %d, of which %d is reserved", account.ID, account.Balance, account.Reserved)
		}
	}
	for _, asset := range c.state.GetAssets() {
		requireEqual(c.t, "supply of "+asset.Asset.String(), supplies[asset.Asset], asset.Supply)
	}
}

// checkEnds requires that each interim outcome gets exactly one resolution, and is open in the state until then.
func (c *settlementChain) checkEnds(result *chain.Result) {
	c.t.Helper()
	for index, outcome := range result.Results.GetOutcomes() {
		requireNoError(c.t, outcome.Validate())
		if key := (firmReference{outcome.Firm, outcome.GetReference()}); result.Results.IsResolvable(index) {
			requireEqual(c.t, fmt.Sprint("earlier use of ", key), c.openReferences[key], false)
			c.openReferences[key] = true
		}
	}
	for index, outcome := range result.Results.GetResolutions() {
		key := firmReference{outcome.Firm, outcome.GetReference()}
		requireEqual(c.t, fmt.Sprint("open state before the end of ", key), c.openReferences[key] && outcome.Status.UsesReference() && !outcome.Status.IsInterim(), true)
		delete(c.openReferences, key)
		if report, height := c.state.FindInstruction(key.firm, key.reference); report != nil {
			requireEqual(c.t, "position of the end", report.FindEnd(key.firm, key.reference), types.Position{Height: height, Index: uint32(index)})
		}
	}
	instructions, _ := c.state.GetInstructions()
	for key := range c.openReferences {
		requireEqual(c.t, fmt.Sprint("open state of ", key), instructions.IsOpen(key.firm, key.reference), true)
	}
}

// expectOutcomes commits batches. expected has "reference:status" for each outcome, and "|" before those of the closing step.
func (c *settlementChain) expectOutcomes(expected string, batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	result := c.commit(batches...)
	requireEqual(c.t, "outcomes", describeOutcomes(result), expected)
	return result
}

func describeOutcomes(result *chain.Result) string {
	var words []string
	closingIndex, _ := result.Results.GetClosingRange()
	for index, outcome := range result.Results.GetOutcomes() {
		if index == closingIndex {
			words = append(words, "|")
		}
		words = append(words, outcome.GetReference()+":"+outcome.Status.String())
	}
	return strings.Join(words, " ")
}

// countStatuses counts the outcomes of kind.
func countStatuses(counts map[types.Status]int, result *chain.Result, kind types.OutcomeKind) map[types.Status]int {
	for _, outcome := range result.Results.GetOutcomes() {
		if outcome.Kind == kind {
			counts[outcome.Status]++
		}
	}
	return counts
}

func (c *settlementChain) getReport(firm types.FirmID, reference string) *ledger.InstructionReport {
	c.t.Helper()
	report, _ := c.state.FindInstruction(firm, reference)
	if report == nil {
		c.t.Fatalf("firm %d has no instruction with reference %q", firm, reference)
	}
	return report
}

func (c *consortium) listReports(query ledger.InstructionQuery) (reports []*ledger.InstructionReport) {
	for {
		page, cursor, _ := c.state.ListInstructions(query)
		if reports, query.Cursor = append(reports, page...), cursor; cursor == 0 {
			return reports
		}
	}
}

// newUnsignedBatch is signRows with a signature of zeros, which execution does not check.
func (c *settlementChain) newUnsignedBatch(firm types.FirmID, rows []types.Transfer) *types.Batch {
	body := c.newBody(types.TransferBatch, rows)
	body.Signers = []types.Signer{{Firm: firm, Key: c.Genesis.Firms[firm].Keys[0].PublicKey}}
	return chaintest.Must(types.DecodeBatch(append(body.Encode(), make([]byte, 64)...)))
}

// newUnsignedBlock returns the next block with batches in slices without attestations, which execution does not check either.
func (c *settlementChain) newUnsignedBlock(batches []*types.Batch) *types.Block {
	var blockSlices []*types.Slice
	for chunk := range slices.Chunk(batches, 8) {
		blockSlices = append(blockSlices, chaintest.NewLegacySlice(chunk))
	}
	return types.NewBlock(c.state.GetView().Context, c.getTime()+1000, 0, blockSlices, nil, nil)
}
