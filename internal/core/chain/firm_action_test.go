package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestEachActionIsRefusedForEveryKeyWithoutItsRole(t *testing.T) {
	const admin, submit, approve = types.RoleAdmin, types.RoleSubmit, types.RoleApprove
	c := newConsortium(t)
	var keys []types.FirmKey
	for roles := types.Roles(1); roles <= types.AllRoles; roles++ {
		keys = append(keys, newFirmKey(100+uint64(roles), roles))
	}
	c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: keys})
	for value, neededRoles := range map[action.Action]types.Roles{
		&action.SetKeys{Keys: keys[:1]}:                                             admin,
		&action.OpenAccounts{Accounts: []action.NewAccount{{Asset: chaintest.USD}}}: admin,
		&action.CloseAccount{}:                                                      admin,
		&action.Mint{Movement: moveUSD(0, 1)}:                                       admin,
		&action.Burn{Movement: moveUSD(0, 1)}:                                       admin,
		&action.PostBond{Movement: moveUSD(0, 1)}:                                   admin,
		&action.WithdrawBond{Movement: moveUSD(0, 1)}:                               admin,
		chaintest.NewRotation(chaintest.NewValidator("v000", 0, 9, 1)):              admin,
		&action.RetireValidator{Validator: "v009"}:                                  admin,
		&action.SetApprovalThreshold{Asset: chaintest.EUR}:                          admin,
		newExchange(1):          submit,
		&action.ApproveGroup{}:  approve,
		&action.WithdrawGroup{}: submit | approve,
		c.NewProposal("a", nil, &action.SetPower{Validator: "v009"}): admin | submit,
	} {
		// Key 100 has no role at all, and key 1 has every role in another firm.
		for roles := range types.AllRoles + 1 {
			batch := c.signAction(chaintest.Signer{KeyNumber: 100 + uint64(roles)}, value)
			isAdmitted := c.state.CheckBatch(batch) == nil
			if status := chaintest.CommitBatches(c.state, batch).Results.GetOutcome(0).Status; isAdmitted != (roles&neededRoles != 0) ||
				isAdmitted == (status == types.StatusUnauthorized) {
				t.Errorf("%T with the roles %s is admitted: %t, and gets status %s", value, action.FormatRoles(roles), isAdmitted, status)
			}
		}
		c.expectBatch(types.StatusUnauthorized, c.signAction(chaintest.Signer{KeyNumber: 1}, value))
	}
	for roles := range types.AllRoles + 1 {
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: c.state.GetView().GetHeight() - 1}
		body.Transfers = []types.Transfer{chaintest.NewTransfer(0, 1, 1, "a")}
		requireEqual(t, "admission of a transfer", c.state.CheckBatch(c.SignBody(body, chaintest.Signer{KeyNumber: 100 + uint64(roles)})) == nil, roles&submit != 0)
	}
}

func TestKeyChangesApplyWithinTheBlock(t *testing.T) {
	c := newConsortium(t)
	signTransfer := func(keyNumber uint64, reference string) *types.Batch {
		body := types.BatchBody{Kind: types.TransferBatch, Transfers: []types.Transfer{chaintest.NewTransfer(0, 1, 1, reference)}}
		return c.SignBody(body, chaintest.Signer{KeyNumber: keyNumber})
	}
	early, rotation := signTransfer(50, "a"), &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.AllRoles), newFirmKey(0, 0)}}
	results := chaintest.CommitBatches(c.state,
		early, signTransfer(0, "b"), c.signAction(getSigner(0), rotation), signTransfer(0, "c"), signTransfer(50, "c"), early).Results
	const settled, unauthorized = byte(types.StatusSettled), byte(types.StatusUnauthorized)
	requireEqual(t, "statuses", string(results.GetStatuses(0, 6)), string([]byte{unauthorized, settled, settled, unauthorized, settled, byte(types.StatusRepeatedBatch)}))
	c.expectAction(types.StatusNotPermitted, 1, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(1, types.RoleSubmit)}})
	c.expectAction(types.StatusNotFound, 1, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(51, types.RoleRead), newFirmKey(52, 0)}})
	keys := make([]types.FirmKey, action.MaxFirmKeys)
	for index := range keys {
		keys[index] = newFirmKey(100+uint64(index), types.RoleRead)
	}
	c.expectAction(types.StatusLimitExceeded, 1, &action.SetKeys{Keys: keys})
}

func TestActionsUseTheirReferenceOnce(t *testing.T) {
	c := newConsortium(t)
	mint := &action.Mint{Movement: moveUSD(1, 5)}
	results := c.expectBatch(types.StatusSettled, c.SignAction(getSigner(0), 0, "a", mint)).Results
	effect := results.GetOutcome(1)
	requireEqual(t, "effect", effect, types.Outcome{Salt: effect.Salt, Kind: types.CreditOutcome, Status: types.StatusSettled, Transfer: chaintest.NewTransfer(0, 1, 5, "a")})
	c.expectBatch(types.StatusDuplicateReference, c.SignAction(getSigner(0), 1, "a", mint))
	c.expectBatch(types.StatusDuplicateReference, c.SignTransfers(0, 1, chaintest.NewTransfer(0, 1, 5, "a")))
	c.expectBatch(types.StatusInvalidAction, c.SignBody(types.BatchBody{Kind: types.ActionBatch, CheckedHeight: 3, ActionReference: "b", Action: []byte{1, 99}}, getSigner(0)))
}

func TestAccountsOpenAndClose(t *testing.T) {
	c := newConsortium(t)
	openAccounts := func(ids ...types.AccountID) action.Action {
		opening := new(action.OpenAccounts)
		for _, id := range ids {
			opening.Accounts = append(opening.Accounts, action.NewAccount{ID: id, Asset: chaintest.USD})
		}
		return opening
	}
	c.expectAction(types.StatusAlreadyExists, 1, openAccounts(100, 3))
	c.expectAction(types.StatusAlreadyExists, 1, openAccounts(100, 100))
	c.expectAction(types.StatusNotFound, 1, &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 100, Asset: chaintest.Must(types.NewAsset("USD", 0))}}})
	c.expectAction(types.StatusSettled, 1, openAccounts(100, 101))
	c.expectTransfer(types.StatusSettled, 0, 100, 7)
	proof, context, _ := c.state.ProveAccount(100)
	requireNoError(t, verify.VerifyAccount(&context, proof))
	c.expectAction(types.StatusNotPermitted, 1, &action.CloseAccount{Account: 100})
	c.expectAction(types.StatusNotAccountOwner, 2, &action.CloseAccount{Account: 101})
	c.expectAction(types.StatusSettled, 1, &action.CloseAccount{Account: 101})
	c.expectTransfer(types.StatusUnknownAccount, 0, 101, 7)
	c.expectAction(types.StatusUnknownAccount, 0, &action.Mint{Movement: moveUSD(101, 1)})
	c.expectAction(types.StatusAlreadyExists, 1, openAccounts(101))
	c.expectProposal(types.StatusSettled, &action.SetAccountAllowance{Firm: "firm01", AccountCount: 2})
	c.expectAction(types.StatusSettled, 1, openAccounts(102))
	c.expectAction(types.StatusLimitExceeded, 1, openAccounts(103, 104))
}

func TestOnlyTheIssuerMintsAndBurnsWithinTheSupplyCap(t *testing.T) {
	c := newConsortium(t)
	headroom := types.MaxAmount - c.state.GetAssets()[0].Supply
	c.expectAction(types.StatusNotPermitted, 1, &action.Mint{Movement: moveUSD(1, 1)})
	c.expectAction(types.StatusNotPermitted, 1, &action.Burn{Movement: moveUSD(1, 1)})
	c.expectAction(types.StatusNotAccountOwner, 0, &action.Burn{Movement: moveUSD(1, 1)})
	c.expectAction(types.StatusAssetMismatch, 0, &action.Mint{Movement: moveUSD(8, 1)})
	c.expectAction(types.StatusInsufficientFunds, 0, &action.Burn{Movement: moveUSD(0, 1001)})
	c.expectAction(types.StatusLimitExceeded, 0, &action.Mint{Movement: moveUSD(1, headroom+1)})
	c.expectAction(types.StatusSettled, 0, &action.Mint{Movement: moveUSD(1, headroom)})
	c.expectAction(types.StatusSettled, 0, &action.Burn{Movement: moveUSD(0, 1000)})
	c.expectBalance(1, chaintest.OpeningBalance+headroom)
	requireEqual(t, "supply", c.state.GetAssets()[0].Supply, types.MaxAmount-1000)
}

func TestRotationIsRefusedUnlessTheFirmProvesTheKey(t *testing.T) {
	c := newConsortium(t)
	withoutPossession, unsigned := chaintest.NewValidator("v001", 1, 9, 1), chaintest.NewValidator("v001", 1, 9, 1)
	withoutPossession.ProofOfPossession, unsigned.RegistrationSignature[0] = modelscheme.Key(8).ProvePossession(), ^unsigned.RegistrationSignature[0]
	for _, testCase := range []struct {
		expected  types.Status
		validator types.Validator
	}{
		{types.StatusInvalidAction, withoutPossession},
		{types.StatusInvalidAction, unsigned},
		{types.StatusAlreadyExists, chaintest.NewValidator("v001", 1, 2, 1)},
		{types.StatusNotPermitted, chaintest.NewValidator("v002", 1, 9, 1)},
		{types.StatusNotPermitted, chaintest.NewValidator("v001", 2, 9, 1)},
		{types.StatusNotFound, chaintest.NewValidator("v009", 1, 9, 1)},
		{types.StatusSettled, chaintest.NewValidator("v001", 1, 9, 1000)},
	} {
		c.expectAction(testCase.expected, 1, chaintest.NewRotation(testCase.validator))
	}
	c.expectPowers("map[firm00:10 firm01:10 firm02:10 firm03:10]")
	requireEqual(t, "key", c.state.GetView().Validators.GetValidator(1).PublicKey, modelscheme.Key(9).GetPublicKey())
	c.expectAction(types.StatusAlreadyExists, 2, chaintest.NewRotation(chaintest.NewValidator("v002", 2, 1, 1)))
}

func TestBondIsWithdrawnOnlyOnceEvidenceHasExpired(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 1, &action.PostBond{Movement: moveUSD(1, 500)})
	c.expectAction(types.StatusAssetMismatch, 1, &action.PostBond{Movement: action.Movement{Account: 9, Amount: 1, Asset: chaintest.EUR}})
	c.expectAction(types.StatusInsufficientBond, 1, &action.WithdrawBond{Movement: moveUSD(1, 4501)})
	c.expectAction(types.StatusNotAccountOwner, 1, &action.WithdrawBond{Movement: moveUSD(2, 4500)})
	c.expectAction(types.StatusSettled, 1, &action.WithdrawBond{Movement: moveUSD(1, 4500)})
	c.expectAction(types.StatusSettled, 1, &action.RetireValidator{Validator: "v001"})
	c.expectAction(types.StatusInsufficientBond, 1, &action.WithdrawBond{Movement: moveUSD(1, 1000)})
	advanceTo(c.state, 12)
	lastOffense := chaintest.NewEquivocation(c.state.GetView(), 1)
	c.expectPowers("map[firm00:10 firm02:10 firm03:10]")
	for {
		if _, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil, lastOffense)); err != nil {
			requireError(t, err, chain.ErrInvalidBlock)
			break
		}
		c.expectAction(types.StatusBondLocked, 1, &action.WithdrawBond{Movement: moveUSD(1, 1)})
	}
	advanceTo(c.state, c.state.GetView().GetHeight()+2)
	c.expectAction(types.StatusInsufficientFunds, 1, &action.WithdrawBond{Movement: moveUSD(1, 1001)})
	c.expectAction(types.StatusSettled, 1, &action.WithdrawBond{Movement: moveUSD(1, 1000)})
	c.expectBalance(1, chaintest.OpeningBalance+chaintest.OpeningBond)
}
