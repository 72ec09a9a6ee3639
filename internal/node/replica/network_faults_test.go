package replica_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
)

// Each validator loses its links to the others of its group, and keeps links to a quorum.
func TestChainCommitsWhileEveryValidatorLacksSomeLinks(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heightCount, maxLostRoundCount = 20, 120
	for _, test := range []struct{ validatorCount, groupSize int }{{4, 2}, {9, 3}, {16, 4}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := newTestCluster(t, test.validatorCount)
			cluster.settleTransfer(0, 5*time.Second)
			var peers []transport.PeerID
			for index := range test.validatorCount {
				peers = append(peers, chaintest.GetNodeKey(modelscheme.Key(index)).GetPublicKey())
			}
			cluster.network.MinDelay, cluster.network.MaxDelay = 5*time.Millisecond, 6*time.Millisecond
			cluster.network.IsLinkDown = func(from, to *simnet.Endpoint) bool {
				return slices.Index(peers, from.ID)/test.groupSize == slices.Index(peers, to.ID)/test.groupSize
			}
			lastHeight := len(cluster.blocks) + heightCount
			cluster.waitUntil(2*heightCount*time.Second, "too few heights", func() bool { return len(cluster.blocks) >= lastHeight })
			if count := cluster.nodes[0].replica.GetStatus().LostRoundCount; count > maxLostRoundCount {
				t.Errorf("%d heights lost %d rounds, expected at most %d", heightCount, count, maxLostRoundCount)
			}
			cluster.settleTransfer(0, 10*time.Second)
		})
	}
}

// Validator 3 is down, and validator 2 crashes each time that its fenced round has ended.
func TestChainResumesSoonAfterACrashLoop(t *testing.T) {
	slowtest.SkipIfShort(t)
	const maxCrashCount, maxRecoveryTime = 20, 5 * time.Second
	for crashCount := 1; crashCount <= maxCrashCount; crashCount++ {
		t.Run(fmt.Sprint(crashCount), func(t *testing.T) {
			cluster := newTestCluster(t, 4)
			cluster.network.MinDelay, cluster.network.MaxDelay = 30*time.Millisecond, 31*time.Millisecond
			cluster.settleTransfer(0, 5*time.Second)
			for _, index := range []int{3, 2} {
				cluster.cutPower(index)
				cluster.scheduler.RunFor(3 * time.Second)
			}
			for range crashCount {
				position := cluster.nodes[0].replica.GetStatus().Position
				cluster.start(2)
				cluster.waitUntil(maxRecoveryTime, "the fenced round does not end", func() bool { return cluster.nodes[0].replica.GetStatus().Position != position })
				cluster.cutPower(2)
				cluster.scheduler.RunFor(500 * time.Millisecond)
			}
			blockCount := len(cluster.blocks)
			cluster.start(2)
			cluster.waitUntil(maxRecoveryTime, "no commit after the last start", func() bool { return len(cluster.blocks) > blockCount })
		})
	}
}

// The wiped validator abstains in every round until the others have committed. Each pair of validators lacks its link.
func TestChainCommitsWithCutLinksWhileAValidatorAbstains(t *testing.T) {
	const heightCount, maxLostRoundCount = 5, 30
	for _, validatorCount := range []int{4, 7} {
		for wipedIndex := range validatorCount {
			t.Run(fmt.Sprintf("%d of %d", wipedIndex, validatorCount), func(t *testing.T) {
				cluster := newTestCluster(t, validatorCount)
				cluster.settleTransfer(0, 5*time.Second)
				var peers []transport.PeerID
				for index := range validatorCount {
					peers = append(peers, chaintest.GetNodeKey(modelscheme.Key(index)).GetPublicKey())
				}
				cluster.network.MinDelay, cluster.network.MaxDelay = 5*time.Millisecond, 6*time.Millisecond
				cluster.network.IsLinkDown = func(from, to *simnet.Endpoint) bool {
					return slices.Index(peers, from.ID)/2 == slices.Index(peers, to.ID)/2
				}
				cluster.cutPower(wipedIndex)
				cluster.nodes[wipedIndex].disk = crashfs.New()
				cluster.start(wipedIndex)
				lastHeight := len(cluster.blocks) + heightCount
				cluster.waitUntil(20*time.Second, "too few heights", func() bool { return len(cluster.blocks) >= lastHeight })
				if count := cluster.nodes[(wipedIndex+1)%validatorCount].replica.GetStatus().LostRoundCount; count > maxLostRoundCount {
					t.Errorf("%d heights lost %d rounds, expected at most %d", heightCount, count, maxLostRoundCount)
				}
			})
		}
	}
}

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
