package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *consortium) executeAt(blockTime types.Time, batches ...*types.Batch) (*chain.Result, error) {
	return c.state.ExecuteBlock(types.NewBlock(c.state.GetView().Context, blockTime, 0, []*types.Slice{chaintest.NewLegacySlice(batches)}, nil, nil))
}

func TestGroupSettlesInNoBlockAfterItsDeadline(t *testing.T) {
	c := newConsortium(t)
	post := &action.PostGroup{Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 5, Asset: chaintest.USD}}, Deadline: c.Genesis.Time + 5000}
	id := c.postGroup(0, post)
	for name, batches := range map[string][]*types.Batch{
		"approval":          {c.signAction(getSigner(1), &action.ApproveGroup{Group: id})},
		"post that settles": {c.signAction(getSigner(1), &action.PostGroup{Rows: []action.GroupRow{{Debit: 1, Credit: 0, Amount: 6, Asset: chaintest.USD}}, Deadline: post.Deadline})},
		"post and approval": {c.SignAction(getSigner(0), 1, "new", post), c.signAction(getSigner(1), &action.ApproveGroup{Group: post.GetID(0, "new")})},
	} {
		for _, blockTime := range []types.Time{post.Deadline, post.Deadline + 1000} {
			_, err := c.executeAt(blockTime, batches...)
			requireError(t, err, chain.ErrInvalidBlock)
		}
		requireEqual(t, name, chaintest.Must(c.executeAt(post.Deadline-1, batches...)).Results.GetOutcome(len(batches)).Status, types.StatusSettled)
	}
}

func TestBlockOfProtocol2AfterADeadlineStaysValid(t *testing.T) {
	c := newProtocol2Consortium(t)
	post := newExchange(c.Genesis.Time + 5000)
	_, err := c.executeAt(post.Deadline, c.signAction(getSigner(0), post))
	requireNoError(t, err)
}
