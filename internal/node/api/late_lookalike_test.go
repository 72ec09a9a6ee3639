package api

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBatchIsADuplicateOfALookalikeThatCommitsAfterItsCheck(t *testing.T) {
	post := &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[:1]}
	signBatch := func(node *testNode, isPost bool, reference string) *types.Batch {
		if isPost {
			return node.signAction(0, reference, post)
		}
		return node.SignTransfers(0, 0, post.Rows[0].GetTransfer(reference))
	}
	for name, test := range map[string]struct {
		isFirstPost, isSecondPost bool
		first, second             string
	}{
		"post then transfer":      {true, false, "inv-8", "INV-8"},
		"transfer then post":      {false, true, "inv-8", "INV-8"},
		"plain then stroke":       {false, false, "lo-1", "lø-1"},
		"stroke then plain":       {false, false, "lø-1", "lo-1"},
		"two different strokes":   {false, false, "lø-1", "ło-1"},
		"plain then stroked post": {false, true, "lo-1", "lø-1"},
		"stroke then plain post":  {false, true, "lø-1", "lo-1"},
		"stroked post then post":  {true, true, "lø-1", "lo-1"},
	} {
		t.Run(name, func(t *testing.T) {
			node := startTestNode(t)
			second := signBatch(node, test.isSecondPost, test.second)
			node.commitBatches(signBatch(node, test.isFirstPost, test.first))
			node.check(node.dependencies.State.CheckBatch(second))
			node.commitBatches(second)
			response, err := callMethod(node.ledger.SubmitBatch, &zuvarov1.SubmitBatchRequest{Batch: second.Bytes}, node.signFirmToken(0))
			node.check(err)
			if row := response.Rows[0]; row.Status != "duplicate_reference" || row.FirstReference != test.first {
				t.Errorf("row = %v, expected a duplicate of %q", row, test.first)
			}
		})
	}
}

func TestProposerIncludesRowsThatAreNewOrThatExecutionDetects(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "lo-1"), newTransfer(0, 1, 10, "lø-2")), node.signAction(0, "trade-9", trade))
	for name, batch := range map[string]*types.Batch{
		"other amount":     node.SignTransfers(0, 1, newTransfer(0, 1, 11, "lø-1"), newTransfer(0, 1, 11, "lo-2"), newTransfer(0, 1, 11, "TRADE-9")),
		"other firm":       node.SignTransfers(1, 1, newTransfer(0, 1, 10, "lø-1"), newTransfer(0, 1, 10, "lo-2")),
		"repeated rows":    node.SignTransfers(0, 1, newTransfer(0, 1, 10, "lø-2"), newTransfer(0, 1, 10, "LØ-2")),
		"repeated post":    node.signAction(0, "TRADE-9", trade),
		"another post":     node.signAction(0, "trade-10", trade),
		"post's reference": node.SignTransfers(0, 1, trade.Rows[0].GetTransfer("trade-9")),
	} {
		if err := node.dependencies.State.CheckBatch(batch); err != nil {
			t.Errorf("%s: CheckBatch = %v, expected nil", name, err)
		}
	}
}

func TestWindowThatExtendsTheIndexHasExtendedSpellings(t *testing.T) {
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.Index = nil })
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "lo-1"), newTransfer(0, 1, 10, "lø-2")))
	state := node.dependencies.State
	queries := []types.ReferenceQuery{new(newTransfer(0, 1, 10, "lø-1")).GetReferenceQuery(), new(newTransfer(0, 1, 10, "lo-2")).GetReferenceQuery()}
	uses, _ := references.Local{State: state}.FindUses(t.Context(), 0, queries, 1)
	for index, use := range uses {
		if expected := (types.Position{Height: 1, Index: uint32(index)}); use.Position != expected {
			t.Errorf("the use of %q is at %v, expected %v", queries[index].Reference, use.Position, expected)
		}
	}
}
