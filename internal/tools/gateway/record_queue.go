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
	maxQueuedRecords = 400_000
	// recordBatchSize records are in flight at most, so that they do not delay payments after an outage.
	recordBatchSize  = 256
	recordRetryDelay = time.Second
)

// recordQueue holds the records of messages that had no result, until the ledger has them.
type recordQueue struct {
	mutex sync.Mutex
	// references is not empty exactly while storeQueuedRecords runs.
	references map[string]struct{}
}

func (q *recordQueue) hasRecord(reference string) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	_, isQueued := q.references[reference]
	return isQueued
}

// takeBatch removes the references stored, and returns the next ones without removing them.
func (q *recordQueue) takeBatch(stored []string) (batch []string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, reference := range stored {
		delete(q.references, reference)
	}
	for reference := range q.references {
		if batch = append(batch, reference); len(batch) == recordBatchSize {
			break
		}
	}
	return batch
}

// queueRecords stores references, which is not empty, independently of any request. It drops them if the queue is full.
func (g *gateway) queueRecords(references []string) {
	q := &g.records
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.references) == 0 {
		q.references = map[string]struct{}{}
		go g.storeQueuedRecords()
	}
	if len(q.references)+len(references) <= maxQueuedRecords {
		for _, reference := range references {
			q.references[reference] = struct{}{}
		}
	}
}

// storeQueuedRecords returns when the queue is empty or the client is closed.
func (g *gateway) storeQueuedRecords() {
	for batch := g.records.takeBatch(nil); len(batch) > 0; batch = g.records.takeBatch(batch) {
		if err := iso20022.StoreRecords(context.Background(), g.Client, g.Firm, batch); errors.Is(err, client.ErrClosed) {
			return
		} else if err != nil {
			batch = nil
			time.Sleep(recordRetryDelay)
		}
	}
}
