package verify_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestSignedTimeBeyondTheLimitIsInvalidAloneAndEvidenceInAPair(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1)
	block := chain.AppendBlock()
	client, err := verify.NewLightClient(chain.Genesis, types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	for blockTime, expected := range map[types.Time]verify.Result{types.MaxExactInteger: verify.Valid, types.MaxExactInteger + 1: verify.Invalid} {
		file := chain.NewCommitFile(1)
		file.Header.Payload.Time = blockTime
		file.Commit = chain.SignCommit(&file.Header, block.Validators)
		if verdict := verify.CheckProofs(client.GetAnchor(), file.Encode()); verdict.Result != expected {
			t.Errorf("time %d has the verdict %+v, expected %s", blockTime, verdict, expected)
		}
		if verdict := verify.CheckProofs(client.GetAnchor(), file.Encode(), chain.NewCommitFile(1).Encode()); verdict.Result != verify.CulpritsNamed {
			t.Errorf("time %d has the verdict %+v in a pair, expected named culprits", blockTime, verdict)
		}
	}
}

func TestSignedBalanceBeyondTheLimitIsInvalid(t *testing.T) {
	for balance, expected := range map[types.Amount]error{types.MaxAmount: nil, types.MaxAmount + 1: verify.ErrAccountProof} {
		proof := &types.AccountProof{Account: types.Account{Balance: balance}, AccountCount: 1}
		var first, second types.Hash
		proof.Account.PutLeaf(&first, &second, &proof.Salt)
		root := crypto.NewMerkleTree([]types.Hash{crypto.HashBytes(slices.Concat(first[:], second[:]))}).GetRoot()
		if err := verify.VerifyAccount(&types.Context{StateRoot: types.HashState(root, proof.RemainderHash)}, proof); !errors.Is(err, expected) {
			t.Errorf("balance %d has the error %v, expected %v", balance, err, expected)
		}
	}
}
