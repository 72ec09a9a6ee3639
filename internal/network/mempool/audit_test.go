package mempool

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const voterCount = 7

// newAuditingCluster returns a cluster at the start of a height.
func newAuditingCluster(t *testing.T, maxBytes int) *testCluster {
	cluster := newCluster(t, 1+voterCount, maxBytes)
	cluster.commitBlock()
	return cluster
}

func (c *testCluster) expectReports(expectedCount int, block ...*types.Bundle) {
	c.Helper()
	if count := c.commitBlock(block...); count != expectedCount {
		c.Errorf("%d validators report block %d, expected %d", count, c.nodes[0].height, expectedCount)
	}
}

func TestEveryVoterReportsABlockThatOmitsAnOverdueBundle(t *testing.T) {
	for _, rowCount := range []int{1, types.MaxBatchTransfers} {
		cluster, bundles := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, rowCount)
		cluster.submitBundles(cluster.getNode(1), bundles...)
		cluster.runInterval()
		cluster.expectReports(voterCount)
		cluster.expectReports(0, cluster.buildBlock()...)
	}
}

func TestPaddingDoesNotExcuseAnOmission(t *testing.T) {
	committed, other := newBundles(1, 0, 1, 1, 1000)[0], newBundles(1, 0, 2, 1, 10)
	for name, padding := range map[string][]*types.Bundle{
		"another firm": newBundles(2, 0, 0, 90, 4000), "committed batches": slices.Repeat([]*types.Bundle{committed}, 50), "copies": slices.Repeat(other, 2000),
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newAuditingCluster(t, 0)
			cluster.commitBlock(committed)
			cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1000)...)
			cluster.runInterval()
			cluster.expectReports(voterCount, padding...)
		})
	}
}

func TestBlockOwesNoOfferThatItsProposerHadNoTimeFor(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1)...)
	cluster.scheduler.RunFor(800 * time.Millisecond)
	if cluster.expectReports(0); cluster.getNode(1).statistics.OfferedBundles == 0 {
		t.Error("the bundle was not offered")
	}
}

func TestBlockThatIsDueAtOnceOwesTheOffersOfThePreviousHeight(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1)...)
	cluster.runInterval()
	cluster.dueDelay = 0
	cluster.commitBlock()
	cluster.expectReports(voterCount)
}

func TestBlockThatIsDueAtOnceButTakesAnIntervalOwesTheOffersOfItsHeight(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	cluster.scheduler.RunFor(700 * time.Millisecond)
	cluster.submitBundles(cluster.getNode(2), newBundles(1, 0, 0, 1, 1)...)
	cluster.scheduler.RunFor(400 * time.Millisecond)
	cluster.dueDelay = 0
	cluster.expectReports(0)
	cluster.runInterval()
	cluster.expectReports(voterCount)
}

func TestRoundThatOutlastsItsDueTimeOffersWhatWasTooYoungForItsFirstPass(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	cluster.scheduler.RunFor(450 * time.Millisecond)
	cluster.submitBundles(cluster.getNode(2), newBundles(1, 0, 0, 1, 1)...)
	cluster.scheduler.RunFor(1400 * time.Millisecond)
	cluster.dueDelay = 0
	cluster.commitBlock()
	cluster.expectReports(voterCount)
}

func TestBundleThatIsBeingVerifiedIsOffered(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	voter := cluster.getNode(3)
	voter.mutex.Lock()
	voter.pushItem(voter.getSource(transport.PeerID{9}, poolSource), noTree, encodeBundles(newBundles(1, 0, 0, 1, 1)...)[0])
	voter.startJob(voter.inbox.takeItems(1, func(*lane) bool { return true }, func(*item) {}), nil)
	voter.startOfferPass(voter.getNow(), map[firmKey]bool{})
	voter.mutex.Unlock()
	if cluster.scheduler.RunFor(100 * time.Millisecond); voter.statistics.OfferedBundles != 1 {
		t.Errorf("%d bundles were offered, expected 1", voter.statistics.OfferedBundles)
	}
}

func TestBlockOwesTheSlicesThatItsProposerStreamed(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	cluster.getNode(0).broadcast.Publish(2, 0, 0, types.NewBundleSlice(newBundles(1, 0, 0, 1, 1)).Bytes)
	cluster.runInterval()
	cluster.expectReports(1 + voterCount)
}

// The faulty firm also fills its share at the proposer, with bundles that the block can take or cannot take yet.
func TestFaultyEntryNodeGetsNoHonestProposerReported(t *testing.T) {
	for _, checkedHeight := range []types.Height{0, 3} {
		cluster := newAuditingCluster(t, 256<<10)
		for _, bundle := range newBundles(1, checkedHeight, 1, 100, 50) {
			cluster.sendToProposer(1, encodeBundles(bundle)...)
			cluster.scheduler.RunFor(time.Millisecond)
		}
		hidden := newBundles(1, 0, 0, voterCount, 10)
		for index, bundle := range hidden {
			cluster.getNode(1+index).HandlePooledBundles(transport.PeerID{9}, 0, append(encodeBundles(bundle), newForgedBundle(index)))
		}
		block := cluster.buildBlock()
		if cluster.expectReports(0, block...); !containsBundle(block, hidden[0]) {
			t.Error("the proposer has not pulled an offered bundle")
		}
	}
}

func TestBacklogIsOfferedOnlyInPartAndHidesNoQuietFirm(t *testing.T) {
	cluster, backlog := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1000, 1)
	cluster.submitBundles(cluster.getNode(1), append(backlog, newBundles(2, 0, 0, 1, 1)...)...)
	cluster.runInterval()
	for index, node := range cluster.nodes {
		if count := node.statistics.OfferedBundles; count > 2 {
			t.Errorf("validator %d has offered %d bundles, expected at most one of each firm", index, count)
		}
	}
	cluster.expectReports(voterCount, backlog...)
}
