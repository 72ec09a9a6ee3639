package mempool

import (
	"errors"
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// Above the cluster's capacity every entry node has such a queue, and together they hold more than can commit before it expires.
func TestEntryNodeWhoseBatchesHaveLongWaitedRefusesFurtherOnes(t *testing.T) {
	cluster, batches := newCluster(t, 4, 0), newBatches(1, 0, 0, 2000, 1)
	cluster.submitBatches(0, batches[1:]...)
	for range 2 * maxQueueHeights {
		cluster.commitBlock()
	}
	var violation error
	if err := cluster.nodes[0].Submit(batches[0]); err == nil {
		violation = fmt.Errorf("a batch is admitted behind %d that have waited for %d heights", len(batches)-1, 2*maxQueueHeights)
	} else if !errors.Is(err, ErrOverloaded) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "overload-lowers-goodput", violation)
}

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
