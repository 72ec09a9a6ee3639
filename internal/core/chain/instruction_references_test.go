package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signOneLegSide returns the side of firm 0 or 1 of a trade in which firm 1 pays amount to firm 0.
func (c *settlementChain) signOneLegSide(firm types.FirmID, reference, tradeID string, amount types.Amount) *types.Batch {
	rows := []action.GroupRow{newLeg(getUSD(1), getUSD(0), amount)}
	return c.signAs(firm, reference, &action.PostInstruction{Rows: rows, Deadline: farDeadline, TradeID: tradeID, Counterparty: 1 - firm})
}

func TestLookalikeTradeIDNeverSettlesAgain(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		for _, ids := range [][2]string{{"T-1", "T-1"}, {"T-1", "t – 1"}, {"000123", "123"}, {"123", `="123"`}, {"Łódź", "lodz"}} {
			c := newFundedChain(t, protocol, 100)
			c.commit(c.signOneLegSide(0, "a", ids[0], 10), c.signOneLegSide(1, "a", ids[0], 10), c.signOneLegSide(0, "b", ids[1], 10), c.signOneLegSide(1, "b", ids[1], 10))
			c.expectOutcomes("c:duplicate_reference c:duplicate_reference", c.signOneLegSide(0, "c", ids[1], 11), c.signOneLegSide(1, "c", ids[1], 11))
			c.expectBalance(getUSD(1), 90)
		}
	})
}

func TestRefusedSideLeavesItsTradeIDUnusedAndACancelledOneDoesNot(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		wrongParty := &action.PostInstruction{Rows: []action.GroupRow{newLeg(getUSD(2), getUSD(0), 1)}, Deadline: farDeadline, TradeID: "T", Counterparty: 1}
		c.expectOutcomes("a:payee_mismatch TRADE/1/t:invalid_action", c.signAs(0, "a", wrongParty), c.signOneLegSide(0, "TRADE/1/t", "T", 1))
		c.expectOutcomes("b:pending trade/1/U:pending", c.signOneLegSide(0, "b", "U", 1))
		c.expectOutcomes("undo:withdrawn b:withdrawn trade/1/U:withdrawn c:duplicate_reference",
			c.signAs(0, "undo", &action.CancelInstruction{Reference: "trade/1/U"}), c.signOneLegSide(0, "c", "U", 1))
		wrongParty.TradeID = "V"
		c.expectOutcomes("d:payee_mismatch e:pending trade/1/V:pending", c.signAs(0, "d", wrongParty), c.signOneLegSide(0, "e", "V", 1))
	})
}

func TestNoRowPaysALookalikeOfAnOpenOrEndedInstruction(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		newPayment := func(amount types.Amount, reference string, fields types.OptionalFields) types.Transfer {
			return newRow(getUSD(1), getUSD(0), amount, reference, fields)
		}
		post := &action.PostInstruction{Rows: []action.GroupRow{newLeg(getUSD(1), getUSD(0), 300)}, Deadline: farDeadline}
		c.commit(c.signRows(newPayment(200, "row-ø", waitFields)), c.signAs(1, "post-ø", post), c.signOneLegSide(0, "first", "T", 400), c.signOneLegSide(1, "side-ø", "T", 400))
		for range 2 {
			for _, fields := range []types.OptionalFields{{}, waitFields} {
				c.expectOutcomes("row-ø:duplicate_reference ROW-O:duplicate_reference POST-O:duplicate_reference SIDE-O:duplicate_reference", c.signRows(
					newPayment(1, "row-ø", fields), newPayment(200, "ROW-O", fields), newPayment(300, "POST-O", fields), newPayment(400, "SIDE-O", fields)))
			}
			c.commit(c.signAction(getSigner(0), &action.Mint{Movement: moveUSD(getUSD(1), 1000)}))
		}
		c.expectBalance(getUSD(0), 1000)
	})
}

// A holder of the salts of a batch, such as a co-signer, must not be able to guess the leaves of its ends.
func TestEveryLeafOfAnInstructionHasItsOwnSalt(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c, salts := newFundedChain(t, protocol, 100), map[types.Salt]bool{{}: true}
		cycle := &action.PostCycle{Deadline: farDeadline, Positions: []action.Position{
			{Account: getUSD(0), Amount: 100, Asset: chaintest.USD, IsDebit: true}, {Account: getUSD(1), Amount: 99, Asset: chaintest.USD}, {Account: getUSD(2), Amount: 1, Asset: chaintest.USD},
		}}
		results := c.expectOutcomes("row:waiting cycle:pending | cycle:settled cycle:settled cycle:settled row:settled",
			c.signRows(newRow(getUSD(1), getUSD(3), 150, "row", waitFields)), c.signAs(0, "cycle", cycle)).Results
		for index := range results.GetOutcomeCount() {
			salts[results.GetOutcome(index).Salt] = true
		}
		requireEqual(t, "number of distinct salts besides zero", len(salts)-1, results.GetOutcomeCount())
	})
}

func TestGroupThatIsPendingAtTheUpgradeIsNotMirroredAndIsCancelledByItsReference(t *testing.T) {
	c, post := newConsortiumOfProtocol(t, types.Protocol3), newExchange(types.MaxExactInteger)
	c.expectBatch(types.StatusPending, c.SignAction(getSigner(0), 0, "old", post))
	c.UpgradeToProtocol4(c.state)
	c.expectAction(types.StatusAlreadyExists, 1, post)
	c.expectAction(types.StatusAlreadyExists, 1, &action.PostInstruction{Rows: post.Rows, Deadline: post.Deadline, TradeID: "T"})
	result := c.expectAction(types.StatusWithdrawn, 1, &action.CancelInstruction{Reference: "old"})
	entries, _ := result.GetReferenceChanges()
	if own := entries.GetEntries(0); len(own) != 1 || !own[0].IsEnd() || result.Results.GetOutcome(int(own[0].GetIndex())).Transfer.Reference != "old" {
		t.Errorf("the poster has the entries %v, expected the end of its group", own)
	}
}
