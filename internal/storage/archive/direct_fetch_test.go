package archive

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// createSyncedNode returns a pruning node that lacks the heights up to 26, and knows their hashes up to *hashedHeight.
func createSyncedNode(t *testing.T, bucket Bucket, hashedHeight *types.Height) *testNode {
	n := getTestChain().openNode(t, crashfs.New(), bucket, testSettings).connectPeers(getOtherBranch(), getTestChain(), getTestChain())
	n.archiver.FindBlockHash = func(height types.Height) (hash types.Hash) {
		if height <= *hashedHeight {
			hash = n.heights[height].Header.GetHash()
		}
		return hash
	}
	requireNoError(t, n.store.ResetTip(n.heights[26].Commit))
	return n.appendHeights(testTip)
}

// requireArchivedAfterBackfill stores the retained heights, which must be all that is left to backfill.
func (n *testNode) requireArchivedAfterBackfill() {
	n.t.Helper()
	expected := store.Range{First: testPrunedHeight + 1, Last: 26}
	if selected := n.archiver.SelectBackfillHeights(n.store.GetMissingHeights()); !slices.Equal(selected, store.RangeSet{expected}) {
		n.t.Fatalf("backfill fetches %v, expected %v", selected, expected)
	}
	for height := expected.Last; height >= expected.First; height-- {
		requireNoError(n.t, n.store.Backfill(&n.heights[height].Committed))
	}
	requireNoError(n.t, n.archiver.ArchiveAndPrune(n.t.Context()))
	n.requireArchived()
}

func TestPruningNodeArchivesOldHeightsOfItsBranchWithoutStoringThem(t *testing.T) {
	var hashedHeight types.Height
	n := createSyncedNode(t, nil, &hashedHeight)
	if requireNoError(t, n.archiver.ArchiveAndPrune(t.Context())); n.archiver.GetFetchedHeight() != 0 {
		t.Fatal("the node has fetched heights whose block hashes it does not know")
	}
	hashedHeight = testTip
	n.requireArchivedAfterBackfill()
}

func TestWipedNodeContinuesItsArchiveWithoutStoringOldHeights(t *testing.T) {
	for _, previousTip := range []types.Height{12, testTip} {
		previous := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(previousTip)
		requireNoError(t, previous.archiver.ArchiveAndPrune(t.Context()))
		createSyncedNode(t, previous.bucket, new(testTip)).requireArchivedAfterBackfill()
	}
}

func TestPeerThatWithholdsConfirmCertificatesRemovesNoneFromTheArchive(t *testing.T) {
	n, callCount := createSyncedNode(t, nil, new(testTip)), 0
	n.archiver.FetchBlock = func(_ context.Context, height types.Height) (*store.Committed, error) {
		committed := n.heights[height].Committed
		if callCount++; callCount%3 != 0 {
			committed.Confirm = nil
		}
		return &committed, nil
	}
	n.requireArchivedAfterBackfill()
}

func TestBackfillKeepsShortGapsAndAllGapsWithoutPruning(t *testing.T) {
	n := createSyncedNode(t, nil, new(testTip))
	for retainHeights, missing := range map[uint64]store.RangeSet{5: {{First: 3, Last: 4}}, 0: {{First: 1, Last: 26}}} {
		n.archiver.Settings.RetainHeights = retainHeights
		if selected := n.archiver.SelectBackfillHeights(missing); !slices.Equal(selected, missing) {
			t.Errorf("with retain_heights %d backfill fetches %v, expected %v", retainHeights, selected, missing)
		}
	}
}

func TestNewHeightsArePrunedBeforeANewArchiveHasCaughtUp(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).connectPeers(getTestChain())
	n.archiver.FindBlockHash = func(types.Height) types.Hash { return types.Hash{} } // The old block hashes have not arrived yet.
	requireNoError(t, n.store.ResetTip(n.heights[10].Commit))
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	var violation error
	if ranges := n.store.GetRanges(); ranges.Contains(testPrunedHeight) {
		violation = fmt.Errorf("the log holds heights %v, expected none up to %d", ranges, testPrunedHeight)
	}
	knownissue.ExpectFailure(t, "new-archive-delays-pruning", violation)

	n.archiver.FindBlockHash = func(height types.Height) types.Hash { return n.heights[height].Header.GetHash() }
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	n.requireArchived()
}
