package verify_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofvectors"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func newChainAnchor(t *testing.T, chain *proofchain.Chain) *verify.Anchor {
	t.Helper()
	anchor, err := verify.NewGenesisAnchor(chain.Genesis, types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	return anchor
}

func TestTwoAccountProofsOfOneHeightNameTheirSigners(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1)
	block, anchor := chain.AppendBlock(), newChainAnchor(t, chain)
	var files [][]byte
	for balance := range types.Amount(2) {
		proof, confirmation := &types.AccountProof{Account: types.Account{Balance: balance, Asset: chain.Genesis.BondAsset}, AccountCount: 1}, block.Confirmation
		var first, second types.Hash
		proof.Account.PutLeaf(&first, &second, &proof.Salt)
		confirmation.NextContext.StateRoot = types.HashState(crypto.NewMerkleTree([]types.Hash{crypto.HashBytes(slices.Concat(first[:], second[:]))}).GetRoot(), proof.RemainderHash)
		confirmation.Confirm = chain.Sign(confirmation.GetStatements()[1].Statement, block.Validators)
		files = append(files, anchor.NewLightClient().NewAccountFile(&confirmation, proof).Encode())
	}
	if verdict := verify.CheckProofs(anchor, files...); verdict.Result != verify.CulpritsNamed || len(verdict.Culprits) != 4 {
		t.Errorf("got %+v, expected four culprits", verdict)
	}
}

func TestGenesisWithAMissingRepeatedOrDifferentlyCasedMemberIsRefused(t *testing.T) {
	text := readEvidenceVector(t, proofvectors.GenesisName)
	for name, test := range map[string]struct {
		old, new string
		isValid  bool
	}{
		"other case":    {`"bond_asset"`, `"Bond_Asset"`, false},
		"repeated":      {`"name":`, `"name": "other", "name":`, false},
		"missing":       {",\n    \"bond_per_power\": 100", "", false},
		"no auditors":   {`"auditors": [],`, ``, true},
		"null auditors": {`"auditors": [],`, `"auditors": null,`, true},
	} {
		if !bytes.Contains(text, []byte(test.old)) {
			t.Fatalf("%s: the genesis lacks %s", name, test.old)
		}
		if _, err := verify.DecodeAnchor(bytes.Replace(text, []byte(test.old), []byte(test.new), 1), types.BLSScheme{}); (err == nil) != test.isValid {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

func TestKnownIssueCommitsOfAdjacentHeightsNameNobody(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1, 1, 1, 1)
	chain.AppendEmptyBlocks(2)
	equivocation := chain.NewCommitFile(1)
	equivocation.Header.Payload.Time++
	equivocation.Commit = chain.SignCommit(&equivocation.Header, chain.Genesis.Validators)
	var violation error
	if verdict := verify.CheckProofs(newChainAnchor(t, chain), equivocation.Encode(), chain.NewCommitFile(2).Encode()); len(verdict.Culprits) == 0 {
		violation = fmt.Errorf("a fork by equivocation has class %s and no culprit", verdict.Class)
	}
	knownissue.ExpectFailure(t, "adjacent-commits-name-nobody", violation)
}

func TestKnownIssueRetiredSetForgesAProofThatIsValidFromTheGenesis(t *testing.T) {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 6
	chain, retired := proofchain.New(parameters, 1, 1, 1, 1), proofchain.New(parameters, 1, 1, 1, 1)
	chain.NextValidators = proofchain.NewValidatorSet(10, 1)
	chain.AppendEmptyBlocks(20)
	retired.AppendEmptyBlocks(20)
	anchor, forged := newChainAnchor(t, chain), retired.NewCommitFile(20).Encode()
	if verdict := verify.CheckProofs(anchor, forged, chain.NewCommitFile(20).Encode()); verdict.Result != verify.CulpritsNamed {
		t.Fatalf("beside a real proof the verdict is %+v", verdict)
	}
	var violation error
	if verdict := verify.CheckProofs(anchor, forged); verdict.Result == verify.Valid {
		violation = fmt.Errorf("a proof of height %d by the retired set is valid", verdict.Height)
	}
	knownissue.ExpectFailure(t, "retired-set-forges-receipt", violation)
}

func TestCheckpointIsRefusedUnlessItsGenesisAndProofsLeadToItsSet(t *testing.T) {
	for name, alter := range map[string]func(*verify.Checkpoint){
		"unaltered":     func(*verify.Checkpoint) {},
		"earlier form":  func(c *verify.Checkpoint) { c.Genesis, c.EpochProofs = nil, nil },
		"other set":     func(c *verify.Checkpoint) { c.Validators = proofchain.NewValidatorSet(30, 1) },
		"other epoch":   func(c *verify.Checkpoint) { c.Epoch++ },
		"other length":  func(c *verify.Checkpoint) { c.EpochLength++ },
		"other genesis": func(c *verify.Checkpoint) { c.Genesis.Time++ },
		"forged proof":  func(c *verify.Checkpoint) { c.EpochProofs[0].Header.Payload.Time++ },
	} {
		checkpoint := new(verify.Checkpoint)
		if err := verify.DecodeFile(readEvidenceVector(t, proofvectors.CheckpointName), checkpoint, verify.CheckpointKind); err != nil {
			t.Fatal(err)
		}
		alter(checkpoint)
		if _, err := verify.DecodeAnchor(checkpoint.Encode(), types.BLSScheme{}); (err == nil) != (name == "unaltered") {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}
