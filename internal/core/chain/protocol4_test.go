package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signCheckedTransfer returns a version 2 batch of firm 0 that names the last committed block.
func (c *consortium) signCheckedTransfer(reference string, nonce byte) *types.Batch {
	context := c.state.GetView().Context
	return c.SignBody(types.BatchBody{
		Kind: types.TransferBatch, CheckedHeight: context.Height - 1, CheckedHash: context.ParentHash, Nonce: types.Nonce{nonce},
		Transfers: []types.Transfer{chaintest.NewTransfer(0, 1, 1, reference)},
	}, getSigner(0))
}

func (c *consortium) executeBundles(bundles ...*types.Bundle) (*chain.Result, error) {
	context := c.state.GetView().Context
	return c.state.ExecuteBlock(types.NewBlock(context, context.ParentTime+1, 0, []*types.Slice{types.NewBundleSlice(bundles)}, nil, nil))
}

// expectInvalidBatch requires that admission and execution agree on the cause.
func (c *consortium) expectInvalidBatch(expected error, batch *types.Batch) {
	c.t.Helper()
	requireError(c.t, c.state.CheckBatch(batch), expected)
	_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), []*types.Batch{batch}))
	requireError(c.t, err, expected)
	requireError(c.t, err, chain.ErrInvalidBlock)
}

func TestOnlyAMarkedEmptyBlockAtAStopStartsProtocol4(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	c.state.EnforceStops(nil)
	reachStop := func(upgrade string) *types.Block {
		_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil).WithUpgradeMarker())
		requireError(t, err, chain.ErrInvalidBlock)
		c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: c.state.GetView().GetHeight() + 1, Upgrade: upgrade})
		requireEqual(t, "context version at the stop", c.state.GetView().Context.Version, types.ContextVersion2)
		return chaintest.NewBlock(c.state.GetView(), []*types.Batch{c.SignTransfers(0, c.state.GetView().GetHeight()-1, chaintest.NewTransfer(0, 1, 1, upgrade))})
	}
	chaintest.CommitBlock(c.state, reachStop("protocol-4").WithReport(nil)) // A quorum of the earlier release passes the first stop.
	requireEqual(t, "protocol after an unmarked block", c.state.GetView().Protocol, types.Protocol3)

	_, err := c.state.ExecuteBlock(reachStop("protocol-4-second"))
	requireError(t, err, chain.ErrInvalidBlock)
	view := c.commitAndReplay().NextView
	requireEqual(t, "protocol, context version and work limit", fmt.Sprint(view.Protocol, view.Context.Version, view.Parameters.MaxBlockWork), "4 4 1200000")
	c.expectTransfer(types.StatusSettled, 0, 1, 1)
	c.expectProposal(types.StatusAlreadyExists, &action.ScheduleStop{Height: 100, Upgrade: "protocol-4-third"})
}

func TestProtocol2DoesNotMoveToProtocol4(t *testing.T) {
	c := newProtocol2Consortium(t)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 2, Upgrade: types.Protocol4Upgrade})
	_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil).WithUpgradeMarker())
	requireError(t, err, chain.ErrInvalidBlock)
}

func TestUpgradeToProtocol4KeepsTheWindowAtEachHeightOfAnEpoch(t *testing.T) {
	for height := range types.Height(newShortParameters().EpochLength) {
		c := newConsortiumOfProtocol(t, types.Protocol3)
		advanceTo(c.state, height+1)
		lookalike := c.SignTransfers(0, height, chaintest.NewTransfer(0, 1, 1, "inv-1"))
		c.expectBatch(types.StatusSettled, c.SignTransfers(0, height, chaintest.NewTransfer(0, 1, 1, "INV-1")))
		early := c.signCheckedTransfer("early", 0)
		c.expectInvalidBatch(chain.ErrBatchExpired, early)
		c.UpgradeToProtocol4(c.state)
		c.state = restoreSnapshot(t, c.Fixture, c.state)
		c.expectInvalidBatch(chain.ErrBatchExpired, early)
		checkedAtStop := c.signCheckedTransfer("at-stop", 0)
		c.expectBatch(types.StatusDuplicateReference, lookalike)
		c.expectBatch(types.StatusSettled, checkedAtStop)
	}
}

func TestUpgradeToProtocol4ExpiresOnlyTheGroupsFromBeforeProtocol3(t *testing.T) {
	c := newProtocol2Consortium(t)
	oldID := c.postGroup(0, newExchange(types.MaxExactInteger))
	c.UpgradeToProtocol3(c.state)
	newID := c.postGroup(0, newExchange(types.MaxExactInteger))
	c.UpgradeToProtocol4(c.state)
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	first, _ := c.expectAction(types.StatusExpired, 1, &action.ApproveGroup{Group: oldID}).Results.GetRangeAt(0)
	requireEqual(t, "expired rows", first, len(newExchange(1).Rows))
	c.expectAction(types.StatusSettled, 1, &action.ApproveGroup{Group: newID})
}

func TestVersion2BatchIsValidOnlyOnTheBranchOfItsCheckedBlock(t *testing.T) {
	first, second := newConsortiumOfProtocol(t, types.Protocol4), newConsortiumOfProtocol(t, types.Protocol4)
	first.expectBatch(types.StatusSettled, first.signCheckedTransfer("at-genesis", 0))
	chaintest.CommitBatches(second.state)
	batch, lastHeight := first.signCheckedTransfer("after-fork", 0), 1+types.Height(first.Genesis.Parameters.ReferenceWindow)
	for second.state.GetView().GetHeight() <= lastHeight {
		second.expectInvalidBatch(chain.ErrOtherBranch, batch)
		chaintest.CommitBatches(second.state)
		second.state = restoreSnapshot(t, second.Fixture, second.state)
	}
	second.expectInvalidBatch(chain.ErrBatchExpired, batch)
	advanceTo(first.state, lastHeight)
	first.expectBatch(types.StatusSettled, batch)
}

func TestRowSaltShowsWhichSubmissionExecuted(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	executed, other, version1 := c.signCheckedTransfer("a", 1), c.signCheckedTransfer("a", 2), c.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "b"))
	results := c.commitAndReplay(executed, version1, other).Results
	getSalt := func(batch *types.Batch) types.Salt { return new(batch.GetRowSaltSeed()).GetSalt(0) }
	requireEqual(t, "salt of the version 2 row", results.GetOutcome(0).Salt, getSalt(executed))
	requireEqual(t, "salt of the version 1 row", results.GetOutcome(1).Salt, getSalt(version1))
	requireEqual(t, "equality of the salts of two nonces", getSalt(executed) == getSalt(other), false)
	requireEqual(t, "status of the second submission", results.GetOutcome(2).Status, types.StatusDuplicateReference)
}

func TestRowWithAConditionIsNeverExecutedWithoutIt(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	row := chaintest.NewTransfer(0, 1, 1, "a")
	row.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CreditFirm: new(types.FirmID(2))}))
	c.expectBatch(types.StatusPayeeMismatch, c.SignBody(types.BatchBody{Kind: types.TransferBatch, CheckedHash: c.ChainID, Transfers: []types.Transfer{row}}, getSigner(0)))
}

func TestBatchInTwoBundlesExecutesOnce(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	shared, later, last := c.signCheckedTransfer("a", 0), c.signCheckedTransfer("b", 0), c.SignTransfers(0, 1, chaintest.NewTransfer(0, 1, 1, "c"))
	alone, foreign := c.SignBundle(0, []*types.Batch{shared}), c.SignBundle(1, []*types.Batch{shared}, 0)
	c.state.Commit(chaintest.Must(c.executeBundles(alone, foreign)))
	requireError(t, c.state.CheckBundle(foreign), chain.ErrBatchCommitted)
	mixed := c.SignBundle(0, []*types.Batch{shared, later})
	requireNoError(t, c.state.CheckBundle(mixed))
	c.state.Commit(chaintest.Must(c.executeBundles(mixed)))
	c.expectBalance(0, chaintest.OpeningBalance-2)

	advanceTo(c.state, 1+types.Height(c.Genesis.Parameters.ReferenceWindow))
	requireNoError(t, c.state.CheckBundle(c.SignBundle(0, []*types.Batch{last})))
	requireError(t, c.state.CheckBundle(c.SignBundle(0, []*types.Batch{shared, last})), chain.ErrBatchCommitted)
}

func TestEntrySignatureAttestsOnlyForTheOwnFirm(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	batches := []*types.Batch{c.signCheckedTransfer("a", 0)}
	for _, test := range []struct {
		entryKey     modelscheme.Key
		attesterKeys []modelscheme.Key
		expected     error
	}{
		{0, nil, nil}, {1, []modelscheme.Key{0}, nil}, {9, []modelscheme.Key{1, 2}, nil},
		{1, nil, chain.ErrUnattested}, {9, nil, chain.ErrUnattested}, {1, []modelscheme.Key{2}, chain.ErrUnattested}, {0, []modelscheme.Key{1}, chain.ErrUnattested},
	} {
		requireError(t, c.state.CheckBundle(c.SignBundle(test.entryKey, batches, test.attesterKeys...)), test.expected)
	}
	rows := []types.Transfer{chaintest.NewTransfer(0, 1, 1, "a"), chaintest.NewTransfer(1, 0, 1, "a")}
	group := c.SignBody(types.BatchBody{Kind: types.GroupBatch, Transfers: rows, RowSigners: []uint8{0, 1}}, chaintest.GetSigners(0, 1)...)
	requireError(t, c.state.CheckBundle(c.SignBundle(0, []*types.Batch{group})), chain.ErrUnattested)
	requireNoError(t, c.state.CheckBundle(chaintest.NewBundle(c.state.GetView(), group)))
	requireError(t, c.state.CheckAttesters(c.AttestBatch(batches[0], 0, 0).AsLegacyBundle()), chain.ErrUnattested)
}

func TestProtocol3RefusesWhatItsReleaseCouldNotDecode(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	_, err := c.executeBundles(c.SignBundle(0, []*types.Batch{c.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))}))
	requireError(t, err, chain.ErrInvalidBlock)
	// That release saw no deadline in this payload, so the block stays valid although its time is past it.
	enact := c.NewProposal("work", nil, &action.SetParameter{Name: types.MaxBlockWorkName, Value: 50_000})
	enact.Proposal.Deadline = c.state.GetView().Context.ParentTime + 1
	c.expectAction(types.StatusInvalidAction, 0, enact)
}

func TestOneFirmCanUseExactlyTheGovernedBlockWork(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	const bundleCount, rowCount = 10, 4000
	c.expectProposal(types.StatusSettled, &action.SetParameter{Name: types.MaxBlockWorkName, Value: uint64(bundleCount * (rowCount + 2*types.SignatureWork))})
	newBundle := func(count int) *types.Bundle {
		rows := slices.Repeat([]types.Transfer{chaintest.NewTransfer(0, 1, 1, c.newReference())}, count)
		return c.SignBundle(0, []*types.Batch{c.SignTransfers(0, 0, rows...)})
	}
	var bundles []*types.Bundle
	for range bundleCount {
		bundles = append(bundles, newBundle(rowCount))
	}
	_, err := c.executeBundles(bundles...)
	requireNoError(t, err)
	_, err = c.executeBundles(append(bundles[1:], newBundle(rowCount+1))...)
	requireError(t, err, chain.ErrInvalidBlock)
}

// A proposer takes the bundles that CheckBundle accepts, so CheckSigners must refuse none of them.
func TestSignerNeedsItsRoleBeforeTheBlockUnlessItsBatchRepeats(t *testing.T) {
	c := newConsortium(t)
	committed, late := c.signPayments(types.TransferBatch, 1, "a"), c.signPayments(types.TransferBatch, 1, "b")
	c.expectStatuses("settled", committed)
	current := chaintest.Signer{KeyNumber: 999}
	keys := []types.FirmKey{newFirmKey(current.KeyNumber, types.RoleAdmin|types.RoleSubmit), newFirmKey(0, 0)}
	signed := c.SignBody(types.BatchBody{Kind: types.TransferBatch, Transfers: late.Transfers}, current)
	requireError(t, c.state.CheckSigners(chaintest.NewBundle(c.state.GetView(), signed)), chain.ErrUnauthorized)
	c.expectStatuses("settled", c.SignAction(getSigner(0), 0, "keys", &action.SetKeys{Keys: keys}))
	requireError(t, c.state.CheckSigners(chaintest.NewBundle(c.state.GetView(), signed, late)), chain.ErrUnauthorized)
	bundle := chaintest.NewBundle(c.state.GetView(), committed, signed)
	requireNoError(t, c.state.CheckBundle(bundle))
	requireNoError(t, c.state.CheckSigners(bundle))
}

func TestMirroredGroupsThatArePendingAtTheUpgradeSettleOnce(t *testing.T) {
	for keptFirm := range types.FirmID(2) {
		c, otherFirm := newConsortiumOfProtocol(t, types.Protocol3), 1-keptFirm
		mirrored, distinct := newExchange(types.MaxExactInteger-1), newExchange(types.MaxExactInteger)
		slices.Reverse(mirrored.Rows)
		distinct.Rows[0].Amount++
		mirroredID, distinctID := c.postGroup(otherFirm, mirrored), c.postGroup(otherFirm, distinct)
		keptIDs := []action.GroupID{c.postGroup(keptFirm, newExchange(types.MaxExactInteger)), c.postGroup(keptFirm, newExchange(types.MaxExactInteger-2))}
		c.UpgradeToProtocol4(c.state)
		c.state = restoreSnapshot(t, c.Fixture, c.state)
		first, _ := c.expectAction(types.StatusExpired, keptFirm, &action.ApproveGroup{Group: mirroredID}).Results.GetRangeAt(0)
		requireEqual(t, "expired rows", first, len(mirrored.Rows))
		c.expectAction(types.StatusSettled, otherFirm, &action.ApproveGroup{Group: keptIDs[0]})
		for _, id := range []action.GroupID{keptIDs[1], distinctID} { // Only a pending group can be withdrawn.
			c.expectAction(types.StatusWithdrawn, 0, &action.WithdrawGroup{Group: id})
		}
	}
}
