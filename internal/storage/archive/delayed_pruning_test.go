package archive

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestNewHeightsArePrunedBeforeANewArchiveHasCaughtUp(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).connectPeers(getTestChain())
	requireNoError(t, n.store.ResetTip(n.heights[10].Commit))
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	var violation error
	if ranges := n.store.GetRanges(); ranges.Contains(testPrunedHeight) {
		violation = fmt.Errorf("the log holds heights %v, expected none up to %d", ranges, testPrunedHeight)
	}
	knownissue.ExpectFailure(t, "new-archive-delays-pruning", violation)
}
