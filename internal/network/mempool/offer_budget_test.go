package mempool

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newLargeBundle returns a bundle whose offer puts the budgets of a voter and of a proposer into debt for seconds.
func newLargeBundle(firm types.FirmID) *types.Bundle {
	return signBundle(0, types.ListBatches(newBundles(firm, 0, 0, 2, types.MaxBatchTransfers))...)
}

// newClusterAfterLargeOffer returns a cluster at the start of a height. In the previous one, the validators offered a large bundle of firm 3.
func newClusterAfterLargeOffer(t *testing.T, protocol types.ProtocolVersion) *testCluster {
	cluster, large := newAuditingCluster(t, 0), newLargeBundle(3)
	cluster.protocol = protocol
	cluster.commitBlock()
	cluster.submitBundles(cluster.getNode(2), large)
	cluster.runInterval()
	if count := cluster.getNode(3).statistics.OfferedBundles; count != 1 {
		t.Fatalf("%d bundles were offered, expected 1", count)
	}
	cluster.expectReports(0, large)
	return cluster
}

func TestLargeOfferHidesNoOmissionOfASmallBundle(t *testing.T) {
	cluster := newClusterAfterLargeOffer(t, types.Protocol5)
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1)...)
	cluster.runInterval()
	cluster.expectReports(voterCount)
}

func TestForgedBundleThatExceedsTheOfferBudgetHidesNoOmission(t *testing.T) {
	cluster, forged := newClusterAfterLargeOffer(t, types.Protocol5), newLargeBundle(1).Bytes
	forged[len(forged)-40] ^= 1
	for _, node := range cluster.nodes {
		node.HandlePooledBundles(transport.PeerID{9}, noTree, []broadcast.Bundle{broadcast.NewBundle(forged)})
	}
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 1, 1, 1)...)
	cluster.runInterval()
	cluster.expectReports(voterCount)
}

// A faulty entry node shows the small bundle only to the voters. Before protocol 5 a proposer may drop its offer, so none is made.
func TestHonestProposerIsNotReportedAfterALargeOffer(t *testing.T) {
	for protocol, isExpected := range map[types.ProtocolVersion]bool{types.Protocol4: false, types.Protocol5: true} {
		cluster, hidden := newClusterAfterLargeOffer(t, protocol), newBundles(1, 0, 0, 1, 1)[0]
		for index := range voterCount {
			cluster.getNode(1+index).HandlePooledBundles(transport.PeerID{9}, 0, encodeBundles(hidden))
		}
		block := cluster.buildBlock()
		if cluster.expectReports(0, block...); containsBundle(block, hidden) != isExpected {
			t.Errorf("protocol %d: the block has %d bundles, with isExpected = %t", protocol, len(block), isExpected)
		}
	}
}

func TestProposerBoundsTheOfferedBytesOfEachSizeClass(t *testing.T) {
	cluster, small := newAuditingCluster(t, 0), newBundles(1, 0, 0, 100, 100)
	proposer := cluster.getNode(0)
	proposer.HandleOfferedBundles(cluster.getNode(1).endpoint.ID, encodeBundles(append([]*types.Bundle{newLargeBundle(2), newLargeBundle(3)}, small...)...))
	cluster.runInterval()
	smallCount := 1 + int(limits.AcceptedOfferBurst.Seconds())*limits.AcceptedOfferBytesPerSecond/len(small[0].Bytes)
	if count := proposer.store.offered.elements.Len(); count != 1+smallCount {
		t.Errorf("%d offers were accepted, expected 1 large and %d small", count, smallCount)
	}
}

func TestOfferIsNotDueBeforeAnEarlierOneToTheSameProposer(t *testing.T) {
	voter := newAuditingCluster(t, 0).getNode(3)
	proposer, earlierDueTime := voter.proposers[0], voter.getNow()+2*time.Second
	voter.audit.offers = []offer{{proposer: proposer, dueTime: earlierDueTime}}
	bundle := newBundles(1, 0, 0, 1, 1)[0]
	voter.sendOffers([]offeredBundle{{Bundle: bundle}}, encodeBundles(bundle))
	for _, made := range voter.audit.offers[1:] {
		if (made.dueTime >= earlierDueTime) != (made.proposer == proposer) {
			t.Errorf("dueTime = %s with earlierDueTime = %s, for the same proposer: %t", made.dueTime, earlierDueTime, made.proposer == proposer)
		}
	}
	if len(voter.audit.offers) == 1 {
		t.Error("no offer was recorded")
	}
}

// checkOmissionReports commits block, and returns an error unless every voter reports it.
func (c *testCluster) checkOmissionReports(block ...*types.Bundle) error {
	if count := c.commitBlock(block...); count != voterCount {
		return fmt.Errorf("%d validators report the block, expected %d", count, voterCount)
	}
	return nil
}

func TestLargeOfferHidesNoOmissionOfALargeBundle(t *testing.T) {
	cluster := newClusterAfterLargeOffer(t, types.Protocol5)
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1000)...)
	cluster.runInterval()
	knownissue.ExpectFailure(t, "large-offer-hides-omitted-large-bundle", cluster.checkOmissionReports())
}

func TestCensorThatFillsMaxBlockWorkIsReported(t *testing.T) {
	cluster, padding := newAuditingCluster(t, 0), newBundles(2, 0, 0, 2, 100)
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1)...)
	cluster.runInterval()
	for _, node := range cluster.nodes {
		node.view.Parameters.MaxBlockWork = 2 * getCost(padding[0], &node.view.Parameters)
	}
	knownissue.ExpectFailure(t, "full-block-hides-censorship", cluster.checkOmissionReports(padding...))
}
