package chain_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// consortium is a short chain of four firms. Firm i has the USD accounts i and i+4, the EUR accounts
// i+8 and i+12, validator i, and a bond of 5000 of which its validator requires 1000.
type consortium struct {
	*chaintest.Fixture
	t              testing.TB
	state          *chain.State
	referenceCount int
}

func newConsortium(t testing.TB) *consortium {
	fixture, state := newShortChain()
	return &consortium{Fixture: fixture, t: t, state: state}
}

// newProtocol2Consortium is newConsortium for a chain that starts in types.Protocol2.
func newProtocol2Consortium(t testing.TB) *consortium {
	return newConsortiumOfProtocol(t, types.Protocol2)
}

func newConsortiumOfProtocol(t testing.TB, protocol types.ProtocolVersion) *consortium {
	fixture := chaintest.NewFixture(chaintest.Options{Parameters: newShortParameters(), Protocol: protocol})
	return &consortium{Fixture: fixture, t: t, state: fixture.NewState()}
}

func getSigner(firm types.FirmID) chaintest.Signer { return chaintest.GetSigners(firm)[0] }

func newFirmKey(number uint64, roles types.Roles) types.FirmKey {
	return types.FirmKey{PublicKey: chaintest.GetKey(number).GetPublicKey(), Roles: roles}
}

func moveUSD(account types.AccountID, amount types.Amount) action.Movement {
	return action.Movement{Account: account, Amount: amount, Asset: chaintest.USD}
}

func (c *consortium) newReference() string {
	c.referenceCount++
	return fmt.Sprint("r", c.referenceCount)
}

func (c *consortium) getDirectory() *ledger.Directory {
	directory, _ := c.state.GetDirectory()
	return directory
}

func (c *consortium) signAction(signer chaintest.Signer, value action.Action) *types.Batch {
	return c.SignAction(signer, c.state.GetView().GetHeight()-1, c.newReference(), value)
}

// commitAndReplay commits batches, and requires that the stored results take a snapshot to the same state.
func (c *consortium) commitAndReplay(batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	replay := restoreSnapshot(c.t, c.Fixture, c.state).BeginReplay(c.state.GetView().GetHeight())
	result := chaintest.CommitBatches(c.state, batches...)
	requireNoError(c.t, errors.Join(replayResult(replay, result), replay.Finish()))
	return result
}

// expectBatch commits batch in a block of its own. A refused action must leave accounts and directory
// as an empty block does, and its preview must have predicted its status.
func (c *consortium) expectBatch(expected types.Status, batch *types.Batch) *chain.Result {
	c.t.Helper()
	emptyResult, accountsBefore := chaintest.Must(c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil))), c.state.CaptureSnapshot().GetAccounts()
	refusal := &ledger.Refusal{Status: expected}
	if batch.Kind == types.ActionBatch {
		preview, _ := c.state.PreviewAction(batch.Signers[0], batch.ActionReference, batch.Action)
		refusal = cmp.Or(preview.Refusal, &ledger.Refusal{Status: preview.Status})
	}
	result := c.commitAndReplay(batch)
	first, count := result.Results.GetRangeAt(0)
	requireEqual(c.t, "outcome count of the block", result.Results.GetOutcomeCount(), first+count)
	for index := range first {
		requireEqual(c.t, "status of an outcome before the batch", result.Results.GetOutcome(index).Status, types.StatusExpired)
	}
	if status := result.Results.GetOutcome(first).Status; status != expected || (refusal.Status != expected && expected != types.StatusDuplicateReference) {
		c.t.Fatalf("status is %s and the preview gave %v, expected %s", status, refusal, expected)
	}
	if !expected.IsAccepted() {
		requireEqual(c.t, "outcome count", count, batch.GetRowCount())
		requireEqual(c.t, "directory", string(result.Directory.AppendTo(nil)) == string(emptyResult.Directory.AppendTo(nil)), true)
		requireEqual(c.t, "accounts", fmt.Sprint(c.state.CaptureSnapshot().GetAccounts()), fmt.Sprint(accountsBefore))
	}
	return result
}

func (c *consortium) expectAction(expected types.Status, firm types.FirmID, value action.Action) *chain.Result {
	c.t.Helper()
	return c.expectBatch(expected, c.signAction(getSigner(firm), value))
}

// expectProposal submits changes with the votes of all founders.
func (c *consortium) expectProposal(expected types.Status, changes ...action.Change) {
	c.t.Helper()
	c.expectAction(expected, 0, c.NewProposal(c.newReference(), nil, changes...))
}

func (c *consortium) expectTransfer(expected types.Status, debit, credit types.AccountID, amount types.Amount) {
	c.t.Helper()
	account, _ := c.state.GetAccount(debit)
	c.expectBatch(expected, c.SignTransfers(account.Firm, c.state.GetView().GetHeight()-1, chaintest.NewTransfer(debit, credit, amount, c.newReference())))
}

func (c *consortium) expectBalance(id types.AccountID, expected types.Amount) {
	c.t.Helper()
	account, _ := c.state.GetAccount(id)
	requireEqual(c.t, fmt.Sprint("balance of account ", id), account.Balance, expected)
}

// advanceToNextSet commits blocks until the roster of now decides a height.
func (c *consortium) advanceToNextSet() {
	length := c.Genesis.Parameters.EpochLength
	advanceTo(c.state, length.GetFirstHeight(length.GetEpoch(c.state.GetView().GetHeight()+3)+1))
}

func (c *consortium) expectPowers(expected string) {
	c.t.Helper()
	c.advanceToNextSet()
	requireEqual(c.t, "powers of the firms", fmt.Sprint(c.state.GetView().Validators.SumPowerByFirm()), expected)
}
