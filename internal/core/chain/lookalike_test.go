package chain_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signPayments signs a batch of firm 0 that pays amount from account 0 to account 1 under each of references.
func (c *consortium) signPayments(kind types.BatchKind, amount types.Amount, references ...string) *types.Batch {
	body := types.BatchBody{Kind: kind, CheckedHeight: c.state.GetView().GetHeight() - 1}
	for _, reference := range references {
		if body.Transfers = append(body.Transfers, chaintest.NewTransfer(0, 1, amount, reference)); kind == types.GroupBatch {
			body.RowSigners = append(body.RowSigners, 0)
		}
	}
	return c.SignBody(body, getSigner(0))
}

func (c *consortium) expectStatuses(expected string, batches ...*types.Batch) *chain.Result {
	c.t.Helper()
	result := c.commitAndReplay(batches...)
	var statuses []string
	for _, outcome := range result.Results.GetOutcomes() {
		statuses = append(statuses, outcome.Status.String())
	}
	requireEqual(c.t, "statuses", strings.Join(statuses, " "), expected)
	return result
}

func TestLookalikeNeverPaysTheSameAccountsAndAmountTwice(t *testing.T) {
	const transfers, group = types.TransferBatch, types.GroupBatch
	for first, second := range map[string]string{
		"PAD-1   ": "PAD-1", "Mu\u0308ller-1": "M\u00fcller-1", "INV-7": "INV-7\u200b", "inv-8": "INV-8", "000123": "123",
		strings.Repeat("a", 64): strings.Repeat("A", 64), "Łódź": "Lodz", "Soren": "Søren", "lø-1": "ło-1", "O´Brien": "O`Brien", "D´Arcy": "DArcy",
	} {
		t.Run(first, func(t *testing.T) {
			c := newConsortium(t)
			c.expectStatuses("group_refused duplicate_reference", c.signPayments(group, 1, first, second))
			c.expectStatuses("settled duplicate_reference duplicate_reference", c.signPayments(transfers, 1, first, second), c.signPayments(transfers, 1, second))
			c.state = restoreSnapshot(t, c.Fixture, c.state)
			c.expectStatuses("duplicate_reference group_refused duplicate_reference", c.signPayments(transfers, 1, second), c.signPayments(group, 1, "other", second))
			query := c.signPayments(transfers, 1, second).GetRowQuery(0)
			position, _ := c.state.FindReference(0, query)
			requireEqual(t, "position of the lookalike", position, types.Position{Height: 2})
			_, isFound := c.state.FindReference(0, types.ReferenceQuery{Reference: second})
			requireEqual(t, "a query without terms finds the lookalike", isFound, false)

			c.expectStatuses("duplicate_reference settled", c.signPayments(transfers, 2, first, second))
			position, _ = c.state.FindReference(0, query)
			requireEqual(t, "position of the identical reference", position, types.Position{Height: 4, Index: 1})
			c.expectBalance(0, chaintest.OpeningBalance-3)
		})
	}
}

func TestActionWithALookalikeReferenceIsADuplicate(t *testing.T) {
	c := newConsortium(t)
	signAction := func(reference string) *types.Batch {
		return c.SignAction(getSigner(0), 0, reference, c.NewProposal(reference, nil, &action.ScheduleStop{Height: 100, Upgrade: "next"}))
	}
	c.expectStatuses("settled duplicate_reference settled", signAction("DVP-1"), signAction("dvp-1 "), c.signPayments(types.TransferBatch, 1, "Dvp-1"))
}

func TestLookalikeLimitIgnoresAbandonedExecutions(t *testing.T) {
	c := newConsortium(t)
	body := types.BatchBody{Kind: types.TransferBatch}
	for number := range 65 {
		reference := fmt.Sprint(strings.Repeat(" ", number/8), "a", strings.Repeat(" ", number%8))
		body.Transfers = append(body.Transfers, chaintest.NewTransfer(0, 1<<40+types.AccountID(number), 1, reference))
	}
	batch := c.SignBody(body, getSigner(0))
	chaintest.Must(c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), []*types.Batch{batch})))
	c.expectStatuses(strings.Repeat("unknown_account ", 64)+"duplicate_reference", batch)
}

func TestReferencesOfProtocol1StayInTheWindowAfterTheUpgrade(t *testing.T) {
	const transfers = types.TransferBatch
	c := newConsortium(t)
	c.Genesis.Version = uint8(types.Protocol1)
	c.ChainID, c.state = c.Genesis.GetChainID(), c.NewState()
	proposal := c.NewProposal("upgrade", nil, &action.ScheduleStop{Height: 4, Upgrade: types.Protocol2Upgrade})
	results := []*chain.Result{
		c.expectStatuses("settled", c.signAction(getSigner(0), proposal)),
		c.expectStatuses(""),
		c.expectStatuses("settled settled", c.signPayments(transfers, 1, "A", "a")),
		c.expectStatuses("duplicate_reference settled duplicate_reference", c.signPayments(transfers, 1, "a", "B", "b")),
	}
	replayed := c.NewState()
	replay := replayed.BeginReplay(4)
	for _, result := range results {
		requireNoError(t, replayResult(replay, result))
	}
	requireNoError(t, replay.Finish())
	for _, c.state = range []*chain.State{restoreSnapshot(t, c.Fixture, c.state), replayed} {
		position, _ := c.state.FindReference(0, types.ReferenceQuery{Reference: "a"})
		requireEqual(t, "position of a reference of Protocol1", position, types.Position{Height: 3, Index: 1})
		c.expectStatuses("duplicate_reference duplicate_reference", c.signPayments(transfers, 2, "A", "B"))
	}
}
