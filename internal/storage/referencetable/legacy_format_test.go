package referencetable

import (
	"fmt"
	"os"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// No state commits to a legacy log, so nothing else notices if two releases derive different ones from the same blocks.
func TestLegacyLogsOfStoredBlocksNeverChange(t *testing.T) {
	for release, expected := range map[string]string{
		"0.1.0": "{86 e160d2f47572c5ff1d4120670c86ca4fa93e4abd7b25ce25b1ea267a19dade85}",
		"0.2.0": "{86 cb12bbe2d5d2a1998a8bcd093c2e1957a565a0ef95a53bb9332030aa72e0f8a6}",
		"0.3.0": "{96 93ed632fde77f42106bf67469e251f3e7c644861c9ddca99f9d1f1c3911a069c}",
		"0.4.0": "{96 ca6d267f12fdef81b08ee28c5c97d38690df7a28f80f1de46e7ca293e4785830}",
	} {
		directory := t.TempDir()
		requireNoError(t, os.CopyFS(directory, os.DirFS("../../testkit/processtest/testdata/formats/"+release+"/home/data")))
		blockStore := chaintest.Must(store.Open(vfs.OS{}, directory, store.Options{}))
		var digest referencelog.Digest
		for height := types.Height(1); height <= blockStore.GetTip(); height++ {
			committed := chaintest.Must(blockStore.ReadCommitted(height))
			entries := chaintest.Must(ledger.DecodeResults(committed.Block, committed.Results)).ListReferenceEntries(func(types.FirmID) bool { return true }, true)
			_, digest = digest.AppendEntries(nil, referencelog.ID{IsLegacy: true}, height, entries.GetEntries(0))
		}
		if requireNoError(t, blockStore.Close()); fmt.Sprint(digest) != expected {
			t.Errorf("release %s has the digest %v, expected %s", release, digest, expected)
		}
	}
}
