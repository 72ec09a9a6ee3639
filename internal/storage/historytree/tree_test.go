package historytree

import (
	"errors"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newBlockHashes(count int) (hashes []types.Hash) {
	for index := range count {
		hashes = append(hashes, crypto.HashBytes([]byte{byte(index), byte(index >> 8)}))
	}
	return hashes
}

func computeRoot(hashes []types.Hash, height types.Height) Root {
	return Root{Height: height, Hash: crypto.NewMerkleTree(slices.Clone(hashes[:height])).GetRoot()}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newDisk(t *testing.T) *crashfs.FS {
	disk := crashfs.New()
	requireNoError(t, disk.CreateDirectory("data"))
	return disk
}

func TestProofLinksAnyTwoHeightsAndNoChangedOneDoes(t *testing.T) {
	hashes, tree := newBlockHashes(3*MaxBlockHashes), New(newDisk(t), "data/tree")
	requireNoError(t, tree.Append(computeRoot(hashes, 0), hashes[:7]))
	requireNoError(t, tree.Append(computeRoot(hashes, 7), hashes[7:]))
	heights := []types.Height{0, 1, 2, 7, 8, MaxBlockHashes, MaxBlockHashes + 7, 2*MaxBlockHashes + 1, 3*MaxBlockHashes - 1, 3 * MaxBlockHashes}
	for index, first := range heights {
		for _, last := range heights[index+1:] {
			earlier, later := computeRoot(hashes, first), computeRoot(hashes, last)
			proof, err := tree.Prove(first, last)
			requireNoError(t, err)
			proven, err := VerifyProof(proof, earlier, later)
			if err != nil || !slices.Equal(proven, hashes[first:min(last, first+MaxBlockHashes)]) || len(proof) > MaxProofBytes {
				t.Fatalf("from %d to %d: got %d hashes and error %v from %d bytes", first, last, len(proven), err, len(proof))
			}
			for _, offset := range []int{0, len(proof) / 2, len(proof) - 1} {
				changed := slices.Clone(proof)
				changed[offset] ^= 1
				if _, err := VerifyProof(changed, earlier, later); !errors.Is(err, ErrOtherChain) {
					t.Fatalf("from %d to %d with byte %d changed: got error %v", first, last, offset, err)
				}
			}
			if _, err := VerifyProof(proof[1:], earlier, later); !errors.Is(err, ErrMalformed) {
				t.Fatalf("from %d to %d with a byte missing: got error %v", first, last, err)
			}
		}
	}
}

func TestTreeIsCutAtDamageAndEmptiedForAnotherChain(t *testing.T) {
	disk, hashes := newDisk(t), newBlockHashes(20)
	tree := New(disk, "data/tree")
	requireNoError(t, tree.Append(computeRoot(hashes, 0), hashes))
	requireNoError(t, disk.CorruptByte("data/tree", countNodes(10)*nodeBytes))
	if _, err := tree.Prove(3, 20); err == nil || tree.GetHeight() != 10 {
		t.Fatalf("got error %v and height %d, expected an error and height 10", err, tree.GetHeight())
	}
	requireNoError(t, tree.Append(computeRoot(hashes, 10), hashes[10:]))
	if root, err := New(disk, "data/tree").ReadRoot(15); err != nil || root != computeRoot(hashes, 15) {
		t.Fatalf("got root %v and error %v, expected that of height 15", root, err)
	}
	if err := tree.Append(Root{Height: 15}, hashes[15:]); err == nil || tree.GetHeight() != 0 {
		t.Fatalf("got error %v and height %d, expected an error and height 0", err, tree.GetHeight())
	}
}

func TestZeroedTailIsCutByOneRead(t *testing.T) {
	disk, hashes := newDisk(t), newBlockHashes(100)
	tree := New(disk, "data/tree")
	requireNoError(t, tree.Append(computeRoot(hashes, 0), hashes))
	file, err := disk.OpenForWriting("data/tree")
	requireNoError(t, err)
	_, err = file.WriteAt(make([]byte, (countNodes(100)-countNodes(37))*nodeBytes), countNodes(37)*nodeBytes)
	requireNoError(t, err)
	if _, err := tree.ReadRoot(100); err == nil || tree.GetHeight() != 37 {
		t.Fatalf("got error %v and height %d, expected an error and height 37", err, tree.GetHeight())
	}
}

func TestEveryBlockIsProvenUnderEveryLaterRoot(t *testing.T) {
	const blockCount = 70
	hashes, tree := newBlockHashes(blockCount), New(newDisk(t), "data/tree")
	requireNoError(t, tree.Append(computeRoot(hashes, 0), hashes))
	var heights []types.Height
	for last := types.Height(1); last <= blockCount; last++ {
		heights = append(heights, last)
		proofs, err := tree.ProveBlocks(heights, last)
		requireNoError(t, err)
		for index, height := range heights {
			requireNoError(t, proofs[index].Verify(&types.Context{Height: last + 1, HistoryRoot: computeRoot(hashes, last).Hash}))
			if proofs[index].Height != height || proofs[index].BlockHash != hashes[index] {
				t.Fatalf("got %+v for height %d among %d blocks", proofs[index], height, last)
			}
		}
	}
	for _, bounds := range [][2]types.Height{{0, 5}, {6, 5}, {1, blockCount + 1}} {
		if _, err := tree.ProveBlocks(bounds[:1], bounds[1]); err == nil || tree.GetHeight() != blockCount {
			t.Errorf("height %d among %d blocks: got error %v and a tree of height %d", bounds[0], bounds[1], err, tree.GetHeight())
		}
	}
}

func TestSyncedTreeSurvivesAPowerLoss(t *testing.T) {
	disk, hashes := newDisk(t), newBlockHashes(9)
	tree := New(disk, "data/tree")
	requireNoError(t, tree.Append(computeRoot(hashes, 0), hashes))
	height, err := tree.Sync()
	requireNoError(t, err)
	if root, err := New(disk.CrashLosingUnsynced(), "data/tree").ReadRoot(9); err != nil || height != 9 || root != computeRoot(hashes, 9) {
		t.Errorf("Sync returned height %d, and the root is then %v with error %v; expected the root of height 9", height, root, err)
	}
}
