package node

import (
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
)

var passedOverDescription = prometheus.NewDesc("zuvaro_passed_over_power_ratio",
	"Share of the power that a firm has in validators without turns, because they are absent or demoted.", []string{"firm", "cause"}, nil)

// scheduleCollector has a series only for the firms that are passed over at the current height.
type scheduleCollector func() *schedule.View

// Describe implements prometheus.Collector.
func (scheduleCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- passedOverDescription
}

// Collect implements prometheus.Collector.
func (getView scheduleCollector) Collect(metrics chan<- prometheus.Metric) {
	view := getView()
	for _, firm := range view.ListPassedOverFirms() {
		share := float64(firm.Power) / float64(view.Validators.GetTotalPower())
		metrics <- prometheus.MustNewConstMetric(passedOverDescription, prometheus.GaugeValue, share, firm.Firm, firm.Cause)
	}
}

// omissionCounts holds, by firm, the proposals that this node has refused for omitted transfers.
type omissionCounts struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (m *metrics) observeOmission(firm string) {
	m.omissions.WithLabelValues(firm).Inc()
	m.omissionCounts.mutex.Lock()
	defer m.omissionCounts.mutex.Unlock()
	if m.omissionCounts.counts == nil {
		m.omissionCounts.counts = map[string]int{}
	}
	m.omissionCounts.counts[firm]++
}

func (o *omissionCounts) copyCounts() map[string]int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.counts)
}
