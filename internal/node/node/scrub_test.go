package node

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
)

func TestScrubberFindsDamageThatNobodyReads(t *testing.T) {
	fileSystem, generator := crashfs.New(), historygen.New(historygen.Options{})
	blockStore := chaintest.Must(store.Open(fileSystem, "data", store.Options{SegmentBytes: 1}))
	for range 5 {
		if err := errors.Join(generator.CommitBatches(generator.GenerateBatches(1, 100)...).AppendTo(blockStore), blockStore.Sync()); err != nil {
			t.Fatal(err)
		}
	}
	if err := fileSystem.CorruptByte(fileSystem.ListFiles()[2], 1000); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		runScrubber(ctx, blockStore, 1<<20, func() {})
	})
	if missing := blockStore.GetMissingHeights(); len(missing) != 1 || missing[0] != (store.Range{First: 3, Last: 3}) {
		t.Fatalf("missing heights are %v, expected height 3", missing)
	}
}
