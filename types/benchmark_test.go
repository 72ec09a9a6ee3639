package types_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const benchmarkRowCount = 36

// newBenchmarkBatches signs batches of 40 firms, with rows like those of `zuvaro bench generate`.
func newBenchmarkBatches(batchCount int) (batches []*types.Batch) {
	random, assets := rand.New(rand.NewPCG(1, 1)), []types.Asset{chaintest.USD, chaintest.USD, chaintest.Must(types.NewAsset("EUR", 2))}
	for range batchCount {
		key := crypto.NewEd25519PrivateKey(crypto.Seed{byte(random.IntN(40))})
		body := types.BatchBody{Kind: types.TransferBatch, Signers: []types.Signer{{Key: key.GetPublicKey()}}}
		for range benchmarkRowCount {
			body.Transfers = append(body.Transfers, types.Transfer{
				Debit: types.AccountID(random.Uint64N(1 << 39)), Credit: types.AccountID(random.Uint64N(1 << 39)), Amount: types.Amount(1 + random.IntN(40_000)),
				Asset: assets[random.IntN(len(assets))], Reference: fmt.Sprintf("%016X", random.Uint64()),
			})
		}
		batches = append(batches, chaintest.Must(body.Sign(types.Hash{}, key)))
	}
	return batches
}

func BenchmarkDecodeSlice(b *testing.B) {
	slice := chaintest.NewLegacySlice(newBenchmarkBatches(450))
	b.ReportAllocs()
	for b.Loop() {
		chaintest.Must(types.ReadSlice(codec.NewReader(slice.Bytes), slice.Hash))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(slice.Batches)*benchmarkRowCount), "ns/transfer")
}

func BenchmarkVerifyBatches(b *testing.B) {
	for _, batchCount := range []int{1, 45, 150, 450, 1800} {
		b.Run(fmt.Sprint(batchCount), func(b *testing.B) {
			batches := newBenchmarkBatches(batchCount)
			b.ReportAllocs()
			for b.Loop() {
				if invalidIndexes := types.VerifySignatures(types.Hash{}, batches); invalidIndexes != nil {
					b.Fatalf("batches %v are refused", invalidIndexes)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*batchCount), "ns/signature")
		})
	}
}
