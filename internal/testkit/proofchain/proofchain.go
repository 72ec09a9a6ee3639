// Package proofchain builds deterministic chains with real BLS certificates over arbitrary outcomes,
// without a ledger. It holds every key, so it can also certify what no honest quorum would.
package proofchain

import (
	"fmt"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	corechain "github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// FirmCount is the number of founding firms. Validator i belongs to firm i modulo FirmCount.
const FirmCount = 4

// USD is the chain's only asset.
var USD = mustSucceed(types.NewAsset("USD", 2))

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func deriveHash(purpose string, number uint64) types.Hash {
	return crypto.HashBytes(fmt.Appendf(nil, "proofchain %s %d", purpose, number))
}

// GetFirmName returns the name of a founding firm.
func GetFirmName(firm types.FirmID) string { return fmt.Sprintf("firm%02d", firm) }

// GetFirmKey returns the key, with all roles, of firm.
func GetFirmKey(firm types.FirmID) *crypto.Ed25519PrivateKey {
	return crypto.NewEd25519PrivateKey(crypto.Seed(deriveHash("firm key", uint64(firm))))
}

// GetValidatorSeed returns the seed of the consensus key of the validator with name.
func GetValidatorSeed(name string) crypto.Seed {
	return crypto.Seed(deriveHash("consensus key of "+name, 0))
}

// validatorKeys maps a name to its key, whose derivation costs about as much as a signature.
var validatorKeys sync.Map

func deriveValidatorKey(name string) *crypto.BLSPrivateKey {
	key, isDerived := validatorKeys.Load(name)
	if !isDerived {
		key, _ = validatorKeys.LoadOrStore(name, crypto.NewBLSPrivateKey(GetValidatorSeed(name)))
	}
	return key.(*crypto.BLSPrivateKey)
}

// signatureCache maps a validator's name and a message to its signature. The chains of a package's tests share most blocks.
var signatureCache sync.Map

func signAsValidator(name string, message []byte) crypto.BLSSignature {
	cacheKey := [...]string{name, string(message)}
	signature, isCached := signatureCache.Load(cacheKey)
	if !isCached {
		signature = deriveValidatorKey(name).Sign(message)
		signatureCache.Store(cacheKey, signature)
	}
	return signature.(crypto.BLSSignature)
}

// NewValidator returns the registered validator with number.
func NewValidator(number int, power types.Power) types.Validator {
	name, firm := fmt.Sprintf("v%03d", number), types.FirmID(number%FirmCount)
	key, firmKey := deriveValidatorKey(name), GetFirmKey(firm)
	validator := types.Validator{
		Name: name, Firm: GetFirmName(firm), Power: power, PublicKey: key.GetPublicKey(), ProofOfPossession: key.ProvePossession(),
		NodeKey: crypto.NewEd25519PrivateKey(crypto.Seed(deriveHash("node key", uint64(number)))).GetPublicKey(),
		Address: fmt.Sprintf("127.0.0.1:%d", 26000+number), RegistrationKey: firmKey.GetPublicKey(),
	}
	validator.RegistrationSignature = firmKey.Sign(validator.GetRegistrationBytes())
	return validator
}

// NewValidatorSet returns validators firstNumber, firstNumber+1 and so on, with powers.
func NewValidatorSet(firstNumber int, powers ...types.Power) *types.ValidatorSet {
	validators := make([]types.Validator, len(powers))
	for index, power := range powers {
		validators[index] = NewValidator(firstNumber+index, power)
	}
	return mustSucceed(types.NewValidatorSet(validators))
}

// NewOutcome returns the settled outcome of a transfer of firm 0.
func NewOutcome(reference string, amount types.Amount) types.Outcome {
	return types.Outcome{
		Kind: types.TransferOutcome, Status: types.StatusSettled,
		Transfer: types.Transfer{Debit: 1, Credit: 2, Amount: amount, Asset: USD, Reference: reference},
	}
}

// Block is an immutable certified block.
type Block struct {
	verify.Confirmation
	Validators *types.ValidatorSet
	Outcomes   []types.Outcome
	Tree       *crypto.MerkleTree
}

// Chain is one branch. It is not safe for concurrent use.
type Chain struct {
	Genesis *types.Genesis
	ID      types.Hash
	// Blocks[i] has height i+1.
	Blocks      []*Block
	EpochProofs []*types.EpochProof
	// NextValidators is the set that the next cutoff fixes. Set it at least two blocks before the cutoff.
	NextValidators *types.ValidatorSet
	// KeepsSalts makes AppendBlock use the salts that its outcomes have.
	KeepsSalts bool
	// UpgradeHeight, unless it is 0, is the last height with a version 1 context.
	UpgradeHeight types.Height
	// Protocol4Height, unless it is 0, is the first height with a version 4 context.
	Protocol4Height types.Height
	history         corechain.History
	validators      *types.ValidatorSet
	fixedSet        *types.ValidatorSet
	context         types.Context
}

// New returns a chain of protocol 1 without blocks whose genesis has one validator for each of powers.
func New(parameters types.Parameters, powers ...types.Power) *Chain {
	return NewWithProtocol(types.Protocol1, parameters, powers...)
}

// NewWithProtocol is New for a chain that starts at protocol.
func NewWithProtocol(protocol types.ProtocolVersion, parameters types.Parameters, powers ...types.Power) *Chain {
	genesis := &types.Genesis{
		Version: uint8(protocol), Name: "proofchain", Time: 1_800_000_000_000, Parameters: parameters,
		Assets: []types.GenesisAsset{{Asset: USD, Issuer: GetFirmName(0)}}, BondAsset: USD, Auditors: []crypto.Ed25519PublicKey{},
		Validators: NewValidatorSet(0, powers...), AccountsHash: deriveHash("accounts", 0),
	}
	for firm := range types.FirmID(FirmCount) {
		keys := []types.FirmKey{{PublicKey: GetFirmKey(firm).GetPublicKey(), Roles: types.AllRoles}}
		genesis.Firms = append(genesis.Firms, types.GenesisFirm{Name: GetFirmName(firm), Keys: keys, Bond: 100_000})
	}
	chain := &Chain{Genesis: genesis, ID: genesis.GetChainID(), NextValidators: genesis.Validators, validators: genesis.Validators}
	chain.context = types.Context{
		Version: genesis.GetContextVersion(), Height: 1, ParentHash: chain.ID, ParentTime: genesis.Time, StateRoot: deriveHash("state", 0),
		ValidatorsHash: genesis.Validators.GetHash(), ParametersHash: parameters.GetHash(),
	}
	return chain
}

// Clone returns a branch that shares the blocks so far.
func (c *Chain) Clone() *Chain {
	clone := *c
	clone.Blocks, clone.EpochProofs = slices.Clone(c.Blocks), slices.Clone(c.EpochProofs)
	return &clone
}

// GetHeight returns the height of the last block.
func (c *Chain) GetHeight() types.Height { return types.Height(len(c.Blocks)) }

// Sign returns the aggregate over statement of the validators at indexes, or of all without indexes.
func (c *Chain) Sign(statement types.Statement, validators *types.ValidatorSet, indexes ...int) types.Aggregate {
	aggregate := types.Aggregate{Signers: types.NewBitmap(validators.GetCount())}
	var signatures []crypto.BLSSignature
	for index, validator := range validators.GetValidators() {
		if len(indexes) == 0 || slices.Contains(indexes, index) {
			aggregate.Signers.Add(index)
			signatures = append(signatures, signAsValidator(validator.Name, statement.GetSigningBytes(c.ID)))
		}
	}
	aggregate.Signature = mustSucceed(crypto.AggregateBLS(signatures))
	return aggregate
}

// SignCommit is Sign for the commit certificate of header in round 0.
func (c *Chain) SignCommit(header *types.Header, validators *types.ValidatorSet, indexes ...int) types.Certificate {
	return types.Certificate{Aggregate: c.Sign(header.GetStatement(types.Precommit, 0), validators, indexes...)}
}

// AppendBlock salts outcomes and certifies the next block with them, one block interval after its parent.
func (c *Chain) AppendBlock(outcomes ...types.Outcome) *Block {
	height, epochLength := c.context.Height, c.Genesis.Parameters.EpochLength
	block := &Block{Validators: c.validators, Outcomes: slices.Clone(outcomes)}
	leaves := make([]types.Hash, len(outcomes))
	for index := range block.Outcomes {
		if salt := deriveHash("salt", uint64(height)<<32|uint64(index)); !c.KeepsSalts {
			block.Outcomes[index].Salt = types.Salt(salt[:])
		}
		leaves[index] = block.Outcomes[index].GetHash()
	}
	block.Tree = crypto.NewMerkleTree(leaves)
	block.Header = types.Header{Context: c.context, Payload: types.Payload{
		Time: c.context.ParentTime + types.Time(c.Genesis.Parameters.BlockIntervalMs), TransactionRoot: types.HashSliceList(leaves),
	}}
	block.Commit = c.SignCommit(&block.Header, c.validators)
	if epochLength.IsCutoffHeight(height) {
		proof := &types.EpochProof{Header: block.Header, Commit: block.Commit}
		if c.fixedSet != c.validators {
			proof.NextValidators = c.fixedSet
		}
		c.EpochProofs = append(c.EpochProofs, proof)
	}
	c.advanceContext(block)
	block.NextContext = c.context
	block.Confirm = c.Sign(block.Header.Context.GetConfirmStatement(&c.context), block.Validators)
	c.Blocks = append(c.Blocks, block)
	return block
}

func (c *Chain) advanceContext(parent *Block) {
	context, epochLength := &c.context, c.Genesis.Parameters.EpochLength
	if context.Height == c.UpgradeHeight || context.Version != types.ContextVersion1 {
		context.Version, context.ValidatorsEpoch = max(context.Version, types.ContextVersion2), context.DeriveValidatorsEpoch(epochLength)
	}
	if context.Height++; context.Height == c.Protocol4Height {
		context.Version = types.ContextVersion4
	}
	context.ParentHash, context.ParentTime = parent.Header.GetHash(), parent.Header.Payload.Time
	c.history = c.history.AddSubtree(0, context.ParentHash, func(types.Hash) {})
	context.StateRoot, context.HistoryRoot = deriveHash("state", uint64(context.Height)), c.history.GetRoot()
	context.ResultsRoot = parent.Tree.GetRoot()
	switch epoch := epochLength.GetEpoch(context.Height); context.Height {
	case epochLength.GetCutoffHeight(epoch):
		c.fixedSet, context.NextValidatorsHash = c.NextValidators, c.NextValidators.GetHash()
	case epochLength.GetFirstHeight(epoch):
		c.validators, context.ValidatorsHash, context.NextValidatorsHash = c.fixedSet, c.fixedSet.GetHash(), types.Hash{}
	}
}

// AppendEmptyBlocks extends the chain to height.
func (c *Chain) AppendEmptyBlocks(height types.Height) {
	for c.GetHeight() < height {
		c.AppendBlock()
	}
}

// NewCommitFile returns the commit proof of height. The caller may alter it, but not its validator sets.
func (c *Chain) NewCommitFile(height types.Height) *verify.ProofFile {
	file := &verify.ProofFile{
		Envelope: verify.NewEnvelope(verify.CommitKind, c.ID), EpochProofs: []*types.EpochProof{}, CommitProof: c.Blocks[height-1].CommitProof,
	}
	for _, proof := range c.EpochProofs[:c.Genesis.Parameters.EpochLength.GetEpoch(height)] {
		file.EpochProofs = append(file.EpochProofs, new(*proof))
	}
	file.Version = file.GetRequiredVersion()
	return file
}

// NewReceiptFile is NewCommitFile for the receipt of the outcome at index.
func (c *Chain) NewReceiptFile(height types.Height, index int) *verify.ProofFile {
	file, block := c.NewCommitFile(height), c.Blocks[height-1]
	file.Kind = verify.ReceiptKind
	file.Receipt = &verify.Receipt{
		NextContext: block.NextContext, Confirm: block.Confirm, OutcomeCount: uint32(len(block.Outcomes)),
		Index: uint32(index), Outcome: block.Outcomes[index], Proof: block.Tree.ProveRange(index, 1),
	}
	file.Version = file.GetRequiredVersion()
	return file
}

// ProveHistory returns the proof of the block of height under the history root of contextHeight, which is at most GetHeight()+1.
func (c *Chain) ProveHistory(height, contextHeight types.Height) *verify.HistoryProof {
	hashes := make([]types.Hash, contextHeight-1)
	for index := range hashes {
		hashes[index] = c.Blocks[index].NextContext.ParentHash
	}
	return &verify.HistoryProof{Height: height, BlockHash: hashes[height-1], Path: crypto.NewMerkleTree(hashes).ProveRange(int(height-1), 1)}
}

// NewCheckpoint returns the checkpoint that pins the block of height, with the ancestors of ancestorHeights.
func (c *Chain) NewCheckpoint(height types.Height, ancestorHeights ...types.Height) *verify.Checkpoint {
	file := c.NewCommitFile(height)
	lightClient := mustSucceed(file.Verify(mustSucceed(verify.NewGenesisAnchor(c.Genesis, types.BLSScheme{}))))
	checkpoint := mustSucceed(lightClient.ExportCheckpoint(c.Genesis, &file.CommitProof))
	for _, ancestorHeight := range ancestorHeights {
		ancestor := verify.NewAncestor(&c.Blocks[ancestorHeight-1].Header)
		mustSucceed(ancestor, checkpoint.Block.AddAncestors([]verify.Ancestor{ancestor}, [][]types.Hash{c.ProveHistory(ancestorHeight, height).Path}))
	}
	return checkpoint
}
