package broadcast

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	publishedParts, pushedParts, pulledParts, servedParts       atomic.Uint64
	relayedMessages, requests, invalidMessages, droppedMessages atomic.Uint64
	droppedBundles, refusedAnswers, slowClaims                  atomic.Uint64
}

var (
	partsMetric    = prometheus.NewDesc("zuvaro_broadcast_parts_total", "Block parts by event.", []string{"event"}, nil)
	messagesMetric = prometheus.NewDesc("zuvaro_broadcast_messages_total", "Broadcast messages by event.", []string{"event"}, nil)
)

// Describe implements prometheus.Collector.
func (s *Service) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(s, descriptions)
}

// Collect implements prometheus.Collector.
func (s *Service) Collect(metrics chan<- prometheus.Metric) {
	emitCounter := func(description *prometheus.Desc, counter *atomic.Uint64, event string) {
		metrics <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, float64(counter.Load()), event)
	}
	emitCounter(partsMetric, &s.counters.publishedParts, "published")
	emitCounter(partsMetric, &s.counters.pushedParts, "received_by_push")
	emitCounter(partsMetric, &s.counters.pulledParts, "received_by_pull")
	emitCounter(partsMetric, &s.counters.servedParts, "served")
	emitCounter(messagesMetric, &s.counters.relayedMessages, "relayed")
	emitCounter(messagesMetric, &s.counters.requests, "requested")
	emitCounter(messagesMetric, &s.counters.invalidMessages, "invalid")
	emitCounter(messagesMetric, &s.counters.droppedMessages, "dropped")
	emitCounter(messagesMetric, &s.counters.droppedBundles, "batch_dropped")
	emitCounter(messagesMetric, &s.counters.slowClaims, "slow_uplink")
	emitCounter(messagesMetric, &s.counters.refusedAnswers, "answer_refused")
}
