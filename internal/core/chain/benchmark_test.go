package chain_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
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
			ID: types.AccountID(random.Uint64()), Firm: types.FirmID(index % benchmarkFirmCount), Asset: chaintest.USD, Balance: 1 << 36,
		}
	}
	parameters := types.NewDefaultParameters()
	parameters.MaxBlockBytes = types.MaxBlockBytesLimit
	return chaintest.NewFixture(chaintest.Options{FirmCount: benchmarkFirmCount, ValidatorCount: 200, Accounts: accounts, Parameters: parameters})
}

// newZipfBlock returns a block of batches of 50 rows, in 20 slices or more. Execution checks no
// signature, so the batches carry zeros.
func newZipfBlock(fixture *chaintest.Fixture, state *chain.State, random *rand.Rand, transferCount int) *types.Block {
	const rowCount = 50
	view, zipf := state.GetView(), rand.NewZipf(random, 1.1, 1, uint64(len(fixture.Accounts)/benchmarkFirmCount-1))
	drawAccount := func(firm int) types.AccountID {
		return fixture.Accounts[int(zipf.Uint64())*benchmarkFirmCount+firm].ID
	}
	var slices []*types.Slice
	var batches []*types.Batch
	for remainingCount := transferCount; remainingCount > 0; remainingCount -= rowCount {
		firm := random.IntN(benchmarkFirmCount)
		body := types.BatchBody{Kind: types.TransferBatch, CheckedHeight: view.GetHeight() - 1}
		body.Signers = []types.Signer{{Firm: types.FirmID(firm), Key: fixture.Genesis.Firms[firm].Keys[0].PublicKey}}
		for range rowCount {
			body.Transfers = append(body.Transfers, chaintest.NewTransfer(drawAccount(firm), drawAccount(random.IntN(benchmarkFirmCount)),
				types.Amount(1+random.IntN(100_000)), fmt.Sprintf("%016x", random.Uint64())))
		}
		batches = append(batches, chaintest.Must(types.DecodeBatch(append(body.Encode(), make([]byte, 64)...))))
		if len(batches)*rowCount*20 >= transferCount || remainingCount <= rowCount {
			slices, batches = append(slices, types.NewSlice(batches)), nil
		}
	}
	return types.NewBlock(view.Context, view.Context.ParentTime+1000, 0, slices, nil, nil)
}

func getLiveHeapMB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc) / 1e6
}

// BenchmarkBlock times each phase of a block. Run it with -benchtime 150x or more, to fill the window.
func BenchmarkBlock(b *testing.B) {
	for _, size := range [][2]int{{1_000_000, 15_000}, {1_000_000, 300_000}, {10_000_000, 15_000}} {
		b.Run(fmt.Sprintf("accounts=%d/transfers=%d", size[0], size[1]), func(b *testing.B) {
			fixture, random := newLargeFixture(size[0]), rand.New(rand.NewPCG(2, 2))
			heapBefore, state := getLiveHeapMB(), fixture.NewState()
			var slicing, finishing, committing, slowestCommit time.Duration
			for b.Loop() {
				block := newZipfBlock(fixture, state, random, size[1])
				start, execution := time.Now(), state.BeginBlock()
				for _, slice := range block.Slices {
					requireNoError(b, execution.AddSlice(slice))
				}
				sliced, result, finished := time.Now(), chaintest.Must(execution.Finish(block)), time.Now()
				state.Commit(result)
				slicing, finishing, committing = slicing+sliced.Sub(start), finishing+finished.Sub(sliced), committing+time.Since(finished)
				slowestCommit = max(slowestCommit, time.Since(finished))
			}
			transferCount := float64(b.N * size[1])
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(slicing)/transferCount, "slice-ns/transfer")
			b.ReportMetric(float64(finishing)/transferCount, "finish-ns/transfer")
			b.ReportMetric(float64(committing)/transferCount, "commit-ns/transfer")
			b.ReportMetric(slowestCommit.Seconds()*1000, "slowest-commit-ms")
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
