package verify_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestSecondEpochProofOfOneEpochIsInvalid(t *testing.T) {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 6
	chain := proofchain.New(parameters, 1, 1, 1, 1)
	for range 7 {
		chain.AppendBlock()
	}
	anchor, err := verify.NewGenesisAnchor(chain.Genesis, types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	proofs := chain.NewCommitFile(7).EpochProofs
	unsigned := *proofs[0]
	unsigned.Header.Context.Height++
	if _, err := anchor.FollowEpochProofs(append(proofs, &unsigned)); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("got error %v, expected ErrInvalid", err)
	}
}
