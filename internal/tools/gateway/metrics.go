package gateway

import (
	"net/http"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/buildinfo"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type metrics struct {
	payments, requests *prometheus.CounterVec
	repeats            prometheus.Counter
	durations          *prometheus.HistogramVec
}

// NewMetricsHandler returns a value for Config.Registerer, and the handler of its /metrics. It is apart from
// NewHandler, because every token of that can pay.
func NewMetricsHandler() (prometheus.Registerer, http.Handler) {
	registry, mux := prometheus.NewRegistry(), http.NewServeMux()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return registry, mux
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory, build := promauto.With(registerer), buildinfo.GetBuild()
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "zuvaro_gateway_build_info", Help: "1, with the build of this gateway as labels.",
		ConstLabels: prometheus.Labels{"version": build.Version, "commit": build.Commit, "go_version": build.GoVersion},
	}).Set(1)
	m := &metrics{
		payments: factory.NewCounterVec(prometheus.CounterOpts{Name: "zuvaro_gateway_payments_total", Help: "Payments answered, by status, without repeats. Those that got HTTP 503 for want of the ledger are unknown."}, []string{"status"}),
		repeats:  factory.NewCounter(prometheus.CounterOpts{Name: "zuvaro_gateway_repeats_total", Help: "Payments answered with the outcome of an earlier submission."}),
		requests: factory.NewCounterVec(prometheus.CounterOpts{Name: "zuvaro_gateway_requests_total", Help: "Requests answered, by route and HTTP status code."}, []string{"route", "code"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "zuvaro_gateway_request_duration_seconds", Help: "Time from a request's header to its answer, by route.",
			Buckets: []float64{0.01, 0.1, 0.25, 0.5, 0.75, 1, 1.25, 1.5, 2, 3, 5, 10, 30},
		}, []string{"route"}),
	}
	// Each series starts at 0, because rate() would miss the first payments of one that appears later.
	for status := types.StatusSettled; status.IsValid(); status++ {
		m.payments.WithLabelValues(status.String())
	}
	m.payments.WithLabelValues(client.StatusRefused)
	m.payments.WithLabelValues(client.StatusUnknown)
	return m
}

func (m *metrics) recordRequest(route string, statusCode int, duration time.Duration) {
	m.requests.WithLabelValues(route, strconv.Itoa(statusCode)).Inc()
	m.durations.WithLabelValues(route).Observe(duration.Seconds())
}

func (m *metrics) recordResult(result *client.Result) {
	if result.IsRepeat && result.Err == nil {
		m.repeats.Inc()
	} else {
		m.payments.WithLabelValues(result.Status).Inc()
	}
}

// recordFailure counts the payments of a request as unknown, unless err refuses them.
func (m *metrics) recordFailure(err error, paymentCount int) {
	if !isBadRequest(err) {
		m.payments.WithLabelValues(client.StatusUnknown).Add(float64(paymentCount))
	}
}
