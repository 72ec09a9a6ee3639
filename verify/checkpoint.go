package verify

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Checkpoint pins the validator set of one epoch, and a block of that epoch. Its holder trusts it as it would trust a genesis file.
type Checkpoint struct {
	Envelope
	EpochLength types.EpochLength   `json:"epoch_length"`
	Epoch       types.Epoch         `json:"epoch"`
	Validators  *types.ValidatorSet `json:"validators"`
	// Genesis and EpochProofs lead from the chain id to Validators. A file needs them, and NewCheckpoint sets them.
	Genesis     *types.Genesis      `json:"genesis,omitzero"`
	EpochProofs []*types.EpochProof `json:"epoch_proofs,omitzero"`
	// Block needs Genesis. Without it, heights before Epoch are not reachable.
	Block *PinnedBlock `json:"block,omitzero"`
}

// NewCheckpoint returns the checkpoint of epoch, whose set is validators, with the proofs that lead to it from genesis.
func NewCheckpoint(genesis *types.Genesis, proofs []*types.EpochProof, epoch types.Epoch, validators *types.ValidatorSet) *Checkpoint {
	embedded := *genesis
	embedded.Auditors = append([]crypto.Ed25519PublicKey{}, genesis.Auditors...) // A file has no null.
	checkpoint := &Checkpoint{
		Envelope: NewEnvelope(CheckpointKind, genesis.GetChainID()), EpochLength: genesis.Parameters.EpochLength, Epoch: epoch,
		Validators: validators, Genesis: &embedded, EpochProofs: append([]*types.EpochProof{}, proofs...),
	}
	checkpoint.Version = getRequiredVersion(checkpoint.listContexts(), nil)
	return checkpoint
}

func (c *Checkpoint) listContexts() []*types.Context {
	if c.Block == nil {
		return listContexts(c.EpochProofs)
	}
	return listContexts(c.EpochProofs, &c.Block.Header.Context)
}

// verifyOrigin checks that the checkpoint's set is that of its epoch on a branch of the chain that it names.
func (c *Checkpoint) verifyOrigin(scheme types.Scheme) error {
	if c.Genesis == nil || c.EpochProofs == nil || c.Validators == nil {
		return newInvalidError("the checkpoint lacks the genesis and the epoch proofs that tie it to its chain id; export it again with zuvaro checkpoint export")
	}
	if err := c.Genesis.Validate(); err != nil {
		return newInvalidError("the checkpoint's genesis: %w", err)
	}
	anchor, err := NewGenesisAnchor(c.Genesis, scheme)
	if err != nil {
		return err
	}
	client, err := anchor.FollowEpochProofs(c.EpochProofs)
	if err != nil {
		return err
	}
	if derived := client.GetCheckpoint(); derived.ChainID != c.ChainID || derived.EpochLength != c.EpochLength || derived.Epoch != c.Epoch ||
		derived.Validators.GetHash() != c.Validators.GetHash() {
		return newInvalidError("the checkpoint's genesis and epoch proofs do not lead to its chain id, epoch and validators")
	}
	return nil
}

// Encode returns the checkpoint file.
func (c *Checkpoint) Encode() []byte { return encodeProof(c) }

// DecodeCheckpoint decodes a checkpoint file whose set follows from its chain id. NewCheckpointAnchor verifies its Block.
func DecodeCheckpoint(data []byte, scheme types.Scheme) (*Checkpoint, error) {
	checkpoint := new(Checkpoint)
	if err := DecodeFile(data, checkpoint, CheckpointKind); err != nil {
		return nil, err
	}
	if err := checkpoint.verifyOrigin(scheme); err != nil {
		return nil, err
	}
	return checkpoint, nil
}

// PinnedBlock is the block of a checkpoint, with some of the blocks under its history root.
type PinnedBlock struct {
	CommitProof
	// Ancestors ascend by height, and Proof is their joint Merkle proof.
	Ancestors []Ancestor   `json:"ancestors"`
	Proof     []types.Hash `json:"proof"`
}

// Ancestor is the preimage of a block hash. Its context covers the results of the block before it.
type Ancestor struct {
	Height      types.Height `json:"height"`
	ContextHash types.Hash   `json:"context_hash"`
	PayloadHash types.Hash   `json:"payload_hash"`
}

// NewAncestor returns the Ancestor of header.
func NewAncestor(header *types.Header) Ancestor {
	return Ancestor{Height: header.Context.Height, ContextHash: header.Context.GetHash(), PayloadHash: header.Payload.GetHash()}
}

func (a Ancestor) getHash() types.Hash { return types.HashBlock(a.ContextHash, a.PayloadHash) }

// findAncestor returns the ancestor of height, which can be that of the block itself. b may be nil.
func (b *PinnedBlock) findAncestor(height types.Height) (Ancestor, bool) {
	if b == nil {
		return Ancestor{}, false
	}
	if height == b.GetHeight() {
		return NewAncestor(&b.Header), true
	}
	index, isFound := slices.BinarySearchFunc(b.Ancestors, height, func(ancestor Ancestor, height types.Height) int { return cmp.Compare(ancestor.Height, height) })
	if !isFound {
		return Ancestor{}, false
	}
	return b.Ancestors[index], true
}

// ListMissingAncestors returns those of heights that AddAncestors can add, in ascending order and without repeats.
func (b *PinnedBlock) ListMissingAncestors(heights []types.Height) []types.Height {
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(heights))), func(height types.Height) bool {
		_, isFound := b.findAncestor(height)
		return isFound || height < 1 || height > b.GetHeight()
	})
}

func (b *PinnedBlock) listLeaves() (indexes []int, leaves []types.Hash) {
	for _, ancestor := range b.Ancestors {
		indexes, leaves = append(indexes, int(ancestor.Height-1)), append(leaves, ancestor.getHash())
	}
	return indexes, leaves
}

// verifyAncestors returns nil nodes if there is no ancestor.
func (b *PinnedBlock) verifyAncestors() (nodes *crypto.MerkleSubset, err error) {
	isValid := len(b.Proof) == 0
	if indexes, leaves := b.listLeaves(); len(indexes) > 0 {
		nodes, isValid = verifyJointProof(indexes, leaves, int(b.GetHeight()-1), b.Proof, b.Header.Context.HistoryRoot)
	}
	if !isValid {
		return nil, newInvalidError("the checkpoint's ancestors are not under the history root of height %d", b.GetHeight())
	}
	return nodes, nil
}

// AddAncestors adds all of ancestors, or none unless paths[i] is the HistoryProof.Path of ancestors[i] for the block's context.
func (b *PinnedBlock) AddAncestors(ancestors []Ancestor, paths [][]types.Hash) error {
	nodes, err := b.verifyAncestors()
	if err != nil {
		return err
	}
	siblings, leafCount := siblingMap{}, int(b.GetHeight()-1)
	for _, ancestor := range b.Ancestors {
		siblings.addPath(int(ancestor.Height-1), leafCount, nodes.ProveLeaf(int(ancestor.Height-1)))
	}
	for index, ancestor := range ancestors {
		proof := HistoryProof{Height: ancestor.Height, BlockHash: ancestor.getHash(), Path: paths[index]}
		if err := proof.Verify(&b.Header.Context); err != nil {
			return err
		}
		siblings.addPath(int(ancestor.Height-1), leafCount, proof.Path)
	}
	b.Ancestors = append(append([]Ancestor{}, b.Ancestors...), ancestors...) // An anchor can share the earlier array.
	slices.SortFunc(b.Ancestors, func(left, right Ancestor) int { return cmp.Compare(left.Height, right.Height) })
	b.Ancestors = slices.Compact(b.Ancestors)
	indexes, _ := b.listLeaves()
	b.Proof = siblings.buildJointProof(indexes, leafCount)
	return nil
}

// ListRequiredAncestors returns the heights of the ancestors with which a checkpoint proves data, a proof file or a receipt
// set. A file of another kind has none. It verifies nothing.
func ListRequiredAncestors(data []byte) (heights []types.Height, err error) {
	if bytes.HasPrefix(data, []byte(ReceiptSetPrefix)) {
		set, err := DecodeReceiptSet(data)
		if err != nil {
			return nil, err
		}
		for _, epoch := range set.epochs {
			for _, block := range epoch.blocks {
				heights = append(heights, block.confirmation.GetHeight()+1)
			}
		}
		return heights, nil
	}
	if envelope, err := DecodeEnvelope(data); err != nil || envelope.Kind == EvidenceKind || envelope.Kind == CheckpointKind {
		return nil, err
	}
	decoded, err := DecodeBranchFile(data)
	if err != nil {
		return nil, err
	}
	if confirmation := decoded.GetConfirmation(); confirmation != nil {
		return []types.Height{confirmation.GetHeight() + 1}, nil
	}
	return []types.Height{decoded.GetHeight()}, nil
}

// selectAnchor returns the anchor from which to follow the epoch proofs of a proof of header and, unless it is nil, of
// confirmation. For an ancestor below a checkpoint's epoch that is the genesis: retired keys can add nothing to such a proof.
func (a *Anchor) selectAnchor(chainID types.Hash, header *types.Header, confirmation *Confirmation) (*Anchor, error) {
	if err := a.checkChainID(chainID); err != nil || a.checkpoint.Block == nil {
		return a, err
	}
	height, claimed := header.Context.Height, NewAncestor(header)
	if confirmation != nil {
		// The hash of the block itself does not cover its results, so retired keys could confirm others.
		claimed = Ancestor{Height: height + 1, ContextHash: confirmation.NextContext.GetHash()}
	}
	isBelowEpoch := height >= 1 && a.GetEpochLength().GetEpoch(height) < a.GetEpoch()
	ancestor, isFound := a.checkpoint.Block.findAncestor(claimed.Height)
	switch {
	case isFound && (ancestor.ContextHash != claimed.ContextHash || (confirmation == nil && ancestor != claimed)):
		return nil, newUntrustedError("the checkpoint's history has another block or other results at height %d; the proof is altered, forged or of another branch", height)
	case !isBelowEpoch:
		return a, nil
	case !isFound:
		return nil, newUntrustedError("height %d precedes the checkpoint's epoch %d; add its history proof with zuvaro checkpoint extend", height, a.GetEpoch())
	}
	return a.origin, nil
}
