package mempool

import (
	"fmt"
	"slices"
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

// newClusterWithSmallBlocks returns a cluster of protocol 5 at the start of a height, whose nodes can check a full block.
func newClusterWithSmallBlocks(t *testing.T) *testCluster {
	cluster := newCluster(t, 1+voterCount, 0)
	cluster.protocol, cluster.maxBlockWork, cluster.budget = types.Protocol5, 2*types.MaxBundleWork, 4*types.MaxBundleWork
	cluster.commitBlock()
	return cluster
}

func TestCensorThatFillsMaxBlockWorkIsReported(t *testing.T) {
	cluster := newClusterWithSmallBlocks(t)
	padding := newBundles(2, 0, 0, 64, int(cluster.maxBlockWork/64)-int(newBundles(2, 0, 0, 1, 1)[0].GetWork()-1))
	cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1)...)
	cluster.runInterval()
	if work := sumFirmWork(padding)[2]; work != cluster.maxBlockWork {
		t.Fatalf("the padding has the work %d, expected %d", work, cluster.maxBlockWork)
	}
	cluster.expectReports(voterCount, padding...)
}

// The bundle reaches the proposer after it has streamed all that it may take of a backlog.
func TestFullBlockOfAnHonestProposerHasSpaceForTheFirstBundleOfEachFirm(t *testing.T) {
	cluster := newClusterWithSmallBlocks(t)
	cluster.sendToProposer(1, encodeBundles(newBundles(0, 0, 0, 700, 100)...)...)
	block := cluster.buildBlock()
	for firm := types.FirmID(1); firm < unauthorizedFirm; firm++ {
		late := newBundles(firm, 0, 0, 1, 400)[0]
		cluster.getNode(0).HandleOfferedBundles(cluster.getNode(1).endpoint.ID, encodeBundles(late))
		if block = append(block, cluster.buildBlock()...); !containsBundle(block, late) {
			t.Fatalf("the block lacks the bundle of firm %d", firm)
		}
	}
	if work := sumFirmWork(block)[0]; work < cluster.maxBlockWork*2/3 || work >= 700*100 {
		t.Errorf("the backlog has %d of the block's work, expected nearly three quarters of %d", work, cluster.maxBlockWork)
	}
}

// The censor sees the offers, and includes exactly those.
func TestCensorThatIncludesOnlyTheOldestBundleOfAFirmIsReported(t *testing.T) {
	cluster, bundles := newAuditingCluster(t, 0), newBundles(1, 0, 0, 3, 1)
	for _, bundle := range bundles {
		cluster.submitBundles(cluster.getNode(1), bundle)
		cluster.scheduler.RunFor(100 * time.Millisecond)
	}
	cluster.scheduler.RunFor(700 * time.Millisecond)
	knownissue.ExpectFailure(t, "censor-includes-only-offered-bundles", cluster.checkOmissionReports(bundles[0]))
}

// A voter offers its largest bundle last. The proposer gets that one first if it has to pull the other.
func TestProposerAcceptsTheBundlesOfAnOfferInAnyOrder(t *testing.T) {
	cluster, pulled := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 600)[0]
	if len(pulled.Bytes) <= maxSmallOfferBytes {
		t.Fatalf("the bundle has %d bytes, expected more than %d", len(pulled.Bytes), maxSmallOfferBytes)
	}
	large := newLargeBundle(3)
	cluster.getNode(0).HandleOfferedBundles(cluster.getNode(1).endpoint.ID, encodeBundles(large, pulled))
	cluster.expectBundles(large, pulled)
}

func TestProposerAcceptsAnOfferWhileTheVotersFirmFillsItsInbox(t *testing.T) {
	cluster, offered := newAuditingCluster(t, 64<<10), newBundles(1, 0, 0, 1, 100)[0]
	proposer, voter := cluster.getNode(0), cluster.getNode(1).endpoint.ID
	sender := proposer.getSource(voter, entrySource)
	sender.mutedUntil = time.Hour // This keeps its bundles unverified.
	for _, queued := range encodeBundles(newBundles(2, 0, 0, 200, 1)...) {
		proposer.pushItem(sender, noTree, queued)
	}
	proposer.HandleOfferedBundles(voter, encodeBundles(offered))
	cluster.expectBundles(offered)
}

func TestNodeThatDoesNotProposeQueuesABoundedOfferOfEachValidator(t *testing.T) {
	cluster := newAuditingCluster(t, 0)
	node := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return !slices.Contains(node.proposers, node.endpoint.ID) })]
	sender := node.getSource(cluster.getNode(0).endpoint.ID, offerSource)
	for firm := range types.FirmID(5) {
		node.HandleOfferedBundles(sender.peer, encodeBundles(newLargeBundle(firm)))
		cluster.scheduler.RunFor(5 * time.Second)
	}
	if sender.offeredBytes < maxQueuedOfferBytes/2 || sender.offeredBytes > maxQueuedOfferBytes || node.inbox.byteCount > 0 {
		t.Errorf("offeredBytes = %d and byteCount = %d, expected nearly %d and 0", sender.offeredBytes, node.inbox.byteCount, maxQueuedOfferBytes)
	}
}
