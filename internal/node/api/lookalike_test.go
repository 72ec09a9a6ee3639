package api

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// expectRefusal submits batch with checkedRule, and requires the code for it and that the node admits nothing.
func (n *testNode) expectRefusal(batch *types.Batch, checkedRule uint32, code zuvarov1.ErrorCode) {
	n.t.Helper()
	request := newSubmitRequest(batch)
	request.CheckedRule, request.TimeoutMs = checkedRule, 5000
	stream := chaintest.Must(n.ledger.SubmitBatches(n.t.Context(), connect.NewRequest(request)))
	var result *zuvarov1.BatchResult
	for stream.Receive() {
		if results := stream.Msg().Results; len(results) > 0 {
			result = results[0]
		}
	}
	if result.GetError().GetCode() != code || n.getAdmittedCount() != 0 {
		n.t.Fatalf("result = %v with %d admitted batches, expected the code %v and none", result, n.getAdmittedCount(), code)
	}
}

// findUse returns the position that CheckReferences has for a transfer of firm 0.
func (n *testNode) findUse(transfer types.Transfer) *zuvarov1.Position {
	n.t.Helper()
	response, err := callMethod(n.ledger.CheckReferences, &zuvarov1.CheckReferencesRequest{
		Firm: "firm00", References: []string{transfer.Reference}, Terms: []uint64{transfer.GetTerms()}, MinHeight: uint64(n.dependencies.History.GetHeight()),
	}, n.signFirmToken(0))
	if n.check(err); len(response.UsedReferences) == 0 {
		return nil
	}
	return response.UsedReferences[0].Position
}

func TestRowWithAUseAboveTheCheckedHeightDoesNotExemptADamagedReference(t *testing.T) {
	node := startTestNode(t)
	ordinary := newTransfer(0, 1, 5, "INV-2")
	node.commitBatches(node.SignTransfers(0, 0, ordinary))
	node.expectRefusal(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "1.23457E+17"), ordinary), 0, codeReferenceDamaged)
	node.expectRefusal(node.SignTransfers(0, 0, ordinary, newTransfer(0, 1, 10, "15-Mar")), 0, codeReferenceDamaged)
}

func TestClientThatNamesNoRuleIsRefusedOnlyAnExponent(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	request := newSubmitRequest(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "1.23457E+17")), node.SignTransfers(0, 0, newTransfer(0, 1, 10, "out-28")))
	request.ReferencesChecked = true
	if result := node.openStream(request).receiveResults(1)[0]; result.BatchIndex != 0 || result.GetError().GetCode() != codeReferenceDamaged {
		t.Errorf("result = %v, expected the refusal of the first batch", result)
	}
	node.takeAdmitted(1)
}

func TestPostedGroupIsRefusedAfterATransferWithALookalike(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, trade.Rows[0].GetTransfer("TRADE-9")))
	node.passReferenceWindow()
	node.expectRefusal(node.signAction(0, "trade-9", trade), 0, codeReferenceUsed)

	node.openStream(newSubmitRequest(node.signAction(0, "trade-9", &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[1:]})))
	node.takeAdmitted(1)
}

func TestTransferIsRefusedAfterAPostedGroupWithALookalike(t *testing.T) {
	node := startTestNode(t)
	transfer := trade.Rows[0].GetTransfer("trade-9")
	post := node.commitBatches(node.signAction(0, "TRADE-9", trade)).Results.GetOutcome(0)
	node.passReferenceWindow()
	if position := node.findUse(transfer); position.GetHeight() != 1 || position.GetIndex() != 0 || !transfer.GetReferenceQuery().IsUsedBy(&post) {
		t.Errorf("the use is at %v, expected the post at height 1 and index 0, with an outcome that answers the query", position)
	}
	if position := node.findUse(newTransfer(0, 1, 101, "trade-9")); position != nil {
		t.Errorf("a lookalike for another amount has a use at %v", position)
	}
	height := node.dependencies.History.GetHeight()
	node.expectRefusal(node.SignTransfers(0, height, transfer), 0, codeReferenceUsed)

	node.commitBatches(node.signAction(1, "approval", &action.ApproveGroup{Group: trade.GetID(0, "TRADE-9")}))
	node.expectRefusal(node.SignTransfers(0, height, transfer), types.ReferenceRule, codeReferenceUsed)
}

func TestRowsOfAnExpiredGroupStayUsed(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches()
	expiring := &action.PostGroup{Deadline: node.dependencies.State.GetView().Context.ParentTime + 1001, Rows: trade.Rows}
	node.commitBatches(node.signAction(0, "TRADE-7", expiring))
	node.passReferenceWindow()
	transfer := trade.Rows[0].GetTransfer("trade-7")
	for _, isEvicted := range []bool{false, true} {
		if isEvicted {
			node.evictEndedPost("TRADE-7")
		}
		if position := node.findUse(transfer); position.GetHeight() != 2 {
			t.Errorf("with isEvicted=%t the use is at %v, expected the post at height 2", isEvicted, position)
		}
		node.expectRefusal(node.SignTransfers(0, node.dependencies.History.GetHeight(), transfer), 0, codeReferenceUsed)
	}
}

func TestWindowThatExtendsTheIndexHasTheRowsOfASettledGroup(t *testing.T) {
	node := startTestNode(t, func(_ *testNode, d *Dependencies) { d.Index = nil })
	node.commitBatches(node.signAction(0, "TRADE-9", &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[:1]}))
	transfer := trade.Rows[0].GetTransfer("trade-9")
	uses, _ := references.Local{State: node.dependencies.State}.FindUses(t.Context(), 0, []types.ReferenceQuery{transfer.GetReferenceQuery()}, 1)
	if expected := (types.Position{Height: 1, Index: 1}); uses[0].Position != expected {
		t.Errorf("the use is at %v, expected %v", uses[0].Position, expected)
	}
}

func TestPostedGroupAndTransferWithALookalikeThatAreAdmittedTogetherPayOnce(t *testing.T) {
	node := startTestNode(t)
	post := &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[:1]}
	before, _ := node.dependencies.State.GetAccount(1)
	node.commitBatches(node.signAction(0, "TRADE-9", post), node.SignTransfers(0, 0, post.Rows[0].GetTransfer("trade-9")))
	after, _ := node.dependencies.State.GetAccount(1)
	if paid := after.Balance - before.Balance; paid != post.Rows[0].Amount {
		t.Errorf("account 1 has received %d, expected %d", paid, post.Rows[0].Amount)
	}
}

func TestRowsWithAndWithoutAStrokeThatAreAdmittedTogetherPayOnce(t *testing.T) {
	node := startTestNode(t)
	results := node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "Łódź")), node.SignTransfers(0, 0, newTransfer(0, 1, 10, "Lodz"))).Results
	if status := results.GetOutcome(1).Status; status != types.StatusDuplicateReference {
		t.Errorf("the second row is %s, expected duplicate_reference", status)
	}
}

func TestLookalikeIsRefusedUpToItsCheckedHeightAndADuplicateAboveIt(t *testing.T) {
	node := startTestNode(t)
	node.commitBatches(node.SignTransfers(0, 0, trade.Rows[0].GetTransfer("TRADE-9"), newTransfer(0, 1, 10, "Łódź")))
	transfer := newTransfer(0, 1, 10, "Lodz")
	if position := node.findUse(transfer); position.GetHeight() != 1 {
		t.Errorf("the use is at %v, expected height 1", position)
	}
	signBatches := func(checkedHeight types.Height) []*types.Batch {
		return []*types.Batch{node.SignAction(chaintest.GetSigners(0)[0], checkedHeight, "trade-9", trade), node.SignTransfers(0, checkedHeight, transfer)}
	}
	for _, batch := range signBatches(1) {
		node.expectRefusal(batch, types.ReferenceRule, codeReferenceUsed)
	}
	for _, batch := range signBatches(0) {
		if status := node.commitBatches(batch).Results.GetOutcome(0).Status; status != types.StatusDuplicateReference {
			t.Errorf("%q is %s, expected duplicate_reference", batch.GetRowReference(0), status)
		}
	}
}

// startUpgradedNode returns a node without an index, on which firm 0 paid "000123" at height 2, the last of Protocol1.
// Its peers find that payment only if they are asked about that height.
func startUpgradedNode(t *testing.T) *testNode {
	node := startTestNode(t, func(n *testNode, d *Dependencies) {
		n.Genesis.Version = uint8(types.Protocol1)
		n.ChainID = n.Genesis.GetChainID()
		d.LightClient = chaintest.Must(verify.NewLightClient(n.Genesis, modelscheme.Scheme{}))
		d.State, d.Index, d.VerifyBatches = n.NewState(), nil, func([]*types.Batch) []int { return nil }
		d.FetchReferenceUses = func(_ context.Context, _ types.FirmID, queries []types.ReferenceQuery, height types.Height) ([]references.Use, error) {
			if height < 2 {
				return make([]references.Use, len(queries)), nil
			}
			return slices.Repeat([]references.Use{{Position: types.Position{Height: 2}}}, len(queries)), nil
		}
	})
	node.commitBatches(node.signAction(0, "upgrade", node.NewProposal("upgrade", nil, &action.ScheduleStop{Height: 3, Upgrade: types.Protocol2Upgrade})))
	node.commitBatches(node.SignTransfers(0, 0, newTransfer(0, 1, 10, "000123")))
	if protocol := node.commitBatches().View.Protocol; protocol != types.Protocol2 {
		t.Fatalf("height 3 has protocol %d", protocol)
	}
	for _, upgrade := range []string{types.Protocol3Upgrade, types.Protocol4Upgrade} {
		stop := &action.ScheduleStop{Height: node.dependencies.History.GetHeight() + 2, Upgrade: upgrade}
		node.commitBatches(node.signAction(0, upgrade, node.NewProposal(upgrade, nil, stop)))
		node.commitBatches()
	}
	return node
}

func TestLookalikeOfAUseInProtocol1IsNotAdmitted(t *testing.T) {
	node, transfer := startUpgradedNode(t), newTransfer(0, 1, 10, "123")
	local := references.Local{State: node.dependencies.State}
	if _, isComplete := local.FindUses(t.Context(), 0, []types.ReferenceQuery{transfer.GetReferenceQuery()}, 3); isComplete {
		t.Error("the reference window vouches for heights of Protocol1")
	}
	node.expectRefusal(node.SignTransfers(0, node.dependencies.History.GetHeight(), transfer), 0, codeReferenceUsed)
	node.expectRefusal(node.SignTransfers(0, 1, transfer), types.ReferenceRule, codeBatchExpired)
}

// evictEndedPost lets so many later posts of firm 0 expire that the state forgets the one with reference.
func (n *testNode) evictEndedPost(reference string) {
	n.t.Helper()
	post := &action.PostGroup{Deadline: n.dependencies.State.GetView().Context.ParentTime + 1001, Rows: trade.Rows}
	evicting := make([]*types.Batch, ledger.MaxFirmEndedPosts)
	for index := range evicting {
		evicting[index] = n.signAction(0, fmt.Sprint("later-", index), post)
	}
	n.commitBatches(evicting...)
	n.commitBatches()
	if report, _ := n.dependencies.State.FindInstruction(0, reference); report != nil {
		n.t.Fatalf("the state still has post %q", reference)
	}
}

// The transfer is admitted before the group commits, as on a node whose index is behind.
func TestLookalikeOfAnEvictedGroupDoesNotPay(t *testing.T) {
	t.Parallel()
	node := startTestNode(t)
	state := node.dependencies.State
	post := &action.PostGroup{Deadline: trade.Deadline, Rows: trade.Rows[:1]}
	transfer := node.SignTransfers(0, 0, post.Rows[0].GetTransfer("trade-9"))
	node.openStream(newSubmitRequest(transfer)).receiveResults(0)
	node.takeAdmitted(1)
	before, _ := state.GetAccount(1)
	node.commitBatches(node.signAction(0, "TRADE-9", post))

	node.evictEndedPost("TRADE-9")
	node.commitBatches(transfer)
	after, _ := state.GetAccount(1)
	if paid := after.Balance - before.Balance; paid > post.Rows[0].Amount {
		t.Errorf("account 1 has received %d, expected %d", paid, post.Rows[0].Amount)
	}
}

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
