package replica_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// No round trip shows the delay, so only the growth of the timeouts can cover it.
func TestTransferSettlesUnderAnUnmeasuredDelay(t *testing.T) {
	for _, delay := range []time.Duration{2 * time.Second, 3 * time.Second, 5 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			cluster := newTestCluster(t, 7)
			cluster.settleTransfer(0, 5*time.Second)
			cluster.network.Intercept = func(message *simnet.Message) bool {
				cluster.network.Deliver(*message, delay)
				return false
			}
			cluster.settleTransfer(0, 30*time.Minute)
			t.Logf("settled at %v", cluster.scheduler.GetTime())
		})
	}
}

func TestTimeoutsFollowARoundTripThatRisesDuringAHeight(t *testing.T) {
	cluster := newTestCluster(t, 7)
	cluster.settleTransfer(0, 5*time.Second)
	cluster.network.MinDelay, cluster.network.MaxDelay = 3*time.Second, 3*time.Second+time.Millisecond
	for index := range cluster.nodes {
		cluster.settleTransfer(index, 90*time.Second)
	}
}
