package client_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
)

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
