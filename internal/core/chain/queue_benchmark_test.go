package chain_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// queueLoad generates blocks for a million accounts. The first emptyAccountCount of each firm's accounts open without funds.
type queueLoad struct {
	*settlementChain
	random *rand.Rand
}

const emptyAccountCount = 1000

func newQueueLoad(b *testing.B) *queueLoad {
	accounts := newLargeFixture(1_000_000).Accounts
	for index := range emptyAccountCount * benchmarkFirmCount {
		accounts[index].Balance = 0
	}
	fixture := chaintest.NewFixture(chaintest.Options{FirmCount: benchmarkFirmCount, Accounts: accounts})
	return &queueLoad{&settlementChain{consortium: &consortium{Fixture: fixture, t: b, state: fixture.NewState()}}, rand.New(rand.NewPCG(1, 1))}
}

func (l *queueLoad) getEmptyAccount(firm, index int) types.AccountID {
	return l.Accounts[index%emptyAccountCount*benchmarkFirmCount+firm].ID
}

func (l *queueLoad) drawFundedAccount(firm int) types.AccountID {
	return l.Accounts[(emptyAccountCount+l.random.IntN(len(l.Accounts)/benchmarkFirmCount-emptyAccountCount))*benchmarkFirmCount+firm].ID
}

// drawBatches returns rowCount rows of each of firmCount firms, in batches of 125.
func (l *queueLoad) drawBatches(firmCount, rowCount int, fields types.OptionalFields, drawRow func(firm, index int) (debit, credit types.AccountID, amount types.Amount)) (batches []*types.Batch) {
	options := chaintest.Must(types.NewRowOptions(fields))
	for firm := range firmCount {
		rows := make([]types.Transfer, rowCount)
		for index := range rows {
			debit, credit, amount := drawRow(firm, index)
			rows[index] = types.Transfer{Debit: debit, Credit: credit, Amount: amount, Asset: chaintest.USD, Reference: fmt.Sprintf("%036x", l.random.Uint64()), Options: options}
		}
		for chunk := range slices.Chunk(rows, 125) {
			batches = append(batches, l.newUnsignedBatch(types.FirmID(firm), chunk))
		}
	}
	return batches
}

func (l *queueLoad) drawPlainBatches(rowCount int) []*types.Batch {
	return l.drawBatches(benchmarkFirmCount, rowCount/benchmarkFirmCount, types.OptionalFields{}, func(firm, _ int) (_, _ types.AccountID, _ types.Amount) {
		return l.drawFundedAccount(firm), l.drawFundedAccount(l.random.IntN(benchmarkFirmCount)), 1
	})
}

// fillQueues gives each of firmCount firms 100,000 waiting rows between empty accounts, which do not offset.
func (l *queueLoad) fillQueues(firmCount int, deadline types.Time) {
	for range 25 {
		chaintest.CommitBlock(l.state, l.newUnsignedBlock(l.drawBatches(firmCount, 4000, types.OptionalFields{CanWait: true, Deadline: deadline}, func(firm, index int) (_, _ types.AccountID, _ types.Amount) {
			return l.getEmptyAccount(firm, index), l.getEmptyAccount(l.random.IntN(firmCount), l.random.Int()), types.Amount(1 + l.random.IntN(1<<20))
		})))
	}
}

// drawFunding credits amount to rowCount empty accounts of each of firmCount firms, from index first on.
func (l *queueLoad) drawFunding(firmCount, first, rowCount int, amount types.Amount) []*types.Batch {
	return l.drawBatches(firmCount, rowCount, types.OptionalFields{}, func(firm, index int) (_, _ types.AccountID, _ types.Amount) {
		return l.drawFundedAccount(firm), l.getEmptyAccount(firm, first+index), amount
	})
}

// BenchmarkQueues times blocks of 15,000 rows beside waiting ones. The slices execute as they arrive, and only the finish
// is on the critical path. Run it with -benchtime 10x.
func BenchmarkQueues(b *testing.B) {
	const rowCount, waitingCount = 15_000, 15_000 * 30 / 100 / benchmarkFirmCount
	type scenario struct {
		name string
		// fullQueueCount firms have full queues, with the deadline after lifetime.
		fullQueueCount int
		lifetime       types.Time
		drawBatches    func(l *queueLoad, block int) []*types.Batch
	}
	drawPlain := func(l *queueLoad, _ int) []*types.Batch { return l.drawPlainBatches(rowCount) }
	scenarios := []scenario{{"plain", 0, 0, drawPlain}, {"30-percent-wait-5-blocks", 0, 0, func(l *queueLoad, block int) []*types.Batch {
		waiting := l.drawBatches(benchmarkFirmCount, waitingCount, waitFields, func(firm, index int) (_, _ types.AccountID, _ types.Amount) {
			return l.getEmptyAccount(firm, (block+5)*waitingCount+index), l.drawFundedAccount(l.random.IntN(benchmarkFirmCount)), 1
		})
		return slices.Concat(waiting, l.drawFunding(benchmarkFirmCount, block*waitingCount, waitingCount*min(block/5, 1), 1), l.drawPlainBatches(rowCount*40/100))
	}}}
	for _, firmCount := range []int{1, benchmarkFirmCount} {
		scenarios = append(scenarios, scenario{fmt.Sprint("unfunded/firms=", firmCount), firmCount, farDeadline, drawPlain},
			scenario{fmt.Sprint("expiring/firms=", firmCount), firmCount, 36_000, drawPlain},
			scenario{fmt.Sprint("funded/firms=", firmCount), firmCount, farDeadline, func(l *queueLoad, block int) []*types.Batch {
				return append(l.drawPlainBatches(rowCount), l.drawFunding(firmCount, 0, emptyAccountCount*map[int]int{10: 1}[block], 1<<28)...)
			}})
	}
	for _, scenario := range scenarios {
		b.Run(scenario.name, func(b *testing.B) {
			l, block, rowBytes := newQueueLoad(b), 0, 0.0
			if heapBefore := getLiveHeapMB(); scenario.fullQueueCount > 0 {
				l.fillQueues(scenario.fullQueueCount, l.getTime()+scenario.lifetime)
				rowBytes = (getLiveHeapMB() - heapBefore) * 10 / float64(scenario.fullQueueCount)
			}
			for ; block < 10; block++ {
				chaintest.CommitBlock(l.state, l.newUnsignedBlock(scenario.drawBatches(l, block)))
			}
			runtime.GC()
			var sliceTimes, finishTimes []time.Duration
			endCount := 0
			for ; b.Loop(); block++ {
				next, execution, start := l.newUnsignedBlock(scenario.drawBatches(l, block)), l.state.BeginBlock(), time.Now()
				for _, slice := range next.Slices {
					requireNoError(b, execution.AddPreparedSlice(chain.PrepareSlice(execution.GetView(), slice)))
				}
				sliceTimes, start = append(sliceTimes, time.Since(start)), time.Now()
				result := chaintest.Must(execution.Finish(next))
				l.state.Commit(result)
				_, count := result.Results.GetClosingRange()
				finishTimes, endCount = append(finishTimes, time.Since(start)), endCount+count
			}
			slices.Sort(sliceTimes)
			slices.Sort(finishTimes)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(rowBytes, "B/row")
			b.ReportMetric(float64(endCount)/float64(b.N), "ends/block")
			b.ReportMetric(sliceTimes[b.N/2].Seconds()*1000, "slices-median-ms")
			b.ReportMetric(finishTimes[b.N/2].Seconds()*1000, "finish-median-ms")
			b.ReportMetric(finishTimes[b.N-1].Seconds()*1000, "finish-max-ms")
		})
	}
}
