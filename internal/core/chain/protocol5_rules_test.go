package chain_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// runInBothProtocols runs check on a chain of protocol 4, whose blocks must keep their outcomes, and on one of protocol 5.
// Each account has 100. selectExpected returns its argument for the protocol of the run.
func runInBothProtocols(t *testing.T, check func(c *settlementChain, selectExpected func(inProtocol4, inProtocol5 string) string)) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		check(newChainOfProtocol(t, protocol), func(inProtocol4, inProtocol5 string) string {
			return []string{inProtocol4, inProtocol5}[protocol-types.Protocol4]
		})
	})
}

func newChainOfProtocol(t *testing.T, protocol types.ProtocolVersion) *settlementChain {
	return newSettlementChain(t, protocol, 4, func(types.AccountID) types.Amount { return 100 })
}

// signFunding pays 100 from firm 3 to the USD account of firm.
func (c *settlementChain) signFunding(firm types.FirmID) *types.Batch {
	return c.signRows(newRow(getUSD(3), getUSD(firm), 100, "funds", types.OptionalFields{}))
}

func (c *settlementChain) signWaitingRow(reference string, amount types.Amount) *types.Batch {
	return c.signRows(newRow(getUSD(0), getUSD(1), amount, reference, waitFields))
}

func TestNewMandateRevivesNoCycle(t *testing.T) {
	for name, isRecordDeleted := range map[string]bool{"kept record": false, "deleted record": true} {
		t.Run(name, func(t *testing.T) {
			runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
				c.commit(c.signMandate(getUSD(1), 1000, farDeadline), c.signSmallCycle("wrong", 150))
				c.commit(c.signAs(1, "revoke", &action.RevokeMandate{Account: getUSD(1)}))
				if isRecordDeleted {
					c.commit(c.signMandate(getEUR(1), 1000, farDeadline))
				}
				c.commit(c.signMandate(getUSD(1), 1000, farDeadline), c.signSmallCycle("right", 140))
				c.commit(c.signMandate(getUSD(1), 2000, farDeadline)) // A renewal keeps its cycles.
				c.expectOutcomes(selectExpected("funds:settled | wrong:settled wrong:settled",
					"funds:settled | wrong:no_mandate wrong:no_mandate right:settled right:settled"), c.signFunding(1))
			})
		})
	}
}

func TestMandateThatWasRevokedBeforeTheUpgradeRevivesNoCycle(t *testing.T) {
	c := newChainOfProtocol(t, types.Protocol4)
	c.commit(c.signMandate(getUSD(1), 1000, farDeadline), c.signSmallCycle("wrong", 150), c.signAs(1, "revoke", &action.RevokeMandate{Account: getUSD(1)}))
	c.UpgradeToProtocol5(c.state)
	c.commit(c.signMandate(getUSD(1), 1000, farDeadline))
	c.expectOutcomes("funds:settled | wrong:no_mandate wrong:no_mandate", c.signFunding(1))
}

func TestRestoredKeyRevivesNoApproval(t *testing.T) {
	runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
		const keyNumber = 100
		setRoles := func(roles types.Roles) {
			c.commit(c.signAction(getSigner(0), &action.SetKeys{Keys: []types.FirmKey{newFirmKey(keyNumber, roles)}}))
		}
		queueRow := func(reference string) {
			body := c.newBody(types.TransferBatch, []types.Transfer{newRow(getUSD(0), getUSD(1), 150, reference, waitFields)})
			c.expectOutcomes(reference+":waiting", c.SignBody(body, chaintest.Signer{KeyNumber: keyNumber}))
		}
		setRoles(types.RoleSubmit)
		queueRow("before")
		setRoles(0)
		setRoles(types.RoleSubmit)
		queueRow("after")
		setRoles(types.RoleApprove) // The key stays able to approve.
		c.expectOutcomes(selectExpected("funds:settled | before:settled", "funds:settled | before:revoked after:settled"), c.signFunding(0))
	})
}

// newChainWithChangedKey returns a chain on which a key has queued a row, and has then got roles. restore gives the key its first role again.
func newChainWithChangedKey(t *testing.T, protocol types.ProtocolVersion, roles types.Roles) (c *settlementChain, restore *action.SetKeys) {
	c, signer := newChainOfProtocol(t, protocol), chaintest.Signer{KeyNumber: 100}
	restore = &action.SetKeys{Keys: []types.FirmKey{newFirmKey(signer.KeyNumber, types.RoleSubmit)}}
	c.commit(c.signAction(getSigner(0), restore))
	c.expectOutcomes("row:waiting", c.SignBody(c.newBody(types.TransferBatch, []types.Transfer{newWaitingRow(0, 1, 150, "row")}), signer))
	c.commit(c.signAction(getSigner(0), &action.SetKeys{Keys: []types.FirmKey{newFirmKey(signer.KeyNumber, roles)}}))
	return c, restore
}

func TestPreviewNamesTheInstructionThatARestoredKeyWouldRevive(t *testing.T) {
	runInEachProtocol(t, func(t *testing.T, protocol types.ProtocolVersion) {
		c, restore := newChainWithChangedKey(t, protocol, 0)
		isRevived := func(change *action.SetKeys) bool {
			batch := c.signAction(getSigner(0), change)
			preview, _ := c.state.PreviewAction(batch.Signers[0], "", batch.Action)
			return preview.Revived != nil && preview.Revived.Reference == "row"
		}
		requireEqual(t, "revived by the restored key", isRevived(restore), protocol == types.Protocol4)
		requireEqual(t, "revived by a new key", isRevived(&action.SetKeys{Keys: []types.FirmKey{newFirmKey(101, types.RoleSubmit)}}), false)
		c.commit(c.signAs(0, "cancel", &action.CancelInstruction{Reference: "row"}))
		requireEqual(t, "revived after the cancellation", isRevived(restore), false)
	})
}

func TestKeyThatIsRestoredBeforeTheUpgradeRevivesNoApproval(t *testing.T) {
	c, restore := newChainWithChangedKey(t, types.Protocol4, 0)
	// On the other chain, both changes leave the key its role. After a reference window, no rule can tell the two ledgers apart.
	unrevoked, _ := newChainWithChangedKey(t, types.Protocol4, types.RoleSubmit)
	requireEqual(t, "equal ledgers during the revocation", c.state.GetLedgerRoots() == unrevoked.state.GetLedgerRoots(), false)
	for _, compared := range []*settlementChain{c, unrevoked} {
		compared.commit(compared.signAction(getSigner(0), restore))
		for range compared.state.GetView().Parameters.ReferenceWindow + 1 {
			compared.commit()
		}
	}
	requireEqual(t, "ledger roots", c.state.GetLedgerRoots(), unrevoked.state.GetLedgerRoots())
	c.UpgradeToProtocol5(c.state)
	var violation error
	if outcomes := describeOutcomes(c.commit(c.signFunding(0))); outcomes != "funds:settled | row:revoked" {
		violation = fmt.Errorf("the outcomes are %q, expected the row to end as revoked", outcomes)
	}
	knownissue.ExpectFailure(t, "key-restored-before-upgrade-revives-approvals", violation)
}

func TestRestoredKeyApprovesALegacyGroupAgain(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	post := &action.PostGroup{Deadline: types.MaxExactInteger, Rows: []action.GroupRow{
		{Debit: 0, Credit: 1, Amount: 1, Asset: chaintest.USD}, {Debit: 1, Credit: 0, Amount: 2, Asset: chaintest.USD},
	}}
	batch := c.signAction(getSigner(0), post)
	approval := &action.ApproveGroup{Group: post.GetID(0, batch.ActionReference)}
	c.expectBatch(types.StatusPending, batch)
	c.UpgradeToProtocol4(c.state)
	c.UpgradeToProtocol5(c.state)
	c.expectAction(types.StatusNotFound, 2, approval)
	c.expectAction(types.StatusNotFound, 2, &action.CancelInstruction{Reference: batch.ActionReference})
	for _, roles := range []types.Roles{types.RoleAdmin, types.AllRoles} {
		c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(0, roles)}})
	}
	c.expectAction(types.StatusApproved, 1, approval)
	c.expectAction(types.StatusSettled, 0, approval)
}

func TestLegsOfAMatchedTradeAreNotPostedAgain(t *testing.T) {
	post := &action.PostInstruction{Rows: newTradeLegs(500), Deadline: farDeadline}
	for firm := range types.FirmID(2) {
		runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
			c.commit(c.signAs(0, "buy", newSide(0, "T-1", 500)), c.signAs(1, "sell", newSide(1, "T-1", 500)))
			c.expectOutcomes("buy-2:pending trade/1/T-2:pending", c.signAs(0, "buy-2", newSide(0, "T-2", 500)))
			c.commit(c.signAs(0, "cancel", &action.CancelInstruction{Reference: "buy-2"}))
			c.expectOutcomes(selectExpected("post:pending", "post:already_exists"), c.signAs(firm, "post", post))
		})
	}
}

func TestTradeIsNotJoinedBesideAPostOfItsLegs(t *testing.T) {
	runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
		c.commit(c.signAs(0, "buy", newSide(0, "T-1", 500)), c.signAs(0, "buy-2", newSide(0, "T-2", 500)), c.signAs(1, "sell-2", newSide(1, "T-2", 400)),
			c.signAs(0, "post", &action.PostInstruction{Rows: newTradeLegs(500), Deadline: farDeadline}))
		c.expectOutcomes(selectExpected("sell:pending trade/0/T-1:pending", "sell:already_exists"), c.signAs(1, "sell", newSide(1, "T-1", 500)))
		c.expectOutcomes(selectExpected("affirm:approved sell-2:superseded sell-2:superseded", "affirm:already_exists"), c.signApproval(1, "affirm", c.getReport(0, "buy-2")))
	})
}

func TestSidesMatchAcrossStrokesAndLigatures(t *testing.T) {
	for _, ids := range [][2]string{{"NØ-1", "NO-1"}, {"NO-1", "NØ-1"}, {"Æ-1", "ae-1"}} {
		runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
			c.commit(c.signAs(0, "buy", newSide(0, ids[0], 10)), c.signAs(1, "sell", newSide(1, ids[1], 10)))
			requireEqual(c.t, "stage", c.getReport(0, "buy").Stage.String(), selectExpected("unmatched", "ended"))
		})
	}
}

func TestLookalikeSidesFromBeforeTheUpgradeCanBeAffirmed(t *testing.T) {
	c := newChainOfProtocol(t, types.Protocol4)
	c.commit(c.signAs(0, "buy", newSide(0, "NØ-1", 10)), c.signAs(1, "sell", newSide(1, "NO-1", 10)))
	c.UpgradeToProtocol5(c.state)
	c.commit(c.signApproval(1, "affirm", c.getReport(0, "buy")))
	c.expectBalance(getUSD(0), 90)
}

func TestRowSettlesAfterItsThresholdIsRemoved(t *testing.T) {
	runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
		c.commit(c.signAs(0, "limit", &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: 10}), c.signWaitingRow("row", 50))
		c.commit(c.signAs(0, "no-limit", &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: types.MaxAmount}))
		report := c.getReport(0, "row")
		requireEqual(c.t, "stage and missing firms", fmt.Sprint(report.Stage, report.MissingFirms), selectExpected("unapproved [0]", "queued []"))
		if c.state.GetView().Protocol == types.Protocol4 {
			c.expectOutcomes("")
			c.UpgradeToProtocol5(c.state)
			c.expectOutcomes("")
		}
		c.expectOutcomes("| row:settled")
	})
}

func TestNewDayQueuesOnlyTheRowsThatFitTheDailyThresholdTogether(t *testing.T) {
	const millisecondsPerDay = 24 * 60 * 60 * 1000
	c := newFundedChain(t, types.Protocol5, 1000)
	c.commit(c.signAs(0, "limit", &action.SetDailyThreshold{Asset: chaintest.USD, Amount: 100}), c.signWaitingRow("today", 100))
	for index, amount := range []types.Amount{60, 60, 40} {
		c.commit(c.signRows(newRow(getUSD(0), getUSD(1), amount, fmt.Sprint("row-", index), types.OptionalFields{CanWait: true, Deadline: 5 * millisecondsPerDay})))
	}
	for _, expected := range []string{"| row-0:settled row-2:settled", "| row-1:settled"} {
		c.commitAfter(millisecondsPerDay)
		c.expectOutcomes("")
		c.expectOutcomes(expected)
	}
}

func TestReviewOfManyRowsContinuesInLaterBlocks(t *testing.T) {
	const rowCount, firmBudget = 10_000, 8192
	c := newFundedChain(t, types.Protocol5, 2*rowCount)
	c.commit(c.signAs(0, "limit", &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: 1}))
	rows := make([]types.Transfer, rowCount)
	for index := range rows {
		rows[index] = newRow(getUSD(0), getUSD(1), 2, fmt.Sprint("row-", index), waitFields)
	}
	c.isUnchecked = true
	c.commit(c.signRows(rows[:4000]...), c.signRows(rows[4000:8000]...), c.signRows(rows[8000:]...))
	c.commit(c.signAs(0, "raise", &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: 2}))
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	requireEqual(t, "rows that the first review has queued", c.commit().Results.GetOutcomeCount(), firmBudget)
	c.commit()
	c.expectBalance(getUSD(0), 0)
}

func TestNewWaitingRowLeavesTheFundsToOlderRowsThatFit(t *testing.T) {
	runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
		c.commit(c.signWaitingRow("large", 500), c.signWaitingRow("old", 150))
		c.expectOutcomes("small:settled", c.signWaitingRow("small", 10))
		c.expectOutcomes(selectExpected("funds:settled new:settled last:settled", "funds:settled new:waiting last:waiting | old:settled last:settled"),
			c.signFunding(0), c.signWaitingRow("new", 100), c.signWaitingRow("last", 40))
	})
}

func TestNewWaitingRowSettlesAtOnceIfTheOlderRowsKeepTheirFunds(t *testing.T) {
	c := newFundedChain(t, types.Protocol5, 100)
	c.commit(c.signWaitingRow("large", 201), c.signWaitingRow("old", 150))
	c.expectOutcomes("funds:settled first:settled second:settled third:waiting | old:settled",
		c.signFunding(0), c.signWaitingRow("first", 30), c.signWaitingRow("second", 20), c.signWaitingRow("third", 1))
}

// The group is queued at its first debit account. Its second one has no queue.
func TestNewWaitingRowLeavesTheFundsToAnOlderGroupAtEachOfItsAccounts(t *testing.T) {
	for _, firm := range []types.FirmID{0, 1} {
		runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
			c.expectOutcomes("a:waiting b:waiting", c.signGroup(newWaitingRow(0, 2, 150, "a"), newWaitingRow(1, 2, 150, "b")))
			c.expectOutcomes(selectExpected("0:settled 1:settled new:settled", "0:settled 1:settled new:waiting | a:settled b:settled"),
				c.signRows(newPlainRow(3, 0, 50, "0"), newPlainRow(3, 1, 50, "1")), c.signRows(newWaitingRow(firm, 3, 1, "new")))
		})
	}
}

func TestGroupThatIsShortElsewhereHoldsBackNoRowUnlessThereAreMany(t *testing.T) {
	for groupCount, expected := range map[int]string{1: "new:settled", 16: "new:settled", 17: "new:waiting | new:settled"} {
		c := newFundedChain(t, types.Protocol5, 100)
		for range groupCount {
			c.commit(c.signGroup(newWaitingRow(0, 2, 100, c.newReference()), newWaitingRow(1, 2, 150, c.newReference())))
		}
		c.expectOutcomes(expected, c.signWaitingRow("new", 1))
	}
}

// Each row examines 16 groups, so the firm's budget for that ends after 8,192 rows. The others settle in the closing step.
func TestRowsOfABlockExamineABoundedNumberOfShortGroups(t *testing.T) {
	const groupCount, rowCount, balance = 16, 8200, 1_000_000
	c := newFundedChain(t, types.Protocol5, balance)
	c.isUnchecked = true
	for range groupCount {
		c.commit(c.signGroup(newWaitingRow(0, 2, balance/2, c.newReference()), newWaitingRow(1, 2, 2*balance, c.newReference())))
	}
	result := c.commitAndReplay(c.signManyRows(rowCount, func(reference string) types.Transfer { return newWaitingRow(0, 3, 1, reference) })...)
	counts := countStatuses(map[types.Status]int{}, result, types.TransferOutcome)
	requireEqual(t, "waiting and settled rows", [2]int{counts[types.StatusWaiting], counts[types.StatusSettled]}, [2]int{8, rowCount})
}

func TestQueuedRowThatExceedsTheDailyThresholdAwaitsAnApproval(t *testing.T) {
	runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
		const keyNumber = 100
		c.commit(c.signRows(newRow(getUSD(0), getUSD(3), 100, "drain", types.OptionalFields{})),
			c.signAs(0, "key", &action.SetKeys{Keys: []types.FirmKey{newFirmKey(keyNumber, types.RoleApprove)}}),
			c.signAs(0, "limit", &action.SetDailyThreshold{Asset: chaintest.USD, Amount: 50}))
		c.commit(c.signWaitingRow("first", 30), c.signWaitingRow("second", 30), c.signWaitingRow("third", 20))
		c.expectOutcomes(selectExpected("funds:settled | first:settled second:approval_required third:settled", "funds:settled | first:settled third:settled"), c.signFunding(0))
		if c.state.GetView().Protocol == types.Protocol5 {
			report := c.getReport(0, "second")
			requireEqual(c.t, "stage and missing firms", fmt.Sprint(report.Stage, report.MissingFirms), "unapproved [0]")
			c.commit(c.signAction(chaintest.Signer{KeyNumber: keyNumber}, &action.ApproveGroup{Group: report.GetID()}))
			c.expectBalance(getUSD(0), 20)
		}
	})
}

func TestUnfundedRowUsesNoPartOfARaisedDailyThreshold(t *testing.T) {
	c := newFundedChain(t, types.Protocol5, 100)
	c.commit(c.signAs(0, "limit", &action.SetDailyThreshold{Asset: chaintest.USD, Amount: 10}), c.signWaitingRow("unfunded", 150), c.signWaitingRow("funded", 80))
	c.commit(c.signAs(0, "raise", &action.SetDailyThreshold{Asset: chaintest.USD, Amount: 200}))
	c.expectOutcomes("| funded:settled")
}

func TestFirmThatIsNoPartyCannotTellWhetherAnInstructionExists(t *testing.T) {
	runInBothProtocols(t, func(c *settlementChain, selectExpected func(string, string) string) {
		side := newSide(0, "T-1", 10)
		probes := []action.Action{
			&action.CancelInstruction{Reference: "trade/1/T-1"}, &action.WithdrawGroup{Group: side.GetID(0, "buy")}, &action.ApproveGroup{Group: side.GetID(0, "buy")},
		}
		previewProbes := func() (refusals []ledger.Refusal) {
			for _, probe := range probes {
				batch := c.signAs(2, "probe", probe)
				preview, _ := c.state.PreviewAction(batch.Signers[0], batch.ActionReference, batch.Action)
				refusals = append(refusals, *preview.Refusal)
			}
			return refusals
		}
		refusalsWithoutTrade := previewProbes()
		c.commit(c.signAs(0, "buy", side))
		requireEqual(c.t, "previews", fmt.Sprint(previewProbes()), fmt.Sprint(refusalsWithoutTrade))
		for _, probe := range probes {
			status := c.commit(c.signAction(getSigner(2), probe)).Results.GetOutcome(0).Status
			requireEqual(c.t, "status", status.String(), selectExpected("not_account_owner", "not_found"))
		}
	})
}

func TestCyclesOfAHouseUseNoShareOfItsMember(t *testing.T) {
	slowtest.SkipIfShort(t)
	const cycleCount = 14_000
	for _, isUpgraded := range []bool{false, true} {
		c := newSettlementChain(t, types.Protocol4, 4, func(id types.AccountID) types.Amount { return map[types.FirmID]types.Amount{3: 1000}[getOwner(id)] })
		c.isUnchecked = true
		batches := []*types.Batch{c.signMandate(getUSD(1), 100, farDeadline)}
		for index := range cycleCount {
			batches = append(batches, c.signSmallCycle(fmt.Sprint("cycle-", index), 1))
		}
		for chunk := range slices.Chunk(batches, 2000) {
			c.commit(chunk...)
		}
		c.commit(c.signAs(1, "revoke", &action.RevokeMandate{Account: getUSD(1)}))
		if isUpgraded {
			c.UpgradeToProtocol5(c.state)
		}
		isOpen := func(reference string) bool {
			instructions, _ := c.state.GetInstructions()
			return instructions.IsOpen(1, reference)
		}
		c.commit(c.signRows(newRow(getEUR(1), getEUR(2), 5, "offset", waitFields)), c.signRows(newRow(getEUR(2), getEUR(1), 5, "back", waitFields)))
		requireEqual(t, "open state of the row that offsets", isOpen("offset"), !isUpgraded)
		c.commit(c.signRows(newRow(getEUR(1), getEUR(0), 7, "released", waitFields)))
		restored := restoreSnapshot(t, c.Fixture, c.state)
		result := chaintest.CommitBatches(c.state, c.signFunding(1), c.signRows(newRow(getEUR(3), getEUR(1), 7, "euros", types.OptionalFields{})))
		requireEqual(t, "context after a snapshot", chaintest.CommitBlock(restored, result.Block).NextView.Context, result.NextView.Context)
		requireEqual(t, "open state of the funded row", isOpen("released"), !isUpgraded)
		advanceTo(c.state, c.state.GetView().GetHeight()+4)
		requireEqual(t, "number of open cycles", len(c.listReports(ledger.InstructionQuery{Party: new(types.FirmID(0)), Limit: 100})), 0)
	}
}
