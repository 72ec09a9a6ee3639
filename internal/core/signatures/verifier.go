// Package signatures verifies the signatures of batches once on each node. A node can meet one batch as its entry
// node, as a root, in its pool, as the proposer, and in a slice of each round.
package signatures

import (
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The tables grow with use to maxSlotCount slots, which take 8 MB, and to maxBundleSlotCount.
const minSlotCount, maxSlotCount, maxBundleSlotCount = 1 << 10, 1 << 18, 1 << 16

// digestTable is a direct-mapped set of recent digests. Unlike a map's, its cache misses overlap. It is thread-safe.
type digestTable struct {
	mutex sync.Mutex
	// The length of slots is a power of two.
	slots        []types.Hash
	maxLength    int
	checkedCount uint64
}

// Verifier remembers most of the recent valid batches and bundles of one chain. It is thread-safe.
type Verifier struct {
	chainID types.Hash
	// digestTable has the batches, and the own signatures of bundles.
	digestTable
	// wholeBundles has the bundles all of whose signatures are valid. The far more numerous batches cannot displace them.
	wholeBundles digestTable
}

// NewVerifier returns a Verifier for the chain with chainID.
func NewVerifier(chainID types.Hash) *Verifier {
	return &Verifier{
		chainID:      chainID,
		digestTable:  digestTable{slots: make([]types.Hash, minSlotCount), maxLength: maxSlotCount},
		wholeBundles: digestTable{slots: make([]types.Hash, minSlotCount), maxLength: maxBundleSlotCount},
	}
}

func (t *digestTable) getSlot(digest *types.Hash) *types.Hash {
	return &t.slots[int(binary.LittleEndian.Uint32(digest[:]))&(len(t.slots)-1)]
}

// itemList is the scratch space of one call. digests and owners have an element for each of items.
type itemList struct {
	items   []types.Signed
	digests []types.Hash
	owners  []int
	hasher  types.OutcomeHasher
}

var idleItemLists = sync.Pool{New: func() any { return new(itemList) }}

// addBatch leaves the digest in the hasher.
func (l *itemList) addBatch(batch *types.Batch, owner int) {
	l.items, l.owners = append(l.items, batch), append(l.owners, owner)
	l.hasher.AddBatchDigest(batch)
}

// VerifyBatches returns what types.VerifySignatures does. Concurrent calls never wait for each other's signature checks.
func (v *Verifier) VerifyBatches(batches []*types.Batch) (invalidIndexes []int) {
	list := idleItemLists.Get().(*itemList)
	for index, batch := range batches {
		list.addBatch(batch, index)
	}
	return v.verifyList(list)
}

// VerifyBundles checks the signatures of the entry nodes, the attesters and the batches together. It returns the ascending
// indexes of the bundles with an invalid one.
func (v *Verifier) VerifyBundles(bundles []*types.Bundle) (invalidIndexes []int) {
	digests := make([]types.Hash, len(bundles))
	for index, bundle := range bundles {
		digests[index] = bundle.GetDigest()
	}
	list, unknownIndexes := idleItemLists.Get().(*itemList), v.wholeBundles.findUnknown(digests)
	for _, index := range unknownIndexes {
		if !bundles[index].IsLegacy() {
			list.items, list.digests, list.owners = append(list.items, bundles[index]), append(list.digests, digests[index]), append(list.owners, index)
		}
	}
	for _, index := range unknownIndexes {
		for _, batch := range bundles[index].Batches {
			list.addBatch(batch, index)
		}
	}
	invalidIndexes = v.verifyList(list)
	v.wholeBundles.addValid(digests, unknownIndexes, invalidIndexes)
	return invalidIndexes
}

// verifyList returns the ascending owners of the invalid items, and releases list. Its batches are its last items.
func (v *Verifier) verifyList(list *itemList) (invalidOwners []int) {
	list.digests = append(list.digests, list.hasher.Finish()...)
	for _, index := range v.verifyItems(list.items, list.digests) {
		invalidOwners = append(invalidOwners, list.owners[index])
	}
	list.items, list.digests, list.owners = slices.Delete(list.items, 0, len(list.items)), list.digests[:0], list.owners[:0]
	idleItemLists.Put(list)
	slices.Sort(invalidOwners)
	return slices.Compact(invalidOwners)
}

// verifyItems overwrites items.
func (v *Verifier) verifyItems(items []types.Signed, digests []types.Hash) (invalidIndexes []int) {
	unknownIndexes := v.findUnknown(digests)
	unknownItems := items[:len(unknownIndexes)]
	for offset, index := range unknownIndexes {
		unknownItems[offset] = items[index]
	}
	for _, offset := range types.VerifySignatures(v.chainID, unknownItems) {
		invalidIndexes = append(invalidIndexes, unknownIndexes[offset])
	}
	v.addValid(digests, unknownIndexes, invalidIndexes)
	return invalidIndexes
}

// GetVerifiedCount returns how many batches and bundles have had their signatures checked, and were not just looked up.
func (v *Verifier) GetVerifiedCount() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.checkedCount
}

func (t *digestTable) findUnknown(digests []types.Hash) (unknownIndexes []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unknownIndexes = make([]int, 0, len(digests))
	for index := range digests {
		if *t.getSlot(&digests[index]) != digests[index] {
			unknownIndexes = append(unknownIndexes, index)
		}
	}
	return unknownIndexes
}

// addValid stores the digests at checkedIndexes, except those at invalidIndexes. Both are ascending.
func (t *digestTable) addValid(digests []types.Hash, checkedIndexes, invalidIndexes []int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.checkedCount += uint64(len(checkedIndexes))
	for len(t.slots) < t.maxLength && 8*t.checkedCount > uint64(len(t.slots)) {
		t.slots = slices.Concat(t.slots, t.slots) // One of a digest's two copies is in its new slot.
	}
	for _, index := range checkedIndexes {
		if len(invalidIndexes) > 0 && invalidIndexes[0] == index {
			invalidIndexes = invalidIndexes[1:]
			continue
		}
		*t.getSlot(&digests[index]) = digests[index]
	}
}
