package founding

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLastEntriesStartAtTheFirstUnconfirmedBlock(t *testing.T) {
	// Block 25 starts an epoch, so it has no confirm certificate of its parent.
	for unconfirmedHeight, expected := range map[types.Height][]string{0: {"last", "last"}, 24: {"unconfirmed", "unconfirmed", "last", "last"}} {
		node := openNodeWithoutConfirm(t, 0, unconfirmedHeight, payAtHeights(map[types.Height]string{23: "confirmed", 24: "unconfirmed", 26: "last"}))
		var references []string
		chaintest.Must(0, node.VisitLastEntries(chaintest.Must(node.LoadSnapshot(t.Context(), 26, nil)), func(entry *LastEntry) {
			references = append(references, entry.Reference)
		}))
		if !slices.Equal(references, expected) {
			t.Errorf("without the certificate of height %d, the entries are %q, expected %q", unconfirmedHeight, references, expected)
		}
	}
}
