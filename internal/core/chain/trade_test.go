package chain_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signPost returns the post of firm under the reference "t".
func (c *consortium) signPost(firm types.FirmID, post *action.PostGroup) *types.Batch {
	return c.signAs(getSigner(firm), "t", post)
}

func (c *consortium) signApproval(approver, poster types.FirmID, post *action.PostGroup) *types.Batch {
	return c.signStep(approver, &action.ApproveGroup{Group: post.GetID(poster, "t")})
}

func (c *consortium) listGroups(firm types.FirmID) []*ledger.PendingGroup {
	return slices.Collect(c.state.GetFirms()[firm].GetGroups(0))
}

// commitPosts commits count posts of firm, each with a new reference.
func (c *consortium) commitPosts(firm types.FirmID, count int, post action.Action) {
	for ; count > 0; count -= 512 {
		batches := make([]*types.Batch, min(count, 512))
		for index := range batches {
			batches[index] = c.signStep(firm, post)
		}
		chaintest.CommitBatches(c.state, batches...)
	}
}

// expectGroups checks the state and the first final row of the last post of each of firms.
func (c *consortium) expectGroups(state ledger.GroupState, rowsPosition types.Position, firms ...types.FirmID) {
	c.t.Helper()
	for _, firm := range firms {
		groups := c.listGroups(firm)
		requireEqual(c.t, "state", groups[len(groups)-1].GetState(c.getParentTime()), state)
		requireEqual(c.t, "position of the rows", groups[len(groups)-1].GetRowsPosition(), rowsPosition)
	}
}

func TestMatchingPostsSettleOnceThoughEachFirmApprovesTheOther(t *testing.T) {
	c, first, second := newConsortium(t), newExchange(types.MaxExactInteger), newExchange(types.MaxExactInteger-1)
	slices.Reverse(second.Rows)
	result := c.expectOutcomes("t=pending t=applied t=settled t=settled t=matched step=not_permitted step=not_permitted",
		c.signPost(0, first), c.signPost(1, second), c.signApproval(1, 0, first), c.signApproval(0, 1, second))
	expectResolutions(t, result, "2:0:t 2:1:t")
	c.expectGroups(ledger.GroupSettled, types.Position{Height: 1, Index: 2}, 0, 1)
	c.expectBalance(1, 1100)
}

func TestLatePostMatchesASettledTradeWhoseRecordIsEvicted(t *testing.T) {
	c, post := newConsortium(t), newExchange(types.MaxExactInteger)
	c.expectOutcomes("t=pending step=applied t=settled t=settled", c.signPost(0, post), c.signApproval(1, 0, post))
	c.commitPosts(0, ledger.MaxFirmEndedPosts, &action.PostGroup{Deadline: post.Deadline, Rows: []action.GroupRow{{Amount: 1, Asset: chaintest.USD}}})
	requireEqual(t, "kept posts", len(c.listGroups(0)), ledger.MaxFirmEndedPosts)
	c.expectOutcomes("step=not_found", c.signApproval(1, 0, post))
	advanceTo(c.state, 20)
	result := c.expectOutcomes("t=matched step=not_permitted", c.signPost(1, post), c.signApproval(0, 1, post))
	requireEqual(t, "post is resolvable", result.Results.IsResolvable(0), true)
	c.expectGroups(ledger.GroupSettled, types.Position{Height: 1, Index: 2}, 1)
	c.expectBalance(1, 1100)
}

func TestPostBeyondTheBoundOfOpenRowsKeepsItsReference(t *testing.T) {
	c, post := newConsortium(t), newExchange(types.MaxExactInteger)
	wide := &action.PostGroup{Deadline: post.Deadline, Rows: slices.Repeat(post.Rows, types.MaxGroupTransfers/2)}
	c.commitPosts(0, ledger.MaxFirmPostedRows/types.MaxGroupTransfers, wide)
	groups := c.listGroups(0)
	requireEqual(t, "open posts", len(groups), ledger.MaxFirmPostedRows/types.MaxGroupTransfers)
	c.expectOutcomes("t=queue_full t=pending", c.signPost(0, post), c.signPost(1, post))
	c.expectOutcomes("step=withdrawn"+strings.Repeat(" step=withdrawn", types.MaxGroupTransfers)+" t=applied t=settled t=settled t=matched",
		c.signStep(0, &action.WithdrawGroup{Group: groups[7].ID}), c.signPost(0, post))
}

func TestPostsWithAnotherReferenceOrOtherRowsDoNotMatch(t *testing.T) {
	c, post, other := newConsortium(t), newExchange(types.MaxExactInteger), newExchange(types.MaxExactInteger)
	other.Rows[0].Amount++
	c.expectOutcomes("t=pending u=pending t=pending t=not_account_owner",
		c.signPost(0, post), c.signAs(getSigner(1), "u", post), c.signPost(1, other), c.signPost(2, post))
}

func newThreeFirmPost(deadline types.Time) *action.PostGroup {
	post := newExchange(deadline)
	post.Rows = append(post.Rows, action.GroupRow{Debit: 2, Credit: 3, Amount: 1, Asset: chaintest.USD})
	return post
}

func TestEveryPostOfATradeSharesItsEnd(t *testing.T) {
	for _, testCase := range []struct {
		state    ledger.GroupState
		expected string
		rowIndex uint32
	}{
		{ledger.GroupSettled, "step=applied t=settled t=settled t=settled t=matched t=matched", 1},
		{ledger.GroupWithdrawn, "step=withdrawn t=withdrawn t=withdrawn t=withdrawn t=withdrawn t=withdrawn", 1},
		{ledger.GroupExpired, "| t=expired t=expired t=expired t=expired t=expired", 0},
	} {
		c := newConsortium(t)
		late, early := newThreeFirmPost(types.MaxExactInteger), newThreeFirmPost(c.getParentTime()+2500)
		c.expectOutcomes("t=pending t=pending t=pending", c.signPost(0, late), c.signPost(1, early), c.signPost(3, late))
		switch testCase.state {
		case ledger.GroupSettled:
			c.expectOutcomes(testCase.expected, c.signApproval(2, 1, early))
		case ledger.GroupWithdrawn: // Firm 3 is only credited, but has posted.
			c.expectOutcomes(testCase.expected, c.signStep(3, &action.WithdrawGroup{Group: late.GetID(0, "t")}))
		default:
			expectResolutions(t, c.expectOutcomesAt(early.Deadline, testCase.expected), "0:0:t 0:1:t 0:3:t")
		}
		c.expectGroups(testCase.state, types.Position{Height: 2, Index: testCase.rowIndex}, 0, 1, 3)
	}
}

func TestPostAfterAWithdrawalOpensANewTrade(t *testing.T) {
	c, post := newConsortium(t), newExchange(types.MaxExactInteger)
	c.expectOutcomes("t=pending step=withdrawn t=withdrawn t=withdrawn t=pending",
		c.signPost(0, post), c.signStep(0, &action.WithdrawGroup{Group: post.GetID(0, "t")}), c.signPost(1, post))
	c.expectBalance(1, 1000)
}

func TestTradeWaitsOrNetsOnlyIfEveryPostAsks(t *testing.T) {
	rows := []action.GroupRow{{Debit: 0, Credit: 1, Amount: 5000, Asset: chaintest.USD}, {Debit: 1, Credit: 0, Amount: 5000, Asset: chaintest.USD}}
	for expected, second := range map[string]action.PostGroup{
		"t=insufficient_funds": {}, "t=waiting": {WaitsForFunds: true}, "t=applied t=settled t=settled t=matched": {IsNet: true},
	} {
		c := newConsortium(t)
		second.Rows, second.Deadline = rows, types.MaxExactInteger
		c.expectOutcomes("t=pending "+expected, c.signPost(0, &action.PostGroup{Rows: rows, Deadline: second.Deadline, WaitsForFunds: true, IsNet: true}), c.signPost(1, &second))
	}
}

func TestFullyApprovedGroupWaitsForFunds(t *testing.T) {
	for _, testCase := range []struct {
		state    ledger.GroupState
		expected string
		rowIndex uint32
	}{
		{ledger.GroupSettled, "pay=settled | t=settled t=settled t=matched", 1},
		{ledger.GroupWithdrawn, "step=withdrawn t=withdrawn t=withdrawn t=withdrawn pay=settled", 1},
		{ledger.GroupExpired, "pay=settled | t=expired t=expired t=expired", 1},
		{ledger.GroupFailed, "step=applied pay=settled | t=group_failed t=key_revoked t=group_failed", 2},
	} {
		c := newConsortium(t)
		post, approver := newExchange(c.getParentTime()+10_000), chaintest.Signer{Firm: 1, KeyNumber: 50}
		post.Rows[0].Amount, post.WaitsForFunds = 1001, true
		c.expectOutcomes("step=applied t=pending a=waiting", c.signStep(1, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, types.RoleApprove)}}),
			c.signPost(0, post), c.signAs(approver, "a", &action.ApproveGroup{Group: post.GetID(0, "t")}))
		c.expectOutcomes("step=not_permitted t=waiting", c.signApproval(1, 0, post), c.signPost(1, post))
		c.expectGroups(ledger.GroupWaiting, types.Position{}, 0, 1)
		batches, blockTime := []*types.Batch{c.signPayment(2, 0, 1)}, c.getParentTime()+1000
		switch testCase.state {
		case ledger.GroupWithdrawn:
			batches = slices.Insert(batches, 0, c.signStep(1, &action.WithdrawGroup{Group: post.GetID(1, "t")}))
		case ledger.GroupFailed:
			batches = slices.Insert(batches, 0, c.signStep(1, &action.SetKeys{Keys: []types.FirmKey{newFirmKey(50, 0)}}))
		case ledger.GroupExpired:
			blockTime = post.Deadline
		default:
		}
		c.expectOutcomesAt(blockTime, testCase.expected, batches...)
		c.expectGroups(testCase.state, types.Position{Height: 3, Index: testCase.rowIndex}, 0, 1)
		requireEqual(t, "waiting rows", c.state.GetWaitingSet().GetRowCount(0), 0)
	}
}

func TestVersion1PostsKeepTheirRules(t *testing.T) {
	c := newConsortium(t)
	post := &action.PostGroupV1{Rows: newExchange(1).Rows, Deadline: c.getParentTime() + 3000}
	c.expectOutcomes("t=pending t=pending", c.signAs(getSigner(0), "t", post), c.signAs(getSigner(1), "t", post))
	c.expectOutcomes("step=applied t=settled t=settled", c.signStep(1, &action.ApproveGroup{Group: post.GetID(0, "t")}))
	c.expectOutcomes("")
	c.expectGroups(ledger.GroupSettled, types.Position{Height: 2, Index: 1}, 0)
	c.expectGroups(ledger.GroupExpired, types.Position{}, 1)
}
