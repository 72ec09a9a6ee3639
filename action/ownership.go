package action

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// OwnershipProof is the consent of a validator's two keys to its name and firm. Unlike a proof of possession, it is useless
// to another firm. It is no part of a validator set or of a proposal's hash. types.Protocol3 requires it, and earlier versions refuse it.
type OwnershipProof struct {
	ConsensusSignature crypto.BLSSignature     `json:"consensus_signature"`
	NodeSignature      crypto.Ed25519Signature `json:"node_signature"`
}

func getOwnershipBytes(validator *types.Validator) []byte {
	return append([]byte("zuvaro/key-ownership/v1\x00"), validator.GetRegistrationBytes()...)
}

// ProveOwnership signs with the two keys of validator.
func ProveOwnership(validator *types.Validator, consensusKey types.SigningKey, nodeKey *crypto.Ed25519PrivateKey) OwnershipProof {
	message := getOwnershipBytes(validator)
	signature := consensusKey.Sign(message)
	return OwnershipProof{ConsensusSignature: signature, NodeSignature: nodeKey.Sign(append(message, signature[:]...))}
}

// Verify checks the proof for validator. The node key signs the other signature too, so only its holder can cause a pairing that fails.
func (p *OwnershipProof) Verify(scheme types.Scheme, validator *types.Validator) error {
	signers, err := types.NewValidatorSet([]types.Validator{*validator})
	if err != nil {
		return err
	}
	message := getOwnershipBytes(validator)
	check := types.SignatureCheck{Validators: signers, Message: message, Aggregate: types.Aggregate{Signers: types.NewBitmap(1, 0), Signature: p.ConsensusSignature}}
	if !validator.NodeKey.Verify(append(message, p.ConsensusSignature[:]...), p.NodeSignature) || !scheme.Verify(check) {
		return fmt.Errorf("ownership proof of validator %q of firm %q: %w", validator.Name, validator.Firm, types.ErrInvalidSignature)
	}
	return nil
}

func (p *OwnershipProof) visitFields(v *visitor) {
	v.visitBytes(p.ConsensusSignature[:])
	v.visitBytes(p.NodeSignature[:])
}

// ListAddedValidators returns the validators of the AddValidator changes, in order.
func (c Changes) ListAddedValidators() (validators []types.Validator) {
	for _, change := range c {
		if addition, isAddition := change.(*AddValidator); isAddition {
			validators = append(validators, addition.Validator)
		}
	}
	return validators
}

// VerifyOwnership checks that OwnershipProofs has a valid proof for each added validator.
func (a *Enact) VerifyOwnership(scheme types.Scheme) error {
	validators := a.Proposal.Changes.ListAddedValidators()
	if len(a.OwnershipProofs) != len(validators) {
		return fmt.Errorf("the proposal has %d ownership proofs, expected one for each of its %d added validators", len(a.OwnershipProofs), len(validators))
	}
	for index := range validators {
		if err := a.OwnershipProofs[index].Verify(scheme, &validators[index]); err != nil {
			return err
		}
	}
	return nil
}

// RequiresProtocol3 reports whether value has an encoding that earlier protocol versions do not decode.
func RequiresProtocol3(value Action) bool {
	switch value := value.(type) {
	case *RotateValidator:
		return value.OwnershipProof != nil
	case *Enact:
		return len(value.OwnershipProofs) > 0 || slices.ContainsFunc(value.Proposal.Changes, func(change Change) bool {
			_, hasOffenseCount := change.(*ResolveOffenses)
			return hasOffenseCount
		})
	case *SetDailyThreshold:
		return true
	}
	return false
}

// OmitsOwnershipProof reports whether value registers a validator in the encoding from before types.Protocol3.
func OmitsOwnershipProof(value Action) bool {
	switch value := value.(type) {
	case *RotateValidator:
		return value.OwnershipProof == nil
	case *Enact:
		return len(value.OwnershipProofs) == 0 && len(value.Proposal.Changes.ListAddedValidators()) > 0
	}
	return false
}
