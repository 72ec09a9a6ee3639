package bundler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const testReferenceWindow, testEpochLength = 30, 6

// testNode is the validator of firm 0. It must run in a synctest bubble.
type testNode struct {
	*chaintest.Fixture
	*Bundler
	t       *testing.T
	bundles chan *types.Bundle
	// attesterKey answers the attestation requests. If it is negative, they fail.
	attesterKey atomic.Int32
}

func startTestNode(t *testing.T) *testNode {
	parameters := types.NewDefaultParameters()
	parameters.ReferenceWindow, parameters.EpochLength = testReferenceWindow, testEpochLength
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol4, Parameters: parameters, FirmCount: 4, ValidatorCount: 8})
	n := &testNode{Fixture: fixture, t: t, bundles: make(chan *types.Bundle, 100)}
	state := n.NewState()
	n.Bundler = New(Config{
		State: state, History: history.New(history.Config{}), NodeKey: chaintest.GetNodeKey(0), GetQuorumDelay: func() time.Duration { return 0 },
		FetchAttestations: func(_ context.Context, _ types.FirmID, batches []*types.Batch) (references.Verdict, error) {
			if key := n.attesterKey.Load(); key >= 0 {
				return references.Verdict{Attestations: n.SignBundle(0, batches, modelscheme.Key(key)).Attestations}, nil
			}
			return references.Verdict{}, references.ErrNoAgreement
		},
		SubmitBundle: func(bundle *types.Bundle) error {
			err := state.CheckBundle(bundle)
			if err == nil {
				n.bundles <- bundle
			}
			return err
		},
	})
	t.Cleanup(n.Close)
	return n
}

// submitBatch uses a session of its own, and closes it.
func (n *testNode) submitBatch(batch *types.Batch) *Ticket {
	session := n.OpenSession(batch.ID.String())
	defer session.Close()
	ticket, _, err := session.SubmitBatch(batch, batch.ListRowFirms())
	if err != nil {
		n.t.Fatal(err)
	}
	synctest.Wait()
	return ticket
}

func (n *testNode) submitRow(firm types.FirmID, checkedHeight types.Height, reference string) *Ticket {
	return n.submitBatch(n.SignTransfers(firm, checkedHeight, chaintest.NewTransfer(0, 1, 1, reference)))
}

func (n *testNode) commitBatches(batches ...*types.Batch) {
	n.config.History.HandleCommit(chaintest.CommitBatches(n.config.State, batches...), types.Certificate{})
	time.Sleep(time.Second)
}

// expectBundles compares the references in the bundles since its last call with expected.
func (n *testNode) expectBundles(expected string) {
	n.t.Helper()
	synctest.Wait()
	var lists [][]string
	for len(n.bundles) > 0 {
		var list []string
		for _, batch := range (<-n.bundles).Batches {
			list = append(list, batch.GetRowReference(0))
		}
		lists = append(lists, list)
	}
	if fmt.Sprint(lists) != expected {
		n.t.Fatalf("bundles = %v, expected %s", lists, expected)
	}
}

func (n *testNode) expectNothingHeld() {
	n.t.Helper()
	usage := n.GetTotalUsage()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if count := len(n.tickets) + len(n.pooled) + len(n.deferred); count > 0 || usage.AdmittedWork > 0 {
		n.t.Errorf("the bundler has %d tickets and bundles and the usage %+v, expected none", count, usage)
	}
}

func TestBundlesAreSmallWhileTheLinksAreSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNode(t)
		node.config.AreLinksSlow = func() bool { return true }
		for index := range 100 {
			node.submitRow(0, 0, fmt.Sprint(index))
		}
		time.Sleep(time.Second)
		batchCount := 0
		for len(node.bundles) > 0 {
			bundle := <-node.bundles
			if batchCount += len(bundle.Batches); len(bundle.Batches) > 14 {
				t.Errorf("a bundle has %d batches, expected at most 14", len(bundle.Batches))
			}
		}
		if batchCount != 100 {
			t.Errorf("%d batches were bundled, expected 100", batchCount)
		}
	})
}

func TestBatchesOfOneFirmAreGatheredAcrossCallsAndActionsGoAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNode(t)
		node.attesterKey.Store(1)
		time.Sleep(900 * time.Millisecond) // The next cut is near.
		node.submitRow(0, 0, "a")
		node.expectBundles("[[a]]")
		node.submitRow(0, 0, "b")
		node.submitRow(1, 0, "other")
		node.submitRow(0, 0, "c")
		node.submitRow(0, 0, "c")
		node.submitBatch(node.SignAction(chaintest.GetSigners(0)[0], 0, "action", &action.CloseAccount{}))
		node.submitRow(0, 0, "d")
		node.expectBundles("[[other]]")
		time.Sleep(minBundleSpacing)
		node.expectBundles("[[b c] [action] [d]]")
	})
}

func TestRemainingBatchesAreBundledAgainUntilTheyExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNode(t)
		node.commitBatches()
		first, old, committed, remaining := node.submitRow(0, 1, "first"), node.submitRow(0, 0, "old"), node.submitRow(0, 1, "committed"), node.submitRow(0, 1, "new")
		time.Sleep(maxBundleSpacing)
		node.expectBundles("[[first] [old committed new]]")
		node.commitBatches(first.batch, committed.batch)
		for range testReferenceWindow - 3 {
			node.commitBatches()
		}
		node.expectBundles("[]")
		node.commitBatches()
		node.expectBundles("[[new]]")
		node.commitBatches()
		node.expectBundles("[]")
		if causes := []error{old.GetDropCause(), remaining.GetDropCause()}; slices.ContainsFunc(causes, func(err error) bool { return !errors.Is(err, chain.ErrBatchExpired) }) {
			t.Errorf("drop causes = %v, expected ErrBatchExpired", causes)
		}
		node.expectNothingHeld()
	})
}

func TestBundleOfARetiredAttesterIsAttestedAgainDespiteFailedRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNode(t)
		node.attesterKey.Store(1)
		ticket := node.submitRow(1, 0, "a")
		bundle := <-node.bundles
		node.attesterKey.Store(-1)
		node.commitBatches(node.SignAction(chaintest.GetSigners(1)[0], 0, "retire", &action.RetireValidator{Validator: "v001"}))
		for node.config.State.CheckBundle(bundle) == nil {
			node.commitBatches()
		}
		node.commitBatches()
		node.expectBundles("[]")
		node.attesterKey.Store(5)
		node.commitBatches()
		node.expectBundles("[[a]]")
		node.commitBatches(ticket.batch)
		node.expectNothingHeld()
	})
}

// The API tests slow the bundler's clock, because they commit by hand.
func TestOnlyAStallOfTheChainIsCongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNode(t)
		for index, extraDelay := range append(make([]time.Duration, 10), 5*time.Second) {
			transfers := make([]types.Transfer, 1000) // An idle chain is never congested.
			for rowIndex := range transfers {
				transfers[rowIndex] = chaintest.NewTransfer(0, 1, 1, fmt.Sprint("row-", index, "-", rowIndex))
			}
			batch := n.SignTransfers(0, types.Height(index), transfers...)
			n.submitBatch(batch)
			time.Sleep(100*time.Millisecond + extraDelay)
			if n.commitBatches(batch); n.IsCongested() != (extraDelay > 0) {
				t.Fatalf("congestion is %t after height %d, which was %v late", n.IsCongested(), index+1, extraDelay)
			}
		}
	})
}

func TestBatchThatCommitsAtASkippedHeightIsReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := startTestNode(t)
		chaintest.CommitBatches(node.config.State, node.submitRow(0, 0, "a").batch)
		node.config.History.HandleSnapshot(1)
		time.Sleep(time.Second)
		node.expectBundles("[[a]]")
		node.expectNothingHeld()
	})
}
