package evidencenet

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFoldKeepsOnlySumsThatVerifyAsTheyAre(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1, 1, 1, 1, 1)
	validators, statement := chain.Genesis.Validators, types.Statement{Type: types.Prevote, Height: 1}
	for name, test := range map[string]struct {
		alter           func([]types.Aggregate)
		expectedInvalid []int
	}{
		"valid": {alter: func([]types.Aggregate) {}},
		// Both shares are invalid, and their sum is exactly what the two signers signed.
		"errors that cancel": {alter: func(shares []types.Aggregate) {
			shares[0].Signature, shares[7].Signature = shares[7].Signature, shares[0].Signature
		}},
		"errors that a bisection separates": {func(shares []types.Aggregate) {
			shares[0].Signature, shares[7].Signature, shares[3].Signature = shares[7].Signature, shares[0].Signature, crypto.BLSSignature{1}
		}, []int{0, 3, 7}},
	} {
		job := &foldJob{scheme: types.BLSScheme{}, check: types.SignatureCheck{Validators: validators, Message: statement.GetSigningBytes(chain.ID)}}
		for index := range validators.GetCount() {
			job.shares = append(job.shares, chain.Sign(statement, validators, index))
		}
		test.alter(job.shares)
		job.foldShares()
		if !slices.Equal(job.invalidIndexes, test.expectedInvalid) || len(job.verified) != 1 || job.verified[0].Signers.GetCount() != 8-len(test.expectedInvalid) {
			t.Fatalf("%s: got invalid shares %v and sums %v", name, job.invalidIndexes, job.verified)
		}
		if err := (types.SignedStatement{Statement: statement, Aggregate: job.verified[0]}).Verify(types.BLSScheme{}, chain.ID, validators); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
