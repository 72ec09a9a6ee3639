package mempool

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Statistics holds the totals since New and the current size of a Mempool.
type Statistics struct {
	// SubmittedBundles and RefusedBundles count the bundles that SubmitBundle stored and refused for overload.
	SubmittedBundles, RefusedBundles uint64
	// ForwardedBundles counts a bundle once for each tree that it was sent to.
	ForwardedBundles uint64
	// ReceivedBundles and DroppedBundles count the bundles of peers that were verified and stored, and that were repeated or exceeded a share.
	ReceivedBundles, DroppedBundles uint64
	// OfferedBundles counts the overdue bundles that this node has told proposers of.
	OfferedBundles uint64
	// TakenBundles counts the results of TakeBundles.
	TakenBundles uint64
	// ExpiredBundles counts the submitted bundles that became inadmissible.
	ExpiredBundles uint64
	// DroppedMessages came from a throttled peer. InvalidMessages were malformed or wrongly signed.
	DroppedMessages, InvalidMessages uint64
	// BlockBudget is the work of a full block of this node.
	BlockBudget types.Work

	PendingBatches                                 int
	SubmittedBytes, ReceivedBytes, UnverifiedBytes int
}

// GetStatistics returns a consistent copy of the statistics.
func (m *Mempool) GetStatistics() Statistics {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statistics := m.statistics
	statistics.PendingBatches = len(m.store.batchCounts)
	statistics.BlockBudget = m.getBudget()
	statistics.SubmittedBytes, statistics.ReceivedBytes, statistics.UnverifiedBytes = m.forwarder.byteCount, m.store.receivedBytes, m.inbox.byteCount
	return statistics
}

var (
	bundlesMetric         = prometheus.NewDesc("zuvaro_mempool_batches_total", "Bundles by event.", []string{"event"}, nil)
	droppedMessagesMetric = prometheus.NewDesc("zuvaro_mempool_dropped_messages_total", "Dropped forward messages by cause.", []string{"cause"}, nil)
	pendingBatchesMetric  = prometheus.NewDesc("zuvaro_mempool_pending_batches", "Batches of the verified bundles that are stored.", nil, nil)
	blockBudgetMetric     = prometheus.NewDesc("zuvaro_mempool_block_budget_work", "Work that this node can check in a block interval.", nil, nil)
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
	emitCounter(bundlesMetric, statistics.SubmittedBundles, "submitted")
	emitCounter(bundlesMetric, statistics.RefusedBundles, "refused")
	emitCounter(bundlesMetric, statistics.ForwardedBundles, "forwarded")
	emitCounter(bundlesMetric, statistics.ReceivedBundles, "received")
	emitCounter(bundlesMetric, statistics.DroppedBundles, "dropped")
	emitCounter(bundlesMetric, statistics.OfferedBundles, "offered")
	emitCounter(bundlesMetric, statistics.TakenBundles, "taken")
	emitCounter(bundlesMetric, statistics.ExpiredBundles, "expired")
	emitCounter(droppedMessagesMetric, statistics.DroppedMessages, "queue_full")
	emitCounter(droppedMessagesMetric, statistics.InvalidMessages, "invalid")
	emitGauge(blockBudgetMetric, int(statistics.BlockBudget))
	emitGauge(pendingBatchesMetric, statistics.PendingBatches)
	emitGauge(queuedBytesMetric, statistics.SubmittedBytes, "submitted")
	emitGauge(queuedBytesMetric, statistics.ReceivedBytes, "received")
	emitGauge(queuedBytesMetric, statistics.UnverifiedBytes, "unverified")
}
