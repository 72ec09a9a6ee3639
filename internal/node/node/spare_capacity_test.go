package node

import "testing"

func TestSpareShareYieldsToLoadAndToLatePayments(t *testing.T) {
	capacity, isCongested := new(spareCapacity), false
	capacity.isCongested.Store(new(func() bool { return isCongested }))
	for _, step := range []struct {
		load          float64
		isCongested   bool
		sampleCount   int
		expectedShare float64
	}{{0.5, false, 4, 0.5}, {0.5, false, 20, 1}, {0.9, false, 2, 0.25}, {0.1, true, 20, 0}, {0.1, false, 1, 0.125}} {
		isCongested = step.isCongested
		for range step.sampleCount {
			capacity.observeLoad(step.load)
		}
		if actual := capacity.getShare(); actual != step.expectedShare {
			t.Errorf("after %+v the share is %v", step, actual)
		}
	}
}
