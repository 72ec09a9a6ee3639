package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// decodeUnsigned returns the batch of body with copies of its id as signatures.
func decodeUnsigned(t testing.TB, body types.BatchBody) *types.Batch {
	encoded := body.Encode()
	id := crypto.HashBytes(encoded)
	batch, err := types.DecodeBatch(append(encoded, bytes.Repeat(id[:], 2*len(body.Signers))...))
	if err != nil {
		t.Fatal(err)
	}
	return batch
}

// drawTransfer returns a transfer whose fields have any encoded length.
func drawTransfer(random *rand.Rand) types.Transfer {
	drawInteger := func() uint64 { return random.Uint64() >> random.IntN(65) }
	asset, _ := types.NewAsset(strings.Repeat("A", 1+random.IntN(types.MaxAssetCodeLength)), 2)
	return types.Transfer{
		Debit: types.AccountID(drawInteger()), Credit: types.AccountID(drawInteger()), Amount: types.Amount(max(drawInteger()/2, 1)),
		Asset: asset, Reference: strings.Repeat("r", 1+random.IntN(types.MaxReferenceLength)),
	}
}

func appendRandomBatch(t *testing.T, results *Results, random *rand.Rand) {
	body := types.BatchBody{Kind: types.BatchKind(1 + random.IntN(3)), Signers: []types.Signer{{Firm: types.FirmID(random.Uint32())}}}
	switch body.Kind {
	case types.TransferBatch:
		body.Transfers = make([]types.Transfer, 1+random.IntN(1<<random.IntN(10)))
	case types.GroupBatch:
		body.Signers, body.RowSigners = append(body.Signers, types.Signer{Firm: body.Signers[0].Firm + 1}), []uint8{1, 0, 1}
		body.Transfers = make([]types.Transfer, len(body.RowSigners))
	case types.ActionBatch:
		body.ActionReference, body.Action = "action", []byte{byte(random.Uint32())}
	}
	for row := range body.Transfers {
		body.Transfers[row] = drawTransfer(random)
	}
	statuses := results.appendBatch(decodeUnsigned(t, body))
	for row := range statuses {
		statuses[row] = types.Status(1 + random.IntN(4))
	}
	for body.Kind == types.ActionBatch && random.IntN(2) == 0 {
		results.appendEffect(types.Outcome{Kind: types.CreditOutcome, Status: types.StatusSettled, Transfer: drawTransfer(random)})
	}
}

func TestResultsTreeEqualsTheMerkleTreeOfTheOutcomes(t *testing.T) {
	for batchCount := range 60 {
		random, results := rand.New(rand.NewPCG(uint64(batchCount), 1)), newResults(saltKey{byte(batchCount)}, new(types.Context))
		for range batchCount {
			if appendRandomBatch(t, results, random); random.IntN(4) == 0 {
				results.hashLeaves(results.GetOutcomeCount())
			}
		}
		leaves := make([]types.Hash, results.GetOutcomeCount())
		for index := range leaves {
			leaves[index] = new(results.GetOutcome(index)).GetHash()
		}
		expected := crypto.NewMerkleTree(leaves)
		if results.GetRoot() != expected.GetRoot() {
			t.Fatalf("root of %d batches with %d outcomes differs", batchCount, len(leaves))
		}
		for first := range leaves {
			if count := 1 + random.IntN(len(leaves)-first); !slices.Equal(results.ProveRange(first, count), expected.ProveRange(first, count)) {
				t.Fatalf("proof of %d outcomes from index %d of %d differs", count, first, len(leaves))
			}
		}
	}
}

func TestGetFirmOutcomesYieldsExactlyThoseOfTheSelectedFirms(t *testing.T) {
	random, results := rand.New(rand.NewPCG(1, 2)), newResults(saltKey{}, new(types.Context))
	for range 100 {
		appendRandomBatch(t, results, random)
	}
	isSelected := func(firm types.FirmID) bool { return firm%2 == 0 }
	var expected, actual []types.Hash
	for index := range results.GetOutcomeCount() {
		if outcome := results.GetOutcome(index); isSelected(outcome.Firm) {
			expected = append(expected, outcome.GetHash())
		}
	}
	for index, outcome := range results.GetFirmOutcomes(isSelected) {
		outcome.Salt = types.Salt(results.GetSalts(index, 1))
		actual = append(actual, outcome.GetHash())
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the %d yielded outcomes differ from the %d of the selected firms", len(actual), len(expected))
	}
}

// BenchmarkResults has rows like those of `zuvaro bench generate`, whose leaves take two compressions.
func BenchmarkResults(b *testing.B) {
	const batchCount, rowCount = 1000, 36
	random, batches := rand.New(rand.NewPCG(1, 1)), make([]*types.Batch, batchCount)
	asset, _ := types.NewAsset("USD", 2)
	for index := range batches {
		body := types.BatchBody{Kind: types.TransferBatch, Signers: []types.Signer{{}}}
		for range rowCount {
			body.Transfers = append(body.Transfers, types.Transfer{
				Debit: types.AccountID(random.Uint64N(1 << 39)), Credit: types.AccountID(random.Uint64N(1 << 39)),
				Amount: types.Amount(1 + random.IntN(40_000)), Asset: asset, Reference: fmt.Sprintf("%016X", random.Uint64()),
			})
		}
		batches[index] = decodeUnsigned(b, body)
	}
	buildResults := func() *Results {
		results := newResults(saltKey{}, new(types.Context))
		for run := range slices.Chunk(batches, 8) {
			for _, batch := range run {
				fillStatuses(results.appendBatch(batch), types.StatusSettled)
			}
			results.hashLeaves(results.GetOutcomeCount())
		}
		results.GetRoot()
		return results
	}
	b.Run("GetRoot", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			buildResults()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchCount*rowCount), "ns/transfer")
	})
	b.Run("ProveRange", func(b *testing.B) {
		results := buildResults()
		for b.Loop() {
			results.ProveRange(random.IntN((batchCount-1)*rowCount), rowCount)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N), "ns/proof")
	})
}
