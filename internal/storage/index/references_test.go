package index

import (
	"sync/atomic"
	"testing"
	"time"

	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestOneCallOverlapsItsReadsOfASlowDisk(t *testing.T) {
	const referenceCount = 20_000
	f := newFixture(t, Scope{AllFirms: true})
	f.addNumberedHeights(1, referenceCount)
	var openReadCount, overlapCount atomic.Int64
	f.reopenIndex(func() {
		f.config.fileSystem = errorfs.Wrap(pebblevfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				if openReadCount.Add(1) > 2 { // Pebble may read a table's statistics beside one lookup.
					overlapCount.Add(1)
				}
				time.Sleep(10 * minDiskSeekTime)
				openReadCount.Add(-1)
			}
			return nil
		}))
	})
	// These references are in different data blocks.
	var references []string
	for number := 0; number < referenceCount; number += 250 {
		references = append(references, formatNumberedReference(1, number))
	}
	positions, _, err := f.index.FindReferences(t.Context(), 0, getExactQueries(references))
	requireNoError(t, err)
	for index, position := range positions {
		if position.Height != 1 || position.Index != uint32(250*index) {
			t.Errorf("reference %s has the position %+v", references[index], position)
		}
	}
	if overlapCount.Load() == 0 {
		t.Error("no three reads overlapped")
	}
}
