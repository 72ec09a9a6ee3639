// Package modelchain builds the genesis, keys, batches and certificates of a test chain that uses
// modelscheme.
package modelchain

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// OpeningBalance is the balance of every account at genesis.
const OpeningBalance types.Amount = 1000

// derivedKeys caches Ed25519 keys by name, because each costs as much as simulating a height.
var derivedKeys sync.Map

func deriveKey(name string) *crypto.Ed25519PrivateKey {
	key, isCached := derivedKeys.Load(name)
	if !isCached {
		key, _ = derivedKeys.LoadOrStore(name, crypto.NewEd25519PrivateKey(crypto.Seed(crypto.HashBytes([]byte(name)))))
	}
	return key.(*crypto.Ed25519PrivateKey)
}

// GetNodeKey returns the node key of the validator or follower with index.
func GetNodeKey(index int) *crypto.Ed25519PrivateKey { return deriveKey(fmt.Sprint("node", index)) }

// GetFirmKey returns the key, with all roles, of firm.
func GetFirmKey(firm types.FirmID) *crypto.Ed25519PrivateKey { return deriveKey(getFirmName(firm)) }

func getFirmName(firm types.FirmID) string { return fmt.Sprint("firm", firm) }

// NewValidator returns the validator with index, whose consensus key is modelscheme.Key(index).
func NewValidator(index int, firm types.FirmID, power types.Power) types.Validator {
	key := modelscheme.Key(index)
	return types.Validator{
		Name: fmt.Sprint("v", index), Firm: getFirmName(firm), Power: power, Address: fmt.Sprintf("v%d.invalid:1", index),
		PublicKey: key.GetPublicKey(), ProofOfPossession: key.ProvePossession(), NodeKey: GetNodeKey(index).GetPublicKey(),
	}
}

// Chain is an immutable genesis with its accounts. Account a, from 0, belongs to firm a
// modulo the number of firms.
type Chain struct {
	Genesis      *types.Genesis
	ID           types.Hash
	Accounts     []types.Account
	accountsFile []byte
}

// New returns a chain in which firm i has validator i, with powers[i]. It panics on invalid arguments.
func New(powers []types.Power, accountCount int, parameters types.Parameters) *Chain {
	firms := make([]types.FirmID, len(powers))
	for index := range firms {
		firms[index] = types.FirmID(index)
	}
	return NewWithFirms(firms, powers, accountCount, parameters)
}

// NewWithFirms is New for validators that belong to firms, which ascend from 0 without a gap.
func NewWithFirms(firms []types.FirmID, powers []types.Power, accountCount int, parameters types.Parameters) *Chain {
	asset := Must(types.NewAsset("EUR", 2))
	genesis := &types.Genesis{
		Version: types.GenesisVersion, Name: "model", Time: simnet.StartTime - 1000, Parameters: parameters,
		Assets: []types.GenesisAsset{{Asset: asset, Issuer: getFirmName(0)}}, BondAsset: asset,
	}
	validators := make([]types.Validator, len(powers))
	for index, power := range powers {
		validators[index] = NewValidator(index, firms[index], power)
	}
	for firm := range firms[len(firms)-1] + 1 {
		keys := []types.FirmKey{{PublicKey: GetFirmKey(firm).GetPublicKey(), Roles: types.AllRoles}}
		genesis.Firms = append(genesis.Firms, types.GenesisFirm{Name: getFirmName(firm), Keys: keys, Bond: 1 << 40})
	}
	genesis.Validators = Must(types.NewValidatorSet(validators))
	accounts := make([]types.Account, accountCount)
	for index := range accounts {
		accounts[index] = types.Account{ID: types.AccountID(index), Firm: types.FirmID(index % len(genesis.Firms)), Asset: asset, Balance: OpeningBalance}
	}
	var file bytes.Buffer
	genesis.AccountsHash = Must(ledger.WriteAccountsFile(&file, accounts, crypto.Seed{1}))
	return &Chain{Genesis: genesis, ID: genesis.GetChainID(), Accounts: accounts, accountsFile: file.Bytes()}
}

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// OpenAccountsFile returns a reader of the accounts file.
func (c *Chain) OpenAccountsFile() *bytes.Reader { return bytes.NewReader(c.accountsFile) }

// NewState returns the state before the first block.
func (c *Chain) NewState() *chain.State {
	return Must(chain.NewState(c.Genesis, c.OpenAccountsFile(), modelscheme.Scheme{}))
}

// SignTransfers returns a batch of transfers, signed by the owner of the first debit account. It sets
// their asset.
func (c *Chain) SignTransfers(checkedHeight types.Height, transfers ...types.Transfer) *types.Batch {
	for index := range transfers {
		transfers[index].Asset = c.Genesis.BondAsset
	}
	firm := c.Accounts[transfers[0].Debit].Firm
	key := GetFirmKey(firm)
	body := types.BatchBody{
		Kind: types.TransferBatch, CheckedHeight: checkedHeight, Transfers: transfers,
		Signers: []types.Signer{{Firm: firm, Key: key.GetPublicKey()}},
	}
	return Must(body.Sign(c.ID, key))
}

// SignStatement returns statement signed by those of keys that are in validators.
func (c *Chain) SignStatement(statement types.Statement, validators *types.ValidatorSet, keys ...modelscheme.Key) types.SignedStatement {
	signers, message := types.NewBitmap(validators.GetCount()), statement.GetSigningBytes(c.ID)
	var signatures []crypto.BLSSignature
	for _, key := range keys {
		if index, isMember := validators.FindPublicKey(key.GetPublicKey()); isMember {
			signers.Add(index)
			signatures = append(signatures, key.Sign(message))
		}
	}
	signature := Must(modelscheme.Scheme{}.Aggregate(signatures))
	return types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: signers, Signature: signature}}
}

// SignBundle returns batches as the node with entryIndex submits them, with an attestation of each validator in
// attesterIndexes.
func (c *Chain) SignBundle(entryIndex int, batches []*types.Batch, attesterIndexes ...int) *types.Bundle {
	id := types.HashBundle(GetNodeKey(entryIndex).GetPublicKey(), batches)
	var attestations []types.Attestation
	for _, index := range attesterIndexes {
		// Unlike types.NewAttestation, this is deterministic.
		attestation := types.Attestation{Firm: batches[0].GetRowFirm(0), NodeKey: GetNodeKey(index).GetPublicKey()}
		attestation.Signature = GetNodeKey(index).Sign(attestation.GetSignatureCheck(c.ID, id).Message)
		attestations = append(attestations, attestation)
	}
	return Must(types.NewBundle(c.ID, GetNodeKey(entryIndex), batches, attestations...))
}
