package verify_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

func TestHistoryProofHoldsOnlyForTheAncestorAtItsHeight(t *testing.T) {
	chain := proofchain.New(types.NewDefaultParameters(), 1)
	chain.AppendEmptyBlocks(4)
	otherBranch := chain.Clone()
	otherBranch.AppendBlock(proofchain.NewOutcome("INV-1", 1))
	otherBranch.AppendEmptyBlocks(12)
	chain.AppendEmptyBlocks(12)
	context := &chain.Blocks[11].Header.Context
	if proof, err := verify.DecodeHistoryProof(chain.ProveHistory(5, 12).Encode()); err != nil || proof.Verify(context) != nil || proof.BlockHash != chain.Blocks[4].Header.GetHash() {
		t.Fatalf("got proof %+v and error %v, expected a valid proof of block 5", proof, err)
	}
	for name, alter := range map[string]func(*verify.HistoryProof){
		"other branch":   func(p *verify.HistoryProof) { *p = *otherBranch.ProveHistory(5, 12) },
		"other root":     func(p *verify.HistoryProof) { *p = *chain.ProveHistory(5, 11) },
		"other hash":     func(p *verify.HistoryProof) { p.BlockHash[0] ^= 1 },
		"other height":   func(p *verify.HistoryProof) { p.Height++ },
		"height 0":       func(p *verify.HistoryProof) { p.Height = 0 },
		"context height": func(p *verify.HistoryProof) { p.Height = 12 },
		"short path":     func(p *verify.HistoryProof) { p.Path = p.Path[1:] },
		"long path":      func(p *verify.HistoryProof) { p.Path = append(p.Path, p.Path[0]) },
	} {
		proof := chain.ProveHistory(5, 12)
		alter(proof)
		if err := proof.Verify(context); !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("%s: got error %v, expected ErrInvalid", name, err)
		}
	}
}
