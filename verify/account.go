package verify

import (
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrAccountProof is the cause of every failure of VerifyAccount.
var ErrAccountProof = errors.New("invalid account proof")

// VerifyAccount checks that proof.Account is the account's state after the parent of context. The
// caller must have verified context, through a commit or a confirm certificate.
func VerifyAccount(context *types.Context, proof *types.AccountProof) error {
	leaf := types.AccountRange{FirstIndex: proof.Index, Accounts: []types.Account{proof.Account}, Salts: []types.Salt{proof.Salt}, Path: proof.Path}
	return VerifyAccounts(context, &types.AccountsProof{AccountCount: proof.AccountCount, RemainderHash: proof.RemainderHash, Ranges: []types.AccountRange{leaf}})
}

// VerifyAccounts is VerifyAccount for every account of proof.
func VerifyAccounts(context *types.Context, proof *types.AccountsProof) error {
	for _, accountRange := range proof.Ranges {
		leaves, err := hashAccounts(accountRange.Accounts, accountRange.Salts)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrAccountProof, err)
		}
		path, err := crypto.NewMerkleRange(leaves, int(accountRange.FirstIndex), int(proof.AccountCount), accountRange.Path)
		if err != nil {
			return fmt.Errorf("%w: %w", ErrAccountProof, err)
		}
		if types.HashState(path.GetRoot(), proof.RemainderHash) != context.StateRoot {
			return fmt.Errorf("%w: account %d is not in the state root of height %d", ErrAccountProof, accountRange.Accounts[0].ID, context.Height)
		}
	}
	return nil
}

// hashAccounts returns the leaves of accounts.
func hashAccounts(accounts []types.Account, salts []types.Salt) ([]types.Hash, error) {
	if len(salts) != len(accounts) {
		return nil, fmt.Errorf("%d salts for %d accounts", len(salts), len(accounts))
	}
	leaves, preimages := make([]types.Hash, len(accounts)), make([]types.Hash, 2*len(accounts))
	for index := range accounts {
		if balance := accounts[index].Balance; balance > types.MaxAmount {
			return nil, fmt.Errorf("balance %d exceeds 2^63-1", balance)
		} else if reserved := accounts[index].Reserved; reserved > balance {
			return nil, fmt.Errorf("reserved amount %d exceeds the balance %d", reserved, balance)
		}
		accounts[index].PutLeaf(&preimages[2*index], &preimages[2*index+1], &salts[index])
	}
	crypto.HashPairs(leaves, preimages)
	return leaves, nil
}
