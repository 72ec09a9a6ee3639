package verify_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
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

// The header of height 2 is the same whether its parent committed in the round of the conflicting block or in a later one,
// and in the second case an honest validator can have signed both. The round of the parent's commit decides.
func TestCommitsOfAdjacentHeightsProveAForkAndOneFurtherProofNamesAThird(t *testing.T) {
	for round, expectedClass := range []types.EvidenceClass{types.Equivocation, types.Amnesia} {
		chain := proofchain.NewWithProtocol(types.Protocol4, types.NewDefaultParameters(), 1, 1, 1, 1)
		other, anchor := chain.Clone(), newChainAnchor(t, chain)
		other.AppendBlock(proofchain.NewOutcome("INV-1", 1))
		other.AppendBlock()
		chain.AppendEmptyBlocks(2)
		parent := chain.Blocks[0]
		parent.Commit = types.Certificate{Round: types.Round(round), Aggregate: chain.Sign(parent.Header.GetStatement(types.Precommit, types.Round(round)), parent.Validators)}
		lower, higher := other.NewCommitFile(1).Encode(), chain.NewCommitFile(2).Encode()
		verdict := verify.CheckProofs(anchor, lower, higher)
		if !verdict.IsFork || len(verdict.Culprits) > 0 || verdict.FurtherProof == nil || *verdict.FurtherProof != (verify.FurtherProof{Height: 1, BranchHeight: 2}) {
			t.Errorf("round %d: got %s, expected a fork without culprits and a further proof", round, verdict.EncodeJSON())
		}
		if verdict := verify.CheckProofs(anchor, lower, chain.NewCommitFile(1).Encode()); verdict.Class != expectedClass.String() {
			t.Errorf("round %d: the commits of height 1 have class %q, expected %s", round, verdict.Class, expectedClass)
		}
		withParent := chain.NewCommitFile(2)
		withParent.Parent = &parent.CommitProof
		if verdict := verify.CheckProofs(anchor, lower, withParent.Encode()); verdict.Class != expectedClass.String() || verdict.NamesOverAThird() != (round == 0) {
			t.Errorf("round %d: with the parent's commit, got %s, expected %s", round, verdict.EncodeJSON(), expectedClass)
		}
		for _, further := range []*verify.ProofFile{other.NewCommitFile(2), other.NewReceiptFile(1, 0)} {
			if verdict := verify.CheckProofs(anchor, further.Encode(), higher); !verdict.NamesOverAThird() {
				t.Errorf("round %d: the further %s proof gives %s", round, further.Kind, verdict.EncodeJSON())
			}
		}
	}
}
