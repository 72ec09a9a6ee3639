package blackbox

import (
	"context"
	"errors"
	"time"
)

// clockOffsets are around the tolerance of block times, and beyond that of credentials in both directions.
var clockOffsets = []time.Duration{7 * time.Minute, -11 * time.Minute, 3 * time.Second, -3 * time.Second, 26 * time.Hour}

// clockFaults need ScenarioOptions.SetClockOffsets.
var clockFaults = []fault{
	{"skew the clocks of a minority", func(s *scenario, ctx context.Context) error {
		return s.disruptMinority(ctx, skewClocks, s.drawMinority())
	}},
	{"restart a minority with skewed clocks", func(s *scenario, ctx context.Context) error {
		names := s.drawMinority()
		kill, start := killNodes(s, names)
		skew, correct := skewClocks(s, names)
		return runSteps(ctx, kill, skew, start, s.waitForFaultDuration, s.waitForAcknowledgement, correct)
	}},
	{"skew every clock", func(s *scenario, ctx context.Context) error {
		skew, correct := skewClocks(s, s.cluster.ListNames(""))
		return runSteps(ctx, skew, s.waitForFaultDuration, correct)
	}},
}

func skewClocks(s *scenario, names []string) (begin, end step) {
	offsets, firstIndex := map[string]time.Duration{}, s.random.IntN(2)
	for index, name := range names {
		offsets[name] = clockOffsets[(firstIndex+index)%len(clockOffsets)]
	}
	setOffsets := func(offsets map[string]time.Duration) step {
		return func(ctx context.Context) error {
			if s.options.SetClockOffsets == nil {
				return errors.New("ScenarioOptions.SetClockOffsets is nil")
			}
			s.recorder.addFaultCount("skewed_clocks", len(offsets))
			if err := s.options.SetClockOffsets(offsets); err != nil {
				return err
			}
			return waitUntil(ctx, "the running nodes report their clock offsets", func() bool { return s.hasClockOffsets(ctx, names, offsets) })
		}
	}
	return setOffsets(offsets), setOffsets(nil)
}

// hasClockOffsets reports whether each running node of names states a time that fits its offset.
func (s *scenario) hasClockOffsets(ctx context.Context, names []string, offsets map[string]time.Duration) bool {
	startTime := time.Now().Truncate(time.Millisecond)
	for _, status := range s.cluster.QueryStatuses(ctx, s.recorder.clients[1], names...) {
		correctedTime := time.UnixMilli(status.Response.GetNodeTimeMs()).Add(-offsets[status.Name])
		if s.cluster.GetPID(status.Name) != 0 && (correctedTime.Before(startTime) || correctedTime.After(time.Now())) {
			return false
		}
	}
	return true
}
