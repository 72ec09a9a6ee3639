package client_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

// This test is not parallel: another one can saturate the process, and so add seconds to the round trips that it sets.
func TestDistantOwnNodeAnswersTheCheckAndANearNodeGetsTheBatch(t *testing.T) {
	f := newFixture(t, longWindow)
	f.setFaults(nodeFaults{roundTrip: 200 * time.Millisecond}, 0)
	c, rowCount := f.newClient(0), 0
	countMisroutedRequests := func() int64 {
		return f.nodes[0].submissionCount.Load() + f.nodes[1].checkCount.Load() + f.nodes[2].checkCount.Load() + f.nodes[3].checkCount.Load()
	}
	f.waitUntil(func() bool { // The first rows precede the measurement of the round trips.
		previousCount := countMisroutedRequests()
		for range 4 {
			rowCount++
			f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, fmt.Sprint("row-", rowCount), 1))...)
		}
		return countMisroutedRequests() == previousCount
	})
}

func TestSecondOwnNodeAnswersChecksWhileTheFirstIsDown(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	config := f.newConfig(0)
	config.Endpoints[1].Firm = config.Endpoints[0].Firm
	c := f.openClient(config, client.Options{HedgeDelay: time.Minute})
	f.settle(c, newRow(0, "before", 1))
	f.nodes[f.nodes[1].checkCount.Load()].kill()
	f.settle(c, newRow(0, "during", 1))
	previousCount := f.nodes[2].checkCount.Load() + f.nodes[3].checkCount.Load()
	f.settle(c, newRow(0, "after", 1))
	if count := f.nodes[2].checkCount.Load() + f.nodes[3].checkCount.Load(); count > previousCount {
		t.Errorf("other firms got %d checks while an own node was up", count-previousCount)
	}
}
