// Package chaintest builds small chains for tests: a genesis with known keys, signed batches, blocks
// and evidence. Validators use modelscheme, and validator i starts with modelscheme.Key(i).
package chaintest

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Values of every fixture.
const (
	OpeningBalance types.Amount = 1000
	OpeningBond    types.Amount = 5000
	ValidatorPower types.Power  = 10
)

// The assets of every fixture. Firm 0 issues both, and bonds are in USD.
var (
	USD = Must(types.NewAsset("USD", 2))
	EUR = Must(types.NewAsset("EUR", 2))
)

// Must returns value, and panics if err is not nil.
func Must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// Options describe a fixture. A zero field selects its default.
type Options struct {
	// FirmCount defaults to 4. Validator i and account i belong to firm i modulo FirmCount.
	FirmCount int
	// ValidatorCount defaults to FirmCount.
	ValidatorCount int
	// Accounts defaults to accounts 0 to 2*FirmCount-1 in USD and as many more in EUR.
	Accounts []types.Account
	// Parameters defaults to types.NewDefaultParameters.
	Parameters types.Parameters
	// Protocol is that of height 1, and defaults to that of a new genesis.
	Protocol types.ProtocolVersion
}

// Fixture is a genesis with its accounts file.
type Fixture struct {
	Genesis      *types.Genesis
	ChainID      types.Hash
	Accounts     []types.Account
	AccountsFile []byte
}

var keyCache sync.Map

// GetKey returns the Ed25519 key with number. Firm i starts with GetKey(i), which has all roles.
func GetKey(number uint64) *crypto.Ed25519PrivateKey {
	cached, _ := keyCache.Load(number)
	key, isCached := cached.(*crypto.Ed25519PrivateKey)
	if !isCached {
		key = crypto.NewEd25519PrivateKey(crypto.Seed(crypto.HashBytes(binary.BigEndian.AppendUint64(nil, number))))
		keyCache.Store(number, key)
	}
	return key
}

// GetFirmName returns the name of a founding firm.
func GetFirmName(firm types.FirmID) string { return fmt.Sprintf("firm%02d", firm) }

// GetNodeKey returns the node key of the validator with key.
func GetNodeKey(key modelscheme.Key) *crypto.Ed25519PrivateKey {
	const firstNodeKeyNumber = 1 << 32
	return GetKey(firstNodeKeyNumber + uint64(key))
}

// NewValidator returns a validator with key, registered by the first key of firm.
func NewValidator(name string, firm types.FirmID, key modelscheme.Key, power types.Power) types.Validator {
	firmKey := GetKey(uint64(firm))
	validator := types.Validator{
		Name: name, Firm: GetFirmName(firm), Power: power, PublicKey: key.GetPublicKey(), ProofOfPossession: key.ProvePossession(),
		NodeKey: GetNodeKey(key).GetPublicKey(), Address: "127.0.0.1:1", RegistrationKey: firmKey.GetPublicKey(),
	}
	validator.RegistrationSignature = firmKey.Sign(validator.GetRegistrationBytes())
	return validator
}

// NewFixture builds the genesis that options describe.
func NewFixture(options Options) *Fixture {
	firmCount := cmp.Or(options.FirmCount, 4)
	genesis := &types.Genesis{
		Version: cmp.Or(uint8(options.Protocol), types.GenesisVersion), Name: "test", Time: 1_000_000, BondAsset: USD,
		Parameters: cmp.Or(options.Parameters, types.NewDefaultParameters()),
		Assets:     []types.GenesisAsset{{Asset: USD, Issuer: GetFirmName(0)}, {Asset: EUR, Issuer: GetFirmName(0)}},
	}
	for firm := range types.FirmID(firmCount) {
		keys := []types.FirmKey{{PublicKey: GetKey(uint64(firm)).GetPublicKey(), Roles: types.AllRoles}}
		genesis.Firms = append(genesis.Firms, types.GenesisFirm{Name: GetFirmName(firm), Keys: keys, Bond: OpeningBond})
	}
	validators := make([]types.Validator, cmp.Or(options.ValidatorCount, firmCount))
	for index := range validators {
		validators[index] = NewValidator(fmt.Sprintf("v%03d", index), types.FirmID(index%firmCount), modelscheme.Key(index), ValidatorPower)
	}
	genesis.Validators = Must(types.NewValidatorSet(validators))
	fixture := &Fixture{Genesis: genesis, Accounts: options.Accounts}
	for index := 0; options.Accounts == nil && index < 4*firmCount; index++ {
		asset := []types.Asset{USD, EUR}[index/(2*firmCount)]
		fixture.Accounts = append(fixture.Accounts,
			types.Account{ID: types.AccountID(index), Firm: types.FirmID(index % firmCount), Asset: asset, Balance: OpeningBalance})
	}
	var file bytes.Buffer
	genesis.AccountsHash = Must(ledger.WriteAccountsFile(&file, fixture.Accounts, crypto.Seed{1}))
	fixture.ChainID, fixture.AccountsFile = genesis.GetChainID(), file.Bytes()
	return fixture
}

// NewState returns a new state before the first block.
func (f *Fixture) NewState() *chain.State {
	return Must(chain.NewState(f.Genesis, bytes.NewReader(f.AccountsFile), modelscheme.Scheme{}))
}

// NewTransfer returns a transfer of USD.
func NewTransfer(debit, credit types.AccountID, amount types.Amount, reference string) types.Transfer {
	return types.Transfer{Debit: debit, Credit: credit, Amount: amount, Asset: USD, Reference: reference}
}

// Signer is a firm with the number of the key that signs for it.
type Signer struct {
	Firm      types.FirmID
	KeyNumber uint64
}

// GetSigners returns the first key of each of firms.
func GetSigners(firms ...types.FirmID) []Signer {
	signers := make([]Signer, len(firms))
	for index, firm := range firms {
		signers[index] = Signer{Firm: firm, KeyNumber: uint64(firm)}
	}
	return signers
}

// SignBody sets the signers of body and signs it.
func (f *Fixture) SignBody(body types.BatchBody, signers ...Signer) *types.Batch {
	keys := make([]*crypto.Ed25519PrivateKey, len(signers))
	for index, signer := range signers {
		keys[index] = GetKey(signer.KeyNumber)
		body.Signers = append(body.Signers, types.Signer{Firm: signer.Firm, Key: keys[index].GetPublicKey()})
	}
	return Must(body.Sign(f.ChainID, keys...))
}

// SignTransfers returns a transfer batch of firm.
func (f *Fixture) SignTransfers(firm types.FirmID, checkedHeight types.Height, transfers ...types.Transfer) *types.Batch {
	return f.SignBody(types.BatchBody{Kind: types.TransferBatch, CheckedHeight: checkedHeight, Transfers: transfers}, GetSigners(firm)...)
}

// NewBlock returns the block that follows view one second later, with NewSlice of batches.
func NewBlock(view *schedule.View, batches []*types.Batch, evidence ...types.Evidence) *types.Block {
	var slices []*types.Slice
	if len(batches) > 0 {
		slices = append(slices, NewSlice(view, batches...))
	}
	block := types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, slices, evidence, nil)
	if view.IsUpgradeDue() {
		return block.WithUpgradeMarker()
	}
	return block
}

// CommitBlock executes and commits block, and panics if it is invalid.
func CommitBlock(state *chain.State, block *types.Block) *chain.Result {
	result := Must(state.ExecuteBlock(block))
	state.Commit(result)
	return result
}

// CommitBatches commits the next block, with batches.
func CommitBatches(state *chain.State, batches ...*types.Batch) *chain.Result {
	return CommitBlock(state, NewBlock(state.GetView(), batches))
}

// SignStatement returns the aggregate of keys, which are members of view.Validators, over statement.
func SignStatement(view *schedule.View, statement types.Statement, keys ...modelscheme.Key) types.SignedStatement {
	signers, signatures := types.NewBitmap(view.Validators.GetCount()), make([]crypto.BLSSignature, len(keys))
	for keyIndex, key := range keys {
		index, isMember := view.Validators.FindPublicKey(key.GetPublicKey())
		if !isMember {
			panic(fmt.Sprintf("key %d is not in the set of height %d", key, view.GetHeight()))
		}
		signers.Add(index)
		signatures[keyIndex] = key.Sign(statement.GetSigningBytes(view.ChainID))
	}
	signature := Must(modelscheme.Scheme{}.Aggregate(signatures))
	return types.SignedStatement{Statement: statement, Aggregate: types.Aggregate{Signers: signers, Signature: signature}}
}

// NewEquivocation returns two prevotes of keys for different blocks at the height of view.
func NewEquivocation(view *schedule.View, keys ...modelscheme.Key) types.Evidence {
	signPrevote := func(proposer uint16) types.EvidenceStatement {
		header := types.Header{Context: view.Context, Payload: types.Payload{Proposer: proposer}}
		return types.EvidenceStatement{
			SignedStatement: SignStatement(view, header.GetStatement(types.Prevote, 0), keys...), ValidatorsHash: view.Validators.GetHash(),
		}
	}
	return types.Evidence{First: signPrevote(0), Second: signPrevote(1)}
}
