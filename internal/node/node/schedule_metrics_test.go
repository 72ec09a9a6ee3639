package node

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyAFirmThatIsPassedOverHasASeries(t *testing.T) {
	view := &schedule.View{Validators: chaintest.NewFixture(chaintest.Options{}).Genesis.Validators, Absent: types.NewBitmap(4, 2)}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(scheduleCollector(func() *schedule.View { return view }))
	series := chaintest.Must(registry.Gather())[0].GetMetric()
	if len(series) != 1 || series[0].GetGauge().GetValue() != 0.25 || series[0].GetLabel()[1].GetValue() != view.Validators.GetValidator(2).Firm {
		t.Errorf("series are %v, expected one of 0.25 for the absent validator's firm", series)
	}
}
