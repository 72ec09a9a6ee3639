package node

import (
	"math"
	"testing"
	"time"
)

func TestDiskForecastExtrapolatesTheLastDayWithoutRecoveries(t *testing.T) {
	const bytesPerMinute, minutesPerDay = 1 << 20, 24 * 60
	forecast, sample := new(diskForecast), diskSample{time: time.Unix(0, 0), availableBytes: 100 * minutesPerDay * bytesPerMinute, sizeBytes: 1 << 40}
	for _, step := range []struct {
		minuteCount, rateFactor uint64
		isRecovering            bool
		expectedDays            float64
	}{
		{minDiskSamples - 1, 0, false, math.Inf(1)},
		{2 * minutesPerDay, 0, false, math.Inf(1)},
		{minutesPerDay, 10, true, math.Inf(1)},
		{minutesPerDay / 2, 2, false, 44.5},
		{2 * minutesPerDay, 1, false, 87},
	} {
		for range step.minuteCount {
			sample.time, sample.availableBytes = sample.time.Add(time.Minute), sample.availableBytes-step.rateFactor*bytesPerMinute
			forecast.observeSample(sample, step.isRecovering)
		}
		if actual := forecast.getDaysLeft(); actual != step.expectedDays {
			t.Errorf("after %+v the disk has %v days left", step, actual)
		}
	}
}
