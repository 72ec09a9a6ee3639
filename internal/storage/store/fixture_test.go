package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	testDirectory = "data"
	// smallSegmentBytes holds about three test heights.
	smallSegmentBytes = 5000
	testChainLength   = 60
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireRanges(t testing.TB, actual RangeSet, expected ...Range) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("ranges are %v, expected %v", actual, expected)
	}
}

func openStore(t testing.TB, fileSystem vfs.FS, segmentBytes int64) *Store {
	t.Helper()
	store, err := Open(fileSystem, testDirectory, Options{SegmentBytes: segmentBytes, LogID: 0x1122334455667788})
	requireNoError(t, err)
	return store
}

func newAggregate(seed byte) *types.Aggregate {
	return &types.Aggregate{Signers: types.NewBitmap(4, 0, 1, 2), Signature: crypto.BLSSignature{seed}}
}

// newCommitted returns a height with height%3 slices. Blocks with different variants conflict.
func newCommitted(height types.Height, variant int) *Committed {
	key := crypto.NewEd25519PrivateKey(crypto.Seed{1})
	var blockSlices []*types.Slice
	for index := range height % 3 {
		body := types.BatchBody{
			Kind: types.ActionBatch, Signers: []types.Signer{{Key: key.GetPublicKey()}},
			ActionReference: fmt.Sprintf("reference-%d-%d-%d", height, variant, index),
		}
		batch, err := body.Sign(types.Hash{}, key)
		if err != nil {
			panic(err)
		}
		blockSlices = append(blockSlices, chaintest.NewLegacySlice([]*types.Batch{batch}))
	}
	block := types.NewBlock(types.Context{Height: height}, types.Time(height), uint16(variant), blockSlices, nil, nil)
	return &Committed{Block: block, Confirm: newAggregate(byte(height)), Commit: Commit{
		Header: block.Header, Certificate: types.Certificate{Round: 1, Aggregate: *newAggregate(0)},
		NextContext: types.Context{Height: height + 1}, Results: fmt.Appendf(nil, "results-%d", height),
	}}
}

// getTestChain returns the test heights, indexed by height.
var getTestChain = sync.OnceValue(func() []*Committed {
	chain := make([]*Committed, testChainLength+1)
	for height := range chain {
		chain[height] = newCommitted(types.Height(height), 0)
	}
	return chain
})

func getVotingState(height types.Height) []byte { return fmt.Appendf(nil, "lock-%04d", height) }

// progress is what the store has reported as durable.
type progress struct{ lockedHeight, committedHeight types.Height }

// appendHeights writes as a validator does, up to lastHeight or the first error.
func appendHeights(store *Store, lastHeight types.Height, durable *progress) error {
	for height := store.GetTip() + 1; height <= lastHeight; height++ {
		committed := getTestChain()[height]
		for _, slice := range committed.Block.Slices {
			if err := store.AppendSlice(height, slice); err != nil {
				return err
			}
		}
		if err := errors.Join(store.AppendBlock(committed.Block), store.AppendVotingState(getVotingState(height)), store.Sync()); err != nil {
			return err
		}
		durable.lockedHeight = height
		if err := errors.Join(store.AppendCommit(committed.Commit), store.Sync()); err != nil {
			return err
		}
		durable.committedHeight = height
		if err := store.AppendConfirm(height, *committed.Confirm); err != nil {
			return err
		}
	}
	return nil
}

func encodeHeight(committed *Committed) []byte {
	return committed.Block.AppendTo((&storedCommit{Commit: committed.Commit}).encode())
}

// readAndCompare fails the test if the store returns anything but the test chain's height or an error.
func readAndCompare(t testing.TB, store *Store, height types.Height) error {
	t.Helper()
	actual, err := store.ReadCommitted(height)
	expected := getTestChain()[height]
	if err == nil && (!bytes.Equal(encodeHeight(actual), encodeHeight(expected)) ||
		(actual.Confirm != nil && actual.Confirm.Signature != expected.Confirm.Signature)) {
		t.Fatalf("height %d has the wrong content", height)
	}
	return err
}

// requireDurable checks that the store holds durable and reports no damage.
func requireDurable(t testing.TB, store *Store, durable progress) {
	t.Helper()
	tip := store.GetTip()
	if tip < durable.committedHeight {
		t.Fatalf("tip is %d, but height %d was durable", tip, durable.committedHeight)
	}
	for height := store.state.prunedHeight + 1; height <= tip; height++ {
		requireNoError(t, readAndCompare(t, store, height))
	}
	if durable.lockedHeight > 0 && bytes.Compare(store.GetVotingState(), getVotingState(durable.lockedHeight)) < 0 {
		t.Fatalf("voting state is %q, but the lock of height %d was durable", store.GetVotingState(), durable.lockedHeight)
	}
	if durable.lockedHeight > tip {
		_, err := store.ReadCandidate(getTestChain()[durable.lockedHeight].Header.GetHash())
		requireNoError(t, err)
	}
	requireRanges(t, store.GetMissingHeights())
	if count := store.GetDamageCount(); count > 0 {
		t.Fatalf("damage count is %d, expected 0", count)
	}
}
