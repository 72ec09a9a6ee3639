package ledger

import (
	"sync"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// executePipelined needs minPipelineRows rows to pay for its goroutine, and minPipelineWorkers cores so that one may be idle.
	minPipelineRows, minPipelineWorkers = 1024, 3
	// maxSpinCount polls take about as long as the keys of one run, and less than blocking does.
	maxSpinCount = 50_000
)

// measurePlainBatches returns the first batches for which isPlainBatch holds.
func measurePlainBatches(batches []*types.Batch) (batchCount, rowCount int) {
	for ; batchCount < len(batches) && isPlainBatch(batches[batchCount]); batchCount++ {
		rowCount += len(batches[batchCount].Transfers)
	}
	return batchCount, rowCount
}

// keyStage calls useKeys for plain batches, in order. It reads no account, and not the directory, which daily sums change.
type keyStage struct {
	execution *Execution
	batches   []*types.Batch
	// isExecutable says of each batch that it is authorized, and below doneCount that useKeys has reported true.
	isExecutable []bool
	doneCount    atomic.Int64

	// mutex guards the remaining fields, which describe the batches from doneCount on, and the execution's references.
	mutex    sync.Mutex
	rows     preparedRows
	statuses []types.Status
	first    int
}

// useNextRun needs the mutex, and unlocks it. It reports false if no batch remains.
func (s *keyStage) useNextRun() bool {
	defer s.mutex.Unlock()
	index := int(s.doneCount.Load())
	batchCount, rowCount := measureRun(s.batches[index:])
	if batchCount == 0 {
		return false
	}
	s.execution.references.prefetchKeys(s.batches[index:index+batchCount], s.rows.keys[:rowCount])
	for end := index + batchCount; index < end; index++ {
		count := len(s.batches[index].Transfers)
		rows := s.rows.takeRows(count)
		s.isExecutable[index] = s.execution.useKeys(s.batches[index], &rows, takePrefix(&s.statuses, count), s.first, s.isExecutable[index], true)
		s.first += count
	}
	s.doneCount.Store(int64(index))
	return true
}

func (s *keyStage) useAllRuns() {
	for s.mutex.Lock(); s.useNextRun(); {
		s.mutex.Lock()
	}
}

// waitForBatches returns once count batches are done. It uses their keys itself unless another goroutine is doing so.
func (s *keyStage) waitForBatches(count int) {
	for spinCount := 0; s.doneCount.Load() < int64(count); spinCount++ {
		if spinCount >= maxSpinCount {
			s.mutex.Lock()
		} else if !s.mutex.TryLock() {
			continue
		}
		s.useNextRun()
	}
}

// executePipelined has the results of executeRun, for plain batches. If a core is idle, that uses their keys ahead of
// this goroutine, which keeps the accounts and the outcome tree. See journal/transfer-cost.md.
func (e *Execution) executePipelined(batches []*types.Batch, rows preparedRows) {
	first := e.results.GetOutcomeCount()
	stage := &keyStage{execution: e, batches: batches, isExecutable: make([]bool, len(batches)), rows: rows, first: first}
	for index, batch := range batches {
		e.results.appendBatch(batch)
		stage.isExecutable[index] = e.directory.IsAuthorized(batch)
	}
	stage.statuses = e.results.statuses[first:]
	go stage.useAllRuns()
	go func() {}() // An idle thread sleeps for the timer slack, 1 ms in a node, before it steals the newest goroutine of another.
	for index := 0; index < len(batches); {
		batchCount, rowCount := measureRun(batches[index:])
		accounts, statuses := e.resolveRowAccounts(batches[index:index+batchCount], rowCount), e.results.statuses[first:]
		e.results.addCreditFirms(first, accounts)
		stage.waitForBatches(index + batchCount)
		for end := index + batchCount; index < end; index++ {
			count := len(batches[index].Transfers)
			if batchStatuses, batchAccounts := takePrefix(&statuses, count), takePrefix(&accounts, 2*count); stage.isExecutable[index] {
				e.settlePlainBatch(batches[index], batchStatuses, batchAccounts)
			}
		}
		e.results.addPreparedLeaves(first, new(rows.takeRows(rowCount)))
		first += rowCount
		e.results.hashLeaves(first)
	}
}
