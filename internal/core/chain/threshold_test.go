package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newDailyThreshold(amount types.Amount) action.Action {
	return &action.SetDailyThreshold{Asset: chaintest.USD, Amount: amount}
}

func TestSplitPaymentNeedsTwoKeys(t *testing.T) {
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, newDailyThreshold(100))
	c.expectStatuses("settled approval_required", c.signPayments(types.TransferBatch, 100, "part-1", "part-2"))
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	c.expectTransfer(types.StatusApprovalRequired, 4, 2, 1)
	c.expectStatuses("pending", c.signPost("part-3", false, 1))
	c.expectBalance(0, chaintest.OpeningBalance-100)
}

func TestDailySumCountsExactlyTheSettledDebitsOfOneKey(t *testing.T) {
	c := newConsortium(t)
	approve := func(signer chaintest.Signer, groupIndex int) *types.Batch {
		reports, _, _ := c.state.ListInstructions(ledger.InstructionQuery{Limit: groupIndex + 1, IncludesEnded: true})
		return c.signAction(signer, &action.ApproveGroup{Group: reports[groupIndex].GetID()})
	}
	secondKey := chaintest.Signer{KeyNumber: 50}
	c.expectAction(types.StatusSettled, 0, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(secondKey.KeyNumber, types.RoleApprove)}})
	c.expectAction(types.StatusSettled, 0, newDailyThreshold(100))
	chaintest.Must(c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), []*types.Batch{c.signPayments(types.TransferBatch, 100, "abandoned")})))
	c.expectStatuses("group_failed approval_required", c.signPayments(types.GroupBatch, 60, "a", "b"))
	c.expectStatuses("pending pending pending pending pending", c.signPost("split", false, 60, 61), c.signPost("short", false, 60, 5000),
		c.signPost("trade-1", true, 51), c.signPost("trade-2", true, 50), c.signPost("overflow", false, 2, types.MaxAmount, types.MaxAmount))
	c.expectStatuses("settled settled settled insufficient_funds", approve(secondKey, 0), approve(secondKey, 1))
	c.expectStatuses("settled settled settled approved", approve(getSigner(1), 2), approve(getSigner(1), 3))
	c.expectStatuses("pending", c.signPost("trade-3", true, 9))
	c.expectStatuses("insufficient_funds", approve(getSigner(1), 5))
	c.expectStatuses("settled settled", c.signPost("at once", false, 40))
	c.expectTransfer(types.StatusApprovalRequired, 0, 1, 10)
	c.expectTransfer(types.StatusSettled, 0, 1, 9)

	c.expectAction(types.StatusSettled, 0, newDailyThreshold(50))
	c.expectTransfer(types.StatusApprovalRequired, 0, 1, 1)
	c.expectAction(types.StatusSettled, 0, newDailyThreshold(101))
	c.expectStatuses("settled approval_required", c.signPayments(types.TransferBatch, 1, "c", "d"))
}

func TestDailySumRestartsAtMidnight(t *testing.T) {
	const midnight = 86_400_000
	c := newConsortium(t)
	c.expectAction(types.StatusSettled, 0, newDailyThreshold(100))
	c.expectTransfer(types.StatusSettled, 0, 1, 100)
	chaintest.CommitBlock(c.state, types.NewBlock(c.state.GetView().Context, midnight-1, 0, nil, nil, nil))
	c.expectTransfer(types.StatusApprovalRequired, 0, 1, 1)
	c.expectStatuses("settled approval_required", c.signPayments(types.TransferBatch, 100, "a", "b"))
}

func TestThresholdOfProtocol2StillAppliesToEachRow(t *testing.T) {
	c := newProtocol2Consortium(t)
	c.expectAction(types.StatusInvalidAction, 0, newDailyThreshold(100))
	c.expectAction(types.StatusSettled, 0, &action.SetApprovalThreshold{Asset: chaintest.USD, Amount: 100})
	c.UpgradeToProtocol3(c.state)
	c.expectStatuses("settled settled approval_required", c.signPayments(types.TransferBatch, 100, "a", "b"), c.signPayments(types.TransferBatch, 101, "c"))
	c.expectStatuses("settled settled settled", c.signPost("d", false, 100, 99))
}
