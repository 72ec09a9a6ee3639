package chain_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newPosition(account types.AccountID, amount types.Amount, isDebit bool) action.Position {
	return action.Position{Account: account, Amount: amount, Asset: settlementAssets[account%accountsPerFirm], IsDebit: isDebit}
}

// signMandate returns a grant to firm 0, the house.
func (c *settlementChain) signMandate(account types.AccountID, dailyCap types.Amount, expiry types.Time) *types.Batch {
	return c.signAction(getSigner(getOwner(account)), &action.GrantMandate{Account: account, DailyCap: dailyCap, Expiry: expiry})
}

// signSmallCycle returns a cycle in which firm 1 pays amount to firm 2.
func (c *settlementChain) signSmallCycle(reference string, amount types.Amount) *types.Batch {
	return c.signAs(0, reference, &action.PostCycle{Deadline: farDeadline, Positions: []action.Position{newPosition(getUSD(2), amount, false), newPosition(getUSD(1), amount, true)}})
}

func TestCycleWaitsForItsShortMemberAndSettlesOnce(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const memberCount, shortAccount = 40, 17*accountsPerFirm + 1
		c := newSettlementChain(t, protocol, 1+memberCount, func(id types.AccountID) types.Amount {
			return map[bool]types.Amount{false: 100, true: 99}[id == shortAccount]
		})
		cycle := &action.PostCycle{Deadline: farDeadline}
		var mandates []*types.Batch
		for id := getUSD(1); id < getUSD(1+memberCount); id++ {
			cycle.Positions, mandates = append(cycle.Positions, newPosition(id, 100, getOwner(id)%2 == 1)), append(mandates, c.signMandate(id, 1000, farDeadline))
		}
		c.commit(mandates...)
		c.expectOutcomes("cycle:pending", c.signAs(0, "cycle", cycle))
		requireEqual(t, "shortfalls", fmt.Sprint(c.getReport(0, "cycle").Shortfalls), fmt.Sprint([]ledger.Shortfall{{Account: shortAccount, Firm: 17, Asset: chaintest.EUR, Amount: 1, IsMandated: true}}))
		// It reserves nothing, and a member cannot cancel it.
		c.expectOutcomes("out:settled back:settled cancel:not_account_owner", c.signRows(newPlainRow(1, 2, 100, "out")), c.signRows(newPlainRow(2, 1, 100, "back")),
			c.signAs(17, "cancel", &action.CancelInstruction{Reference: "cycle"}))
		result := c.commit(c.signRows(newRow(getEUR(0), shortAccount, 1, "top-up", types.OptionalFields{})))
		for _, kind := range []types.OutcomeKind{types.DebitOutcome, types.CreditOutcome} {
			requireEqual(t, "legs", fmt.Sprint(countStatuses(map[types.Status]int{}, result, kind)), "map[settled:60]")
		}
		c.expectOutcomes("cycle:duplicate_reference CYCLE:duplicate_reference", c.signAs(0, "cycle", cycle), c.signAs(0, "CYCLE", cycle))
		c.expectBalance(shortAccount, 0)
		c.expectBalance(getUSD(2), 200)
	})
}

func TestCycleThatAnOffsetSetFundsSettlesInTheNextBlock(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newSettlementChain(t, protocol, 4, func(id types.AccountID) types.Amount { return map[types.AccountID]types.Amount{getUSD(3): 60}[id] })
		c.commit(c.signMandate(getUSD(1), 100, farDeadline), c.signSmallCycle("cycle", 60))
		c.expectOutcomes("a:waiting b:waiting | a:settled b:settled", c.signRows(newWaitingRow(3, 1, 160, "a")), c.signRows(newWaitingRow(1, 3, 100, "b")))
		c.expectOutcomes("| cycle:settled cycle:settled")
	})
}

func TestMandateBoundsTheCyclesOfADay(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 1000)
		c.expectOutcomes("none:no_mandate", c.signSmallCycle("none", 60))
		c.commit(c.signMandate(getUSD(1), 100, 2*farDeadline), c.signAs(1, "limit", newDailyThreshold(1)))
		c.expectOutcomes("a:pending b:pending c:limit_exceeded | a:settled a:settled b:limit_exceeded b:limit_exceeded", c.signSmallCycle("a", 60), c.signSmallCycle("b", 60), c.signSmallCycle("c", 101))
		c.expectOutcomes("d:limit_exceeded e:pending | e:settled e:settled", c.signSmallCycle("d", 41), c.signSmallCycle("e", 40))
	})
}

func TestCycleEndsIfAMandateIsRevokedOrHasExpiredAtSettlement(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		for _, isRevoked := range []bool{false, true} {
			c := newFundedChain(t, protocol, 0)
			c.expectOutcomes("r1:settled cycle:pending", c.signMandate(getUSD(1), 100, c.getTime()+map[bool]types.Time{false: 3000, true: 3001}[isRevoked]), c.signSmallCycle("cycle", 60))
			if isRevoked {
				c.commit(c.signAs(1, "revoke", &action.RevokeMandate{Account: getUSD(1)}))
			} else {
				c.commit()
			}
			c.expectOutcomes("mint:settled mint:settled | cycle:no_mandate cycle:no_mandate", c.signMint("mint", getUSD(1), 60))
		}
	})
}

func TestLargestCycleCanBeCancelledAndSettled(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, types.MaxLegs)
		c.isUnchecked = true
		opening, cycle := new(action.OpenAccounts), &action.PostCycle{Deadline: farDeadline, Positions: []action.Position{newPosition(getUSD(0), types.MaxLegs-1, true)}}
		for index := range types.AccountID(types.MaxLegs - 1) {
			opening.Accounts = append(opening.Accounts, action.NewAccount{ID: 300 + accountsPerFirm*index, Asset: chaintest.USD})
			cycle.Positions = append(cycle.Positions, newPosition(opening.Accounts[index].ID, 1, false))
		}
		c.commit(c.signAs(1, "open", opening))
		result := c.commitAndReplay(c.signAs(0, "a", cycle), c.signAs(0, "cancel", &action.CancelInstruction{Reference: "a"}), c.signAs(0, "b", cycle))
		requireEqual(t, "credits", fmt.Sprint(countStatuses(map[types.Status]int{}, result, types.CreditOutcome)), "map[settled:4095 withdrawn:4095]")
		var encodedSlices [][]byte
		for _, slice := range result.Block.Slices {
			encodedSlices = append(encodedSlices, slice.Bytes)
		}
		last := result.Results.GetOutcomeCount() - 1
		partial := chaintest.Must(ledger.DecodePartialResults(&result.Block.Header.Context, encodedSlices, result.Results.Encode(), []uint32{uint32(last)}))
		requireEqual(t, "root of the partial results", partial.GetRoot(), result.Results.GetRoot())
		requireEqual(t, "last leg", partial.GetOutcome(last), result.Results.GetOutcome(last))
	})
}

// Each handles all legs, and has the work of a small action.
func TestApprovalsAndCancellationsOfCyclesInOneBlockAreBounded(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		c.commit(c.signMandate(getUSD(1), 100, farDeadline), c.signSmallCycle("cycle", 60))
		cancellation := c.signAs(0, "cancel", &action.CancelInstruction{Reference: "cycle"})
		var approvals []*types.Batch
		for range 10 {
			approvals = append(approvals, c.signApproval(0, c.newReference(), c.getReport(0, "cycle")))
		}
		requireEqual(t, "statuses", fmt.Sprint(countStatuses(map[types.Status]int{}, c.commit(append(approvals, cancellation)...), types.ActionOutcome)), "map[limit_exceeded:3 approved:8]")
	})
}

// The credits sum to 2^64, which is 0 in 64 bits.
func TestCycleWhoseSumsWrapIsInvalid(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		cycle := &action.PostCycle{Deadline: farDeadline, Positions: []action.Position{
			newPosition(getUSD(1), types.MaxAmount, false), newPosition(getUSD(2), types.MaxAmount, false), newPosition(getUSD(3), 2, false),
		}}
		payload, err := action.Encode(cycle)
		requireEqual(t, "failure of Encode", err != nil, true)
		c.expectOutcomes("cycle:invalid_action", c.SignBody(types.BatchBody{Kind: types.ActionBatch, ActionReference: "cycle", Action: payload}, getSigner(0)))
	})
}
