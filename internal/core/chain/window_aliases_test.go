package chain_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// signPost signs a group of firm 0 that pays each of amounts from account 0 to account 1. With isPending, it also debits firm 1.
func (c *consortium) signPost(reference string, isPending bool, amounts ...types.Amount) *types.Batch {
	post := &action.PostGroup{Deadline: types.MaxExactInteger}
	for _, amount := range amounts {
		post.Rows = append(post.Rows, action.GroupRow{Debit: 0, Credit: 1, Amount: amount, Asset: chaintest.USD})
	}
	if isPending {
		post.Rows = append(post.Rows, newExchange(1).Rows[1])
	}
	return c.SignAction(getSigner(0), c.state.GetView().GetHeight()-1, reference, post)
}

func TestStateFromASnapshotDoesNotPayALookalikeOfAStroke(t *testing.T) {
	c := newConsortium(t)
	plain, stroked := c.signPayments(types.TransferBatch, 10, "lo-1"), c.signPayments(types.TransferBatch, 10, "lø-2")
	c.expectStatuses("settled settled", c.signPayments(types.TransferBatch, 10, "lø-1", "lo-2"))
	c.state = restoreSnapshot(t, c.Fixture, c.state)
	c.expectStatuses("duplicate_reference duplicate_reference", plain, stroked)
}

func TestLookalikeLimitCountsAPostOnce(t *testing.T) {
	c := newConsortium(t)
	batches := []*types.Batch{c.signPost("A", true, 101, 102, 103)}
	for number := range 64 {
		reference := fmt.Sprint(strings.Repeat(" ", number/8), "a", strings.Repeat(" ", number%8))
		batches = append(batches, c.signPayments(types.TransferBatch, 2000+types.Amount(number), reference))
	}
	c.expectStatuses("pending "+strings.Repeat("insufficient_funds ", 63)+"duplicate_reference", batches...)
}

func TestProtocol2KeepsItsResultsForLookalikes(t *testing.T) {
	c := newProtocol2Consortium(t)
	c.expectStatuses("settled settled settled settled settled", c.signPayments(types.TransferBatch, 10, "lø-1", "lo-1", "inv-8"), c.signPost("INV-8", false, 10))
}

func TestBatchThatWasCheckedBeforeAUseOfProtocol2IsInvalidInProtocol3(t *testing.T) {
	c := newProtocol2Consortium(t)
	late := c.signPayments(types.TransferBatch, 10, "lo-1", "inv-8")
	c.expectStatuses("settled settled settled", c.signPayments(types.TransferBatch, 10, "lø-1"), c.signPost("INV-8", false, 10))
	c.UpgradeToProtocol3(c.state)
	// Height 2 has the last batch of protocol 2.
	c.expectStatuses("settled", c.SignTransfers(0, 2, chaintest.NewTransfer(0, 1, 10, "new")))
	for range c.Genesis.Parameters.ReferenceWindow {
		c.state = restoreSnapshot(t, c.Fixture, c.state)
		requireError(t, c.state.CheckBatch(late), chain.ErrBatchExpired)
		_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), []*types.Batch{late}))
		requireError(t, err, chain.ErrInvalidBlock)
		chaintest.CommitBatches(c.state)
	}
}

func (c *consortium) signRandomLookalikes(random *rand.Rand) *types.Batch {
	drawReference := func() string {
		spellings := []string{"lo", "LO", "lø", "ło", "ŁØ", "l´o", "l'o", "l`o", "ł´ø", "«lo»"}
		return spellings[random.IntN(len(spellings))] + strings.Repeat(" ", random.IntN(3))
	}
	drawAmount := func() types.Amount {
		return []types.Amount{1, 2, 3, 4, 5, 2 * chaintest.OpeningBalance}[random.IntN(6)]
	}
	switch kind := random.IntN(4); kind {
	case 0:
		return c.signPayments(types.TransferBatch, drawAmount(), drawReference(), drawReference())
	case 1:
		return c.signPayments(types.GroupBatch, drawAmount(), drawReference(), drawReference())
	default:
		return c.signPost(drawReference(), kind == 2, drawAmount(), drawAmount())
	}
}

func TestExecutionFindsExactlyTheDuplicatesOfTheReferenceRule(t *testing.T) {
	for seed := range uint64(100) {
		c, random := newConsortium(t), rand.New(rand.NewPCG(seed, 1))
		var used []types.ReferenceQuery
		for range c.Genesis.Parameters.ReferenceWindow {
			results := c.commitAndReplay(c.signRandomLookalikes(random), c.signRandomLookalikes(random), c.signRandomLookalikes(random)).Results
			for batchIndex, batch := range results.GetBatches() {
				first, _ := results.GetRangeAt(batchIndex)
				var groupQueries []types.ReferenceQuery
				for row := range batch.GetRowCount() {
					status, queries := results.GetOutcome(first+row).Status, action.AppendRowQueries(nil, &batch.BatchBody, row)
					isDuplicate := slices.ContainsFunc(queries, func(query types.ReferenceQuery) bool {
						return slices.ContainsFunc(slices.Concat(used, groupQueries), query.IsDuplicateOf)
					})
					if status != types.StatusRepeatedBatch && isDuplicate != (status == types.StatusDuplicateReference) {
						t.Fatalf("seed %d: status of %v is %s after %v", seed, queries, status, used)
					}
					if status.IsAccepted() {
						used = append(used, queries...)
					} else if status.UsesReference() {
						used = append(used, queries[0])
					} else if batch.Kind == types.GroupBatch {
						groupQueries = append(groupQueries, queries[0])
					}
				}
			}
			c.state = restoreSnapshot(t, c.Fixture, c.state)
		}
	}
}
