package founding

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("error is %v, expected one with %q", err, expectedText)
	}
}

func newCharter() *Charter {
	return &Charter{
		Version: FormatVersion, Name: "test", Parameters: types.NewDefaultParameters(), BondAsset: chaintest.USD,
		Assets: []types.GenesisAsset{{Asset: chaintest.USD, Issuer: "firm00"}}, Founders: []string{"firm00", "firm01", "firm02", "firm03"},
	}
}

func encodeShare(firm types.FirmID, accountID types.AccountID) []byte {
	var share bytes.Buffer
	chaintest.Must(ledger.WriteAccountsFile(&share, []types.Account{{ID: accountID, Asset: chaintest.USD, Balance: 5}}, crypto.Seed{byte(firm)}))
	return share.Bytes()
}

// newRegistrations returns a registration for each founder, after alter has changed the last one.
func newRegistrations(charter *Charter, alter func(*Registration)) (registrations []*Registration) {
	for index, name := range charter.Founders {
		firm := types.FirmID(name[len(name)-1] - '0')
		key, validator := chaintest.GetKey(uint64(firm)), chaintest.NewValidator("v"+name, firm, modelscheme.Key(firm), 10)
		validator.Address = name + ".example:7400"
		registration := &Registration{
			Firm: name, Keys: []types.FirmKey{{PublicKey: key.GetPublicKey(), Roles: types.AllRoles}}, Bond: chaintest.OpeningBond,
			Validators: []types.Validator{validator},
		}
		if charter.Predecessor == nil {
			registration.AccountsHash = crypto.HashBytes(encodeShare(firm, types.AccountID(firm)))
		} else {
			registration.OwnershipProofs = append(registration.OwnershipProofs, chaintest.ProveOwnership(validator))
		}
		if index == len(charter.Founders)-1 && alter != nil {
			alter(registration)
		}
		chaintest.Must(0, registration.Sign(charter, key))
		registrations = append(registrations, registration)
	}
	return registrations
}

func readShare(registration *Registration) ([]byte, error) {
	firm := types.FirmID(registration.Firm[len(registration.Firm)-1] - '0')
	return encodeShare(firm, types.AccountID(firm)), nil
}

func TestEveryOrderGivesOneGenesis(t *testing.T) {
	charter := newCharter()
	registrations, chainIDs := newRegistrations(charter, nil), map[types.Hash]bool{}
	for range registrations {
		registrations = append(registrations[1:], registrations[0])
		genesis := chaintest.Must(Assemble(charter, registrations, modelscheme.Scheme{}))
		var file bytes.Buffer
		chaintest.Must(MergeAccounts(charter, genesis, registrations, readShare, &file))
		if account, _ := chaintest.Must(chain.NewState(genesis, &file, modelscheme.Scheme{})).GetAccount(2); account.Firm != 2 || account.Balance != 5 {
			t.Errorf("account 2 is %v", account)
		}
		chainIDs[genesis.GetChainID()] = true
	}
	if len(chainIDs) != 1 {
		t.Errorf("the orders give %d chain ids", len(chainIDs))
	}
}

func TestBadRegistrationsAreRefused(t *testing.T) {
	charter, first := newCharter(), newRegistrations(newCharter(), nil)[0]
	for expected, alter := range map[string]func(*Registration){
		"requires 10.00":      func(r *Registration) { r.Bond = 999 },
		"proof of possession": func(r *Registration) { r.Validators[0].ProofOfPossession = crypto.BLSSignature{} },
		"repeats the name, public key": func(r *Registration) {
			r.Validators[0].PublicKey, r.Validators[0].ProofOfPossession = first.Validators[0].PublicKey, first.Validators[0].ProofOfPossession
		},
		"to firm firm00 and to firm firm03":     func(r *Registration) { r.Keys = append(r.Keys, first.Keys[0]) },
		"to firm firm00 and to validator":       func(r *Registration) { r.Validators[0].NodeKey = first.Keys[0].PublicKey },
		"address firm00.example:7400":           func(r *Registration) { r.Validators[0].Address = first.Validators[0].Address },
		"is not registered by":                  func(r *Registration) { r.Validators[0].Firm = "firm00" },
		"not signed by one of its admin keys":   func(r *Registration) { r.Keys[0].Roles = types.RoleSubmit },
		"the charter does not name it":          func(r *Registration) { r.Firm = "firm09" },
		"firm \"firm00\" has two registrations": func(r *Registration) { r.Firm, r.Validators = "firm00", nil },
	} {
		_, err := Assemble(charter, newRegistrations(charter, alter), modelscheme.Scheme{})
		expectError(t, err, expected)
	}
	registrations := newRegistrations(charter, nil)
	_, err := Assemble(charter, registrations[:3], modelscheme.Scheme{})
	expectError(t, err, `founder "firm03" has no registration`)
	registrations[1].Validators[0].Power++
	_, err = Assemble(charter, registrations, modelscheme.Scheme{})
	expectError(t, err, "was changed afterwards")
	charter.Parameters.BondPerPower = 0
	_, err = Assemble(charter, registrations, modelscheme.Scheme{})
	expectError(t, err, "it is for charter")
}

func TestFounderOfASuccessorRegistersNoKeyOfAnotherFirm(t *testing.T) {
	charter, other := newCharter(), chaintest.NewValidator("other", 4, 4, 10)
	charter.Predecessor = new(Predecessor)
	registration := newRegistrations(charter, func(r *Registration) {
		r.Validators[0].PublicKey, r.Validators[0].ProofOfPossession = other.PublicKey, other.ProofOfPossession
		r.OwnershipProofs[0] = chaintest.ProveOwnership(other)
	})[3]
	expectError(t, registration.Validate(charter, modelscheme.Scheme{}), "ownership proof of validator")
	registration.OwnershipProofs = nil
	chaintest.Must(0, registration.Sign(charter, chaintest.GetKey(3)))
	expectError(t, registration.Validate(charter, modelscheme.Scheme{}), "0 ownership proofs")
}

func TestBadAccountSharesAreRefused(t *testing.T) {
	charter, colliding := newCharter(), encodeShare(3, 1)
	registrations := newRegistrations(charter, func(r *Registration) { r.AccountsHash = crypto.HashBytes(colliding) })
	genesis := chaintest.Must(Assemble(charter, registrations, modelscheme.Scheme{}))
	_, err := MergeAccounts(charter, genesis, registrations, readShare, new(bytes.Buffer))
	expectError(t, err, `accounts of firm "firm03" have SHA-256`)
	_, err = MergeAccounts(charter, genesis, registrations, func(r *Registration) ([]byte, error) {
		if r.Firm == "firm03" {
			return colliding, nil
		}
		return readShare(r)
	}, new(bytes.Buffer))
	expectError(t, err, "account 1 is listed twice")
}

func TestFirmNearOneThirdIsFlagged(t *testing.T) {
	for power, expected := range map[types.Power]string{12: "", 13: "near the one third", 15: "alone can halt"} {
		charter := newCharter()
		genesis := chaintest.Must(Assemble(charter, newRegistrations(charter, func(r *Registration) { r.Validators[0].Power = power }), modelscheme.Scheme{}))
		if warnings := strings.Join(ListPowerWarnings(genesis.Validators), "\n"); !strings.Contains(warnings, expected) || (expected == "") != (warnings == "") {
			t.Errorf("power %d gives %q, expected %q", power, warnings, expected)
		}
	}
}

func TestEveryFounderMustConfirmOneHash(t *testing.T) {
	charter := newCharter()
	genesis := chaintest.Must(Assemble(charter, newRegistrations(charter, nil), modelscheme.Scheme{}))
	var confirmations []*Confirmation
	trustedKeys := chaintest.Must(charter.ListTrustedKeys(getFounderKeys(charter)))
	for number := range uint64(4) {
		expectError(t, CheckConfirmations(genesis, charter, trustedKeys, confirmations), "have not confirmed")
		confirmations = append(confirmations, chaintest.Must(Confirm(genesis, "", chaintest.GetKey(number))))
	}
	if err := CheckConfirmations(genesis, charter, trustedKeys, confirmations); err != nil {
		t.Error(err)
	}
	_, err := Confirm(genesis, "", chaintest.GetKey(9))
	expectError(t, err, "not an admin key")
	genesis.AccountsHash[0]++
	expectError(t, CheckConfirmations(genesis, charter, trustedKeys, confirmations), "expected chain")
	confirmations[0].ChainID = genesis.GetChainID()
	expectError(t, CheckConfirmations(genesis, charter, trustedKeys, confirmations), "is not signed")
}

func TestSuccessorKeepsBalancesBondsAndSupplies(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state := fixture.NewState()
	chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), []*types.Batch{
		fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, chaintest.OpeningBalance, "a")),
		fixture.SignAction(chaintest.GetSigners(0)[0], 0, "b", &action.CloseAccount{Account: 0}),
	}, chaintest.NewEquivocation(state.GetView(), 2, 3)))
	options := SuccessorOptions{Name: "second", Founders: []string{"firm00", "firm01"}, Forfeitures: map[string]types.AccountID{"firm02": 0}}
	var file bytes.Buffer
	_, _, err := ExportSuccessor(state.CaptureSnapshot(), options, &file)
	expectError(t, err, "an open account")
	options.Forfeitures["firm02"] = 4
	charter, notes, err := ExportSuccessor(state.CaptureSnapshot(), options, &file)
	if err != nil || len(notes) != 1 || !charter.Predecessor.Firms[3].Inherited.IsBondFrozen {
		t.Fatalf("the convicted firm's bond is free, or the export gives the notes %q and the error %v", notes, err)
	}
	_, err = Assemble(charter, newRegistrations(charter, func(r *Registration) { r.Bond++ }), modelscheme.Scheme{})
	expectError(t, err, "keep its bond")
	genesis := chaintest.Must(Assemble(charter, newRegistrations(charter, nil), modelscheme.Scheme{}))
	successor, expected := chaintest.Must(chain.NewState(genesis, &file, modelscheme.Scheme{})), state.CaptureSnapshot().GetAccounts()
	expected[4].Balance += chaintest.OpeningBond
	if !slices.Equal(successor.CaptureSnapshot().GetAccounts(), expected) || !slices.Equal(successor.GetAssets(), state.GetAssets()) {
		t.Errorf("the successor has the accounts %v and the assets %v", successor.CaptureSnapshot().GetAccounts(), successor.GetAssets())
	}
}

func TestSuccessorDropsTheFollowRole(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state := fixture.NewState()
	reader := types.FirmKey{PublicKey: chaintest.GetKey(100).GetPublicKey(), Roles: types.RoleRead | types.RoleFollow}
	follower := types.FirmKey{PublicKey: chaintest.GetKey(101).GetPublicKey(), Roles: types.RoleFollow}
	chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "a", &action.SetKeys{Keys: []types.FirmKey{reader, follower}}))
	charter, notes, err := ExportSuccessor(state.CaptureSnapshot(), SuccessorOptions{Name: "second", Founders: newCharter().Founders}, new(bytes.Buffer))
	if reader.Roles = types.RoleRead; err != nil || len(notes) != 2 || !slices.Contains(charter.Predecessor.Firms[0].Keys, reader) {
		t.Fatalf("the export gives the charter %+v, the notes %q and the error %v", charter, notes, err)
	}
}
