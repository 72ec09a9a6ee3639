package archive

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLastSnapshotBeforeTheEndOfADayIsArchived(t *testing.T) {
	// The snapshots are of 00:16:55 and 00:17:07, and the tip is of 00:17:23.
	for dayEnd, expected := range map[string][]types.Height{"00:16": {}, "00:17": {15}, "00:18": {}} {
		settings := Settings{SegmentHeights: 10, SnapshotIntervalHeights: 1000, DayEnds: []string{"12:00", dayEnd}}
		n := getTestChain().openNode(t, crashfs.New(), nil, settings)
		for _, lastHeight := range []types.Height{19, 20, 21, testTip} {
			requireNoError(t, n.appendHeights(lastHeight).archiver.ArchiveAndPrune(t.Context()))
			if actual := chaintest.Must(n.getSource().ListSnapshots(t.Context())); (lastHeight == 19 && len(actual) > 0) || (lastHeight > 19 && !slices.Equal(actual, expected)) {
				t.Errorf("with a day that ends at %s, the snapshots at height %d are %v, expected %v from height 20", dayEnd, lastHeight, actual, expected)
			}
		}
	}
}
