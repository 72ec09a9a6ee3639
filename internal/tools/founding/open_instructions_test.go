package founding

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const unfundedAmount = types.MaxAmount / 2

func newWaitingRow(debit types.AccountID, amount types.Amount, reference string, deadline types.Time) types.Transfer {
	row := chaintest.NewTransfer(debit, 1, amount, reference)
	row.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CanWait: true, Deadline: deadline}))
	return row
}

// listInstructionBatches opens instructions of firm 0 at height 1, with one of each end. Firm 1 is the first side of each trade.
func listInstructionBatches(generator *historygen.Generator) (batches []*types.Batch) {
	soon, later := generator.Genesis.Time+9000, generator.Genesis.Time+3_600_000
	addAction := func(firm types.FirmID, reference string, value action.Action) {
		batches = append(batches, generator.SignAction(chaintest.GetSigners(firm)[0], generator.GetHeight(), reference, value))
	}
	addSide := func(firm types.FirmID, tradeID string, amount types.Amount) *action.PostInstruction {
		rows := []action.GroupRow{{Debit: 0, Credit: 1, Amount: amount, Asset: chaintest.USD}}
		side := &action.PostInstruction{Rows: rows, Deadline: later, TradeID: tradeID, Counterparty: 1 - firm}
		addAction(firm, "side-"+tradeID, side)
		return side
	}
	if generator.GetHeight() > 0 {
		return nil
	}
	account, _ := generator.State.GetAccount(4)
	batches = append(batches, generator.SignBody(types.BatchBody{Kind: types.TransferBatch, CheckedHash: generator.ChainID, Transfers: []types.Transfer{
		newWaitingRow(0, unfundedAmount, "open-row", later), newWaitingRow(0, unfundedAmount, "expired-row", soon),
		newWaitingRow(4, account.Balance+1, "settled-row", later), chaintest.NewTransfer(0, 4, 1, "funding"),
	}}, chaintest.GetSigners(0)...))
	for _, trade := range []struct {
		id                        string
		firstAmount, secondAmount types.Amount
	}{{"settled", 7, 7}, {"open", unfundedAmount, unfundedAmount}, {"affirmed", 8, 9}, {"affirmed-open", unfundedAmount - 1, 10}} {
		first := addSide(1, trade.id, trade.firstAmount)
		if addSide(0, trade.id, trade.secondAmount); trade.firstAmount != trade.secondAmount {
			addAction(0, "affirm-"+trade.id, &action.ApproveGroup{Group: first.GetID(1, "side-"+trade.id)})
		}
	}
	addAction(0, "cycle", &action.PostCycle{Deadline: later, Positions: []action.Position{
		{Account: 0, Amount: 3, Asset: chaintest.USD, IsDebit: true}, {Account: 2, Amount: 3, Asset: chaintest.USD},
	}})
	return batches
}

func TestExportHasTheEndOfEachInstructionAndOmitsTheOpenOnes(t *testing.T) {
	node := openGeneratedNode(t, 5, listInstructionBatches) // The archiver verifies the blocks by execution, and prunes them.
	file := exportReferences(t, node)
	for reference, expected := range map[string]types.Status{
		"open-row": 0, "expired-row": types.StatusExpired, "settled-row": types.StatusSettled, "cycle": types.StatusSettled,
		"side-settled": types.StatusSettled, "trade/1/settled": types.StatusSettled, "side-open": 0, "trade/1/open": 0,
		"side-affirmed": types.StatusSuperseded, "trade/1/affirmed": types.StatusSettled,
		"side-affirmed-open": types.StatusSuperseded, "trade/1/affirmed-open": 0,
	} {
		if use, _ := file.Find(reference); use.Status != expected {
			t.Errorf("%q has the use %+v, expected the status %d", reference, use, expected)
		}
	}
	for lookalike, expectedError := range map[types.Transfer]string{
		chaintest.NewTransfer(0, 1, unfundedAmount, "OPEN-ROW"):    "<nil>",
		chaintest.NewTransfer(0, 1, unfundedAmount, "SIDE-OPEN"):   "<nil>",
		chaintest.NewTransfer(0, 1, unfundedAmount, "EXPIRED-ROW"): "status expired",
		chaintest.NewTransfer(0, 1, 7, "SIDE-SETTLED"):             "status settled",
		{Reference: "trade/1/SETTLED"}:                             "status settled",
		{Reference: "SETTLED-ROW"}:                                 "<nil>",
	} {
		if text := fmt.Sprint(file.CheckUnused(lookalike.GetReferenceQuery())); !strings.Contains(text, expectedError) {
			t.Errorf("the check of %q returns %s, expected %s", lookalike.Reference, text, expectedError)
		}
	}

	snapshot := chaintest.Must(node.LoadSnapshot(t.Context(), 0, nil))
	lines := strings.Split(string(EncodeOpenInstructions(snapshot)), "\n")
	if len(lines) != 4 || !strings.Contains(lines[0], `"reference":"open-row"`) ||
		!strings.Contains(lines[1], `"trade_id":"open","counterparty":"firm00","counterparty_reference":"side-open"`) {
		t.Errorf("the open instructions are %q", lines)
	}
	_, notes, err := ExportSuccessor(snapshot, SuccessorOptions{Name: "second", Founders: []string{"firm00"}}, io.Discard)
	if err != nil || !strings.Contains(fmt.Sprint(notes), "2 open instructions of firm firm01") || !strings.Contains(fmt.Sprint(notes), "3 open instructions of firm firm00") {
		t.Errorf("the notes are %q, with error %v", notes, err)
	}
}

func TestArchiveWithInstructionsVerifies(t *testing.T) {
	node := openGeneratedNode(t, 5, listInstructionBatches)
	source := archive.Source{Bucket: chaintest.Must(archive.OpenBucket(node.settings.Archive)), Genesis: node.genesis, Scheme: node.scheme}
	// Two rows, two trades, two superseded sides and a cycle have ended.
	if report, err := archive.Verify(t.Context(), source, archive.VerifyOptions{}); err != nil || report.InstructionCount != 7 {
		t.Errorf("the report is %+v, with error %v, expected 7 ended instructions", report, err)
	}
}

func TestSuccessorKeepsPayeesAndDropsReservationsAndMandates(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state, signer := fixture.NewState(), chaintest.GetSigners(1)[0]
	rows := []action.GroupRow{{Debit: 1, Credit: 0, Amount: 5, Asset: chaintest.USD}}
	chaintest.CommitBatches(state, fixture.SignAction(signer, 0, "a", fixture.NewProposal("BIC", nil, &action.SetBIC{Firm: "firm01", BIC: "AAAAGB2LXXX"})),
		fixture.SignAction(signer, 0, "b", &action.SetDefaultAccount{Account: 5}),
		fixture.SignAction(signer, 0, "c", &action.GrantMandate{Account: 1, DailyCap: 1, Expiry: types.MaxExactInteger}),
		fixture.SignAction(signer, 0, "d", &action.PostInstruction{Rows: rows, Deadline: types.MaxExactInteger, Reserves: true, TradeID: "T-1"}))
	options := SuccessorOptions{Name: "second", Founders: []string{"firm00"}}
	if _, notes, _ := ExportSuccessor(state.CaptureSnapshot(), options, io.Discard); !strings.Contains(fmt.Sprint(notes), "mandate for account 1 again") {
		t.Errorf("the notes are %q", notes)
	}
	successor := foundSuccessor(t, state, options).NewState()
	firm, _ := successor.FindFirm("firm01")
	before, _ := state.GetAccount(1)
	after, _ := successor.GetAccount(1)
	if firm.BIC != "AAAAGB2LXXX" || fmt.Sprint(firm.DefaultAccounts) != "[{5 USD/2}]" || len(firm.Mandates) > 0 {
		t.Errorf("the successor has the firm %+v", firm)
	}
	if before.Reserved != 5 || after.GetAvailable() != before.Balance {
		t.Errorf("the account is %+v before and %+v after", before, after)
	}
}

func TestOpenInstructionsIncludeAGroupFromBeforeProtocol4(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3})
	state := fixture.NewState()
	post := &action.PostGroup{Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 7, Asset: chaintest.USD}}, Deadline: fixture.Genesis.Time + 3_600_000}
	chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "old-group", post))
	if list := string(EncodeOpenInstructions(state.CaptureSnapshot())); !strings.Contains(list, `"reference":"old-group"`) || !strings.Contains(list, `"amount":"7"`) {
		t.Errorf("the open instructions are %q, expected the group with its row", list)
	}
}
