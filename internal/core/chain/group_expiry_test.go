package chain_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRowsOfAnExpiredGroupGetOutcomesOnce(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	id := c.postGroup(0, newExchange(c.Genesis.Time+2000))
	c.expectStatuses("")
	result := c.expectStatuses("expired expired settled expired", c.signPayments(types.TransferBatch, 1, "a"), c.signAction(getSigner(1), &action.ApproveGroup{Group: id}))
	decoded := chaintest.Must(ledger.DecodeResults(result.Block, result.Results.Encode()))
	var leaves []types.Hash
	for index := range decoded.GetOutcomeCount() {
		leaves = append(leaves, new(decoded.GetOutcome(index)).GetHash())
		requireEqual(t, "IsResolvable", decoded.IsResolvable(index), false)
	}
	requireEqual(t, "root of the leaves", crypto.NewMerkleTree(leaves).GetRoot(), result.NextView.Context.ResultsRoot)
	requireEqual(t, "decoded root", decoded.GetRoot(), result.NextView.Context.ResultsRoot)
	requireEqual(t, "last row", decoded.GetOutcome(1).Transfer, newExchange(1).Rows[1].GetTransfer("r1"))
	position, _ := c.state.FindReference(0, types.ReferenceQuery{Reference: "a"})
	requireEqual(t, "position of the transfer", position, types.Position{Height: 3, Index: 2})
	c.expectStatuses("")
	c.expectBalance(1, chaintest.OpeningBalance+1)
}

func TestGroupThatExpiredInProtocol2GetsItsOutcomesAtTheUpgrade(t *testing.T) {
	c := newProtocol2Consortium(t)
	c.postGroup(0, newExchange(c.Genesis.Time+2000))
	c.expectStatuses("")
	c.expectStatuses("")
	requireEqual(t, "outcome count at the stop", c.UpgradeToProtocol3(c.state)[1].Results.GetOutcomeCount(), 0)
	c.expectStatuses("expired expired")
}

func TestExpiriesBeyondTheLimitOfABlockWaitAndAreNotEvicted(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	var posts []*types.Batch
	for range ledger.MaxFirmGroups {
		posts = append(posts, c.signAction(getSigner(0), newExchange(c.Genesis.Time+2000)), c.signAction(getSigner(1), newExchange(c.Genesis.Time+1500)))
	}
	c.commitAndReplay(posts...)
	c.expectStatuses("")
	for _, expected := range []string{"map[1:512] limit_exceeded", "map[0:512] pending", "map[] pending"} {
		results, groupCounts := c.commitAndReplay(c.signAction(getSigner(0), newExchange(types.MaxExactInteger))).Results, map[types.FirmID]int{}
		for _, outcome := range results.GetResolutions() {
			groupCounts[outcome.Firm]++
		}
		postIndex, _ := results.GetRangeAt(0)
		requireEqual(t, "expiries by firm, and the status of a new post", fmt.Sprint(groupCounts, results.GetOutcome(postIndex).Status), expected)
	}
}
