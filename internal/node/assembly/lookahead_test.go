package assembly_test

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newLargeBundles returns count encoded bundles of one batch and about 70 kB each.
func (h *harness) newLargeBundles(prefix string, count int) (bundles []broadcast.Bundle) {
	for number := range count {
		rows := make([]types.Transfer, 1000)
		for row := range rows {
			rows[row] = chaintest.NewTransfer(0, 1, 1, fmt.Sprintf("%sx%dx%dx%s", prefix, number, row, bytes.Repeat([]byte{'y'}, 54)))
		}
		bundles = append(bundles, broadcast.NewBundle(chaintest.NewBundle(h.view, h.fixture.SignTransfers(0, 0, rows...)).Bytes))
	}
	return bundles
}

func forgeBundle(valid broadcast.Bundle) broadcast.Bundle {
	data := bytes.Clone(valid.Bytes)
	data[len(data)-40]++
	return broadcast.NewBundle(data)
}

// handleSlice delivers bundles as the first slice, as the broadcast service does.
func (h *harness) handleSlice(bundles ...broadcast.Bundle) *types.Slice {
	var encoded []types.EncodedBundle
	for _, bundle := range bundles {
		encoded = append(encoded, bundle.EncodedBundle)
	}
	data, hash := types.EncodeSlice(encoded)
	h.assembler.HandlePart(broadcast.Part{Height: 1, Hash: hash, Data: data, Bundles: encoded})
	return chaintest.Must(types.DecodeSlice(data))
}

func (h *harness) requireVerifiedBundles(t *testing.T, situation string, expectedCount uint64) {
	t.Helper()
	const signaturesPerBundle = 2
	if h.scheduler.RunFor(400 * time.Millisecond); h.verifier.GetVerifiedCount() != signaturesPerBundle*expectedCount {
		t.Fatalf("%s: %d signatures are verified, expected those of %d bundles", situation, h.verifier.GetVerifiedCount(), expectedCount)
	}
}

func TestPooledBundlesAreCheckedBeforeTheirSliceAndOnlyOnce(t *testing.T) {
	h := newHarness()
	bundles := h.newLargeBundles("a", 5)
	h.mempool.HandleChecking(true)
	h.assembler.HandlePooledBundles(transport.PeerID{1}, bundles[:3])
	h.requireVerifiedBundles(t, "during another check", 0)
	h.mempool.HandleChecking(false)
	h.requireVerifiedBundles(t, "when idle", 3)

	block := h.executeBlock(h.handleSlice(bundles[2], bundles[3], bundles[0], bundles[2], bundles[4]))
	h.requireVerifiedBundles(t, "after the slice", 5)
	if expected := chaintest.Must(h.fixture.NewState().ExecuteBlock(block)); len(h.results) != 1 || h.results[0].NextView.Context != expected.NextView.Context {
		t.Errorf("the block has %d results, or another state than without the lookahead", len(h.results))
	}
}

func TestForgedPooledBundleMutesItsSourceAndInvalidatesItsSlice(t *testing.T) {
	h := newHarness()
	bundles := h.newLargeBundles("a", 4)
	forged := forgeBundle(bundles[0])
	h.assembler.HandlePooledBundles(transport.PeerID{1}, []broadcast.Bundle{forged})
	h.requireVerifiedBundles(t, "forged bundle", 1)
	h.assembler.HandlePooledBundles(transport.PeerID{1}, bundles[1:2])
	h.assembler.HandlePooledBundles(transport.PeerID{2}, bundles[2:3])
	h.requireVerifiedBundles(t, "one source muted", 2)
	if h.load(h.handleSlice(bundles[2], forged)); len(h.checks) != 1 || !errors.Is(h.checks[0].Err, types.ErrInvalidSignature) {
		t.Errorf("the verdicts are %v, expected one with an invalid signature", h.checks)
	}
}

func TestLookaheadIsBoundedAndRecoversFromBundlesThatNoSliceNames(t *testing.T) {
	h := newHarness()
	h.assembler.HandlePooledBundles(transport.PeerID{1}, h.newLargeBundles("a", 210))
	h.requireVerifiedBundles(t, "flood", 198)
	h.scheduler.RunFor(2 * time.Second)
	h.assembler.HandlePooledBundles(transport.PeerID{1}, h.newLargeBundles("b", 2))
	h.scheduler.RunFor(600 * time.Millisecond)
	h.requireVerifiedBundles(t, "just after the results have expired", 198)
	h.scheduler.RunFor(4 * time.Second)
	h.assembler.HandlePooledBundles(transport.PeerID{1}, h.newLargeBundles("c", 2))
	h.requireVerifiedBundles(t, "later", 202)
}

func TestSliceWaitsForTheJobThatHasItsBundles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, release, verdicts := eventloop.NewRunner(), make(chan struct{}), make(chan error, 1)
		var firstCall sync.Once
		h := newConfiguredHarness(func(config *assembly.Config) {
			verifyBundles := config.VerifyBundles
			config.Loop, config.VerifyBundles = loop, func(bundles []*types.Bundle) []int {
				isFirst := false
				if firstCall.Do(func() { isFirst = true }); isFirst {
					<-release
				}
				return verifyBundles(bundles)
			}
			config.OnChecked = func(_ *types.Header, _ *types.Block, check consensus.BlockCheck) { verdicts <- check.Err }
		})
		loop.Start()
		defer loop.Stop()
		bundles := h.newLargeBundles("a", 2)
		h.assembler.HandlePooledBundles(transport.PeerID{1}, bundles)
		time.Sleep(time.Millisecond)
		slice := h.handleSlice(bundles...)
		h.assembler.Load(types.NewBlock(h.view.Context, h.view.Context.ParentTime+1, 0, []*types.Slice{slice}, nil, nil).GetManifest(), nil, true)
		if synctest.Wait(); h.verifier.GetVerifiedCount() != 0 {
			t.Errorf("the slice has verified %d signatures of the running job, expected 0", h.verifier.GetVerifiedCount())
		}
		close(release)
		if err := <-verdicts; err != nil || h.verifier.GetVerifiedCount() != 4 {
			t.Errorf("the verdict is %v after %d signatures, expected none after 4", err, h.verifier.GetVerifiedCount())
		}
	})
}
