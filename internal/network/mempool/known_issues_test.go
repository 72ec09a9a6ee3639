package mempool

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// expectOmission records that too few of the 8 validators refuse a block to keep it from a quorum.
func expectOmission(t *testing.T, refusalCount int) {
	t.Helper()
	var violation error
	if refusalCount < 3 {
		violation = fmt.Errorf("%d validators refuse the omission, expected at least 3", refusalCount)
	}
	knownissue.ExpectFailure(t, "timely-batch-omitted", violation)
}

func TestDroppedBatchBeyondTheAnnouncementBudgetBindsTheProposer(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 2, 3500)
	if share := int(types.NewDefaultParameters().MaxBlockBytes) / testFirmCount; 2*getCost(batches[0]) > share {
		t.Fatalf("the batches cost %d bytes, expected at most a firm's share of %d", 2*getCost(batches[0]), share)
	}
	cluster.dropTreeMessages(nil)
	expectOmission(t, cluster.countRefusalsAtPromisedAge(cluster.findLeafEntry(batches[0]), batches...))
}

func TestDroppedBatchThatOnlyItsEntryNodeSeesInASliceBindsTheProposer(t *testing.T) {
	cluster, batches := newVotingCluster(t), newBatches(1, 0, 0, 1, 10)
	entryIndex := cluster.findLeafEntry(batches[0])
	cluster.dropTreeMessages(nil)
	cluster.scheduler.Schedule(time.Second-promisedAge+100*time.Millisecond, func() { cluster.nodes[entryIndex].MarkIncluded(2, types.NewSlice(batches)) })
	expectOmission(t, cluster.countRefusalsAtPromisedAge(entryIndex, batches[0]))
}

func TestBatchBeyondTheAdvanceOffersBindsABlockThatIsDueAtOnce(t *testing.T) {
	cluster := newVotingCluster(t)
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 1000)...)
	cluster.runUntilIdle()
	expectOmission(t, cluster.countRefusalsOfNextBlock())
}

func TestProposalThatPrecedesASlowParentsCommitAnswersForLaterBatches(t *testing.T) {
	cluster := newVotingCluster(t)
	proposedAt := cluster.nodes[0].config.Loop.GetMonotonicTime()
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
	cluster.runUntilIdle()
	for _, node := range cluster.nodes {
		node.proposedAt = proposedAt
	}
	expectOmission(t, cluster.countRefusalsOfNextBlock())
}

func TestRootThatRelaysInvalidBatchesIsAvoided(t *testing.T) {
	cluster, forged := newVotingCluster(t), bytes.Clone(newBatches(2, 0, 0, 1, 1)[0].Bytes)
	forged[len(forged)-40] ^= 1
	batch := broadcast.NewBatch(forged)
	tree := batch.Key.GetTree()
	root := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.overlay.GetTopology().RootTrees.Contains(tree) })]
	root.broadcast.Relay(tree, []broadcast.Batch{batch})
	cluster.scheduler.RunFor(2 * time.Second)
	var violation error
	for _, node := range cluster.nodes {
		if node.statistics.InvalidMessages > 0 && node.overlay.GetTopology().Parents[tree] == root.endpoint.ID {
			violation = errors.New("a validator keeps the root that sent it an invalid signature as its parent")
		}
	}
	knownissue.ExpectFailure(t, "faulty-relays-waste-bandwidth", violation)
}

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

// The parent changes who is absent, demoted or convicted, so the offers have gone to another validator.
func TestUnpredictedProposerOfABlockThatIsDueAtOnceAnswersForOlderBatches(t *testing.T) {
	cluster := newVotingCluster(t)
	cluster.submitBatches(cluster.getNode(1), newBatches(1, 0, 0, 1, 10)...)
	for _, node := range cluster.nodes {
		round := node.round
		round.NextProposer = round.Proposer
		node.EnterRound(round)
	}
	cluster.runUntilIdle()
	expectOmission(t, cluster.countRefusalsOfNextBlock())
}
