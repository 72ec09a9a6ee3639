package chain_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const benchmarkFirmCount = 40

// newLargeFixture gives random ids to its accounts, so that popular accounts are spread over the tree.
func newLargeFixture(accountCount int) *chaintest.Fixture {
	random, accounts := rand.New(rand.NewPCG(1, 1)), make([]types.Account, accountCount)
	for index := range accounts {
		accounts[index] = types.Account{
			ID: types.AccountID(random.Uint64()>>40<<24 | uint64(index)), Firm: types.FirmID(index % benchmarkFirmCount), Asset: chaintest.USD, Balance: 1 << 36,
		}
	}
	parameters := types.NewDefaultParameters()
	parameters.MaxBlockBytes, parameters.MaxBlockWork = types.MaxBlockBytesLimit, 1<<22
	return chaintest.NewFixture(chaintest.Options{FirmCount: benchmarkFirmCount, ValidatorCount: benchmarkFirmCount, Accounts: accounts, Parameters: parameters})
}

// newZipfBlock returns a block of batches of 50 rows with UUID references, in slices of at most 4,000 rows.
// Execution checks no signature, so the batches carry zeros.
func newZipfBlock(fixture *chaintest.Fixture, state *chain.State, random *rand.Rand, transferCount int) *types.Block {
	const rowCount, bundleBatchCount, sliceBundleCount = 50, 4, 20
	view, zipf := state.GetView(), rand.NewZipf(random, 1.1, 1, uint64(len(fixture.Accounts)/benchmarkFirmCount-1))
	drawAccount := func(firm int) types.AccountID {
		return fixture.Accounts[int(zipf.Uint64())*benchmarkFirmCount+firm].ID
	}
	bundles := make([]*types.Bundle, transferCount/(rowCount*bundleBatchCount))
	for index := range bundles {
		firm, batches := random.IntN(benchmarkFirmCount), make([]*types.Batch, bundleBatchCount)
		for offset := range batches {
			body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: view.GetHeight() - 1}
			body.Signers = []types.Signer{{Firm: types.FirmID(firm), Key: fixture.Genesis.Firms[firm].Keys[0].PublicKey}}
			for range rowCount {
				reference := fmt.Sprintf("%08x-%04x-%04x-%04x-%012x", random.Uint32(), random.Uint32()>>16, random.Uint32()>>16, random.Uint32()>>16, random.Uint64()>>16)
				body.Transfers = append(body.Transfers, chaintest.NewTransfer(drawAccount(firm), drawAccount(random.IntN(benchmarkFirmCount)), types.Amount(1+random.IntN(100_000)), reference))
			}
			batches[offset] = chaintest.Must(types.DecodeBatch(append(body.Encode(), make([]byte, 64)...)))
		}
		bundles[index] = fixture.SignBundle(0, batches)
	}
	var blockSlices []*types.Slice
	for chunk := range slices.Chunk(bundles, sliceBundleCount) {
		blockSlices = append(blockSlices, types.NewBundleSlice(chunk))
	}
	return types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, blockSlices, nil, nil)
}

func getLiveHeapMB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1e6
}

// BenchmarkBlock times each stage of a block, from the bytes of its slices. Run it with -benchtime 150x or more, to fill the window.
func BenchmarkBlock(b *testing.B) {
	for _, size := range [][2]int{{1_000_000, 30_000}, {1_000_000, 750_000}, {10_000_000, 100_000}} {
		b.Run(fmt.Sprintf("accounts=%d/transfers=%d", size[0], size[1]), func(b *testing.B) {
			fixture, random := newLargeFixture(size[0]), rand.New(rand.NewPCG(2, 2))
			heapBefore, state := getLiveHeapMB(), fixture.NewState()
			durations, stageStart := map[string]time.Duration{}, time.Now()
			endStage := func(stage string) {
				now := time.Now()
				durations[stage], stageStart = durations[stage]+now.Sub(stageStart), now
			}
			for b.Loop() {
				block, execution := newZipfBlock(fixture, state, random, size[1]), state.BeginBlock()
				stageStart = time.Now()
				for _, sent := range block.Slices {
					hash, bundles := types.HashPart(sent.Bytes)
					endStage("1-hash")
					slice := chaintest.Must(types.DecodeHashedSlice(sent.Bytes, hash, bundles))
					endStage("2-decode")
					prepared := chain.PrepareSlice(execution.GetView(), slice)
					endStage("3-prepare")
					requireNoError(b, execution.AddPreparedSlice(prepared))
					endStage("4-execute")
				}
				result := chaintest.Must(execution.Finish(block))
				endStage("5-finish")
				state.Commit(result)
				endStage("6-commit")
			}
			b.ReportMetric(0, "ns/op")
			for stage, duration := range durations {
				b.ReportMetric(float64(duration)/float64(b.N*size[1]), stage+"-ns/transfer")
			}
			b.ReportMetric(getLiveHeapMB()-heapBefore, "state-MB")
			runtime.KeepAlive([]any{state, fixture})
		})
	}
}

func BenchmarkStart(b *testing.B) {
	tiny, large := chaintest.NewFixture(chaintest.Options{}), newLargeFixture(1_000_000)
	state, random := large.NewState(), rand.New(rand.NewPCG(3, 3))
	for range large.Genesis.Parameters.ReferenceWindow {
		chaintest.CommitBlock(state, newZipfBlock(large, state, random, 15_000))
	}
	snapshot, tinyState := encodeSnapshot(b, state), tiny.NewState()
	for _, operation := range []struct {
		name string
		run  func()
	}{
		{"NewTinyState", func() { tiny.NewState() }},
		{"CommitEmptyBlock", func() { chaintest.CommitBatches(tinyState) }},
		{"NewState", func() { large.NewState() }},
		{"CaptureSnapshot", func() { state.CaptureSnapshot() }},
		{"ReadSnapshot", func() {
			chaintest.Must(chain.ReadSnapshot(large.Genesis, bytes.NewReader(snapshot), modelscheme.Scheme{}))
		}},
	} {
		b.Run(operation.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				operation.run()
			}
		})
	}
}
