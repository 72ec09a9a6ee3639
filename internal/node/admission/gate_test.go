package admission

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type testGate struct {
	*Gate
	now        time.Duration
	batchCount int
}

func newTestGate() *testGate { return &testGate{Gate: NewGate(0, getNodeKey(0), &testParameters)} }

func (g *testGate) newBatch(firm types.FirmID) *types.Batch {
	g.batchCount++
	return newTestBatch(g.batchCount, firm, 992)
}

// newAdminAction returns an action of firm 0 whose unknown kind needs the admin role.
func (g *testGate) newAdminAction(key byte) *types.Batch {
	batch := g.newBatch(0)
	batch.Kind, batch.Transfers, batch.Action, batch.Signers[0].Key[0] = types.ActionBatch, nil, make([]byte, 4096), key
	return batch
}

// fillQueue enqueues batches until one is refused, and returns the admitted ones.
func (g *testGate) fillQueue(connection string, newBatch func() *types.Batch) []*types.Batch {
	for isQueued := true; isQueued; {
		isQueued = g.EnqueueBatch(g.now, newBatch(), connection)
	}
	return g.TakeAdmittedBatches()
}

func (g *testGate) fillFirmQueue(firm types.FirmID, connection string) []*types.Batch {
	return g.fillQueue(connection, func() *types.Batch { return g.newBatch(firm) })
}

// commitBatches commits executed in a bundle of this node, followed by furtherBundles.
func (g *testGate) commitBatches(delay time.Duration, executed []*types.Batch, furtherBundles ...*types.Bundle) (committed, refused []*types.Batch) {
	g.now += delay
	slice := &types.Slice{Bundles: append([]*types.Bundle{{Batches: executed, EntryNode: getNodeKey(0)}}, furtherBundles...)}
	return g.HandleCommit(g.now, Commit{Block: &types.Block{Slices: []*types.Slice{slice}}, Executed: executed, Parameters: &testParameters})
}

func TestUnverifiedWorkIsChargedOnlyToItsConnection(t *testing.T) {
	gate := newTestGate()
	var forged []*types.Batch
	for batch := gate.newBatch(0); gate.ReserveBatch(batch, "forger"); batch = gate.newBatch(0) {
		forged = append(forged, batch)
	}
	usage := gate.GetUsage(0)
	if work := 1000 * types.Work(len(forged)); work < 2*usage.LimitWork || work > 2*usage.LimitWork+1000 {
		t.Errorf("one connection reserved the work %d, expected twice the window of %d", work, usage.LimitWork)
	}
	if usage.AdmittedWork+usage.QueuedWork > 0 || !gate.ReserveBatch(gate.newBatch(0), "owner") {
		t.Errorf("another connection is refused with the usage %+v, expected no usage", usage)
	}
	for _, batch := range forged {
		gate.CancelReservation(batch, "forger")
	}
	if len(gate.reservedWork) != 1 {
		t.Errorf("%d connections have reservations, expected 1", len(gate.reservedWork))
	}
}

func TestCommitAndDropFreeTheWindowForTheConnectionsInTurn(t *testing.T) {
	gate := newTestGate()
	admitted, urgent := gate.fillFirmQueue(0, "bulk"), gate.newBatch(0)
	if !gate.EnqueueBatch(0, urgent, "desk") || len(gate.TakeAdmittedBatches()) > 0 {
		t.Fatal("the batch of a second connection was refused or admitted, expected it to be queued")
	}
	if !gate.EnqueueBatch(0, gate.newBatch(1), "bulk") || len(gate.TakeAdmittedBatches()) != 1 {
		t.Error("the batch of another firm was not admitted")
	}
	for range 2 {
		gate.ReleaseBatch(0, admitted[0].ID)
		gate.ReleaseBatch(0, admitted[1].ID)
	}
	if next := gate.TakeAdmittedBatches(); len(next) != 2 || !slices.Contains(next, urgent) {
		t.Errorf("two drops admitted %d batches, expected one of each connection", len(next))
	}
	if committed, refused := gate.commitBatches(time.Second, admitted[:12]); len(committed) != 10 || len(refused) > 0 || len(gate.TakeAdmittedBatches()) < 10 {
		t.Errorf("a commit released %d and refused %d batches, expected 10 to be released and replaced", len(committed), len(refused))
	}
}

func TestShrinkingWindowRefusesTheEndOfItsQueue(t *testing.T) {
	gate := newTestGate()
	admitted := gate.fillFirmQueue(0, "bulk")
	queuedWork := gate.GetUsage(0).QueuedWork
	gate.commitBatches(2*time.Second, admitted[1:2])
	_, refused := gate.commitBatches(2*time.Second, admitted[:1])
	usage := gate.GetUsage(0)
	if usage.QueuedWork >= 2*usage.LimitWork+1000 || usage.QueuedWork+1000*types.Work(len(refused)) != queuedWork || gate.heldWork != usage.AdmittedWork+usage.QueuedWork {
		t.Fatalf("usage = %+v after %d refusals, expected a queue of two windows in place of %d", usage, len(refused), queuedWork)
	}
	if newest := newTestBatch(gate.batchCount-1, 0, 1); refused[0].ID != newest.ID {
		t.Errorf("batch %s was refused first, expected the newest, %s", refused[0].ID, newest.ID)
	}
}

func TestStolenKeyCannotBlockItsRevocation(t *testing.T) {
	gate := newTestGate()
	var admittedActions []*types.Batch
	for connection := range 100 {
		gate.fillFirmQueue(0, fmt.Sprint(connection))
		admittedActions = append(admittedActions, gate.fillQueue(fmt.Sprint(connection), func() *types.Batch { return gate.newAdminAction(1) })...)
	}
	revocation := gate.newAdminAction(2)
	if !gate.ReserveBatch(revocation, "owner") || !gate.EnqueueBatch(0, revocation, "owner") {
		t.Fatal("the revocation was refused")
	}
	gate.ReleaseBatch(0, admittedActions[0].ID)
	if gate.ReleaseBatch(0, admittedActions[1].ID); !slices.Contains(gate.TakeAdmittedBatches(), revocation) {
		t.Error("the revocation is not among the next two admitted actions")
	}
}

func TestRepeatedBatchesInOtherNodesBundlesTakeNothingFromTheWindow(t *testing.T) {
	gate := newTestGate()
	executed := []*types.Batch{gate.newBatch(0)}
	var repeats []*types.Bundle
	for node := 1; node < 20; node++ {
		repeats = append(repeats, &types.Bundle{Batches: executed, EntryNode: getNodeKey(node)})
	}
	if gate.commitBatches(time.Second, executed, repeats...); gate.GetUsage(0).AdmittedWork != 0 {
		t.Errorf("usage = %+v, expected the whole window to be free", gate.GetUsage(0))
	}
}

func TestHeldWorkOfAllFirmsIsBounded(t *testing.T) {
	gate := newTestGate()
	for round := range 50 {
		for firm := range types.FirmID(200) {
			gate.EnqueueBatch(0, gate.newBatch(firm), fmt.Sprint(round))
		}
	}
	if usage := gate.GetTotalUsage(); usage.AdmittedWork+usage.QueuedWork > heldBlockCount*types.DefaultMaxBlockWork || !gate.EnqueueBatch(0, gate.newBatch(200), "") {
		t.Errorf("total usage = %+v, expected at most %d blocks and space for a further firm", usage, heldBlockCount)
	}
}

// Heights last 2 s, and every fourth loses a round. Work commits blockCount blocks after its admission.
func TestHeadroomReturnsOnSlowDisksUnlessWorkWaitsInTheNetwork(t *testing.T) {
	for _, test := range []struct {
		blockCount           int
		isLight, hasHeadroom bool
	}{{2, true, true}, {3, true, false}, {2, false, false}} {
		gate, pending := newStalledGate(), make([][]*types.Batch, test.blockCount-1)
		for height := range 8 {
			pending = append(pending, gate.fillFirmQueue(0, ""))
			if gate.now += 2 * time.Second; height%4 == 0 {
				gate.now += 2 * time.Second
			}
			gate.HandleCommit(gate.now, Commit{
				Block: &types.Block{Slices: []*types.Slice{{Bundles: []*types.Bundle{{Batches: pending[0], EntryNode: getNodeKey(0)}}}}}, Executed: pending[0],
				Parameters: &testParameters, WasHeightLight: test.isLight,
			})
			pending = pending[1:]
		}
		if limit := gate.GetUsage(0).LimitWork; (limit >= coldStartWorkRate) != test.hasHeadroom {
			t.Errorf("%+v: the window is %d", test, limit)
		}
	}
}
