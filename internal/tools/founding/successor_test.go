package founding

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func exportState(t *testing.T, state *chain.State, options SuccessorOptions) (charter *Charter, accountsFile []byte) {
	t.Helper()
	var file bytes.Buffer
	options.Name = "second"
	charter, _, err := ExportSuccessor(state.CaptureSnapshot(), options, &file)
	if err != nil {
		t.Fatal(err)
	}
	return charter, file.Bytes()
}

// foundSuccessor returns the successor of state, whose genesis has passed through its JSON text.
func foundSuccessor(t *testing.T, state *chain.State, options SuccessorOptions) *chaintest.Fixture {
	t.Helper()
	charter, accountsFile := exportState(t, state, options)
	genesis, err := Assemble(charter, newRegistrations(charter, nil), modelscheme.Scheme{})
	if err != nil {
		t.Fatal(err)
	}
	genesis = chaintest.Must(types.DecodeGenesis(verify.EncodeFile(genesis)))
	return &chaintest.Fixture{Genesis: genesis, ChainID: genesis.GetChainID(), AccountsFile: accountsFile}
}

func TestSuccessorKeepsThresholdsStatusesAndAllowances(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state, signer := fixture.NewState(), chaintest.GetSigners(0)[0]
	proposal := fixture.NewProposal("restrictions", []types.FirmID{0, 1, 2, 3},
		&action.SuspendFirm{Firm: "firm02"}, &action.RemoveFirm{Firm: "firm03"}, &action.SetAccountAllowance{Firm: "firm01", AccountCount: 7})
	chaintest.CommitBatches(state, fixture.SignAction(signer, 0, "a", &action.SetApprovalThreshold{Amount: 1, Asset: chaintest.USD}), fixture.SignAction(signer, 0, "b", proposal))
	reader := types.FirmKey{PublicKey: chaintest.GetKey(100).GetPublicKey(), Roles: types.RoleRead}
	chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(2)[0], 0, "c", &action.SetKeys{Keys: []types.FirmKey{reader}}))

	successor := foundSuccessor(t, state, SuccessorOptions{Founders: []string{"firm00", "firm01"}})
	successorState := successor.NewState()
	firms := successorState.CaptureSnapshot().GetDirectory().Firms
	if firms[1].AccountAllowance != 7 || firms[2].Status != ledger.FirmSuspended || firms[3].Status != ledger.FirmRemoved {
		t.Errorf("the successor has the firms %+v", firms)
	}
	// The founders, firms 0 and 1, register keys of their own choice.
	charter, _ := exportState(t, state, SuccessorOptions{Founders: []string{"firm00", "firm01"}})
	for id, firm := range state.CaptureSnapshot().GetDirectory().Firms {
		if exportedKeys := charter.Predecessor.Firms[id].Keys; !slices.Equal(exportedKeys, firm.Keys) || (id > 1 && !slices.Equal(firms[id].Keys, firm.Keys)) {
			t.Errorf("firm %d has the keys %v in the charter and %v on the successor, expected %v", id, exportedKeys, firms[id].Keys, firm.Keys)
		}
	}
	expected := []types.Status{
		types.StatusApprovalRequired, types.StatusSettled, types.StatusSuspended, types.StatusSuspended, types.StatusSettled, types.StatusSuspended, types.StatusSettled,
	}
	// Equal statuses on both chains show that no key can pay more than before.
	for chainFixture, chainState := range map[*chaintest.Fixture]*chain.State{fixture: state, successor: successorState} {
		result := chaintest.CommitBatches(chainState,
			chainFixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 2, "above"), chaintest.NewTransfer(0, 1, 1, "within")),
			chainFixture.SignTransfers(1, 0, chaintest.NewTransfer(1, 2, 1, "to-suspended"), chaintest.NewTransfer(1, 3, 1, "to-removed")),
			chainFixture.SignTransfers(3, 0, chaintest.NewTransfer(3, 1, 1, "payout")),
			chainFixture.SignTransfers(2, 0, chaintest.NewTransfer(2, 1, 1, "from-suspended")),
			chainFixture.SignTransfers(1, 0, chaintest.NewTransfer(1, 0, 2, "without-threshold")))
		var statuses []types.Status
		for _, outcome := range result.Results.GetOutcomes() {
			statuses = append(statuses, outcome.Status)
		}
		if !slices.Equal(statuses, expected) {
			t.Errorf("the statuses on chain %q are %v, expected %v", chainFixture.Genesis.Name, statuses, expected)
		}
	}
}

func TestSuccessorKeepsADailyThresholdWithItsSum(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state := fixture.NewState()
	chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "a", &action.SetDailyThreshold{Amount: 2, Asset: chaintest.USD}),
		fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "first")))
	successor := foundSuccessor(t, state, SuccessorOptions{Founders: []string{"firm00", "firm01"}})
	results := chaintest.CommitBatches(successor.NewState(), successor.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "second"), chaintest.NewTransfer(0, 1, 1, "third"))).Results
	if second, third := results.GetOutcome(0).Status, results.GetOutcome(1).Status; second != types.StatusSettled || third != types.StatusApprovalRequired {
		t.Errorf("the statuses are %s and %s, expected settled and approval_required", second, third)
	}
}

func TestSuccessorFreezesTheBondsOfCulpritsAndOfFirmsThatAreNoFounders(t *testing.T) {
	state := chaintest.NewFixture(chaintest.Options{}).NewState()
	chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), nil, chaintest.NewEquivocation(state.GetView(), 1)))
	successor := foundSuccessor(t, state, SuccessorOptions{Founders: []string{"firm00", "firm01", "firm02"}, CulpritFirms: []string{"firm02"}})
	for index, firm := range successor.NewState().CaptureSnapshot().GetDirectory().Firms {
		if expected := index != 0; firm.IsBondFrozen != expected {
			t.Errorf("IsBondFrozen of %s is %t, expected %t", firm.Name, firm.IsBondFrozen, expected)
		}
	}
}

func TestSuccessorIsFoundedThoughFirmsAndAnAuditorShareAKey(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state, founderKey := fixture.NewState(), types.FirmKey{PublicKey: chaintest.GetKey(1).GetPublicKey(), Roles: types.RoleAdmin}
	auditor := fixture.NewProposal("auditor", []types.FirmID{0, 1, 2, 3}, &action.SetAuditor{PublicKey: founderKey.PublicKey, IsGranted: true})
	chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "a", &action.SetKeys{Keys: []types.FirmKey{founderKey}}),
		fixture.SignAction(chaintest.GetSigners(0)[0], 0, "b", auditor))
	genesis := foundSuccessor(t, state, SuccessorOptions{Founders: []string{"firm01"}}).Genesis
	_, err := Confirm(genesis, "", chaintest.GetKey(1))
	expectError(t, err, "select one with --firm")
	if confirmation := chaintest.Must(Confirm(genesis, "firm01", chaintest.GetKey(1))); confirmation.Firm != "firm01" {
		t.Errorf("the confirmation is that of %s", confirmation.Firm)
	}
}

func TestExportOfAnEarlierReleaseIsRefused(t *testing.T) {
	charter, _ := exportState(t, chaintest.NewFixture(chaintest.Options{}).NewState(), SuccessorOptions{Founders: []string{"firm00"}})
	for index := range charter.Predecessor.Firms {
		charter.Predecessor.Firms[index].Inherited = nil
	}
	_, err := Assemble(charter, newRegistrations(charter, nil), modelscheme.Scheme{})
	expectError(t, err, "run founding export again")
}
