package chain_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestNewStateRefusesBadGenesis(t *testing.T) {
	for name, accounts := range map[string][]types.Account{
		"unknown firm":    {{Firm: 4, Asset: chaintest.USD}},
		"unknown asset":   {{Asset: chaintest.Must(types.NewAsset("USD", 3))}},
		"supply overflow": {{Asset: chaintest.EUR, Balance: types.MaxAmount}, {ID: 1, Asset: chaintest.EUR, Balance: 1}},
		"bond overflow":   {{Asset: chaintest.USD, Balance: types.MaxAmount}},
	} {
		fixture := chaintest.NewFixture(chaintest.Options{Accounts: accounts})
		if _, err := chain.NewState(fixture.Genesis, bytes.NewReader(fixture.AccountsFile), modelscheme.Scheme{}); err == nil {
			t.Errorf("accounts file with %s is accepted", name)
		}
	}
	fixture := chaintest.NewFixture(chaintest.Options{})
	for index := range fixture.AccountsFile {
		altered := slices.Clone(fixture.AccountsFile)
		altered[index] ^= 1
		if _, err := chain.NewState(fixture.Genesis, bytes.NewReader(altered), modelscheme.Scheme{}); err == nil {
			t.Fatalf("accounts file with byte %d altered is accepted", index)
		}
	}
	fixture.Genesis.Validators.GetValidator(1).ProofOfPossession[0]++
	_, err := chain.NewState(fixture.Genesis, bytes.NewReader(fixture.AccountsFile), modelscheme.Scheme{})
	requireError(t, err, types.ErrInvalidSignature)
}

func TestChainWithoutAccountsCommits(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Accounts: []types.Account{}})
	state := fixture.NewState()
	result := chaintest.CommitBatches(state, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a")))
	requireEqual(t, "status", result.Results.GetOutcome(0).Status, types.StatusUnknownAccount)
	restoreSnapshot(t, fixture, state)
}

func TestCheckBatchNamesTheCause(t *testing.T) {
	fixture, state := newShortChain()
	transfer := chaintest.NewTransfer(0, 1, 1, "a")
	committed, waiting := fixture.SignTransfers(0, 0, transfer), fixture.SignTransfers(1, 0, transfer)
	requireError(t, state.CheckBatch(fixture.SignTransfers(0, 1, transfer)), chain.ErrBatchEarly)
	body := types.BatchBody{Kind: types.TransferBatch, Transfers: []types.Transfer{transfer}}
	requireError(t, state.CheckBatch(fixture.SignBody(body, chaintest.Signer{Firm: 0, KeyNumber: 1})), chain.ErrUnauthorized)
	requireError(t, state.CheckBatch(fixture.SignBody(body, chaintest.Signer{Firm: 9, KeyNumber: 0})), chain.ErrUnauthorized)
	chaintest.CommitBatches(state, committed)
	advanceTo(state, 4)
	requireError(t, state.CheckBatch(committed), chain.ErrBatchCommitted)
	requireNoError(t, state.CheckBatch(waiting))
	advanceTo(state, 5)
	requireError(t, state.CheckBatch(waiting), chain.ErrBatchExpired)
	requireError(t, state.BeginBlock().AddSlice(chaintest.NewLegacySlice([]*types.Batch{waiting})), chain.ErrInvalidBlock)
}

func TestInvalidBlocksAreRefused(t *testing.T) {
	fixture, state := newShortChain()
	first := chaintest.CommitBatches(state)
	view := state.GetView()
	context, time, otherContext := view.Context, view.Context.ParentTime+1, view.Context
	otherContext.StateRoot[0]++
	confirm := first.View.Context.GetConfirmStatement(&context)
	minority, forged := chaintest.SignStatement(view, confirm, 0, 1).Aggregate, chaintest.SignStatement(view, confirm, 0, 1, 2).Aggregate
	forged.Signers.Add(3)
	early := []*types.Slice{chaintest.NewLegacySlice([]*types.Batch{fixture.SignTransfers(0, 2, chaintest.NewTransfer(0, 1, 1, "a"))})}
	valid := chaintest.NewLegacySlice([]*types.Batch{fixture.SignTransfers(0, 1, chaintest.NewTransfer(0, 1, 1, "a"))})
	offense := chaintest.NewEquivocation(view, 1)
	for name, block := range map[string]*types.Block{
		"another context":        types.NewBlock(otherContext, time, 0, nil, nil, nil),
		"the parent's time":      types.NewBlock(context, time-1, 0, nil, nil, nil),
		"an unknown proposer":    types.NewBlock(context, time, 4, nil, nil, nil),
		"minority participation": types.NewBlock(context, time, 0, nil, nil, &minority),
		"forged participation":   types.NewBlock(context, time, 0, nil, nil, &forged),
		"an early batch":         types.NewBlock(context, time, 0, early, nil, nil),
		"too many slices":        types.NewBlock(context, time, 0, slices.Repeat([]*types.Slice{valid}, types.MaxBlockSlices+1), nil, nil),
		"one offense twice":      types.NewBlock(context, time, 0, nil, []types.Evidence{offense, offense}, nil),
	} {
		if _, err := state.ExecuteBlock(block); !errors.Is(err, chain.ErrInvalidBlock) {
			t.Errorf("block with %s gives %v", name, err)
		}
	}
	_, err := state.BeginBlock().Finish(types.NewBlock(context, time, 0, []*types.Slice{valid}, nil, nil))
	requireError(t, err, chain.ErrSliceMismatch)
}

func TestBlockLimitsCountAllSlices(t *testing.T) {
	for name, limit := range map[string]func(*types.Parameters){
		"bytes":      func(parameters *types.Parameters) { parameters.MaxBlockBytes = types.MaxSliceBytes },
		"signatures": func(parameters *types.Parameters) { parameters.MaxBlockSignatures = 9000 },
	} {
		t.Run(name, func(t *testing.T) {
			parameters := types.NewDefaultParameters()
			limit(&parameters)
			fixture := chaintest.NewFixture(chaintest.Options{Parameters: parameters})
			slice := chaintest.NewLegacySlice(slices.Repeat([]*types.Batch{fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))}, 5000))
			execution := fixture.NewState().BeginBlock()
			requireNoError(t, execution.AddSlice(slice))
			requireError(t, execution.AddSlice(slice), chain.ErrInvalidBlock)
		})
	}
}

func TestExecutionsAreIsolatedUntilCommit(t *testing.T) {
	fixture, state := newShortChain()
	before, view := encodeSnapshot(t, state), state.GetView()
	var results [3]*chain.Result
	var executions [3]*chain.Execution
	var waitGroup sync.WaitGroup
	for index := range results {
		waitGroup.Go(func() {
			block := chaintest.NewBlock(view, []*types.Batch{fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, types.Amount(index+1), "a"))})
			executions[index] = state.BeginBlock()
			if err := executions[index].AddSlice(block.Slices[0]); err != nil {
				t.Error(err)
			}
			results[index] = chaintest.Must(executions[index].Finish(block))
		})
	}
	waitGroup.Wait()
	requireEqual(t, "equality of the snapshots", bytes.Equal(encodeSnapshot(t, state), before), true)
	open, captured := state.BeginBlock(), state.CaptureSnapshot()
	withEvidence := chaintest.NewBlock(view, results[1].Block.Slices[0].Batches, chaintest.NewEquivocation(view, 2))
	requireEqual(t, "offense count", len(chaintest.Must(executions[1].Finish(withEvidence)).Offenses), 1)
	state.Commit(results[1])
	account, _ := state.GetAccount(1)
	requireEqual(t, "balance", account.Balance, chaintest.OpeningBalance+2)
	requireEqual(t, "captured balance", captured.GetAccounts()[1].Balance, chaintest.OpeningBalance)
	requireEqual(t, "frozen bond", state.GetFirms()[2].IsBondFrozen, false)
	requireError(t, open.AddSlice(results[0].Block.Slices[0]), chain.ErrStaleExecution)
	_, err := executions[0].Finish(results[0].Block)
	requireError(t, err, chain.ErrStaleExecution)
	restoreSnapshot(t, fixture, state)
}

func TestReplaceInstallsAnotherState(t *testing.T) {
	fixture, state := newShortChain()
	other, open := fixture.NewState(), state.BeginBlock()
	batch := fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))
	result := chaintest.CommitBatches(other, batch)
	state.Replace(other)
	requireError(t, open.AddSlice(result.Block.Slices[0]), chain.ErrStaleExecution)
	requireEqual(t, "status", chaintest.CommitBatches(state, batch).Results.GetOutcome(0).Status, types.StatusRepeatedBatch)
}

func TestRootsDoNotDependOnCoreCountOrReaders(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	fixture, random := newLargeFixture(100_001), rand.New(rand.NewPCG(1, 2))
	serial, parallel := fixture.NewState(), fixture.NewState()
	for range 2 {
		block := newZipfBlock(fixture, serial, random, 30_000)
		runtime.GOMAXPROCS(1)
		chaintest.CommitBlock(serial, block)
		runtime.GOMAXPROCS(4)
		var waitGroup sync.WaitGroup
		waitGroup.Go(func() {
			for _, account := range fixture.Accounts[:2000] {
				if proof, context, _ := parallel.ProveAccount(account.ID); verify.VerifyAccount(&context, proof) != nil {
					t.Errorf("proof of account %d does not match its context", account.ID)
				}
			}
		})
		chaintest.CommitBlock(parallel, block)
		waitGroup.Wait()
	}
	restoreSnapshot(t, fixture, parallel)
	requireEqual(t, "context", parallel.GetView().Context, serial.GetView().Context)
}

func TestAlteredAccountProofIsRefused(t *testing.T) {
	_, state := newShortChain()
	for name, alter := range map[string]func(*types.AccountProof){
		"id":        func(proof *types.AccountProof) { proof.Account.ID++ },
		"firm":      func(proof *types.AccountProof) { proof.Account.Firm++ },
		"asset":     func(proof *types.AccountProof) { proof.Account.Asset = chaintest.EUR },
		"balance":   func(proof *types.AccountProof) { proof.Account.Balance++ },
		"closed":    func(proof *types.AccountProof) { proof.Account.IsClosed = true },
		"index":     func(proof *types.AccountProof) { proof.Index++ },
		"count":     func(proof *types.AccountProof) { proof.AccountCount-- },
		"path":      func(proof *types.AccountProof) { proof.Path = proof.Path[1:] },
		"remainder": func(proof *types.AccountProof) { proof.RemainderHash[0]++ },
	} {
		proof, context, _ := state.ProveAccount(2)
		alter(proof)
		if err := verify.VerifyAccount(&context, proof); !errors.Is(err, verify.ErrAccountProof) {
			t.Errorf("proof with another %s gives %v", name, err)
		}
	}
}

func TestSaltsDependOnTheSecretSeedAndNeverRepeat(t *testing.T) {
	salts := map[types.Salt]bool{}
	for seed := range byte(2) {
		fixture := chaintest.NewFixture(chaintest.Options{})
		var file bytes.Buffer
		fixture.Genesis.AccountsHash = chaintest.Must(ledger.WriteAccountsFile(&file, fixture.Accounts, crypto.Seed{seed}))
		fixture.AccountsFile, fixture.ChainID = file.Bytes(), fixture.Genesis.GetChainID()
		state := fixture.NewState()
		for height := range types.Height(2) {
			transfer := chaintest.NewTransfer(0, 1, 1, fmt.Sprint(height))
			results := chaintest.CommitBatches(state, fixture.SignTransfers(0, height, transfer, transfer)).Results
			for index := range 2 {
				proof, _, _ := state.ProveAccount(types.AccountID(index))
				salts[proof.Salt], salts[results.GetOutcome(index).Salt] = true, true
			}
		}
	}
	requireEqual(t, "number of distinct salts", len(salts), 16)
}

func TestHistoryRootIsTheTreeOfBlockHashes(t *testing.T) {
	_, state := newShortChain()
	var hashes []types.Hash
	for range 20 {
		requireEqual(t, "history root", state.GetView().Context.HistoryRoot, crypto.NewMerkleTree(hashes).GetRoot())
		hashes = append(hashes, chaintest.CommitBatches(state).Block.Header.GetHash())
	}
}
