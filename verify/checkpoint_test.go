package verify_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofvectors"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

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

func TestCheckpointIsRefusedUnlessItsBlockIsCommittedAndHasItsAncestors(t *testing.T) {
	chain := newSetFixture(t).chain
	for name, alter := range map[string]func(*verify.PinnedBlock){
		"unaltered":        func(*verify.PinnedBlock) {},
		"other block":      func(b *verify.PinnedBlock) { b.Header.Payload.Time++ },
		"earlier epoch":    func(b *verify.PinnedBlock) { *b = *chain.NewCheckpoint(3).Block },
		"other context":    func(b *verify.PinnedBlock) { b.Ancestors[0].ContextHash[0] ^= 1 },
		"other height":     func(b *verify.PinnedBlock) { b.Ancestors[0].Height++ },
		"height 0":         func(b *verify.PinnedBlock) { b.Ancestors[0].Height = 0 },
		"descending":       func(b *verify.PinnedBlock) { slices.Reverse(b.Ancestors) },
		"repeated height":  func(b *verify.PinnedBlock) { b.Ancestors = append(b.Ancestors, verify.Ancestor{Height: 7}) },
		"above the block":  func(b *verify.PinnedBlock) { b.Ancestors = append(b.Ancestors, verify.Ancestor{Height: 13}) },
		"unused hash":      func(b *verify.PinnedBlock) { b.Proof = append(b.Proof, types.Hash{}) },
		"proof of nothing": func(b *verify.PinnedBlock) { b.Ancestors = b.Ancestors[:0] },
	} {
		checkpoint := chain.NewCheckpoint(12, 7, 2)
		alter(checkpoint.Block)
		if _, err := verify.DecodeAnchor(checkpoint.Encode(), types.BLSScheme{}); (err == nil) != (name == "unaltered") {
			t.Errorf("%s: got error %v", name, err)
		}
	}
}

// newHistoryAnchor returns the checkpoint of pinnedHeight, with the ancestors that data requires.
func (f setFixture) newHistoryAnchor(pinnedHeight types.Height, data []byte) *verify.Anchor {
	heights := f.chain.NewCheckpoint(pinnedHeight).Block.ListMissingAncestors(requireSuccess(verify.ListRequiredAncestors(data)))
	return requireSuccess(verify.DecodeAnchor(f.chain.NewCheckpoint(pinnedHeight, heights...).Encode(), f.lightClient.GetAnchor().GetScheme()))
}

func TestRetiredQuorumDeceivesOnlyAVerdictThatRestsOnTheGenesis(t *testing.T) {
	const pinnedHeight = 12
	f := newSetFixture(t)
	retired := proofchain.NewWithProtocol(types.Protocol2, f.chain.Genesis.Parameters, 1, 1, 1, 1)
	for height := types.Height(1); height <= f.chain.GetHeight(); height++ {
		retired.AppendBlock(proofchain.NewOutcome("forged", 1))
		forged, genuine := retired.NewReceiptFile(height, 0).Encode(), f.chain.NewReceiptFile(height, 0).Encode()
		if verdict := verify.CheckProofs(f.lightClient.GetAnchor(), forged); verdict.Result != verify.Valid || verdict.Basis.Kind != verify.GenesisBasis {
			t.Errorf("from the genesis, the forged receipt has the verdict %s", verdict.EncodeJSON())
		}
		if verdict := verify.CheckProofs(f.lightClient.GetAnchor(), forged, genuine); !verdict.NamesOverAThird() {
			t.Errorf("beside the real one, the forged receipt has the verdict %s", verdict.EncodeJSON())
		}
		anchor, expectedKind := f.newHistoryAnchor(pinnedHeight, forged), verify.CheckpointHistoryBasis
		if height >= pinnedHeight {
			expectedKind = verify.CheckpointValidatorsBasis
		}
		if verdict := verify.CheckProofs(anchor, forged); verdict.Result != verify.Untrusted {
			t.Errorf("from the checkpoint, the forged receipt of height %d has the verdict %s", height, verdict.EncodeJSON())
		}
		if verdict := verify.CheckProofs(anchor, genuine); verdict.Result != verify.Valid || verdict.Basis.Kind != expectedKind || verdict.Basis.Height != pinnedHeight {
			t.Errorf("from the checkpoint, the real receipt of height %d has the verdict %s", height, verdict.EncodeJSON())
		}
	}
}

func TestCheckpointVerifiesASetOnlyWithTheAncestorOfEachEarlierBlock(t *testing.T) {
	f := newSetFixture(t)
	part := f.encodeSet(nil, types.Position{Height: 1}, types.Position{Height: 10}, types.Position{Height: 11})
	whole := f.encodeSet(part, types.Position{Height: 2})
	for expectedCount, covered := range map[int][]byte{0: part, 4: whole} {
		audit := verify.NewAudit(f.newHistoryAnchor(13, covered), []string{"set"})
		audit.CheckReceiptSet(0, whole)
		if report := audit.BuildReport(); report.StatusCounts["settled"] != expectedCount || (report.Basis.Kind == verify.CheckpointHistoryBasis) != (expectedCount > 0) {
			t.Errorf("got report %+v, expected %d settled outcomes", report, expectedCount)
		}
	}
}
