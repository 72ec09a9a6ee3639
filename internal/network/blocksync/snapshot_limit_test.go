package blocksync

import (
	"testing"
	"time"
)

func TestSnapshotAboveTheLimitIsSyncedIfOverAThirdOfThePowerOffersIt(t *testing.T) {
	for holderCount, isSynced := range map[int]bool{1: false, 2: true} {
		cluster := newTestCluster(t, 1, 4, 10)
		sources := cluster.startNodes(3)
		cluster.extendChain(160, sources...)
		for _, source := range sources[:holderCount] {
			source.saveSnapshot()
		}
		cluster.extendChain(1, sources...)
		cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject && key.index <= 160 })
		node := cluster.startNode(3, func(config *Config) { config.MaxSnapshotBytes = 1 })
		if cluster.RunUntil(time.Minute, node.isAtTip) != isSynced {
			t.Errorf("with %d holders the tip is %d, expected a state sync: %t", holderCount, node.store.GetTip(), isSynced)
		}
	}
}
