package chain_test

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
)

// The equal keys exceed one segment of the window's table, so an insertion before the refusal never ends.
func TestSnapshotWithEqualWindowKeysIsRefusedBeforeTheyAreIndexed(t *testing.T) {
	const entrySize, forgedEntryCount = 20, 2_000_000
	fixture, state := newShortChain()
	chaintest.CommitBatches(state, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 5, "a")))
	snapshot := encodeSnapshot(t, state)
	lastSectionSize := entrySize
	for binary.BigEndian.Uint32(snapshot[len(snapshot)-lastSectionSize-4:]) != uint32(lastSectionSize) {
		lastSectionSize += entrySize
	}
	forged := binary.BigEndian.AppendUint32(slices.Clone(snapshot[:len(snapshot)-lastSectionSize-4]), entrySize*forgedEntryCount)
	forged = append(forged, make([]byte, entrySize*forgedEntryCount)...)
	if _, err := chain.RestoreState(fixture.Genesis, bytes.NewReader(forged), modelscheme.Scheme{}, state.GetView().Context); err == nil {
		t.Fatal("RestoreState accepted the forged snapshot")
	}
}
