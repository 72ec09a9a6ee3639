package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
)

const (
	// maxQueuedRecords are those of 100,000 transactions, and take about 40 MB.
	maxQueuedRecords = 200_000
	// recordBatchSize records are in flight at most, so that they do not delay payments after an outage.
	recordBatchSize  = 256
	recordRetryDelay = time.Second
)

// recordQueue holds the records of messages that had no result, until the ledger has them.
type recordQueue struct {
	mutex sync.Mutex
	// termsByReference is not empty exactly while storeQueuedRecords runs.
	termsByReference map[string]string
}

func (q *recordQueue) findRecord(reference string) (terms string, isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	terms, isQueued = q.termsByReference[reference]
	return terms, isQueued
}

// takeBatch removes the records stored, and returns the next ones without removing them.
func (q *recordQueue) takeBatch(stored []iso20022.Record) (batch []iso20022.Record) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, record := range stored {
		delete(q.termsByReference, record.Reference)
	}
	for reference, terms := range q.termsByReference {
		if batch = append(batch, iso20022.Record{Reference: reference, Terms: terms}); len(batch) == recordBatchSize {
			break
		}
	}
	return batch
}

// queueRecords stores records, which is not empty, independently of any request. It drops them if the queue is full.
func (g *gateway) queueRecords(records []iso20022.Record) {
	q := &g.records
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.termsByReference) == 0 {
		q.termsByReference = map[string]string{}
		go g.storeQueuedRecords()
	}
	if len(q.termsByReference)+len(records) <= maxQueuedRecords {
		for _, record := range records {
			if terms, isQueued := q.termsByReference[record.Reference]; isQueued && terms != record.Terms {
				record = record.GetMixedRecord()
			}
			q.termsByReference[record.Reference] = record.Terms
		}
	}
}

// storeQueuedRecords returns when the queue is empty or the client is closed.
func (g *gateway) storeQueuedRecords() {
	for batch := g.records.takeBatch(nil); len(batch) > 0; batch = g.records.takeBatch(batch) {
		if err := iso20022.StoreRecordsWithTerms(context.Background(), g.Client, g.Firm, batch); errors.Is(err, client.ErrClosed) {
			return
		} else if err != nil {
			batch = nil
			time.Sleep(recordRetryDelay)
		}
	}
}
