// Package historygen generates certified history without running consensus, for the tests and
// measurements of the index and the archive.
package historygen

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// FirmCount is the number of firms, each with one validator. Account a belongs to firm a modulo FirmCount.
const FirmCount = 4

// Options describe a history. A zero field selects its default.
type Options struct {
	// AccountCount is a multiple of FirmCount, and defaults to 64.
	AccountCount int
	// Parameters defaults to types.NewDefaultParameters.
	Parameters types.Parameters
	// Protocol is that of chaintest.Options.
	Protocol types.ProtocolVersion
	// UsesBLS selects real signatures instead of modelscheme.
	UsesBLS bool
	// SigningInterval limits valid certificates to its multiples and to cutoff heights, which makes a long
	// history affordable. Other heights repeat earlier signatures. The default signs every height.
	SigningInterval types.Height
}

// Generator extends one chain. Its methods panic on errors, other than those of a store.
type Generator struct {
	*chaintest.Fixture
	Scheme      types.Scheme
	State       *chain.State
	LightClient *verify.LightClient
	// ReferenceBytes is the total length of the references that GenerateBatches made.
	ReferenceBytes int64

	keys          []types.SigningKey
	random        *rand.Rand
	zipf          *rand.Zipf
	participation *types.Aggregate

	signingInterval types.Height
	lastAggregate   types.Aggregate
}

// New returns a generator before the first block.
func New(options Options) *Generator {
	accounts := make([]types.Account, cmp.Or(options.AccountCount, 64))
	for index := range accounts {
		accounts[index] = types.Account{ID: types.AccountID(index), Firm: types.FirmID(index % FirmCount), Asset: chaintest.USD, Balance: 1 << 36}
	}
	g := &Generator{
		Fixture: chaintest.NewFixture(chaintest.Options{FirmCount: FirmCount, Accounts: accounts, Parameters: options.Parameters, Protocol: options.Protocol}),
		Scheme:  modelscheme.Scheme{}, random: rand.New(rand.NewPCG(1, 2)), signingInterval: cmp.Or(options.SigningInterval, 1),
	}
	g.zipf = rand.NewZipf(g.random, 1.01, 10, uint64(len(accounts)-1))
	for index := range FirmCount {
		g.keys = append(g.keys, modelscheme.Key(index))
	}
	if options.UsesBLS {
		g.installBLSKeys()
	}
	g.State = chaintest.Must(chain.NewState(g.Genesis, bytes.NewReader(g.AccountsFile), g.Scheme))
	g.LightClient = chaintest.Must(verify.NewLightClient(g.Genesis, g.Scheme))
	return g
}

func (g *Generator) installBLSKeys() {
	validators := make([]types.Validator, FirmCount)
	for index := range validators {
		key, validator := crypto.NewBLSPrivateKey(crypto.Seed{byte(index + 1)}), g.Genesis.Validators.GetValidators()[index]
		validator.PublicKey, validator.ProofOfPossession = key.GetPublicKey(), key.ProvePossession()
		validator.RegistrationSignature = chaintest.GetKey(uint64(index)).Sign(validator.GetRegistrationBytes())
		g.keys[index], validators[index] = key, validator
	}
	g.Genesis.Validators = chaintest.Must(types.NewValidatorSet(validators))
	g.Scheme, g.ChainID = types.BLSScheme{}, g.Genesis.GetChainID()
}

// GetHeight returns the last generated height.
func (g *Generator) GetHeight() types.Height { return g.State.GetView().GetHeight() - 1 }

// drawAccount returns an account of a Zipf distribution whose popular accounts are spread over all ids.
func (g *Generator) drawAccount() types.AccountID {
	const spreadingPrime = 2_654_435_761
	return types.AccountID(g.zipf.Uint64() * spreadingPrime % uint64(len(g.Accounts)))
}

// GenerateBatches returns batchCount batches of rowCount transfers for the next block, with skewed
// accounts and random references of 32 hexadecimal digits.
func (g *Generator) GenerateBatches(batchCount, rowCount int) []*types.Batch {
	batches := make([]*types.Batch, batchCount)
	for batchIndex := range batches {
		firm, transfers := types.AccountID(g.random.IntN(FirmCount)), make([]types.Transfer, rowCount)
		for row := range transfers {
			amount := types.Amount(1 + g.random.Uint64N(1<<(8+g.random.IntN(20))))
			reference := fmt.Sprintf("%016x%016x", g.random.Uint64(), g.random.Uint64())
			transfers[row] = chaintest.NewTransfer(g.drawAccount()/FirmCount*FirmCount+firm, g.drawAccount(), amount, reference)
			g.ReferenceBytes += int64(len(reference))
		}
		batches[batchIndex] = g.SignTransfers(types.FirmID(firm), g.GetHeight(), transfers...)
	}
	return batches
}

func (g *Generator) isSigned(view *schedule.View) bool {
	height := view.GetHeight()
	return height == 1 || height%g.signingInterval == 0 || view.Parameters.EpochLength.IsCutoffHeight(height)
}

func (g *Generator) signStatement(view *schedule.View, statement types.Statement) types.Aggregate {
	if !g.isSigned(view) {
		return g.lastAggregate
	}
	message := statement.GetSigningBytes(g.ChainID)
	signatures := []crypto.BLSSignature{g.keys[0].Sign(message), g.keys[1].Sign(message), g.keys[2].Sign(message)}
	g.lastAggregate = types.Aggregate{Signers: types.NewBitmap(FirmCount, 0, 1, 2), Signature: chaintest.Must(g.Scheme.Aggregate(signatures))}
	return g.lastAggregate
}

// Height is one generated height.
type Height struct {
	store.Committed
	Result *chain.Result
	// EpochProof is set at a cutoff height.
	EpochProof *types.EpochProof
}

// CommitBatches commits and certifies the next block.
func (g *Generator) CommitBatches(batches ...*types.Batch) *Height {
	const batchesPerSlice = 32
	var blockSlices []*types.Slice
	for start := 0; start < len(batches); start += batchesPerSlice {
		blockSlices = append(blockSlices, chaintest.NewLegacySlice(batches[start:min(len(batches), start+batchesPerSlice)]))
	}
	return g.commitBlock(blockSlices, nil)
}

// CommitBundles commits and certifies the next block, with one slice of bundles. It checks no signature.
func (g *Generator) CommitBundles(bundles ...*types.Bundle) *Height {
	return g.commitBlock([]*types.Slice{types.NewBundleSlice(bundles)}, nil)
}

// CommitEvidence commits and certifies the next block, with list and no batch. It checks no signature of list.
func (g *Generator) CommitEvidence(list ...types.Evidence) *Height { return g.commitBlock(nil, list) }

func (g *Generator) commitBlock(blockSlices []*types.Slice, list []types.Evidence) *Height {
	view := g.State.GetView()
	block := types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, blockSlices, list, g.participation)
	result := chaintest.CommitBlock(g.State, block)
	confirm := g.signStatement(view, view.Context.GetConfirmStatement(&result.NextView.Context))
	generated := &Height{Result: result, Committed: store.Committed{Block: block, Confirm: &confirm, Commit: store.Commit{
		Header: block.Header, Certificate: types.Certificate{Aggregate: g.signStatement(view, block.Header.GetStatement(types.Precommit, 0))},
		NextContext: result.NextView.Context, Results: result.Results.Encode(),
	}}}
	if g.participation = nil; g.isSigned(view) {
		g.participation = &confirm
	}
	epochLength := view.Parameters.EpochLength
	switch epoch := epochLength.GetEpoch(view.GetHeight()); view.GetHeight() {
	case epochLength.GetLastHeight(epoch):
		g.participation = nil
	case epochLength.GetCutoffHeight(epoch):
		generated.EpochProof = &types.EpochProof{Header: block.Header, Commit: generated.Certificate}
		if view.NextValidators.GetHash() != view.Validators.GetHash() {
			generated.EpochProof.NextValidators = view.NextValidators
		}
		if err := g.LightClient.AddEpochProof(generated.EpochProof); err != nil {
			panic(err)
		}
	}
	return generated
}

// AppendTo appends the height to blockStore, without a sync.
func (h *Height) AppendTo(blockStore *store.Store) error {
	err := errors.Join(blockStore.AppendBlock(h.Block), blockStore.AppendCommit(h.Commit))
	if err == nil && h.Confirm != nil {
		err = blockStore.AppendConfirm(h.GetHeight(), *h.Confirm)
	}
	if err == nil && h.EpochProof != nil {
		err = blockStore.AppendEpochProof(h.EpochProof)
	}
	return err
}
