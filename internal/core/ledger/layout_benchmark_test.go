package ledger

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// denseTree is the obvious alternative to accountTree: every level is stored, leaves included, and
// each node is one call of the standard SHA-256.
type denseTree struct {
	arity  int
	levels [][]byte
}

func newDenseTree(arity, leafCount int) *denseTree {
	tree := &denseTree{arity: arity}
	for width := leafCount; width >= 1; width /= arity {
		tree.levels = append(tree.levels, slices.Repeat([]byte{1}, width*sha256.Size))
	}
	return tree
}

func (t *denseTree) updateLeaves(salter *accountTree, changes []changedAccount, assets []Asset) {
	indexes, preimage := make([]int, len(changes)), make([]types.Hash, 2)
	for offset := range changes {
		indexes[offset] = int(changes[offset].index)
		putPlainLeaf(preimage, &changes[offset].accountRecord, indexes[offset], assets, orderedIndex{})
		salter.encryptSalt(&preimage[0])
		*(*[sha256.Size]byte)(t.levels[0][indexes[offset]*sha256.Size:]) = sha256.Sum256(append(append(make([]byte, 0, 64), preimage[0][:]...), preimage[1][:]...))
	}
	for level := 1; level < len(t.levels); level++ {
		for offset := range indexes {
			indexes[offset] /= t.arity
		}
		indexes = slices.Compact(indexes)
		for _, index := range indexes {
			children := t.levels[level-1][index*t.arity*sha256.Size:][:t.arity*sha256.Size]
			*(*[sha256.Size]byte)(t.levels[level][index*sha256.Size:]) = sha256.Sum256(children)
		}
	}
}

// drawChanges returns the distinct accounts of transferCount Zipf transfers, in leaf order.
func drawChanges(zipf *rand.Zipf, indexByRank []int, transferCount int) []changedAccount {
	indexes := make([]int, 2*transferCount)
	for offset := range indexes {
		indexes[offset] = indexByRank[zipf.Uint64()]
	}
	slices.Sort(indexes)
	var changes []changedAccount
	for _, index := range slices.Compact(indexes) {
		changes = append(changes, changedAccount{index: uint32(index)})
	}
	return changes
}

// BenchmarkTreeLayouts times one block's update of the accounts tree, for journal/ledger-state.md.
func BenchmarkTreeLayouts(b *testing.B) {
	const accountCount = 1 << 20
	random, assets := rand.New(rand.NewPCG(1, 1)), []Asset{{Asset: newTestAsset(b)}}
	zipf, indexByRank := rand.NewZipf(random, 1.1, 20, accountCount-1), random.Perm(accountCount)
	tree := &accountTree{table: &accountTable{records: make([]accountRecord, accountCount)}, saltCipher: newSaltCipher(saltKey{1})}
	tree.buildLevels(assets)
	updateTree := func(changes []changedAccount) {
		tree.applyUpdate(tree.computeUpdate(changes, accountCount, assets, orderedIndex{}))
	}
	runLayout := func(name string, updateCount int, update func([]changedAccount)) {
		for _, transferCount := range []int{15_000, 300_000} {
			b.Run(fmt.Sprintf("%s/transfers=%d", name, transferCount), func(b *testing.B) {
				for range b.N * updateCount {
					b.StopTimer()
					changes := drawChanges(zipf, indexByRank, transferCount/updateCount)
					b.StartTimer()
					update(changes)
				}
			})
		}
	}
	runLayout("vectorized", 1, updateTree)
	runLayout("vectorized-each-of-20-slices", 20, updateTree)
	for _, arity := range []int{2, 4, 16} {
		dense := newDenseTree(arity, accountCount)
		runLayout(fmt.Sprintf("standard-arity-%d", arity), 1, func(changes []changedAccount) { dense.updateLeaves(tree, changes, assets) })
	}
}
