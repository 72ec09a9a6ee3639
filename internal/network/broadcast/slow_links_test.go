package broadcast

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestLinksCountAsSlowForLongerAfterALongSeriesOfClaims(t *testing.T) {
	const step = 100 * time.Millisecond
	cluster := newCluster(t, 4, simnet.NewLocalTopology())
	node := cluster.nodes[0]
	// The claims are a second apart.
	for _, test := range []struct {
		claimCount       int
		expectedDuration time.Duration
	}{{1, limits.SlowLinkPeriod}, {3, 2*time.Second + limits.SlowLinkPeriod}, {20, maxSlowLinkMemory}, {1, limits.SlowLinkPeriod}} {
		cluster.scheduler.RunFor(maxSlowLinkMemory)
		for range test.claimCount {
			cluster.scheduler.RunFor(time.Second)
			node.markTreeSlow(0)
		}
		var duration time.Duration
		for ; node.AreLinksSlow(); duration += step {
			cluster.scheduler.RunFor(step)
		}
		if duration != test.expectedDuration {
			t.Errorf("the links are slow for %v after %d claims, expected %v", duration, test.claimCount, test.expectedDuration)
		}
	}
}
