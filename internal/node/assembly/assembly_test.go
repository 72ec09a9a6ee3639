package assembly_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type emptyEvidence struct{}

func (emptyEvidence) SelectEvidence(*schedule.View) []types.Evidence        { return nil }
func (emptyEvidence) IsEvidenceVerified([]types.Evidence) bool              { return false }
func (emptyEvidence) VerifyEvidence(*schedule.View, []types.Evidence) error { return nil }
func (emptyEvidence) HasOverdueEvidence(*schedule.View) bool                { return false }
func (emptyEvidence) CheckInclusion(*schedule.View, []types.Evidence) error { return nil }

type testLedger struct{ *chain.State }

func (testLedger) FindOpenDeadline(*types.Bundle) types.Time { return 0 }
func (l testLedger) GetFirmCount() int                       { return len(l.GetFirms()) }

// harness is the assembler of round 0's proposer, without peers.
type harness struct {
	fixture   *chaintest.Fixture
	view      *schedule.View
	scheduler *simnet.Scheduler
	process   *simnet.Process
	mempool   *mempool.Mempool
	assembler *assembly.Assembler
	verifier  *signatures.Verifier
	checks    []consensus.BlockCheck
	results   []*chain.Result
}

func newHarness() *harness { return newConfiguredHarness(func(*assembly.Config) {}) }

func newConfiguredHarness(configure func(*assembly.Config)) *harness {
	h := &harness{fixture: chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol4}), scheduler: simnet.NewScheduler(1)}
	state := h.fixture.NewState()
	h.view, h.process = state.GetView(), h.scheduler.NewProcess()
	h.verifier = signatures.NewVerifier(h.view.ChainID)
	nodeKey := chaintest.GetNodeKey(modelscheme.Key(h.view.GetProposer(0)))
	network := h.scheduler.NewNetwork().Attach(h.process, nodeKey.GetPublicKey())
	trees := overlay.New(overlay.Config{Loop: h.process.NewLoop(), Network: network, Self: nodeKey.GetPublicKey()})
	service := broadcast.New(broadcast.Config{
		Overlay: trees,
		Loop:    h.process.NewLoop(), Network: network, ChainID: h.view.ChainID, NodeKey: nodeKey, OnPart: func(broadcast.Part) {},
	})
	h.mempool = mempool.New(mempool.Config{
		Overlay: trees, Broadcast: service,
		Loop: h.process.NewLoop(), Network: network, Self: nodeKey.GetPublicKey(), VerifyBundles: h.verifier.VerifyBundles, Ledger: testLedger{state}, View: h.view,
	})
	config := assembly.Config{
		Loop: h.process.NewLoop(), State: state, Store: chaintest.Must(store.Open(crashfs.New(), "data", store.Options{LogID: 1})),
		Broadcast: service, Mempool: h.mempool, Evidence: emptyEvidence{}, VerifyBundles: h.verifier.VerifyBundles,
		OnChecking: func(bool) {},
		OnChecked:  func(_ *types.Header, _ *types.Block, check consensus.BlockCheck) { h.checks = append(h.checks, check) },
		OnExecuted: func(result *chain.Result) { h.results = append(h.results, result) },
	}
	configure(&config)
	h.assembler = assembly.New(config)
	trees.SetView(h.view)
	service.SetView(h.view)
	h.assembler.SetView(h.view)
	return h
}

func (h *harness) newSlice(reference string, amount types.Amount) *types.Slice {
	return chaintest.NewSlice(h.view, h.fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, amount, reference)))
}

func (h *harness) newForgedSlice(reference string) *types.Slice {
	data := bytes.Clone(h.newSlice(reference, 1).Bytes)
	data[len(data)-40]++
	return chaintest.Must(types.DecodeSlice(data))
}

func (h *harness) stream(index uint32, slice *types.Slice) {
	h.assembler.HandlePart(broadcast.Part{Height: 1, Index: index, Hash: slice.Hash, Data: slice.Bytes})
	h.scheduler.RunFor(10 * time.Millisecond)
}

func (h *harness) load(slices ...*types.Slice) *types.Block {
	block := types.NewBlock(h.view.Context, h.view.Context.ParentTime+1, 0, slices, nil, nil)
	h.assembler.Load(block.GetManifest(), nil, true)
	h.scheduler.RunFor(10 * time.Millisecond)
	return block
}

func (h *harness) executeBlock(slices ...*types.Slice) *types.Block {
	block := h.load(slices...)
	h.assembler.Execute(block.GetHeight(), block.Header.Payload.GetHash())
	h.scheduler.RunFor(10 * time.Millisecond)
	return block
}

func TestResultFollowsTheManifestWhateverWasStreamed(t *testing.T) {
	// Each transfer takes most of the balance, so the order decides which one settles.
	for _, streamOrder := range [][]int{{0, 1}, {1, 0}, {0, 2, 1}, {0, 1, 2}} {
		h := newHarness()
		slices := []*types.Slice{h.newSlice("a", 600), h.newSlice("b", 700), h.newSlice("c", 100)}
		for index, slice := range streamOrder {
			h.stream(uint32(index), slices[slice])
		}
		block := h.executeBlock(slices[:2]...)
		expected := chaintest.Must(h.fixture.NewState().ExecuteBlock(block))
		if len(h.results) != 1 || h.results[0].NextView.Context != expected.NextView.Context {
			t.Errorf("stream order %v gives %d results, or another state", streamOrder, len(h.results))
		}
	}
}

func TestVerdictWaitsForEveryPartAndNamesAnInvalidSignature(t *testing.T) {
	h := newHarness()
	valid := h.newSlice("a", 1)
	forged := h.newForgedSlice("b")
	h.stream(0, valid)
	payloadHash := h.load(valid, forged).Header.Payload.GetHash()
	if len(h.checks) != 0 {
		t.Fatalf("a block with a missing part has the verdict %+v", h.checks[0])
	}
	if h.assembler.HasAllParts(payloadHash) {
		t.Fatal("a block with a missing part counts as received")
	}
	if h.stream(1, forged); !h.assembler.HasAllParts(payloadHash) || len(h.checks) != 1 || !errors.Is(h.checks[0].Err, types.ErrInvalidSignature) {
		t.Fatalf("verdicts are %+v", h.checks)
	}
}

func TestBuilderTakesBatchesUntilTheDueTime(t *testing.T) {
	h := newHarness()
	loop := h.process.NewLoop()
	var builtAt time.Duration
	var built []*types.Slice
	builder := assembly.NewBuilder(loop, h.assembler, 100*time.Millisecond, func(_ consensus.Position, slices []*types.Slice, _ []types.Evidence) {
		builtAt, built = loop.GetMonotonicTime(), slices
	})
	dueAt := loop.GetMonotonicTime() + time.Second
	builder.Build(h.view, consensus.BuildBlock{DueAt: dueAt})
	for index, delayMs := range []int{50, 500, 440, 60} {
		h.scheduler.RunFor(time.Duration(delayMs) * time.Millisecond)
		if err := h.mempool.SubmitBundle(h.newSlice(fmt.Sprint(index), 1).Bundles[0]); err != nil {
			t.Fatal(err)
		}
	}
	if len(built) != 3 || builtAt < dueAt || builtAt > dueAt+5*time.Millisecond {
		t.Fatalf("%d slices were built at %s, expected 3 at %s", len(built), builtAt, dueAt)
	}
}

func TestInvalidPartFailsNoOtherSliceOfItsJob(t *testing.T) {
	h := newHarness()
	malformed := &types.Slice{Bytes: []byte{1}, Hash: crypto.HashBytes([]byte{1})}
	// The first two parts occupy both jobs, so the others share the third.
	parts := []*types.Slice{h.newSlice("a", 1), h.newSlice("b", 1), h.newSlice("c", 1), malformed, h.newForgedSlice("d"), h.newSlice("e", 1)}
	for index, slice := range parts {
		h.assembler.HandlePart(broadcast.Part{Height: 1, Index: uint32(index), Hash: slice.Hash, Data: slice.Bytes})
	}
	h.load(parts[5], parts[2])
	h.load(parts[3])
	h.load(parts[4])
	if len(h.checks) != 3 || h.checks[0].Err != nil || h.checks[1].Err == nil || !errors.Is(h.checks[2].Err, types.ErrInvalidSignature) {
		t.Errorf("verdicts are %+v", h.checks)
	}
}

func TestSliceVerifiesOnlyTheBatchesThatThisNodeHasNot(t *testing.T) {
	h := newHarness()
	known, unknown, forged := h.newSlice("a", 1), h.newSlice("b", 1), h.newForgedSlice("a")
	h.verifier.VerifyBundles(known.Bundles)
	for index, slice := range []*types.Slice{known, unknown, forged} {
		h.stream(uint32(index), slice)
	}
	h.load(known, unknown)
	h.load(forged)
	if len(h.checks) != 2 || h.checks[0].Err != nil || !errors.Is(h.checks[1].Err, types.ErrInvalidSignature) || h.verifier.GetVerifiedCount() != 5 {
		t.Errorf("verdicts are %+v after %d signature checks, expected 5", h.checks, h.verifier.GetVerifiedCount())
	}
}

func TestSliceWithAnUnknownSignerIsRefusedBeforeAnySignatureCheck(t *testing.T) {
	h := newHarness()
	body := types.BatchBody{Kind: types.TransferBatch, Transfers: []types.Transfer{chaintest.NewTransfer(0, 1, 1, "a")}}
	slice := chaintest.NewSlice(h.view, h.fixture.SignBody(body, chaintest.Signer{KeyNumber: 999}))
	h.stream(0, slice)
	h.load(slice)
	if len(h.checks) != 1 || !errors.Is(h.checks[0].Err, chain.ErrUnauthorized) || h.verifier.GetVerifiedCount() != 0 {
		t.Errorf("verdicts are %+v after %d signature checks, expected none", h.checks, h.verifier.GetVerifiedCount())
	}
}
