package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// buildBlocksWithClosingSteps returns blocks in each of which two rows expire, after an action of each kind of effect or after no batch.
// In the last block, which has no batch, a posted group expires.
func buildBlocksWithClosingSteps(fixture *chaintest.Fixture) (results []*chain.Result) {
	const distantDeadline = types.MaxExactInteger
	newRows := func(amount types.Amount) []action.GroupRow {
		return []action.GroupRow{{Debit: 0, Credit: 1, Amount: amount, Asset: chaintest.USD}, {Debit: 1, Credit: 0, Amount: 1, Asset: chaintest.USD}}
	}
	group := &action.PostGroup{Rows: newRows(1), Deadline: distantDeadline}
	side := &action.PostInstruction{Rows: newRows(2), Deadline: distantDeadline, TradeID: "T", Counterparty: 1}
	steps := []struct {
		firm  types.FirmID
		value action.Action
	}{
		{0, group}, {1, &action.ApproveGroup{Group: group.GetID(0, "action-0")}}, {0, side},
		{1, &action.PostInstruction{Rows: newRows(3), Deadline: distantDeadline, TradeID: "T"}}, {1, &action.ApproveGroup{Group: side.GetID(0, "action-2")}},
		{0, &action.PostInstruction{Rows: newRows(4), Deadline: distantDeadline}}, {0, &action.CancelInstruction{Reference: "action-5"}},
		{0, &action.Mint{Movement: action.Movement{Amount: 1, Asset: chaintest.USD}}}, {1, &action.Mint{Movement: action.Movement{Amount: 1, Asset: chaintest.USD}}},
		{0, &action.PostGroup{Rows: newRows(5)[:1], Deadline: distantDeadline}}, {0, &action.SetDefaultAccount{Account: 0}}, {},
	}
	getDeadline := func(step int) types.Time { return fixture.Genesis.Time + 1000*types.Time(step+3) }
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHash: fixture.ChainID}
	for row := range 2 * len(steps) {
		transfer := chaintest.NewTransfer(2, 3, types.MaxAmount, fmt.Sprint("row-", row))
		transfer.Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CanWait: true, Deadline: getDeadline(row / 2)}))
		body.Transfers = append(body.Transfers, transfer)
	}
	state := fixture.NewState()
	expiring := fixture.SignAction(chaintest.GetSigners(0)[0], 0, "expiring", &action.PostGroup{Rows: newRows(6), Deadline: getDeadline(len(steps))})
	results = append(results, chaintest.CommitBatches(state, expiring, fixture.SignBody(body, chaintest.GetSigners(2)...)), chaintest.CommitBatches(state))
	for index, step := range steps {
		var batches []*types.Batch
		if step.value != nil {
			batches = append(batches, fixture.SignAction(chaintest.GetSigners(step.firm)[0], 0, fmt.Sprint("action-", index), step.value))
		}
		results = append(results, chaintest.CommitBatches(state, batches...))
	}
	return append(results, chaintest.CommitBatches(state))
}

func TestNoOtherDivisionOfResultsHasTheCertifiedRoot(t *testing.T) {
	for _, protocol := range []types.ProtocolVersion{types.Protocol4, types.Protocol5} {
		fixture := chaintest.NewFixture(chaintest.Options{Protocol: protocol})
		for _, result := range buildBlocksWithClosingSteps(fixture)[2:] {
			honest := result.Results.Encode()
			if _, count := result.Results.GetClosingRange(); count < 2 {
				t.Fatalf("the closing step of height %d has %d outcomes, expected at least 2", result.Block.GetHeight(), count)
			}
			for index := len(result.Results.GetBatches()); index <= result.Results.GetOutcomeCount(); index++ {
				served := chaintest.Must(ledger.DecodeResults(result.Block, honest)).EncodeWithClosingIndex(index)
				decoded := chaintest.Must(fixture.NewState().DecodePeerResults(result.Block, served))
				isAccepted := decoded.GetRoot() == result.Results.GetRoot()
				mustBeAccepted := protocol == types.Protocol4 || len(result.Block.Slices) == 0 || bytes.Equal(served, honest)
				if isAccepted != mustBeAccepted || (isAccepted && !bytes.Equal(decoded.Encode(), honest)) {
					t.Errorf("protocol %d, height %d: with the closing step at %d, the root is accepted: %t, expected %t and only with the executed division",
						protocol, result.Block.GetHeight(), index, isAccepted, mustBeAccepted)
				}
			}
		}
	}
}

func TestReplayCorrectsAnExpiredPostThatIsListedAsALegacyGroup(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol4})
	results := buildBlocksWithClosingSteps(fixture)
	replay := fixture.NewState().BeginReplay(types.Height(len(results)))
	var err error
	for index, result := range results {
		encoded := result.Results.Encode()
		if index == len(results)-1 {
			encoded = result.Results.EncodeWithClosingIndex(result.Results.GetOutcomeCount())
		}
		_, applyErr := replay.ApplyBlock(result.Block, encoded, result.NextView.Context)
		err = errors.Join(err, applyErr)
	}
	if err := errors.Join(err, replay.Finish()); err != nil {
		t.Fatal(err)
	}
}

func TestPeerCannotListAnExpiredPostAsALegacyGroupOnAnUpgradedChain(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3})
	state, deadline := fixture.NewState(), fixture.Genesis.Time+20_000
	postGroup := func(amount types.Amount, deadline types.Time) {
		post := &action.PostGroup{Deadline: deadline, Rows: []action.GroupRow{
			{Debit: 0, Credit: 1, Amount: amount, Asset: chaintest.USD}, {Debit: 1, Credit: 0, Amount: 2, Asset: chaintest.USD},
		}}
		chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], state.GetView().GetHeight()-1, fmt.Sprint("post-", amount), post))
	}
	// A legacy group expires one block after its deadline, so the blocks end a post, both kinds, and a legacy group.
	postGroup(1, deadline)
	postGroup(2, deadline+1000)
	fixture.UpgradeToProtocol4(state)
	postGroup(3, deadline)
	postGroup(4, deadline+1000)
	var results []*chain.Result
	var divisions []string
	for state.GetView().Context.ParentTime < deadline+5000 {
		if result := chaintest.CommitBatches(state); result.Results.GetOutcomeCount() > 0 {
			first, count := result.Results.GetClosingRange()
			results, divisions = append(results, result), append(divisions, fmt.Sprint(first, "+", count))
		}
	}
	if actual := fmt.Sprint(divisions); actual != "[0+2 2+2 2+0]" {
		t.Fatalf("the blocks have %s rows of legacy groups and of posts, expected [0+2 2+2 2+0]", actual)
	}
	for _, result := range results {
		honest := result.Results.Encode()
		for index := range result.Results.GetOutcomeCount() + 1 {
			served := chaintest.Must(ledger.DecodeResults(result.Block, honest)).EncodeWithClosingIndex(index)
			if decoded := chaintest.Must(state.DecodePeerResults(result.Block, served)); !bytes.Equal(decoded.Encode(), honest) {
				t.Errorf("height %d: results with the closing step at %d would be stored with another division", result.Block.GetHeight(), index)
			}
		}
	}
}

func TestPeerResultsAreStoredWithTheDerivedSaltKey(t *testing.T) {
	state := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol4}).NewState()
	result := chaintest.CommitBatches(state)
	honest := result.Results.Encode()
	served := bytes.Clone(honest)
	served[len(served)-1] ^= 1
	if decoded := chaintest.Must(state.DecodePeerResults(result.Block, served)); !bytes.Equal(decoded.Encode(), honest) {
		t.Errorf("the results would be stored as %x, expected %x", decoded.Encode(), honest)
	}
}
