package verify

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Anchor is an immutable root of trust. The proofs of possession of its validators are verified.
type Anchor struct {
	checkpoint Checkpoint
	scheme     types.Scheme
	// firms has only the names in a checkpoint with a block, and is empty in one without.
	firms     []types.GenesisFirm
	isGenesis bool
	// origin has the genesis validators of a checkpoint with a block.
	origin *Anchor
	// branches is nil unless WithCachedBranches has set it.
	branches *branchCache
}

// NewGenesisAnchor trusts a valid genesis.
func NewGenesisAnchor(genesis *types.Genesis, scheme types.Scheme) (*Anchor, error) {
	anchor, err := NewCheckpointAnchor(&Checkpoint{
		Envelope: NewEnvelope(CheckpointKind, genesis.GetChainID()), EpochLength: genesis.Parameters.EpochLength,
		Validators: genesis.Validators,
	}, scheme)
	if err != nil {
		return nil, err
	}
	anchor.firms, anchor.isGenesis = genesis.Firms, true
	return anchor, nil
}

// NewCheckpointAnchor trusts checkpoint. Of the heights before its epoch, only the ancestors that its block lists are reachable.
func NewCheckpointAnchor(checkpoint *Checkpoint, scheme types.Scheme) (*Anchor, error) {
	if checkpoint.EpochLength < types.MinEpochLength || checkpoint.Validators == nil ||
		uint64(checkpoint.Epoch) >= types.MaxExactInteger/uint64(checkpoint.EpochLength) {
		return nil, newInvalidError("checkpoint has no validators, or epoch %d or epoch length %d is out of range",
			checkpoint.Epoch, checkpoint.EpochLength)
	}
	if err := scheme.VerifyPossession(checkpoint.Validators.GetValidators()); err != nil {
		return nil, newInvalidError("trust anchor: %w", err)
	}
	anchor := &Anchor{checkpoint: *checkpoint, scheme: scheme}
	anchor.checkpoint.Genesis, anchor.checkpoint.EpochProofs = nil, nil
	if checkpoint.Block != nil {
		if err := anchor.pinBlock(*checkpoint.Block, checkpoint.Genesis); err != nil {
			return nil, fmt.Errorf("the checkpoint's block: %w", err)
		}
	}
	return anchor, nil
}

func (a *Anchor) pinBlock(block PinnedBlock, genesis *types.Genesis) (err error) {
	if genesis == nil || genesis.GetChainID() != a.GetChainID() {
		return newInvalidError("it needs the genesis of chain %s", a.GetChainID())
	}
	if err := a.NewLightClient().VerifyCommit(&block.Header, block.Commit); err != nil {
		return err
	}
	if _, err := block.verifyAncestors(); err != nil {
		return err
	}
	for _, firm := range genesis.Firms {
		a.firms = append(a.firms, types.GenesisFirm{Name: firm.Name})
	}
	if a.origin, err = NewGenesisAnchor(genesis, a.scheme); err == nil {
		a.checkpoint.Block, a.origin.firms = &block, a.firms
	}
	return err
}

// DecodeAnchor decodes a genesis file, or a checkpoint file whose set follows from its chain id.
func DecodeAnchor(data []byte, scheme types.Scheme) (*Anchor, error) {
	var envelope Envelope
	if json.Unmarshal(trimByteOrderMark(data), &envelope) != nil || envelope.Format == "" {
		genesis, err := types.DecodeGenesis(data)
		if err == nil {
			err = checkGenesisMembers(trimByteOrderMark(data), genesis)
		}
		if err != nil {
			return nil, err
		}
		return NewGenesisAnchor(genesis, scheme)
	}
	checkpoint, err := DecodeCheckpoint(data, scheme)
	if err != nil {
		return nil, err
	}
	return NewCheckpointAnchor(checkpoint, scheme)
}

// checkGenesisMembers refuses data, the text of genesis, unless every JSON parser reads the same values from it. Only
// auditors may be null or absent.
func checkGenesisMembers(data []byte, genesis *types.Genesis) error {
	var ignoredNames []string
	if len(genesis.Auditors) == 0 {
		ignoredNames = []string{"auditors"}
	}
	if err := checkSameJSONValue(data, EncodeFile(genesis), ignoredNames...); err != nil {
		return fmt.Errorf("decode genesis: %w", err)
	}
	return nil
}

// GetChainID returns the genesis hash.
func (a *Anchor) GetChainID() types.Hash { return a.checkpoint.ChainID }

// GetEpochLength returns the number of heights in each epoch.
func (a *Anchor) GetEpochLength() types.EpochLength { return a.checkpoint.EpochLength }

// GetEpoch returns the first epoch that is reachable from the anchor.
func (a *Anchor) GetEpoch() types.Epoch { return a.checkpoint.Epoch }

// GetScheme returns the signature scheme.
func (a *Anchor) GetScheme() types.Scheme { return a.scheme }

// GetFirmName returns the name of a founding firm, or "" if the anchor does not know the firm.
func (a *Anchor) GetFirmName(firm types.FirmID) string {
	if int(firm) >= len(a.firms) {
		return ""
	}
	return a.firms[firm].Name
}

// IsFirmAttested reports whether validator's name and firm are tied to its public key by the anchor
// itself, or by a registration that a genesis key of that firm signed. Otherwise only a quorum claims
// them, and a faulty quorum could attach any firm's name to a key of its own.
func (a *Anchor) IsFirmAttested(validator *types.Validator) bool {
	if index, isFound := a.checkpoint.Validators.FindPublicKey(validator.PublicKey); isFound {
		if pinned := a.checkpoint.Validators.GetValidator(index); pinned.Name == validator.Name && pinned.Firm == validator.Firm {
			return true
		}
	}
	isRegistrationKey := func(key types.FirmKey) bool {
		return key.PublicKey == validator.RegistrationKey && key.Roles&types.RoleAdmin != 0
	}
	isFirmKey := slices.ContainsFunc(a.firms, func(firm types.GenesisFirm) bool {
		return firm.Name == validator.Firm && slices.ContainsFunc(firm.Keys, isRegistrationKey)
	})
	return isFirmKey && validator.RegistrationKey.Verify(validator.GetRegistrationBytes(), validator.RegistrationSignature)
}

// checkChainID returns ErrUntrusted unless chainID is the anchor's.
func (a *Anchor) checkChainID(chainID types.Hash) error {
	if chainID != a.GetChainID() {
		return newUntrustedError("the proof is for chain %s, the trust anchor for chain %s", chainID, a.GetChainID())
	}
	return nil
}
