package mempool

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *testCluster) setDeadline(bundle *types.Bundle, delay time.Duration) {
	for _, node := range c.nodes {
		node.deadlines = map[types.Hash]types.Time{bundle.ID: node.config.Loop.GetWallTime() + types.Time(delay.Milliseconds())}
	}
}

func (c *testCluster) setRefusedHeight(bundle *types.Bundle, height types.Height) {
	for _, node := range c.nodes {
		node.refusedHeights = map[types.Hash]types.Height{bundle.ID: height}
	}
}

func (c *testCluster) getNextProposer() *testNode {
	return c.nodes[c.getView(c.nodes[0].height+2).GetProposer(0)]
}

func TestBlockOwesNoBundleThatWasInadmissibleBeforeIt(t *testing.T) {
	cluster, bundle := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 1)[0]
	cluster.setRefusedHeight(bundle, cluster.nodes[0].height+2)
	cluster.submitBundles(cluster.getNode(2), bundle)
	cluster.runInterval()
	cluster.commitBlock()
	cluster.expectReports(0, cluster.buildBlock()...)
}

func TestProposerHonorsAnOfferOfAValidatorThatIsAHeightAhead(t *testing.T) {
	cluster, bundle := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 1)[0]
	cluster.setRefusedHeight(bundle, cluster.nodes[0].height+1)
	cluster.getNextProposer().HandleOfferedBundles(cluster.getNode(0).endpoint.ID, encodeBundles(bundle))
	cluster.runInterval()
	cluster.commitBlock()
	cluster.expectBundles(bundle)
}

func TestOfferedBundleExpiresOnlyAfterItsOffer(t *testing.T) {
	cluster, bundle := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 1)[0]
	for range broadcast.PoolLifetimeHeights {
		cluster.commitBlock()
	}
	proposer := cluster.getNextProposer()
	proposer.HandleOfferedBundles(cluster.getNode(0).endpoint.ID, encodeBundles(bundle))
	cluster.runInterval()
	stored := proposer.store.received.getFront()
	stored.arrival = timestamp{time: -time.Hour}
	cluster.commitBlock()
	cluster.expectBundles(bundle)

	proposer.store.offered.getFront().offerLink.removeFromList()
	if cluster.commitBlock(); proposer.store.entries[stored.key] != nil {
		t.Error("the bundle is stored after its offer has ended")
	}
}

func TestBlockOwesOnlyADeadlineThatNoHonestProposerDefers(t *testing.T) {
	for delay, expectedCount := range map[time.Duration]int{8 * time.Hour: voterCount, 2 * time.Second: 0} {
		cluster, bundle := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 1)[0]
		cluster.setDeadline(bundle, delay)
		cluster.submitBundles(cluster.getNode(1), bundle)
		cluster.runInterval()
		cluster.expectReports(expectedCount)
	}
}

func TestCensorOfABundleWithANearDeadlineIsReported(t *testing.T) {
	cluster, bundle := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 1)[0]
	cluster.setDeadline(bundle, 5*time.Second)
	cluster.submitBundles(cluster.getNode(1), bundle)
	cluster.runInterval()
	knownissue.ExpectFailure(t, "censor-omits-deferrable-deadline", cluster.checkOmissionReports())
}

func TestBlockOfALaterRoundOwesNoDeadline(t *testing.T) {
	for _, hasDeadline := range []bool{false, true} {
		cluster, bundle := newAuditingCluster(t, 0), newBundles(1, 0, 0, 1, 1)[0]
		if hasDeadline {
			cluster.setDeadline(bundle, 8*time.Hour)
		}
		cluster.submitBundles(cluster.getNode(2), bundle)
		cluster.runInterval()
		voter := cluster.getNode(3)
		voter.EnterRound(voter.view, 1, voter.getNow())
		block := &types.Block{Header: types.Header{Context: voter.view.Context}}
		block.Header.Payload.Proposer = uint16(voter.view.GetProposer(1))
		voter.HandleProposal(&block.Header, voter.getNow())
		if isReported := voter.omitsOwedBundle(block, 0); isReported == hasDeadline {
			t.Errorf("isReported = %t with hasDeadline = %t", isReported, hasDeadline)
		}
	}
}

func TestDeferrableBundleHidesNoLaterOne(t *testing.T) {
	cluster, bundles := newAuditingCluster(t, 0), newBundles(1, 0, 0, 2, 1)
	cluster.setDeadline(bundles[0], 2*time.Second)
	for _, bundle := range bundles {
		cluster.submitBundles(cluster.getNode(1), bundle)
		cluster.scheduler.RunFor(100 * time.Millisecond)
	}
	cluster.scheduler.RunFor(800 * time.Millisecond)
	cluster.expectReports(voterCount)
}

func TestBlockOwesNoBundleThatExceedsMaxBlockWork(t *testing.T) {
	executed := newBundles(2, 0, 0, 1, 100)
	for expectedCount, block := range map[int][]*types.Bundle{0: newBundles(2, 0, 0, 2, 100), voterCount: slices.Repeat(executed, 2)} {
		cluster := newAuditingCluster(t, 0)
		cluster.submitBundles(cluster.getNode(1), newBundles(1, 0, 0, 1, 1)...)
		cluster.runInterval()
		for _, node := range cluster.nodes {
			node.view.Parameters.MaxBlockWork = 2 * getCost(executed[0], &node.view.Parameters)
			node.space = node.newBlockSpace()
		}
		cluster.expectReports(expectedCount, block...)
	}
}

func TestBlockOwesTheKeysThatItsProposerClaimedForASlice(t *testing.T) {
	own, omitted := newBundles(2, 0, 0, 1, 1), newBundles(1, 0, 0, 1, 1)
	for expectedCount, claimed := range map[int][]*types.Bundle{0: own, 1 + voterCount: omitted} {
		cluster := newAuditingCluster(t, 0)
		for _, node := range cluster.nodes {
			node.HandleStreamedSlice(node.height+1, 0, types.NewBundleSlice(own).Hash, []broadcast.Key{encodeBundles(claimed...)[0].Key})
		}
		cluster.submitBundles(cluster.getNode(1), claimed...)
		cluster.runInterval()
		cluster.expectReports(expectedCount, own...)
	}
}

func TestInvalidBundlesHideNoOmission(t *testing.T) {
	for _, test := range []struct{ sourceCount, bundleCount int }{{1, 6}, {1, 500}, {20, 20}} {
		t.Run(fmt.Sprintf("%d sources of %d bundles", test.sourceCount, test.bundleCount), func(t *testing.T) {
			cluster := newAuditingCluster(t, 0)
			for index := range test.sourceCount * test.bundleCount {
				forged := []broadcast.Bundle{newForgedBundle(1 + index)}
				for _, node := range cluster.nodes {
					node.HandlePooledBundles(transport.PeerID{byte(1 + index%test.sourceCount)}, noTree, forged)
				}
			}
			cluster.submitBundles(cluster.getNode(1), newBundles(2, 0, 0, 1, 1)...)
			cluster.runInterval()
			cluster.expectReports(voterCount)
		})
	}
}

// A faulty root has relayed them, so one honest parent has sent both the invalid bundles and the valid one.
func checkOmissionBehindInvalidBundles(t *testing.T, rowCount int) error {
	cluster := newAuditingCluster(t, 0)
	var relayed []broadcast.Bundle
	for index := range 40 {
		relayed = append(relayed, newForgedBundle(1+index))
	}
	relayed = append(relayed, encodeBundles(newBundles(2, 0, 0, 1, rowCount)...)...)
	for _, node := range cluster.nodes {
		node.HandlePooledBundles(transport.PeerID{9}, noTree, relayed)
	}
	cluster.runInterval()
	return cluster.checkOmissionReports()
}

// A coming proposer verifies its whole pool, and one of them is an announcer in a set of this size.
func TestInvalidBundlesOfTheSameSourceHideNoOmissionOfAnAnnouncedBundle(t *testing.T) {
	if err := checkOmissionBehindInvalidBundles(t, 1); err != nil {
		t.Error(err)
	}
}

func TestInvalidBundlesOfTheSameSourceHideNoOmission(t *testing.T) {
	knownissue.ExpectFailure(t, "faulty-root-hides-censorship", checkOmissionBehindInvalidBundles(t, 1000))
}
