package verify

import (
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Receipt proves one outcome of the block whose commit proof accompanies it.
type Receipt struct {
	NextContext types.Context   `json:"next_context"`
	Confirm     types.Aggregate `json:"confirm,omitzero"`
	Successor   *Successor      `json:"successor,omitempty"`
	// OutcomeCount is the number of leaves of the block's results tree, and Index is Outcome's leaf.
	OutcomeCount uint32        `json:"outcome_count"`
	Index        uint32        `json:"index"`
	Outcome      types.Outcome `json:"outcome"`
	Proof        []types.Hash  `json:"proof"`
}

// RangeProof locates consecutive outcomes in a results tree of OutcomeCount leaves.
type RangeProof struct {
	FirstIndex   uint32
	OutcomeCount uint32
	Hashes       []types.Hash
}

// DecodeHashes splits concatenated hashes, the wire form of RangeProof.Hashes.
func DecodeHashes(data []byte) ([]types.Hash, error) {
	if len(data)%crypto.HashSize != 0 {
		return nil, newInvalidError("Merkle proof has %d bytes, expected a multiple of %d", len(data), crypto.HashSize)
	}
	hashes := make([]types.Hash, len(data)/crypto.HashSize)
	for index := range hashes {
		hashes[index] = types.Hash(data[index*crypto.HashSize:])
	}
	return hashes, nil
}

// OutcomeRange is an immutable list of outcomes that lie under the results root of Confirmation. The
// receipt of each one can be derived from it, and reveals none of the others.
type OutcomeRange struct {
	Confirmation *Confirmation
	Outcomes     []types.Outcome
	// indexes is nil for consecutive outcomes.
	indexes []uint32
	proof   RangeProof
	// nodes is nil for a range of one outcome, whose proof is the range's.
	nodes interface{ ProveLeaf(index int) []types.Hash }
}

// VerifyOutcomes checks that proof places outcomes under the confirmed results root, and keeps the
// slice. It does not check the certificates; LightClient.VerifyConfirmation does, once for each block.
func (c *Confirmation) VerifyOutcomes(outcomes []types.Outcome, proof RangeProof) (*OutcomeRange, error) {
	leaves, err := hashOutcomes(outcomes, func(offset int) int { return int(proof.FirstIndex) + offset })
	if err != nil {
		return nil, err
	}
	nodes, err := crypto.NewMerkleRange(leaves, int(proof.FirstIndex), int(proof.OutcomeCount), proof.Hashes)
	if err != nil {
		return nil, newInvalidError("%w", err)
	}
	if nodes.GetRoot() != c.NextContext.ResultsRoot {
		return nil, newInvalidError("%d outcomes from index %d are not under the results root of height %d",
			len(outcomes), proof.FirstIndex, c.GetHeight())
	}
	verified := &OutcomeRange{Confirmation: c, Outcomes: outcomes, proof: proof}
	if len(outcomes) > 1 {
		verified.nodes = nodes
	}
	return verified, nil
}

var idleHashers = sync.Pool{New: func() any { return new(types.OutcomeHasher) }}

// hashOutcomes validates outcomes and returns their leaves. getIndex gives the index in the block for an error.
func hashOutcomes(outcomes []types.Outcome, getIndex func(offset int) int) ([]types.Hash, error) {
	for offset := range outcomes {
		if err := outcomes[offset].Validate(); err != nil {
			return nil, newInvalidError("outcome %d: %w", getIndex(offset), err)
		}
	}
	hasher := idleHashers.Get().(*types.OutcomeHasher) //nolint:forcetypeassert // New makes every element.
	defer idleHashers.Put(hasher)
	for offset := range outcomes {
		hasher.AddOutcome(&outcomes[offset])
	}
	return slices.Clone(hasher.Finish()), nil
}

// GetPosition returns the position of Outcomes[offset].
func (r *OutcomeRange) GetPosition(offset int) types.Position {
	if r.indexes != nil {
		return types.Position{Height: r.Confirmation.GetHeight(), Index: r.indexes[offset]}
	}
	return types.Position{Height: r.Confirmation.GetHeight(), Index: r.proof.FirstIndex + uint32(offset)}
}

// GetProof returns the proof of Outcomes[offset] alone.
func (r *OutcomeRange) GetProof(offset int) RangeProof {
	if r.nodes == nil {
		return r.proof
	}
	index := r.GetPosition(offset).Index
	return RangeProof{FirstIndex: index, OutcomeCount: r.proof.OutcomeCount, Hashes: r.nodes.ProveLeaf(int(index))}
}
