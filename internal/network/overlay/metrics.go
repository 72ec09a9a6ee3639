package overlay

import (
	"math/bits"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	parentChanges, avoidedParents atomic.Uint64
}

var (
	eventsMetric     = prometheus.NewDesc("zuvaro_overlay_events_total", "Changes of this node's parents.", []string{"event"}, nil)
	neighboursMetric = prometheus.NewDesc("zuvaro_overlay_roles", "This node's children, its own root roles and the other roots, over all trees.", []string{"role"}, nil)
)

// Describe implements prometheus.Collector.
func (o *Overlay) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(o, descriptions)
}

// Collect implements prometheus.Collector.
func (o *Overlay) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(eventsMetric, prometheus.CounterValue, float64(o.counters.parentChanges.Load()), "parent_changed")
	metrics <- prometheus.MustNewConstMetric(eventsMetric, prometheus.CounterValue, float64(o.counters.avoidedParents.Load()), "parent_avoided")
	topology, childCount, rootCount := o.GetTopology(), 0, 0
	for tree := range TreeCount {
		childCount, rootCount = childCount+len(topology.Children[tree]), rootCount+len(topology.Roots[tree])
	}
	laggingCount := 0
	if topology.IsLagging {
		laggingCount = 1
	}
	for role, count := range map[string]int{"lagging": laggingCount, "child": childCount, "own_root": bits.OnesCount8(uint8(topology.RootTrees)), "other_root": rootCount} {
		metrics <- prometheus.MustNewConstMetric(neighboursMetric, prometheus.GaugeValue, float64(count), role)
	}
}
