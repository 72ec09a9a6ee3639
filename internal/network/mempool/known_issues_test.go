package mempool

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// One copy for each of 64 validators exceeds what an entry node announces at once.
func TestDroppedBatchBeyondTheAnnouncementBudgetBindsTheProposer(t *testing.T) {
	const validatorCount = 64
	cluster, batch := newCluster(t, validatorCount, 0), newBatches(1, 0, 0, 1, 3500)[0]
	for _, node := range cluster.nodes {
		node.firmCount = testFirmCount
	}
	cluster.commitBlock()
	cluster.dropTreeMessages(nil)
	var violation error
	if count := cluster.countRefusalsAtPromisedAge(cluster.findLeafEntry(batch), batch); 3*count < validatorCount {
		violation = fmt.Errorf("%d of %d validators refuse the omission, expected at least a third", count, validatorCount)
	}
	knownissue.ExpectFailure(t, "timely-batch-omitted", violation)
}
