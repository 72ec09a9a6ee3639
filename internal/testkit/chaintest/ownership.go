package chaintest

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ProveOwnership returns the proof for a validator whose consensus key is a modelscheme.Key below 2^20.
func ProveOwnership(validator types.Validator) action.OwnershipProof {
	for key := range modelscheme.Key(1 << 20) {
		if key.GetPublicKey() == validator.PublicKey {
			return action.ProveOwnership(&validator, key, GetNodeKey(key))
		}
	}
	panic("the consensus key of validator " + validator.Name + " is no model key below 2^20")
}

// NewRotation returns the rotation to validator, with its ownership proof.
func NewRotation(validator types.Validator) *action.RotateValidator {
	return &action.RotateValidator{Validator: validator, OwnershipProof: new(ProveOwnership(validator))}
}
