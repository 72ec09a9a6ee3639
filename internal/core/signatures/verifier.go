// Package signatures verifies the signatures of batches once on each node. A node can meet one batch as its entry
// node, as a root, in its pool, as the proposer, and in a slice of each round.
package signatures

import (
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// generationLength is about the batches of a full default block. Two generations take about 9 MB.
const generationLength = 56_000

// Verifier remembers at least the last generationLength valid batches of one chain. It is thread-safe.
type Verifier struct {
	chainID types.Hash

	mutex             sync.Mutex
	current, previous map[types.Hash]struct{}
	verifiedCount     uint64
}

// NewVerifier returns a Verifier for the chain with chainID.
func NewVerifier(chainID types.Hash) *Verifier {
	return &Verifier{chainID: chainID, current: map[types.Hash]struct{}{}, previous: map[types.Hash]struct{}{}}
}

// VerifyBatches returns what types.VerifyBatches does. Concurrent calls never wait for each other's signature checks.
func (v *Verifier) VerifyBatches(batches []*types.Batch) (invalidIndexes []int) {
	digests := make([]types.Hash, len(batches))
	var preimage []byte
	for index, batch := range batches {
		// The id does not cover the signatures.
		preimage = append(append(preimage[:0], batch.ID[:]...), batch.GetSignatureBytes()...)
		digests[index] = crypto.HashBytes(preimage)
	}
	unknownIndexes := v.findUnknown(digests)
	unknownBatches := make([]*types.Batch, len(unknownIndexes))
	for offset, index := range unknownIndexes {
		unknownBatches[offset] = batches[index]
	}
	for _, offset := range types.VerifyBatches(v.chainID, unknownBatches) {
		invalidIndexes = append(invalidIndexes, unknownIndexes[offset])
	}
	v.addValid(digests, unknownIndexes, invalidIndexes)
	return invalidIndexes
}

// GetVerifiedCount returns how many batches have had their signatures checked, and were not just looked up.
func (v *Verifier) GetVerifiedCount() uint64 {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.verifiedCount
}

func (v *Verifier) findUnknown(digests []types.Hash) (unknownIndexes []int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for index, digest := range digests {
		_, isKnown := v.current[digest]
		if !isKnown {
			_, isKnown = v.previous[digest]
		}
		if !isKnown {
			unknownIndexes = append(unknownIndexes, index)
		}
	}
	return unknownIndexes
}

// addValid stores the digests at checkedIndexes, except those at invalidIndexes. Both are ascending.
func (v *Verifier) addValid(digests []types.Hash, checkedIndexes, invalidIndexes []int) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.verifiedCount += uint64(len(checkedIndexes))
	for _, index := range checkedIndexes {
		if len(invalidIndexes) > 0 && invalidIndexes[0] == index {
			invalidIndexes = invalidIndexes[1:]
			continue
		}
		if len(v.current) == generationLength {
			v.current, v.previous = v.previous, v.current
			clear(v.current)
		}
		v.current[digests[index]] = struct{}{}
	}
}
