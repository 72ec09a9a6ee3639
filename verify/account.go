package verify

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrAccountProof is the cause of every failure of VerifyAccount.
var ErrAccountProof = errors.New("invalid account proof")

// VerifyAccount checks that proof.Account is the account's state after the parent of context. The
// caller must have verified context, through a commit or a confirm certificate.
func VerifyAccount(context *types.Context, proof *types.AccountProof) error {
	if proof.Account.Balance > types.MaxAmount {
		return fmt.Errorf("%w: balance %d exceeds 2^63-1", ErrAccountProof, proof.Account.Balance)
	}
	var first, second types.Hash
	proof.Account.PutLeaf(&first, &second, &proof.Salt)
	leaf := crypto.HashBytes(slices.Concat(first[:], second[:]))
	path, err := crypto.NewMerkleRange([]types.Hash{leaf}, int(proof.Index), int(proof.AccountCount), proof.Path)
	if err != nil {
		return fmt.Errorf("%w: %w", ErrAccountProof, err)
	}
	if types.HashState(path.GetRoot(), proof.RemainderHash) != context.StateRoot {
		return fmt.Errorf("%w: account %d is not in the state root of height %d", ErrAccountProof, proof.Account.ID, context.Height)
	}
	return nil
}
