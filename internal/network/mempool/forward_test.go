package mempool

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
)

func TestDoubtfulRootsShareABudgetInTheOrderOfTheirRanks(t *testing.T) {
	const passCount, passInterval = 500, 20 * time.Millisecond
	cluster, bundles := newCluster(t, 1, 0), encodeBundles(newBundles(1, 0, 0, 1, 200)...)
	topology := new(overlay.Topology)
	topology.PlausibleRoots[0] = []transport.PeerID{{0}}
	for index := range byte(20) {
		topology.DoubtfulRoots[0] = append(topology.DoubtfulRoots[0], transport.PeerID{1 + index})
	}
	copyCounts, doubtfulBytes := map[transport.PeerID]int{}, 0
	for range passCount {
		for index, root := range cluster.nodes[0].selectRoots(topology, 0, bundles) {
			if copyCounts[root]++; index > 0 {
				doubtfulBytes += len(bundles[0].Bytes)
			}
		}
		cluster.scheduler.RunFor(passInterval)
	}
	if limit := int((passCount*passInterval + doubtfulBurst).Seconds() * doubtfulBytesPerSecond); doubtfulBytes > limit {
		t.Errorf("the doubtful roots got %d bytes, expected at most %d", doubtfulBytes, limit)
	}
	if copyCounts[transport.PeerID{0}] != passCount || copyCounts[transport.PeerID{1}] != passCount {
		t.Errorf("the first two roots got %d and %d copies, expected %d", copyCounts[transport.PeerID{0}], copyCounts[transport.PeerID{1}], passCount)
	}
}
