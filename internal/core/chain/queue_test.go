package chain_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newPlainRow(payer, payee types.FirmID, amount types.Amount, reference string) types.Transfer {
	return newRow(getUSD(payer), getUSD(payee), amount, reference, types.OptionalFields{})
}

func newWaitingRow(payer, payee types.FirmID, amount types.Amount, reference string) types.Transfer {
	return newRow(getUSD(payer), getUSD(payee), amount, reference, waitFields)
}

// signManyRows returns batches with count rows from newRow.
func (c *settlementChain) signManyRows(count int, newRow func(reference string) types.Transfer) (batches []*types.Batch) {
	rows := make([]types.Transfer, count)
	for index := range rows {
		rows[index] = newRow(c.newReference())
	}
	for chunk := range slices.Chunk(rows, types.MaxBatchTransfers) {
		batches = append(batches, c.signRows(chunk...))
	}
	return batches
}

func (c *settlementChain) signMint(reference string, account types.AccountID, amount types.Amount) *types.Batch {
	return c.signAs(0, reference, &action.Mint{Movement: action.Movement{Account: account, Amount: amount, Asset: settlementAssets[account%accountsPerFirm]}})
}

func (c *settlementChain) expectReserved(id types.AccountID, expected types.Amount) {
	c.t.Helper()
	account, _ := c.state.GetAccount(id)
	requireEqual(c.t, fmt.Sprint("reserved amount of account ", id), account.Reserved, expected)
}

func TestRowWaitsForItsFundingAndLaterRowsPassIt(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		c.expectOutcomes("large:waiting old:waiting new:waiting small:settled plain:insufficient_funds", c.signRows(
			newWaitingRow(1, 2, 500, "large"), newWaitingRow(1, 2, 120, "old"), newWaitingRow(1, 2, 110, "new"), newWaitingRow(1, 2, 50, "small"), newPlainRow(1, 2, 60, "plain")))
		c.expectOutcomes("old:duplicate_reference OLD:duplicate_reference", c.signRows(newWaitingRow(1, 2, 1, "old"), newPlainRow(1, 2, 120, "OLD")))
		requireEqual(t, "shortfalls", fmt.Sprint(c.getReport(1, "old").Shortfalls), fmt.Sprint([]ledger.Shortfall{{Account: getUSD(1), Firm: 1, Asset: chaintest.USD, Amount: 70}}))
		c.expectOutcomes("funding:settled | old:settled", c.signRows(newPlainRow(0, 1, 100, "funding")))
		c.expectBalance(getUSD(1), 30)
	})
}

func TestOneCreditReleasesAChainOfRowsInOneBlock(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		c.expectOutcomes("c:waiting b:waiting a:waiting", c.signRows(newWaitingRow(2, 3, 7, "c")), c.signRows(newWaitingRow(1, 2, 7, "b")), c.signRows(newWaitingRow(0, 1, 7, "a")))
		c.expectOutcomes("mint:settled mint:settled | a:settled b:settled c:settled", c.signMint("mint", getUSD(0), 7))
	})
}

func TestPayeeCheckAndDeadlineOfARow(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		newConditionalRow := func(reference string, fields types.OptionalFields) types.Transfer {
			return newRow(getUSD(0), getUSD(1), 1, reference, fields)
		}
		c.expectOutcomes("right:settled wrong:payee_mismatch waiting:payee_mismatch late:expired timely:settled", c.signRows(
			newConditionalRow("right", types.OptionalFields{CreditFirm: new(types.FirmID(1))}), newConditionalRow("wrong", types.OptionalFields{CreditFirm: new(types.FirmID(2))}),
			newConditionalRow("waiting", types.OptionalFields{CreditFirm: new(types.FirmID(0)), CanWait: true, Deadline: farDeadline}),
			newConditionalRow("late", types.OptionalFields{Deadline: c.getTime() + 2000}), newConditionalRow("timely", types.OptionalFields{Deadline: c.getTime() + 2001})))
		c.expectOutcomes("a:group_failed b:payee_mismatch", c.signGroup(newConditionalRow("a", types.OptionalFields{}), newConditionalRow("b", types.OptionalFields{CreditFirm: new(types.FirmID(3))})))
		_, err := c.state.ExecuteBlock(c.newBlock(5000, []*types.Batch{c.signRows(newConditionalRow("stalled", types.OptionalFields{Deadline: c.getTime() + 5000}))}))
		requireError(t, err, chain.ErrInvalidBlock)
	})
}

// A funded row whose deadline is near must make no block after a stall invalid, and must not settle late.
func TestWaitingRowSettlesOnlyIfItsDeadlineIsAfterTheHorizon(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const stallDuration, horizon = 7000, 7000 + 5000<<2
		for lifetime, expected := range map[types.Time]string{stallDuration: " | row:expired", stallDuration + 1: "", horizon: "", horizon + 1: " | row:settled"} {
			c := newFundedChain(t, protocol, 0)
			deadline := c.getTime() + 1000 + lifetime
			c.expectOutcomes("row:waiting", c.signRows(newRow(getUSD(1), getUSD(2), 5, "row", types.OptionalFields{CanWait: true, Deadline: deadline})))
			funding, execution := c.signMint("mint", getUSD(1), 5), c.state.BeginBlock()
			requireEqual(t, "open deadline", execution.FindOpenDeadline(c.newBlock(stallDuration, nil), deadline) == deadline, expected == " | row:settled")
			requireEqual(t, "overdue deadline without the funding", execution.FindOpenDeadline(c.newBlock(stallDuration, nil), farDeadline), 0)
			funded := c.newBlock(stallDuration, []*types.Batch{funding})
			execution = c.state.BeginBlock()
			requireNoError(t, execution.AddSlice(funded.Slices[0]))
			requireEqual(t, "overdue deadline", execution.FindOpenDeadline(funded, farDeadline) == deadline, expected == " | row:settled")
			requireEqual(t, "outcomes", describeOutcomes(c.commitAfter(stallDuration, funding)), "mint:settled mint:settled"+expected)
			if expected == "" {
				c.expectOutcomes(map[bool]string{true: "| row:settled", false: "| row:expired"}[deadline > c.getTime()+1000])
			}
		}
	})
}

func TestFirstBlockAfterALongStallSettlesNoWaitingRow(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		c.commit(c.signRows(newRow(getUSD(1), getUSD(2), 5, "row", types.OptionalFields{CanWait: true, Deadline: types.MaxExactInteger})))
		requireEqual(t, "outcomes", describeOutcomes(c.commitAfter(3_600_000, c.signMint("mint", getUSD(1), 5))), "mint:settled mint:settled")
		c.expectOutcomes("| row:settled")
	})
}

func TestCancellationEndsAWaitingRowOnce(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 0)
		cancel := &action.CancelInstruction{Firm: 1, Reference: "row"}
		c.expectOutcomes("early:not_found row:waiting", c.signAs(1, "early", cancel), c.signRows(newWaitingRow(1, 2, 5, "row")))
		c.expectOutcomes("payee:not_account_owner", c.signAs(2, "payee", cancel))
		c.expectOutcomes("mint:settled mint:settled cancel:withdrawn row:withdrawn again:not_found",
			c.signMint("mint", getUSD(1), 5), c.signAs(1, "cancel", cancel), c.signAs(1, "again", cancel))
		c.expectOutcomes("row:duplicate_reference", c.signRows(newWaitingRow(1, 2, 5, "row")))
	})
}

func TestSettlementChecksKeysLimitsSuspensionsAndAccountsAgain(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		secondKey := chaintest.Signer{Firm: 1, KeyNumber: 50}
		for expected, change := range map[string]func(*settlementChain){
			"settled": func(*settlementChain) {},
			"revoked": func(c *settlementChain) {
				c.commit(c.signAs(1, "x", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, 0)}}))
			},
			"approval_required": func(c *settlementChain) { c.commit(c.signAs(1, "x", newDailyThreshold(4))) },
			"unknown_account":   func(c *settlementChain) { c.commit(c.signAs(2, "x", &action.CloseAccount{Account: getUSD(2)})) },
			"suspended": func(c *settlementChain) {
				c.expectProposal(types.StatusSettled, &action.SuspendFirm{Firm: chaintest.GetFirmName(2)})
			},
		} {
			for _, isOffset := range []bool{false, true} {
				c := newFundedChain(t, protocol, 0)
				c.commit(c.signAs(1, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleSubmit)}}))
				c.expectOutcomes("row:waiting", c.SignBody(c.newBody(types.TransferBatch, []types.Transfer{newWaitingRow(1, 2, 5, "row")}), secondKey))
				c.expectOutcomes("second:waiting", c.signRows(newWaitingRow(2, 3, 5, "second")))
				change(c)
				funding := c.signMint("mint", getUSD(1), 5)
				if isOffset {
					funding = c.signRows(newWaitingRow(3, 1, 5, "third"))
				}
				result := c.commit(funding)
				first, _ := result.Results.GetClosingRange()
				outcome := result.Results.GetOutcome(first)
				requireEqual(t, "first end", outcome.GetReference()+":"+outcome.Status.String(), "row:"+expected)
				if expected != "settled" {
					requireEqual(t, "number of settled rows", countStatuses(map[types.Status]int{}, result, types.TransferOutcome)[types.StatusSettled], 0)
				}
			}
		}
	})
}

func TestRowAboveTheThresholdWaitsForASecondKey(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 1000)
		c.commit(c.signAs(0, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove)}}), c.signAs(0, "limit", newDailyThreshold(100)),
			c.signAs(0, "open", &action.OpenAccounts{Accounts: []action.NewAccount{{ID: 99, Asset: chaintest.USD}}}))
		c.isUnchecked = true // The checks know only the accounts of the genesis.
		c.expectOutcomes("sweep:settled first:settled second:waiting plain:approval_required", c.signRows(
			newRow(getUSD(0), 99, 500, "sweep", types.OptionalFields{}), newWaitingRow(0, 1, 100, "first"), newWaitingRow(0, 1, 1, "second"), newPlainRow(0, 1, 1, "plain")))
		report := c.getReport(0, "second")
		requireEqual(t, "stage and missing firms", fmt.Sprint(report.Stage, report.MissingFirms), "unapproved [0]")
		approval := &action.ApproveGroup{Group: report.GetID()}
		c.expectOutcomes("same:approved payee:not_account_owner", c.signAs(0, "same", approval), c.signAs(1, "payee", approval))
		c.expectOutcomes("other:approved | second:settled", c.SignAction(chaintest.Signer{KeyNumber: 50}, 1, "other", approval))
	})
}

func TestSweepIsNotChargedToTheDailySumInAReplay(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, newDailyThreshold(100))
	c.expectTransfer(types.StatusSettled, 0, 4, 500)
	c.expectTransfer(types.StatusSettled, 0, 1, 100)
	c = newConsortiumOfProtocol(t, types.Protocol3)
	c.expectAction(types.StatusSettled, 0, newDailyThreshold(100))
	c.expectTransfer(types.StatusApprovalRequired, 0, 4, 500)
}

func TestReservationHoldsTheWholeAmountOrFailsAtOnce(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		reserveFields := types.OptionalFields{CanWait: true, Reserves: true, Deadline: c.getTime() + 6000}
		signExchange := func(name string, amount types.Amount) *types.Batch {
			return c.signGroup(newRow(getUSD(0), getUSD(1), amount, name+"-usd", reserveFields), newRow(getEUR(1), getEUR(0), 500, name+"-eur", waitFields))
		}
		c.expectOutcomes("a-usd:waiting a-eur:waiting b-usd:insufficient_funds b-eur:group_failed", signExchange("a", 70), signExchange("b", 31))
		c.expectReserved(getUSD(0), 70)
		c.expectOutcomes("move:insufficient_funds queued:waiting burn:insufficient_funds", c.signRows(newPlainRow(0, 2, 31, "move"), newWaitingRow(0, 2, 31, "queued")),
			c.signAs(0, "burn", &action.Burn{Movement: moveUSD(getUSD(0), 31)}))
		requireEqual(t, "outcomes", describeOutcomes(c.commitAfter(4000)), "| a-usd:expired a-eur:expired queued:settled")
		c.expectReserved(getUSD(0), 0)
		reserveFields.Deadline = farDeadline
		c.expectOutcomes("c-usd:waiting c-eur:waiting", signExchange("c", 69))
		c.expectOutcomes("mint:settled mint:settled | c-usd:settled c-eur:settled", c.signMint("mint", getEUR(1), 400))
		c.expectBalance(getUSD(0), 0)
	})
}

func TestSaltOfAnAccountChangesWithItsReservation(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c := newFundedChain(t, protocol, 100)
		before, _, _ := c.state.ProveAccount(getUSD(0))
		c.commit(c.signAs(0, "post", &action.PostInstruction{Rows: newTradeLegs(10), Deadline: farDeadline, Reserves: true}))
		after, _, _ := c.state.ProveAccount(getUSD(0))
		requireEqual(t, "reserved amount", after.Account.Reserved, 10)
		requireEqual(t, "equality of the salts", after.Salt == before.Salt, false)
	})
}

func TestFullQueueUsesNoReferenceAndDelaysNoOtherFirm(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		if testing.Short() {
			t.Skip("it opens over 65,000 rows")
		}
		c := newFundedChain(t, protocol, 0)
		c.isUnchecked = true
		fields := types.OptionalFields{CanWait: true, Deadline: c.getTime() + 10_000}
		filling := c.commit(c.signManyRows(ledger.MaxFirmOpenLegs, func(reference string) types.Transfer { return newRow(getUSD(0), getUSD(1), 2, reference, fields) })...)
		requireEqual(t, "number of waiting rows", countStatuses(map[types.Status]int{}, filling, types.TransferOutcome)[types.StatusWaiting], ledger.MaxFirmOpenLegs)
		post := &action.PostInstruction{Rows: newTradeLegs(10), Deadline: farDeadline}
		replay := restoreSnapshot(t, c.Fixture, c.state).BeginReplay(c.state.GetView().GetHeight())
		requireNoError(t, replayResult(replay, c.expectOutcomes("mint:settled mint:settled row:queue_full funded:settled post:queue_full other:waiting a:waiting b:waiting | a:settled b:settled",
			c.signMint("mint", getUSD(0), 1), c.signRows(newWaitingRow(0, 1, 2, "row"), newWaitingRow(0, 1, 1, "funded")), c.signAs(0, "post", post),
			c.signRows(newRow(getUSD(2), getUSD(1), 9, "other", fields), newWaitingRow(2, 3, 5, "a")), c.signRows(newWaitingRow(3, 2, 5, "b")))))
		requireNoError(t, replay.Finish())

		result := c.commitAfter(8000)
		ends := map[types.FirmID]int{}
		for _, outcome := range result.Results.GetResolutions() {
			ends[outcome.Firm]++
		}
		requireEqual(t, "expiries by firm", fmt.Sprint(ends), "map[0:8192 2:1]")
		// The rows whose expiry has to wait do not settle.
		result = c.commit(c.signMint("funding", getUSD(0), 1000), c.signRows(newWaitingRow(0, 1, 2000, "row")), c.signAs(0, "post", post))
		requireEqual(t, "statuses", fmt.Sprint(countStatuses(map[types.Status]int{}, result, types.TransferOutcome)), "map[expired:8192 waiting:1]")
		c.getReport(0, "post")
	})
}

func TestReleaseBeyondTheBudgetContinuesInTheNextBlocksAlsoAfterARestart(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		const rowCount = 20_000
		c := newFundedChain(t, protocol, 0)
		c.isUnchecked = true
		c.commit(append(c.signManyRows(rowCount, func(reference string) types.Transfer { return newWaitingRow(1, 2, 1, reference) }), c.signRows(newWaitingRow(3, 2, 1, "other")))...)
		results := []*chain.Result{c.commit(c.signMint("a", getUSD(1), rowCount), c.signMint("b", getUSD(3), 1))}
		c.isUnchecked = false
		for reference := range c.state.CaptureSnapshot().GetInstructions().GetOpenInstructions() {
			c.openReferences[firmReference{reference.Firm, reference.Reference}] = true
		}
		var counts []int
		for _, result := range append(results, c.commit()) {
			_, count := result.Results.GetClosingRange()
			counts = append(counts, count)
		}
		// Release takes 8,192 rows of the firm, and offsetting 2,048.
		requireEqual(t, "settled rows of each block", fmt.Sprint(counts), "[10241 9760]")
	})
}

func TestFirmsThatExhaustTheBlockBudgetLeaveEachOtherFirmItsShare(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		if testing.Short() {
			t.Skip("it opens over 65,000 rows")
		}
		const firmCount, share = 8, 32_768 / 8
		c := newSettlementChain(t, protocol, firmCount, func(types.AccountID) types.Amount { return 0 })
		c.isUnchecked = true
		fields := types.OptionalFields{CanWait: true, Deadline: c.getTime() + 4000}
		var batches []*types.Batch
		for firm := range types.FirmID(firmCount) {
			batches = append(batches, c.signManyRows(8200, func(reference string) types.Transfer {
				return newRow(getUSD(firm), getUSD((firm+1)%firmCount), 100_000<<firm+1, reference, fields)
			})...)
		}
		c.commit(batches...)
		var counts [firmCount]int
		for _, outcome := range c.commitAfter(3000).Results.GetResolutions() {
			counts[outcome.Firm]++
		}
		requireEqual(t, "expiries by firm", counts, [firmCount]int{2 * share, 2 * share, 2 * share, 2 * share, share, share, share, share})
	})
}

func TestBlockOpensOneFullQueueAndThenOnlyTheShareOfEachFirm(t *testing.T) {
	slowtest.SkipIfShort(t)
	const firmCount, share = 4, 32_768 / 4
	c := newSettlementChain(t, types.Protocol5, firmCount, func(types.AccountID) types.Amount { return 0 })
	c.isUnchecked = true
	signRows := func(firm types.FirmID, count int) []*types.Batch {
		return c.signManyRows(count, func(reference string) types.Transfer { return newWaitingRow(firm, 3, 1, reference) })
	}
	post := &action.PostInstruction{Rows: []action.GroupRow{{Debit: getUSD(1), Credit: getUSD(3), Amount: 1, Asset: chaintest.USD}}, Deadline: farDeadline}
	last := c.signRows(newWaitingRow(1, 3, 1, "last"))
	result := c.commitAndReplay(slices.Concat(signRows(0, ledger.MaxFirmOpenLegs), signRows(1, share),
		[]*types.Batch{last, c.signAs(1, "post", post), c.signRows(newWaitingRow(2, 3, 1, "other"))})...)
	outcomes := describeOutcomes(result)
	requireEqual(t, "last outcomes", outcomes[strings.LastIndex(outcomes, "last:"):], "last:queue_full post:queue_full other:waiting")
	requireEqual(t, "waiting rows", countStatuses(map[types.Status]int{}, result, types.TransferOutcome)[types.StatusWaiting], ledger.MaxFirmOpenLegs+share+1)
	c.expectOutcomes("last:waiting post:pending", c.signRows(newWaitingRow(1, 3, 1, "last")), c.signAs(1, "post", post))
}

func TestListOfInstructionsHasPagesForEachParty(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	c.postGroup(0, newExchange(types.MaxExactInteger))
	c.UpgradeToProtocol4(c.state)
	c.expectAction(types.StatusAlreadyExists, 1, newExchange(types.MaxExactInteger))
	for _, debit := range []types.AccountID{1, 2, 1} {
		c.expectAction(types.StatusPending, types.FirmID(debit), &action.PostInstruction{Deadline: farDeadline, Rows: []action.GroupRow{{Debit: debit, Credit: 3, Amount: 5000, Asset: chaintest.USD}}})
	}
	c.expectAction(types.StatusWithdrawn, 1, &action.CancelInstruction{Firm: 1, Reference: "r3"})
	listReferences := func(party *types.FirmID, includesEnded bool) (references string) {
		for _, report := range c.listReports(ledger.InstructionQuery{Party: party, Limit: 1, IncludesEnded: includesEnded}) {
			references += report.Reference
		}
		return references
	}
	requireEqual(t, "all instructions", listReferences(nil, true), "r1r3r4r5")
	requireEqual(t, "open instructions of firm 1", listReferences(new(types.FirmID(1)), false), "r1r5")
	requireEqual(t, "open instructions of the payee", listReferences(new(types.FirmID(3)), false), "r4r5")
	c.expectAction(types.StatusWithdrawn, 1, &action.CancelInstruction{Firm: 0, Reference: "r1"})
}
