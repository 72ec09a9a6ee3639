package api

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/bundler"
)

type metrics struct {
	errorCount     *prometheus.CounterVec
	outcomeCount   prometheus.Counter
	receiptLatency prometheus.Histogram
}

// newMetrics registers the metrics unless registerer is nil.
func newMetrics(registerer prometheus.Registerer, batchBundler *bundler.Bundler) *metrics {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_api_window_work", Help: "Work that the busiest firm may have in the network."},
		func() float64 { return float64(batchBundler.GetTotalUsage().LimitWork) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_api_admitted_work", Help: "Work that this node has admitted and that has not committed."},
		func() float64 { return float64(batchBundler.GetTotalUsage().AdmittedWork) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "zuvaro_api_queued_work", Help: "Work that waits at this node for the window of its firm."},
		func() float64 { return float64(batchBundler.GetTotalUsage().QueuedWork) })
	return &metrics{
		errorCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "zuvaro_api_errors_total", Help: "Failed calls and batches without a receipt, by error code.",
		}, []string{"code"}),
		outcomeCount: factory.NewCounter(prometheus.CounterOpts{
			Name: "zuvaro_api_outcomes_total", Help: "Submitted rows that were answered with a receipt.",
		}),
		receiptLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "zuvaro_api_receipt_latency_seconds", Help: "Time from the arrival of a batch to the sending of its receipt.",
			Buckets: []float64{0.1, 0.25, 0.5, 0.75, 1, 1.1, 1.25, 1.5, 2, 3, 5, 10, 30},
		}),
	}
}
