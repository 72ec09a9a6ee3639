package archive

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestCommittedHeightIncludesALaterSnapshotAndAnUnlistedSegment(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings)
	expectHeight := func(expected types.Height) {
		t.Helper()
		if actual := chaintest.Must(ReadCommittedHeight(t.Context(), n.bucket, n.ChainID)); actual != expected {
			t.Errorf("the archive shows height %d, expected %d", actual, expected)
		}
	}
	requireNoError(t, n.appendHeights(16).archiver.ArchiveAndPrune(t.Context()))
	expectHeight(15)
	n = n.cloneNode()
	if requireNoError(t, n.archiver.ArchiveAndPrune(t.Context())); n.archiver.GetCommittedHeight() != 15 || n.archiver.GetArchivedHeight() != 10 {
		t.Errorf("the committed height is %d and the archived one %d, expected 15 and 10", n.archiver.GetCommittedHeight(), n.archiver.GetArchivedHeight())
	}
	requireNoError(t, n.appendHeights(21).archiver.ensureSegment(t.Context(), secondSegment, false))
	expectHeight(secondSegment.Last)
}
