package chain_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestProposalNeedsValidVotesOfMoreThanTwoThirds(t *testing.T) {
	c := newConsortium(t)
	c.expectProposal(types.StatusSettled, &action.SetPower{Validator: "v000", Power: 15})
	c.expectPowers("map[firm00:15 firm01:10 firm02:10 firm03:10]")
	grant := &action.SetAuditor{PublicKey: chaintest.GetKey(77).GetPublicKey(), IsGranted: true}
	newProposal := func(alter func(*action.Proposal), voters ...types.FirmID) *action.Enact {
		enact := c.NewProposal("grant", []types.FirmID{}, grant)
		alter(&enact.Proposal)
		for _, firm := range voters {
			enact.Sign(chaintest.GetFirmName(firm), chaintest.GetKey(uint64(firm)))
		}
		return enact
	}
	keep := func(*action.Proposal) {}
	c.expectAction(types.StatusNoQuorum, 1, newProposal(keep, 1, 2, 3)) // Exactly two thirds.
	otherKey, forged := newProposal(keep, 1, 2, 3), newProposal(keep, 0, 1, 2)
	otherKey.Sign("firm00", chaintest.GetKey(1))
	c.expectAction(types.StatusNoQuorum, 1, otherKey)
	forged.Votes[0].Signature = c.NewProposal("other", nil, grant).Votes[0].Signature
	c.expectAction(types.StatusInvalidAction, 1, forged)
	c.expectAction(types.StatusInvalidAction, 1, newProposal(func(proposal *action.Proposal) { proposal.ChainID[0]++ }, 0, 1, 2))
	c.expectAction(types.StatusExpired, 1, newProposal(func(proposal *action.Proposal) { proposal.Deadline = c.state.GetView().Context.ParentTime }, 0, 1, 2))
	c.expectAction(types.StatusSettled, 3, newProposal(keep, 0, 1, 2))
	requireEqual(t, "auditor access", c.state.IsAuditor(grant.PublicKey), true)
	c.expectProposal(types.StatusSettled, &action.SetAuditor{PublicKey: grant.PublicKey})
	advanceTo(c.state, 50)
	c.expectAction(types.StatusAlreadyExists, 3, newProposal(keep, 0, 1, 2, 3))
	requireEqual(t, "auditor access", c.state.IsAuditor(grant.PublicKey), false)
}

func TestProposalAppliesAllChangesOrNone(t *testing.T) {
	c := newConsortium(t)
	admission := &action.AdmitFirm{Firm: "firm04", Keys: []types.FirmKey{newFirmKey(4, types.AllRoles)}}
	rogue := chaintest.NewValidator("v004", 0, 4, 1)
	rogue.ProofOfPossession = modelscheme.Key(5).ProvePossession()
	for change, expected := range map[action.Change]types.Status{
		admission:                              types.StatusAlreadyExists,
		&action.SuspendFirm{Firm: "firm09"}:    types.StatusNotFound,
		&action.SetPower{Validator: "v009"}:    types.StatusNotFound,
		&action.SetAuditor{}:                   types.StatusNotFound,
		&action.AddValidator{Validator: rogue}: types.StatusInvalidAction,
		&action.AddValidator{Validator: chaintest.NewValidator("v004", 4, 4, 1)}:                 types.StatusInsufficientBond,
		&action.AddValidator{Validator: chaintest.NewValidator("v001", 0, 4, 1)}:                 types.StatusAlreadyExists,
		&action.SetPower{Validator: "v000", Power: 51}:                                           types.StatusInsufficientBond,
		&action.SetPower{Validator: "v000", Power: types.MaxTotalPower}:                          types.StatusNotPermitted,
		&action.RegisterAsset{Asset: chaintest.Must(types.NewAsset("USD", 3)), Issuer: "firm04"}: types.StatusAlreadyExists,
		&action.ScheduleStop{Height: 1, Upgrade: "v2"}:                                           types.StatusExpired,
		&action.AdmitFirm{Firm: "firm05", Keys: []types.FirmKey{newFirmKey(5, types.RoleRead)}}:  types.StatusNotPermitted,
	} {
		c.expectProposal(expected, admission, &action.SetParameter{Name: "block_interval_ms", Value: 20}, change)
	}
	c.expectProposal(types.StatusSettled, admission, &action.RegisterAsset{Asset: chaintest.EUR, Issuer: "firm04"},
		&action.SetParameter{Name: "block_interval_ms", Value: 20}, &action.AddValidator{Validator: chaintest.NewValidator("v004", 0, 4, 40)})
	requireEqual(t, "block interval", c.state.GetView().Parameters.BlockIntervalMs, 20)
	c.expectAction(types.StatusSettled, 4, &action.Mint{Movement: action.Movement{Account: 8, Amount: 1, Asset: chaintest.EUR}})
	c.expectPowers("map[firm00:50 firm01:10 firm02:10 firm03:10]")
}

func TestSuspensionAndRemoval(t *testing.T) {
	c := newConsortium(t)
	c.expectProposal(types.StatusSettled, &action.SuspendFirm{Firm: "firm01"})
	c.expectTransfer(types.StatusSuspended, 1, 5, 1)
	c.expectTransfer(types.StatusSuspended, 0, 1, 1)
	c.expectAction(types.StatusSuspended, 1, &action.WithdrawBond{Movement: moveUSD(1, 1)})
	c.expectAction(types.StatusSuspended, 0, &action.Mint{Movement: moveUSD(1, 1)})
	c.expectAction(types.StatusSettled, 1, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleRead)}})
	c.expectPowers("map[firm00:10 firm02:10 firm03:10]")
	c.expectProposal(types.StatusSettled, &action.ReinstateFirm{Firm: "firm01"}, &action.RemoveFirm{Firm: "firm02"})
	c.expectTransfer(types.StatusSettled, 2, 1, 1)
	c.expectTransfer(types.StatusSuspended, 1, 2, 1)
	c.expectPowers("map[firm00:10 firm01:10 firm03:10]")
	c.expectProposal(types.StatusNotPermitted, &action.RemoveFirm{Firm: "firm00"}, &action.RemoveFirm{Firm: "firm01"}, &action.RemoveFirm{Firm: "firm03"})
	c.expectProposal(types.StatusSettled, &action.SuspendFirm{Firm: "firm00"}, &action.SuspendFirm{Firm: "firm01"}, &action.SuspendFirm{Firm: "firm03"})
	c.expectPowers("map[firm00:10 firm01:10 firm03:10]")
	c.expectProposal(types.StatusSettled, &action.ReinstateFirm{Firm: "firm03"})
	c.expectPowers("map[firm03:10]")
}

func TestVoteOfAnUnknownFirmIsIgnored(t *testing.T) {
	c := newConsortium(t)
	enact := c.NewProposal("grant", []types.FirmID{0, 1, 2, 3}, &action.SetAuditor{PublicKey: chaintest.GetKey(77).GetPublicKey(), IsGranted: true})
	enact.Sign("firm3", chaintest.GetKey(3))
	c.expectAction(types.StatusSettled, 1, enact)
}

func TestLostAdminKeyIsReplacedByVote(t *testing.T) {
	c := newConsortium(t)
	replacement := &action.ReplaceAdminKeys{Firm: "firm03", PublicKey: chaintest.GetKey(50).GetPublicKey()}
	c.expectAction(types.StatusSettled, 0, c.NewProposal("a", []types.FirmID{0, 1, 2}, replacement))
	c.expectAction(types.StatusUnauthorized, 3, &action.PostBond{Movement: moveUSD(3, 1)})
	c.expectAction(types.StatusNoQuorum, 0, c.NewProposal("b", []types.FirmID{1, 2, 3}, replacement))
	c.expectBatch(types.StatusSettled, c.signAction(chaintest.Signer{Firm: 3, KeyNumber: 50}, &action.PostBond{Movement: moveUSD(3, 1)}))
}

func TestChainStopsUntilTheUpgradeIsCompleted(t *testing.T) {
	c := newConsortium(t)
	c.state.EnforceStops([]string{"v1"})
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 5, Upgrade: "v2"})
	advanceTo(c.state, 5)
	c.state.Replace(restoreSnapshot(t, c.Fixture, c.state))
	requireEqual(t, "stop", c.state.GetView().IsStopped, true)
	_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil))
	requireError(t, err, chain.ErrInvalidBlock)
	c.state.EnforceStops([]string{"v1", "v2"})
	advanceTo(c.state, 10)
}

func TestOneFirmCannotFillABlockWithSignatureChecks(t *testing.T) {
	c := newConsortium(t)
	enact := c.NewProposal("a", nil, &action.SuspendFirm{Firm: "firm09"})
	var batches []*types.Batch
	for _, firm := range append(slices.Repeat([]types.FirmID{1}, 9), 2) {
		batches = append(batches, c.signAction(getSigner(firm), enact))
	}
	statuses := chaintest.CommitBatches(c.state, batches...).Results.GetStatuses(7, 3)
	requireEqual(t, "statuses", string(statuses), string([]byte{byte(types.StatusNotFound), byte(types.StatusLimitExceeded), byte(types.StatusNotFound)}))
}

func TestBondIsForfeitedOrReleasedWithoutTheAccusedVote(t *testing.T) {
	c := newConsortium(t)
	forfeiture := &action.ResolveBond{Firm: "firm01", Movement: moveUSD(0, 3000)}
	c.expectProposal(types.StatusNotPermitted, forfeiture)
	offense := chaintest.NewEquivocation(c.state.GetView(), 1, 2)
	laterOffense := chaintest.NewEquivocation(chaintest.CommitBatches(c.state).NextView, 2)
	commitEvidence(c.state, offense)
	c.expectAction(types.StatusNoQuorum, 1, c.NewProposal("a", []types.FirmID{0, 1, 2}, &action.ResolveBond{Firm: "firm01", Movement: moveUSD(0, 0)}))
	c.expectAction(types.StatusBondLocked, 1, &action.WithdrawBond{Movement: moveUSD(1, 1)})
	c.expectProposal(types.StatusNotPermitted, &action.AddValidator{Validator: chaintest.NewValidator("v001", 1, 9, 1)})
	c.expectProposal(types.StatusInsufficientFunds, &action.ResolveBond{Firm: "firm01", Movement: moveUSD(0, 5001)})
	c.expectProposal(types.StatusSettled, forfeiture)
	c.expectProposal(types.StatusSettled, &action.ResolveBond{Firm: "firm02", Movement: moveUSD(0, 0)})
	c.expectBalance(0, chaintest.OpeningBalance+3000)
	for firm, expected := range []types.Amount{5000, 2000, 5000, 5000} {
		requireEqual(t, "bond", c.state.GetFirms()[firm].Bond, expected)
		requireEqual(t, "frozen bond", c.state.GetFirms()[firm].IsBondFrozen, false)
	}
	commitEvidence(c.state, laterOffense)
	requireEqual(t, "frozen bond after a further offense", c.state.GetFirms()[2].IsBondFrozen, true)
}

func TestRotationDoesNotEscapeAConviction(t *testing.T) {
	c := newConsortium(t)
	offense := chaintest.NewEquivocation(c.state.GetView(), 1)
	c.expectAction(types.StatusSettled, 1, chaintest.NewRotation(chaintest.NewValidator("v001", 1, 9, 1)))
	advanceTo(c.state, 7)
	requireEqual(t, "excluded bitmap", string(commitEvidence(c.state, offense).NextView.Excluded), "\x02")
	requireEqual(t, "frozen bond", c.state.GetFirms()[1].IsBondFrozen, true)
	c.expectAction(types.StatusNotPermitted, 1, chaintest.NewRotation(chaintest.NewValidator("v001", 1, 10, 1)))
	c.expectPowers("map[firm00:10 firm02:10 firm03:10]")
}
