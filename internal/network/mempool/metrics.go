package mempool

import "github.com/prometheus/client_golang/prometheus"

// Statistics holds the totals since New and the current size of a Mempool.
type Statistics struct {
	// SubmittedBatches and RefusedBatches count the batches that Submit stored and refused for overload.
	SubmittedBatches, RefusedBatches uint64
	// ForwardedBatches counts a batch once for each set of proposers that it was sent to.
	ForwardedBatches uint64
	// ReceivedBatches and DroppedBatches count the verified batches of peers that fit and exceeded their firm's share.
	ReceivedBatches, DroppedBatches uint64
	// OfferedBatches counts the overdue batches that this node has told proposers of.
	OfferedBatches uint64
	// TakenBatches counts the results of TakeBatches.
	TakenBatches uint64
	// ExpiredBatches counts the submitted batches that became inadmissible.
	ExpiredBatches uint64
	// DroppedMessages exceeded their peer's share. InvalidMessages were malformed or wrongly signed.
	DroppedMessages, InvalidMessages uint64
	// CommitCount counts the calls of HandleCommit.
	CommitCount uint64

	PendingBatches                                 int
	SubmittedBytes, ReceivedBytes, UnverifiedBytes int
}

// GetStatistics returns a consistent copy of the statistics.
func (m *Mempool) GetStatistics() Statistics {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statistics := m.statistics
	statistics.PendingBatches = len(m.entries)
	statistics.SubmittedBytes, statistics.ReceivedBytes, statistics.UnverifiedBytes = m.submittedBytes, m.receivedBytes, m.inbox.queuedBytes
	return statistics
}

var (
	batchesMetric         = prometheus.NewDesc("zuvaro_mempool_batches_total", "Batches by event.", []string{"event"}, nil)
	droppedMessagesMetric = prometheus.NewDesc("zuvaro_mempool_dropped_messages_total", "Dropped forward messages by cause.", []string{"cause"}, nil)
	pendingBatchesMetric  = prometheus.NewDesc("zuvaro_mempool_pending_batches", "Verified batches that are stored.", nil, nil)
	queuedBytesMetric     = prometheus.NewDesc("zuvaro_mempool_queued_bytes", "Bytes charged to each queue.", []string{"queue"}, nil)
)

// Describe implements prometheus.Collector.
func (m *Mempool) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(m, descriptions)
}

// Collect implements prometheus.Collector.
func (m *Mempool) Collect(metrics chan<- prometheus.Metric) {
	statistics := m.GetStatistics()
	emitCounter := func(description *prometheus.Desc, value uint64, label string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(value), label)
	}
	emitGauge := func(description *prometheus.Desc, value int, labels ...string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value), labels...)
	}
	emitCounter(batchesMetric, statistics.SubmittedBatches, "submitted")
	emitCounter(batchesMetric, statistics.RefusedBatches, "refused")
	emitCounter(batchesMetric, statistics.ForwardedBatches, "forwarded")
	emitCounter(batchesMetric, statistics.ReceivedBatches, "received")
	emitCounter(batchesMetric, statistics.DroppedBatches, "dropped")
	emitCounter(batchesMetric, statistics.OfferedBatches, "offered")
	emitCounter(batchesMetric, statistics.TakenBatches, "taken")
	emitCounter(batchesMetric, statistics.ExpiredBatches, "expired")
	emitCounter(droppedMessagesMetric, statistics.DroppedMessages, "queue_full")
	emitCounter(droppedMessagesMetric, statistics.InvalidMessages, "invalid")
	emitGauge(pendingBatchesMetric, statistics.PendingBatches)
	emitGauge(queuedBytesMetric, statistics.SubmittedBytes, "submitted")
	emitGauge(queuedBytesMetric, statistics.ReceivedBytes, "received")
	emitGauge(queuedBytesMetric, statistics.UnverifiedBytes, "unverified")
}
