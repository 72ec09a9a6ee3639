package index

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestOnlyCompactionsArePacedAndLessSoInABacklog(t *testing.T) {
	f := newFixture(t, Scope{AllFirms: true})
	var totalDelay atomic.Int64
	f.config.sleep = func(delay time.Duration) { totalDelay.Add(int64(delay)) }
	for range 3 {
		f.reopenIndex(func() {})
		f.addNumberedHeights(1, 10_000)
	}
	if totalDelay.Load() != 0 {
		t.Fatal("an ingested table was paced")
	}
	if compactAllTables(t, f.index.database); totalDelay.Swap(0) == 0 {
		t.Fatal("the compaction was not paced")
	}
	for sublevelCount, expected := range map[int32]time.Duration{0: time.Second, pacedSublevels + sublevelsPerDoubling: time.Second / 2, maxSublevels: 0} {
		f.index.fileSystem.sublevelCount.Store(sublevelCount)
		f.index.fileSystem.waitForBytes(compactionBytesPerSecond)
		if actual := time.Duration(totalDelay.Swap(0)); actual != expected {
			t.Fatalf("the delay at %d sublevels is %v, expected %v", sublevelCount, actual, expected)
		}
	}
}
