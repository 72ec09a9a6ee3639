package node

import (
	"maps"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestMetricsNameTheBuildAndCountOutcomesByStatus(t *testing.T) {
	m, settled, unfunded := newMetrics(), byte(types.StatusSettled), byte(types.StatusInsufficientFunds)
	m.countStatuses([]byte{settled, settled, unfunded, settled})
	m.countStatuses(nil)
	m.countStatuses([]byte{unfunded})
	families, err := m.registry.Gather()
	actual := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			switch label := metric.GetLabel(); family.GetName() {
			case "zuvaro_status_outcomes_total":
				actual[label[0].GetValue()] = metric.GetCounter().GetValue()
			case "zuvaro_build_info":
				actual[label[0].GetName()] = metric.GetGauge().GetValue()
			}
		}
	}
	if _, hasSeries := actual["unknown_account"]; !hasSeries {
		t.Error("a status without outcomes has no series")
	}
	maps.DeleteFunc(actual, func(_ string, value float64) bool { return value == 0 })
	if expected := map[string]float64{"settled": 3, "insufficient_funds": 2, "commit": 1}; err != nil || !maps.Equal(actual, expected) {
		t.Errorf("the metrics are %v with error %v, expected %v", actual, err, expected)
	}
}
