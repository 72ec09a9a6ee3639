package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyAFirmThatIsPassedOverHasANonZeroSeries(t *testing.T) {
	view := &schedule.View{Validators: chaintest.NewFixture(chaintest.Options{}).Genesis.Validators, Absent: types.NewBitmap(4, 2)}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(scheduleCollector(func() *schedule.View { return view }))
	series := chaintest.Must(registry.Gather())[0].GetMetric()
	if len(series) != 8 {
		t.Fatalf("there are %d series, expected 2 for each of 4 firms", len(series))
	}
	for _, next := range series {
		expected := 0.0
		if labels := next.GetLabel(); labels[0].GetValue() == "absent" && labels[1].GetValue() == view.Validators.GetValidator(2).Firm {
			expected = 0.25
		}
		if next.GetGauge().GetValue() != expected {
			t.Errorf("series is %v, expected the value %v", next, expected)
		}
	}
}
