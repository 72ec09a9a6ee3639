package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newTradeLegs returns legs in which firm 0 pays price in USD, and firm 1 delivers 9 EUR.
func newTradeLegs(price types.Amount) []action.GroupRow {
	return []action.GroupRow{newLeg(getUSD(0), getUSD(1), price), newLeg(getEUR(1), getEUR(0), 9)}
}

// newSide returns the side of firm 0 or 1. Each lists its own debit first.
func newSide(firm types.FirmID, tradeID string, price types.Amount) *action.PostInstruction {
	side := &action.PostInstruction{Rows: newTradeLegs(price), Deadline: farDeadline, TradeID: tradeID, Counterparty: 1 - firm}
	if firm == 1 {
		slices.Reverse(side.Rows)
	}
	return side
}

func (c *settlementChain) signApproval(firm types.FirmID, reference string, target *ledger.InstructionReport) *types.Batch {
	return c.signAs(firm, reference, &action.ApproveGroup{Group: target.GetID()})
}

func TestEqualSidesSettleOnceAndUseUpTheTradeID(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		c.expectOutcomes("buy:pending trade/1/T-1:pending", c.signAs(0, "buy", newSide(0, "T-1", 10)))
		c.expectOutcomes("blind:not_permitted", c.signApproval(1, "blind", c.getReport(0, "buy")))
		c.expectOutcomes("sell:pending trade/0/t-1:pending | buy:settled buy:settled trade/1/T-1:settled sell:settled trade/0/t-1:settled", c.signAs(1, "sell", newSide(1, "t-1", 10)))
		c.expectOutcomes("buy-2:duplicate_reference sell-2:duplicate_reference", c.signAs(0, "buy-2", newSide(0, "T-1", 11)), c.signAs(1, "sell-2", newSide(1, "T - 1", 11)))
		c.expectBalance(getUSD(0), 90)
		queries := action.AppendRowQueries(nil, &c.signAs(1, "sell-3", newSide(1, "T-1", 10)).BatchBody, 0)
		position, _ := c.state.FindReference(1, queries[len(queries)-1])
		requireEqual(t, "use that an attester finds", position, types.Position{Height: 3, Index: 1})
	})
}

func TestInvalidSideDoesNotUseItsTradeID(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		wrongParty, unfunded := newSide(0, "T", 10), newSide(0, "T", 101)
		wrongParty.Counterparty, unfunded.Reserves = 2, true
		c.expectOutcomes("a:payee_mismatch b:insufficient_funds TRADE/1/U:invalid_action c:pending trade/1/T:pending",
			c.signAs(0, "a", wrongParty), c.signAs(0, "b", unfunded), c.signAs(0, "TRADE/1/U", newSide(0, "U", 10)), c.signAs(0, "c", newSide(0, "T", 10)))
	})
}

func TestTradeWithoutADebitOfTheCounterpartyStillNeedsItsMatch(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		delivery, receipt := newSide(0, "T", 10), newSide(1, "T", 10)
		delivery.Rows, receipt.Rows, receipt.Deadline = delivery.Rows[:1], delivery.Rows[:1], c.getTime()+4000
		c.expectOutcomes("a:pending trade/1/T:pending drain:settled", c.signAs(0, "a", delivery), c.signRows(newPlainRow(0, 2, 95, "drain")))
		c.expectOutcomes("b:pending trade/0/T:pending", c.signAs(1, "b", receipt))
		requireEqual(t, "stage", c.getReport(1, "b").Stage, ledger.StageQueued)
		requireEqual(t, "outcomes at the earlier deadline", describeOutcomes(c.commitAfter(2000)), "| a:expired trade/1/T:expired b:expired trade/0/T:expired")
	})
}

func TestAffirmationEndsTheOwnSideAndCarriesOnlyItsReservation(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		c.commit(c.signAs(0, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove)}}), c.signAs(0, "limit", newDailyThreshold(5)))
		signSecondApproval := func(target *ledger.InstructionReport) *types.Batch {
			return c.signAction(chaintest.Signer{KeyNumber: 50}, &action.ApproveGroup{Group: target.GetID()})
		}
		own, other := newSide(0, "T", 60), newSide(1, "T", 80)
		own.Reserves = true
		c.commit(c.signAs(0, "buy", own), c.signAs(1, "sell", other), c.signAs(0, "hold", &action.PostInstruction{Rows: newTradeLegs(21), Deadline: farDeadline, Reserves: true}))
		alleged := c.getReport(1, "sell")
		requireEqual(t, "explanation", fmt.Sprint(alleged.Stage, " ", alleged.OtherSide.Reference, " ", alleged.DifferingField), "unmatched buy amount")
		c.expectOutcomes("r1:approved short:insufficient_funds", signSecondApproval(c.getReport(0, "buy")), c.signApproval(0, "short", alleged))
		c.expectReserved(getUSD(0), 81)
		c.commit(c.signAs(0, "release", &action.CancelInstruction{Reference: "hold"}))
		// Both affirm at once.
		c.expectOutcomes("affirm:approved buy:superseded buy:superseded late:not_permitted", c.signApproval(0, "affirm", alleged), c.signApproval(1, "late", c.getReport(0, "buy")))
		c.expectReserved(getUSD(0), 80)
		result := c.expectOutcomes("r2:approved | sell:settled sell:settled trade/0/T:settled trade/1/T:settled", signSecondApproval(alleged))
		requireEqual(t, "hash of the affirmed terms", result.Results.GetOutcome(4).Action.Hash, crypto.HashBytes(chaintest.Must(action.Encode(other))))
		c.expectBalance(getUSD(0), 20)
	})
}

func TestSecondKeyApprovesAMatchedTradeByTheIDOfItsOwnSide(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c, side := newFundedChain(t, protocol, 100), newSide(0, "T", 10)
		c.commit(c.signAs(0, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove)}}), c.signAs(0, "limit", newDailyThreshold(5)))
		c.expectOutcomes("sell:pending trade/0/T:pending buy:pending trade/1/T:pending", c.signAs(1, "sell", newSide(1, "T", 10)), c.signAs(0, "buy", side))
		c.commit(c.signAction(chaintest.Signer{KeyNumber: 50}, &action.ApproveGroup{Group: side.GetID(0, "buy")}))
		c.expectBalance(getUSD(0), 90)
	})
}

func TestDifferingFieldOfTwoSides(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		for expected, rows := range map[string][]action.GroupRow{
			"leg_count":     newTradeLegs(10)[:1],
			"asset":         {newLeg(getUSD(0)+2, getUSD(1)+2, 10), newLeg(getEUR(1), getEUR(0), 9)},
			"debit_account": {newLeg(getUSD(1), getUSD(0), 10), newLeg(getEUR(1), getEUR(0), 9)},
			"amount":        {newLeg(getEUR(1), getEUR(0), 8), newLeg(getUSD(0), getUSD(1), 10)},
		} {
			c, other := newFundedChain(t, protocol, 100), newSide(1, "T", 10)
			other.Rows = rows
			c.commit(c.signAs(0, "a", newSide(0, "T", 10)), c.signAs(1, "b", other))
			requireEqual(t, "field", c.getReport(0, "a").DifferingField+" "+c.getReport(1, "b").DifferingField, expected+" "+expected)
		}
	})
}

func TestMirroredPostsDoNotSettleTwice(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		newPosts := func(firm types.FirmID) []action.Action {
			side := newSide(firm, "T", 10)
			return []action.Action{&action.PostGroup{Rows: side.Rows, Deadline: farDeadline + types.Time(firm)}, &action.PostInstruction{Rows: side.Rows, Deadline: farDeadline}, side}
		}
		for firstIndex, first := range newPosts(0) {
			for secondIndex, second := range newPosts(1) {
				c := newFundedChain(t, protocol, 100)
				c.commit(c.signAs(0, "T-1", first))
				result := c.commit(c.signAs(1, "T-1", second))
				if firstIndex < 2 || secondIndex < 2 {
					requireEqual(t, "outcome of the mirrored post", describeOutcomes(result), "T-1:already_exists")
				}
				c.commit(c.signApproval(1, "approve", c.getReport(0, "T-1")), c.signAs(1, "match", newSide(1, "T", 10)))
				c.expectBalance(getUSD(0), 90)
			}
		}
	})
}

func TestTwoFilesOfTradesSettleOnce(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		tradeCount := 10_000
		if testing.Short() {
			tradeCount = 1000
		}
		c := newFundedChain(t, protocol, 1_000_000)
		c.isUnchecked = true
		// commitAll returns the statuses of the actions, and the number of settled legs.
		commitAll := func(batches []*types.Batch) string {
			actionCounts, legCounts := map[types.Status]int{}, map[types.Status]int{}
			for result := c.commit(batches...); result.Results.GetOutcomeCount() > 0; result = c.commit() {
				countStatuses(actionCounts, result, types.ActionOutcome)
				countStatuses(legCounts, result, types.TransferOutcome)
			}
			return fmt.Sprint(actionCounts, legCounts[types.StatusSettled])
		}
		signFile := func(firm types.FirmID) (batches []*types.Batch) {
			for index := range tradeCount {
				price := types.Amount(10)
				if firm == 1 && index%100 == 0 {
					price++
				}
				batches = append(batches, c.signAction(getSigner(firm), newSide(firm, fmt.Sprint("T-", index), price)))
			}
			return batches
		}
		differingCount := tradeCount / 100
		requireEqual(t, "first file", commitAll(signFile(0)), fmt.Sprintf("map[pending:%d] 0", tradeCount))
		requireEqual(t, "second file", commitAll(signFile(1)), fmt.Sprintf("map[pending:%d] %d", tradeCount, 2*(tradeCount-differingCount)))
		var affirmations []*types.Batch
		for _, alleged := range c.listReports(ledger.InstructionQuery{Party: new(types.FirmID(0)), Limit: 30, IsSelected: func(side *ledger.Instruction) bool { return side.IsAllegedAgainst(0) }}) {
			requireEqual(t, "differing field", alleged.DifferingField, "amount")
			affirmations = append(affirmations, c.signApproval(0, c.newReference(), alleged))
		}
		requireEqual(t, "affirmations", commitAll(affirmations), fmt.Sprintf("map[approved:%d] %d", differingCount, 2*differingCount))
		for firm := range types.FirmID(2) {
			requireEqual(t, "file with new references", commitAll(signFile(firm)), fmt.Sprintf("map[duplicate_reference:%d] 0", tradeCount))
		}
		c.expectBalance(getUSD(0), types.Amount(1_000_000-10*tradeCount-differingCount))
	})
}

func TestBacklogOfTheFirstSideDoesNotHoldTheReservationOfTheSecond(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 9)
		c.isUnchecked = true
		fields, first, second := types.OptionalFields{CanWait: true, Deadline: c.getTime() + 4000}, newSide(0, "T", 10), newSide(1, "T", 10)
		second.Reserves, second.Deadline = true, fields.Deadline+1
		c.commit(append(c.signManyRows(9000, func(reference string) types.Transfer { return newRow(getUSD(0), getUSD(2), 99, reference, fields) }), c.signAs(0, "a", first), c.signAs(1, "b", second))...)
		c.expectReserved(getEUR(1), 9)
		c.commitAfter(3001)
		c.expectReserved(getEUR(1), 0)
	})
}
