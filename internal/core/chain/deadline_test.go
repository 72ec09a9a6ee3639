package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRowExpiresOnceACommittedBlockHasReachedItsDeadline(t *testing.T) {
	c := newConsortium(t)
	conditions := types.Conditions{Deadline: c.getParentTime() + 2000}
	c.expectOutcomes("a=settled", c.signRows(conditions, newRow(0, 1, 1, "a")))
	c.expectOutcomes("")
	c.expectOutcomes("a=duplicate_reference b=expired c=expired d=expired",
		c.signRows(conditions, newRow(0, 1, 1, "a"), newRow(0, 1, 1, "b")), c.signGroup(conditions, newRow(0, 1, 1, "c"), newRow(1, 0, 1, "d")))
	c.expectOutcomes("b=duplicate_reference", c.signRows(types.Conditions{}, newRow(0, 1, 1, "b")))
	c.expectBalance(1, 1001)
}

func TestProposerDefersABatchWhoseDeadlineIsWithinTheHorizon(t *testing.T) {
	c := newConsortium(t)
	start := c.getParentTime()
	for _, testCase := range []struct {
		deadline, blockTime types.Time
		isDeferred          bool
	}{
		{0, 1000, false}, {1000, 1000, true}, {1001, 1000, false}, {2001, 2000, false}, {18_000, 10_000, true}, {18_001, 10_000, false},
	} {
		batch := c.signRows(types.Conditions{Deadline: start + testCase.deadline}, newRow(0, 1, 1, "a"))
		if isDeferred := c.state.IsDeferred(batch, start+testCase.blockTime); isDeferred != testCase.isDeferred {
			t.Errorf("%+v: deferred is %t", testCase, isDeferred)
		}
	}
	slices := c.newBlockAt(0, c.signRows(types.Conditions{Deadline: start + 1100}, newRow(0, 1, 1, "a"))).Slices
	requireEqual(t, "time of a punctual block", c.state.ChooseBlockTime(slices, start+1000), start+1000)
	requireEqual(t, "time of a delayed block", c.state.ChooseBlockTime(slices, start+1200), start+1099)
	requireEqual(t, "time by a slow clock", c.state.ChooseBlockTime(slices, start-5), start+1)
}

func TestOpenDeadlineCoversEverythingThatABackdatedBlockCanSettle(t *testing.T) {
	c := newConsortium(t)
	start := c.getParentTime()
	post := newExchange(start + 30_000)
	c.expectOutcomes("a=waiting trade=pending",
		c.signRows(types.Conditions{Deadline: start + 60_000, WaitsForFunds: true}, newRow(0, 1, 1500, "a")), c.signAs(getSigner(0), "trade", post))
	for name, testCase := range map[string]struct {
		batch               *types.Batch
		blockTime, expected types.Time
	}{
		"row":                            {c.signRows(types.Conditions{Deadline: start + 5000}, newRow(0, 1, 1, "b")), 1001, 5000},
		"approval":                       {c.signStep(1, &action.ApproveGroup{Group: post.GetID(0, "trade")}), 40_000, 30_000},
		"matching post":                  {c.signAs(getSigner(1), "trade", newExchange(types.MaxExactInteger)), 40_000, 30_000},
		"credit for a waiting row":       {c.signPayment(1, 0, 500), 20_000, 60_000},
		"expired row beside that credit": {c.signRows(types.Conditions{Deadline: start}, newRow(1, 0, 1, "c")), 20_000, 60_000},
	} {
		requireEqual(t, name, c.state.FindOpenDeadline(c.newBlockAt(start+testCase.blockTime, testCase.batch))-start, testCase.expected)
	}
	requireEqual(t, "open deadline after all", c.state.FindOpenDeadline(c.newBlockAt(start+60_000)), 0)
}

func TestFirstBlockAfterAStallReleasesNoRowNearOrPastItsDeadline(t *testing.T) {
	c := newConsortium(t)
	waitUntil := func(offset types.Time) types.Conditions {
		return types.Conditions{Deadline: c.Genesis.Time + offset, WaitsForFunds: true}
	}
	c.expectOutcomes("past=waiting near=waiting far=waiting", c.signRows(waitUntil(60_000), newRow(0, 3, 1001, "past")),
		c.signRows(waitUntil(70_000), newRow(1, 3, 1001, "near")), c.signRows(waitUntil(200_000), newRow(2, 3, 1001, "far")))
	c.expectOutcomesAt(c.Genesis.Time+60_000, "pay=settled pay=settled pay=settled | past=expired far=settled",
		c.signPayment(3, 0, 1), c.signPayment(3, 1, 1), c.signPayment(3, 2, 1))
	c.expectOutcomes("| near=settled")
}

func TestOneExecutionFinishesBlocksWithDifferentTimes(t *testing.T) {
	c := newConsortium(t)
	deadline := c.getParentTime() + 2500
	c.expectOutcomes("a=waiting", c.signRows(types.Conditions{Deadline: deadline, WaitsForFunds: true}, newRow(0, 1, 1001, "a")))
	execution, credit := c.state.BeginBlock(), c.signPayment(1, 0, 1)
	early, late := c.newBlockAt(deadline-1, credit), c.newBlockAt(deadline, credit)
	requireNoError(t, execution.AddSlice(early.Slices[0]))
	earlyResult := chaintest.Must(execution.Finish(early))
	requireEqual(t, "late outcomes", formatOutcomes(chaintest.Must(execution.Finish(late)).Results), "pay=settled | a=expired")
	expected := chaintest.CommitBlock(restoreSnapshot(t, c.Fixture, c.state), early)
	c.state.Commit(earlyResult)
	requireEqual(t, "early outcomes", formatOutcomes(earlyResult.Results), "pay=settled | a=settled")
	requireEqual(t, "context", restoreSnapshot(t, c.Fixture, c.state).GetView().Context, expected.NextView.Context)
}

func TestProtocol1KnowsNoConditionsAndNoNewActions(t *testing.T) {
	c := newConsortium(t)
	c.Genesis.Version = 1
	c.ChainID, c.state = c.Genesis.GetChainID(), c.NewState()
	_, err := c.state.ExecuteBlock(c.newBlockAt(c.getParentTime()+1, c.signRows(unlimitedWait, newRow(0, 1, 1, "a"))))
	requireError(t, err, chain.ErrInvalidBlock)
	c.expectOutcomes("step=applied a=invalid_action b=unauthorized",
		c.signStep(0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleSubmit)}}),
		c.signAs(getSigner(0), "a", newExchange(types.MaxExactInteger)), c.signAs(chaintest.Signer{KeyNumber: 50}, "b", newExchange(types.MaxExactInteger)))
}
