package flowcontrol

import "github.com/prometheus/client_golang/prometheus"

var (
	resourceNames  = [resourceCount]string{Intake: "intake", Answers: "answers"}
	chargedMetric  = prometheus.NewDesc("zuvaro_peer_charged_bytes", "Bytes charged to a firm's nodes since the start, less refunds.", []string{"firm", "resource"}, nil)
	refusalsMetric = prometheus.NewDesc("zuvaro_peer_refusals_total", "Times that a firm's nodes were over their share.", []string{"firm", "resource"}, nil)
)

// Describe implements prometheus.Collector.
func (s *Shares) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- chargedMetric
	descriptions <- refusalsMetric
}

// Collect implements prometheus.Collector.
func (s *Shares) Collect(metrics chan<- prometheus.Metric) {
	for firm, usage := range s.GetUsages() {
		for resource, name := range resourceNames {
			metrics <- prometheus.MustNewConstMetric(chargedMetric, prometheus.GaugeValue, float64(usage.ChargedBytes[resource]), firm, name)
			metrics <- prometheus.MustNewConstMetric(refusalsMetric, prometheus.CounterValue, float64(usage.RefusalCounts[resource]), firm, name)
		}
	}
}
