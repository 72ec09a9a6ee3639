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

var (
	newRow = chaintest.NewTransfer
	// unlimitedWait waits for funds until the highest deadline.
	unlimitedWait = types.Conditions{Deadline: types.MaxExactInteger, WaitsForFunds: true}
)

func (c *consortium) getParentTime() types.Time { return c.state.GetView().Context.ParentTime }

// signBody signs rows as a batch of kind. Each firm signs with its first key, unless signers has another.
func (c *consortium) signBody(kind types.BatchKind, conditions types.Conditions, rows []types.Transfer, signers ...chaintest.Signer) *types.Batch {
	body := types.BatchBody{Kind: kind, CheckedHeight: c.state.GetView().GetHeight() - 1, Conditions: conditions, Transfers: rows}
	for _, row := range rows {
		account, _ := c.state.GetAccount(row.Debit)
		index := slices.IndexFunc(signers, func(signer chaintest.Signer) bool { return signer.Firm == account.Firm })
		if index < 0 {
			index, signers = len(signers), append(signers, getSigner(account.Firm))
		}
		if kind == types.GroupBatch {
			body.RowSigners = append(body.RowSigners, uint8(index))
		}
	}
	return c.SignBody(body, signers...)
}

func (c *consortium) signRows(conditions types.Conditions, rows ...types.Transfer) *types.Batch {
	return c.signBody(types.TransferBatch, conditions, rows)
}

func (c *consortium) signGroup(conditions types.Conditions, rows ...types.Transfer) *types.Batch {
	return c.signBody(types.GroupBatch, conditions, rows)
}

// signPayment returns a batch without conditions, whose reference is "pay".
func (c *consortium) signPayment(debit, credit types.AccountID, amount types.Amount) *types.Batch {
	return c.signRows(types.Conditions{}, newRow(debit, credit, amount, "pay/"+c.newReference()))
}

// signAs returns an action under reference.
func (c *consortium) signAs(signer chaintest.Signer, reference string, value action.Action) *types.Batch {
	return c.SignAction(signer, c.state.GetView().GetHeight()-1, reference, value)
}

// signStep returns an action of firm's first key, whose reference is "step".
func (c *consortium) signStep(firm types.FirmID, value action.Action) *types.Batch {
	return c.signAs(getSigner(firm), "step/"+c.newReference(), value)
}

// formatOutcomes returns "reference=status" for each outcome, with the reference cut at a slash, and "|" before the
// closing outcomes.
func formatOutcomes(results *ledger.Results) string {
	var words []string
	closingFirst, _ := results.GetClosingRange()
	for index, outcome := range results.GetOutcomes() {
		if index == closingFirst {
			words = append(words, "|")
		}
		reference, _, _ := strings.Cut(outcome.GetReference(), "/")
		words = append(words, fmt.Sprint(reference, "=", outcome.GetReportedStatus()))
	}
	return strings.Join(words, " ")
}

// expectOutcomes commits batches in a block that is one second after its parent.
func (c *consortium) expectOutcomes(expected string, batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	return c.expectOutcomesAt(c.getParentTime()+1000, expected, batches...)
}

// expectOutcomesAt commits batches at blockTime. A restored snapshot, a replay and the stored results must agree.
func (c *consortium) expectOutcomesAt(blockTime types.Time, expected string, batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	block := c.newBlockAt(blockTime, batches...)
	restored, replay := restoreSnapshot(c.t, c.Fixture, c.state), restoreSnapshot(c.t, c.Fixture, c.state).BeginReplay(block.GetHeight())
	result := chaintest.CommitBlock(c.state, block)
	requireEqual(c.t, "outcomes", formatOutcomes(result.Results), expected)
	requireEqual(c.t, "context of a restored state", chaintest.CommitBlock(restored, block).NextView.Context, result.NextView.Context)
	requireNoError(c.t, errors.Join(replayResult(replay, result), replay.Finish()))
	requireEqual(c.t, "decoded root", chaintest.Must(ledger.DecodeResults(block, result.Results.Encode())).GetRoot(), result.NextView.Context.ResultsRoot)
	return result
}

func (c *consortium) newBlockAt(blockTime types.Time, batches ...*types.Batch) *types.Block {
	var blockSlices []*types.Slice
	for _, batch := range batches {
		blockSlices = append(blockSlices, types.NewSlice([]*types.Batch{batch}))
	}
	return types.NewBlock(c.state.GetView().Context, blockTime, 0, blockSlices, nil, nil)
}

// expectResolutions compares "index:firm:reference" of each resolution in result.
func expectResolutions(t testing.TB, result *chain.Result, expected string) {
	t.Helper()
	var words []string
	for index, outcome := range result.Results.GetResolutions() {
		words = append(words, fmt.Sprint(index, ":", outcome.Firm, ":", outcome.GetReference()))
	}
	requireEqual(t, "resolutions", strings.Join(words, " "), expected)
}
