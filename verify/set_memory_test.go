package verify_test

import (
	"encoding/json"
	"reflect"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Each change of one validator's power adds one validator to the file, and must not add a whole set to the light client.
func TestValidatorSetsOfAProofTakeMemoryInProportionToItsSize(t *testing.T) {
	const validatorCount, changeCount, maxExpansionFactor = 200, 40, 4
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 5
	// The first validator is a quorum.
	chain := proofchain.New(parameters, slices.Concat([]types.Power{1000}, slices.Repeat([]types.Power{1}, validatorCount-1))...)
	anchor := newChainAnchor(t, chain)
	current := chain.Genesis.Validators
	var proofs []*types.EpochProof
	proofBytes := 0
	for epoch := range types.Epoch(changeCount) {
		validators := slices.Clone(current.GetValidators())
		validators[0].Power++
		next := chaintest.Must(types.NewValidatorSet(validators))
		header := types.Header{Context: types.Context{
			Version: types.ContextVersion2, Height: parameters.EpochLength.GetCutoffHeight(epoch), ValidatorsHash: current.GetHash(), NextValidatorsHash: next.GetHash(),
		}}
		proof := &types.EpochProof{Header: header, Commit: chain.SignCommit(&header, current, 0), ValidatorChanges: current.FindChanges(next)}
		proofs, proofBytes, current = append(proofs, proof), proofBytes+len(chaintest.Must(json.Marshal(proof))), next
	}

	client := chaintest.Must(anchor.FollowEpochProofs(proofs))
	// A set that is retained has one address in repeated calls.
	retainedBytes := 0
	for _, proof := range proofs[1:] {
		height := proof.Header.Context.Height
		if set := chaintest.Must(client.GetValidators(height)); set == chaintest.Must(client.GetValidators(height)) {
			retainedBytes += set.GetCount() * int(reflect.TypeFor[types.Validator]().Size())
		}
	}
	if retainedBytes > maxExpansionFactor*proofBytes {
		t.Errorf("epoch proofs of %d bytes make the light client retain at least %d bytes of validators", proofBytes, retainedBytes)
	}
	for _, proof := range proofs {
		context := &proof.Header.Context
		if _, err := client.GetContextValidators(context); err != nil {
			t.Error(err)
		}
		if next, isFound := client.FindValidators(context.NextValidatorsHash); !isFound || next.GetHash() != context.NextValidatorsHash {
			t.Errorf("FindValidators does not return the next set of height %d", context.Height)
		}
		if err := client.VerifyCommit(&proof.Header, proof.Commit); err != nil {
			t.Error(err)
		}
	}
}
