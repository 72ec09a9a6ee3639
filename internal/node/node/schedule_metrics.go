package node

import (
	"maps"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var passedOverDescription = prometheus.NewDesc("zuvaro_passed_over_power_ratio",
	"Share of the power that a firm has in validators without turns, because they are absent or demoted.", []string{"firm", "cause"}, nil)

// scheduleCollector has a series for each firm of the current set and each cause.
type scheduleCollector func() *schedule.View

// Describe implements prometheus.Collector.
func (scheduleCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- passedOverDescription
}

// Collect implements prometheus.Collector.
func (getView scheduleCollector) Collect(metrics chan<- prometheus.Metric) {
	view := getView()
	powers := map[[2]string]types.Power{}
	for firm := range view.Validators.SumPowerByFirm() {
		powers[[2]string{firm, "absent"}], powers[[2]string{firm, "demoted"}] = 0, 0
	}
	for _, firm := range view.ListPassedOverFirms() {
		powers[[2]string{firm.Firm, firm.Cause}] = firm.Power
	}
	for labels, power := range powers {
		metrics <- prometheus.MustNewConstMetric(passedOverDescription, prometheus.GaugeValue, float64(power)/float64(view.Validators.GetTotalPower()), labels[:]...)
	}
}

// omissionCounts holds, by firm, the committed blocks that omitted owed transfers.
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
