package verify

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// BasisKind says which validators could have falsified a verdict.
type BasisKind string

// The kinds of Basis, weakest first.
const (
	// GenesisBasis trusts every quorum since the genesis, also after its retirement.
	GenesisBasis BasisKind = "genesis"
	// CheckpointValidatorsBasis trusts every quorum since the epoch of a checkpoint.
	CheckpointValidatorsBasis BasisKind = "checkpoint_validators"
	// CheckpointHistoryBasis trusts no signature: the hash of a checkpoint's block covers the proof.
	CheckpointHistoryBasis BasisKind = "checkpoint_history"
)

// Basis is what a verdict rests on.
type Basis struct {
	Kind BasisKind `json:"kind"`
	// Epoch is that of the anchor. The other fields are set if it pins a block.
	Epoch     types.Epoch  `json:"epoch"`
	Height    types.Height `json:"height,omitzero"`
	BlockHash types.Hash   `json:"block_hash,omitzero"`
	Time      *types.Time  `json:"time,omitzero"`
}

// isInHistory reports whether the anchor's block covers all that branch proves. The caller has verified branch from the anchor.
func (a *Anchor) isInHistory(branch *Branch) bool {
	last := branch.finals[len(branch.finals)-1]
	lastHeight := last.Height
	if last.Type == types.Confirm {
		lastHeight++
	}
	_, isFound := a.checkpoint.Block.findAncestor(lastHeight)
	return isFound
}

func (a *Anchor) getBasis(isInHistory bool) *Basis {
	basis := &Basis{Kind: CheckpointValidatorsBasis, Epoch: a.GetEpoch()}
	if isInHistory {
		basis.Kind = CheckpointHistoryBasis
	} else if a.isGenesis {
		basis.Kind = GenesisBasis
	}
	if block := a.checkpoint.Block; block != nil {
		basis.Height, basis.BlockHash, basis.Time = block.GetHeight(), block.Header.GetHash(), new(block.Header.Payload.Time)
	}
	return basis
}

// String returns the explanation for an auditor.
func (b *Basis) String() string {
	checkpoint := fmt.Sprintf("the checkpoint of epoch %d", b.Epoch)
	if b.Time != nil {
		checkpoint = fmt.Sprintf("the checkpoint of height %d at %s", b.Height, formatTime(*b.Time))
	}
	switch b.Kind {
	case CheckpointHistoryBasis:
		return fmt.Sprintf("the history of %s, which no validator key can alter", checkpoint)
	case CheckpointValidatorsBasis:
		return fmt.Sprintf("the validators of %s, and their successors", checkpoint)
	default:
		return "the genesis alone, so on every quorum since then, retired ones too; a recent checkpoint excludes those"
	}
}
