package verify_test

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newShortEpochChain(t *testing.T) (*proofchain.Chain, *verify.LightClient) {
	t.Helper()
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 5
	chain := proofchain.New(parameters, 3, 2, 1)
	client, err := verify.NewLightClient(chain.Genesis, types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	return chain, client
}

func TestLightClientFollowsEpochsConcurrentlyAndPinsACheckpoint(t *testing.T) {
	chain, client := newShortEpochChain(t)
	for epoch := range 3 {
		chain.NextValidators = proofchain.NewValidatorSet(epoch+1, 3, 2, 1)
		chain.AppendEmptyBlocks(types.Height(5*epoch + 6))
	}
	last := chain.Blocks[len(chain.Blocks)-1]
	if err := errors.Join(client.VerifyConfirmation(&last.Confirmation), client.AddEpochProof(chain.EpochProofs[1])); !errors.Is(err, verify.ErrUntrusted) {
		t.Errorf("error without the first epoch proof is %v", err)
	}
	var followers sync.WaitGroup
	for range 4 {
		followers.Go(func() {
			for _, proof := range chain.EpochProofs {
				if err := client.AddEpochProof(proof); err != nil {
					t.Error(err)
				}
			}
		})
	}
	followers.Wait()
	for _, block := range chain.Blocks {
		if err := client.VerifyConfirmation(&block.Confirmation); err != nil {
			t.Error(err)
		}
	}
	anchor, err := verify.DecodeAnchor(requireSuccess(client.ExportCheckpoint(chain.Genesis, &last.CommitProof)).Encode(), types.BLSScheme{})
	if err != nil || anchor.GetEpoch() != 3 || len(client.GetEpochProofs()) != 3 {
		t.Fatalf("checkpoint %+v after %d proofs: %v", anchor, len(client.GetEpochProofs()), err)
	}
	if err := anchor.NewLightClient().VerifyConfirmation(&last.Confirmation); err != nil {
		t.Error(err)
	}
}

type countingScheme struct {
	types.BLSScheme
	checkCount *int
}

func (s countingScheme) Verify(checks ...types.SignatureCheck) bool {
	*s.checkCount += len(checks)
	return s.BLSScheme.Verify(checks...)
}

func TestRestoredEpochProofsCostOneSignatureCheckAndStayLinked(t *testing.T) {
	chain, _ := newShortEpochChain(t)
	fork := chain.Clone()
	for epoch := range 4 {
		chain.NextValidators, fork.NextValidators = proofchain.NewValidatorSet(epoch+1, 3, 2, 1), proofchain.NewValidatorSet(epoch+20, 1)
		chain.AppendEmptyBlocks(types.Height(5*epoch + 6))
		fork.AppendEmptyBlocks(types.Height(5*epoch + 6))
	}
	proofs, unsigned := chain.EpochProofs, *chain.EpochProofs[0]
	unsigned.Commit = proofs[1].Commit
	for name, test := range map[string]struct {
		proofs        []*types.EpochProof
		expectedEpoch types.Epoch
	}{
		"all":                   {proofs, 4},
		"gap":                   {[]*types.EpochProof{proofs[0], proofs[1], proofs[3]}, 2},
		"another branch":        {[]*types.EpochProof{proofs[0], fork.EpochProofs[1], fork.EpochProofs[2]}, 1},
		"first without a proof": {[]*types.EpochProof{&unsigned, proofs[1]}, 0},
	} {
		checkCount := 0
		client, err := verify.NewLightClient(chain.Genesis, countingScheme{checkCount: &checkCount})
		if err != nil {
			t.Fatal(err)
		}
		err = client.RestoreEpochProofs(test.proofs)
		if client.GetLastEpoch() != test.expectedEpoch || (err == nil) != (name == "all") || (err == nil && checkCount != 1) {
			t.Errorf("%s: epoch %d after %d signature checks, expected %d (error: %v)", name, client.GetLastEpoch(), checkCount, test.expectedEpoch, err)
		}
	}
}

func TestLightClientKeepsItsBranchAtAConflictingCutoff(t *testing.T) {
	chain, client := newShortEpochChain(t)
	fork := chain.Clone()
	fork.NextValidators = proofchain.NewValidatorSet(7, 1)
	chain.AppendEmptyBlocks(3)
	fork.AppendEmptyBlocks(3)
	if err := client.AddEpochProof(chain.EpochProofs[0]); err != nil {
		t.Fatal(err)
	}
	if err := client.AddEpochProof(fork.EpochProofs[0]); !errors.Is(err, verify.ErrConflictingEpochProof) {
		t.Errorf("error is %v", err)
	}
	if validators, err := client.GetValidators(6); err != nil || validators != chain.Genesis.Validators {
		t.Errorf("validators of epoch 1 changed (error: %v)", err)
	}
}

func TestReplacedEpochProofTakesTheLaterOnesWithIt(t *testing.T) {
	chain, client := newShortEpochChain(t)
	fork := chain.Clone()
	fork.NextValidators = proofchain.NewValidatorSet(7, 1)
	chain.AppendEmptyBlocks(3)
	fork.AppendEmptyBlocks(8)
	if err := errors.Join(client.AddEpochProof(fork.EpochProofs[0]), client.AddEpochProof(fork.EpochProofs[1])); err != nil {
		t.Fatal(err)
	}
	earlierProofs := client.GetEpochProofs()
	for _, expected := range []*types.EpochProof{fork.EpochProofs[0], nil} {
		if replaced, err := client.ReplaceEpochProof(chain.EpochProofs[0]); replaced != expected || err != nil {
			t.Errorf("replaced %v with error %v, expected %v", replaced, err, expected)
		}
	}
	if validators, _ := client.GetValidators(6); validators != chain.Genesis.Validators || client.GetLastEpoch() != 1 || !slices.Equal(earlierProofs, fork.EpochProofs) {
		t.Errorf("the client knows epoch %d, expected epoch 1 with the genesis set and an unchanged earlier result", client.GetLastEpoch())
	}
}

func TestGenesisKeyWithoutProofOfPossessionIsRefused(t *testing.T) {
	chain, _ := newShortEpochChain(t)
	validators := slices.Clone(chain.Genesis.Validators.GetValidators())
	validators[1].ProofOfPossession = validators[0].ProofOfPossession
	chain.Genesis.Validators, _ = types.NewValidatorSet(validators)
	if _, err := verify.NewLightClient(chain.Genesis, types.BLSScheme{}); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("error is %v", err)
	}
}

func TestReceiptsDerivedFromEveryRangeEqualDirectOnes(t *testing.T) {
	chain, client := newShortEpochChain(t)
	var outcomes []types.Outcome
	for index := range 13 {
		outcomes = append(outcomes, proofchain.NewOutcome(fmt.Sprint("row-", index), 1))
	}
	block := chain.AppendBlock(outcomes...)
	for first := range outcomes {
		for end := first + 1; end <= len(outcomes); end++ {
			proof := verify.RangeProof{FirstIndex: uint32(first), OutcomeCount: uint32(len(outcomes)), Hashes: block.Tree.ProveRange(first, end-first)}
			verified, err := block.VerifyOutcomes(block.Outcomes[first:end], proof)
			if err != nil {
				t.Fatal(err)
			}
			for offset := range verified.Outcomes {
				derived := client.NewReceiptFile(verified.Confirmation, &verified.Outcomes[offset], verified.GetProof(offset))
				if !slices.Equal(derived.Encode(), chain.NewReceiptFile(1, first+offset).Encode()) {
					t.Fatalf("receipt %d from range %d to %d differs", first+offset, first, end)
				}
			}
			proof.FirstIndex++
			if _, err := block.VerifyOutcomes(block.Outcomes[first:end], proof); !errors.Is(err, verify.ErrInvalid) {
				t.Fatalf("error of the shifted range %d to %d is %v", first, end, err)
			}
		}
	}
}
