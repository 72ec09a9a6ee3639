package mempool

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBundlesAreSentOnceAndReachEveryLaterProposer(t *testing.T) {
	cluster, bundles := newCluster(t, 8, 0), newBundles(1, 0, 0, 100, 1)
	cluster.submitBundles(cluster.getNode(1), append(bundles, bundles[0])...)
	if cluster.scheduler.RunFor(limits.OverdueAge); cluster.messageCount > overlay.TreeCount {
		t.Errorf("sent %d messages, expected at most one for each tree", cluster.messageCount)
	}
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.expectBundles(bundles...)
	cluster.expectBundles()
	proposer := cluster.getNode(0)
	verifiedCount := proposer.verifier.GetVerifiedCount()
	proposer.EnterRound(proposer.view, 1, 0)
	if cluster.expectBundles(bundles...); proposer.verifier.GetVerifiedCount() != verifiedCount {
		t.Error("a lost round has discarded a verification")
	}
	cluster.commitBlock(bundles[:50]...)
	cluster.expectBundles(bundles[50:]...)
	cluster.commitBlock(bundles[50:]...)
	cluster.runInterval()
	for index, node := range cluster.nodes {
		if statistics := node.GetStatistics(); statistics.PendingBatches+statistics.ReceivedBytes+statistics.SubmittedBytes+len(node.inbox.items) != 0 ||
			node.store.relayed.totalCost+node.store.available.totalCost+node.store.unvisited.totalCost != 0 {
			t.Errorf("node %d has the statistics %+v after the commit", index, statistics)
		}
	}
	registry := prometheus.NewPedanticRegistry()
	registry.MustRegister(cluster.nodes[0], cluster.nodes[0].overlay, cluster.nodes[0].broadcast)
	if _, err := registry.Gather(); err != nil {
		t.Error(err)
	}
}

func TestBundleReachesEveryProposerUntilItExpires(t *testing.T) {
	cluster, bundle := newCluster(t, 3, 0), newBundles(1, 0, 0, 1, 1)[0]
	entry := cluster.nodes[0]
	cluster.submitBundles(entry, bundle)
	for range testWindow {
		cluster.expectBundles(bundle)
		if age := entry.GetOldestBundleAge(); age != time.Duration(entry.height+1)*time.Second {
			t.Fatalf("the bundle has the age %v at height %d", age, entry.height+1)
		}
		cluster.commitBlock()
	}
	if statistics := entry.GetStatistics(); statistics.PendingBatches != 0 || statistics.SubmittedBytes != 0 || statistics.ExpiredBundles != 1 || entry.GetOldestBundleAge() != 0 {
		t.Errorf("statistics after the window are %+v", statistics)
	}
	if err := entry.SubmitBundle(bundle); !errors.Is(err, errInadmissible) {
		t.Errorf("SubmitBundle of an expired bundle returned %v", err)
	}
}

func TestBundleThatARootDropsTakesAnotherTree(t *testing.T) {
	cluster, bundles := newCluster(t, 12, 0), newBundles(1, 0, 0, 60, 1)
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Mempool && message.Payload[1]%2 == 1
	}
	cluster.submitBundles(cluster.getNode(1), bundles...)
	cluster.expectBundles(bundles...)
}

func TestOverdueBundleGoesStraightToTheProposers(t *testing.T) {
	cluster, bundles := newCluster(t, 12, 0), newBundles(1, 0, 0, 20, 1)
	cluster.isDropped = func(message *simnet.Message) bool {
		return message.Channel == transport.Broadcast || (message.Channel == transport.Mempool && overlay.Tree(message.Payload[1]) != noTree)
	}
	cluster.submitBundles(cluster.getNode(1), bundles...)
	for range 3 {
		cluster.expectBundles(bundles...)
		cluster.commitBlock()
	}
}

func TestTimeoutsDoNotMultiplyTraffic(t *testing.T) {
	cluster, bundles := newCluster(t, 12, 0), newBundles(1, 0, 0, 1000, 100)
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.submitBundles(cluster.findLeaf(), bundles...)
	cluster.scheduler.RunFor(time.Minute)
	if byteCount := len(bundles) * len(bundles[0].Bytes); cluster.sentBytes < byteCount || cluster.sentBytes > byteCount*9/8 {
		t.Errorf("%d bytes were sent for %d that no root answered", cluster.sentBytes, byteCount)
	}
}

func TestInvalidSignatureDoesNotMaskTheValidBundle(t *testing.T) {
	cluster, bundle, later := newCluster(t, 3, 0), newBundles(2, 0, 0, 1, 1), newBundles(3, 0, 1, 1, 1)
	cluster.sendToProposer(2, append(encodeBundles(newBundles(unauthorizedFirm, 0, 0, 1, 1)...), newForgedBundle(0))...)
	cluster.expectBundles()
	cluster.sendToProposer(1, encodeBundles(bundle...)...)
	cluster.sendToProposer(2, encodeBundles(later...)...)
	cluster.expectBundles(bundle...)
	cluster.scheduler.RunFor(mutePeriod)
	cluster.sendToProposer(2, encodeBundles(later...)...)
	cluster.expectBundles(later...)
}

func TestMessagesOfTheLastReleaseAreIgnored(t *testing.T) {
	cluster, bundle := newCluster(t, 3, 0), newBundles(1, 0, 0, 1, 1)[0]
	proposer, oldMessage := cluster.getNode(0), codec.AppendBytes([]byte{2, byte(noTree)}, bundle.Batches[0].Bytes)
	proposer.HandleMessage(cluster.getNode(1).endpoint.ID, oldMessage)
	cluster.expectBundles()
	cluster.sendToProposer(1, encodeBundles(bundle)...)
	cluster.expectBundles(bundle)
}

func TestReplayedBundleOfAnUnknownKeyThrottlesItsSender(t *testing.T) {
	const copyCount = 1000
	cluster, bundle := newCluster(t, 3, 0), encodeBundles(newBundles(unauthorizedFirm, 0, 0, 1, 4000)...)[0]
	for range copyCount {
		cluster.sendToProposer(1, bundle)
		cluster.scheduler.RunFor(time.Millisecond)
	}
	readCount := copyCount - int(cluster.getNode(0).statistics.DroppedMessages)
	if limit := int(wasteBurst/time.Second+2) * wasteBytesPerSecond / len(bundle.Bytes); readCount > limit || cluster.getNode(0).verifier.GetVerifiedCount() > 0 {
		t.Errorf("%d copies were read, expected at most %d and no signature check", readCount, limit)
	}
}

func TestLaggingNodesAdmitABundleAheadOfTheirHeight(t *testing.T) {
	cluster, bundle := newCluster(t, 8, 0), newBundles(1, 1, 0, 1, 1)[0]
	entry := cluster.getNode(1)
	entry.height++
	cluster.submitBundles(entry, bundle)
	cluster.scheduler.RunFor(50 * time.Millisecond)
	entry.height--
	cluster.isDropped = func(message *simnet.Message) bool { return message.Channel == transport.Mempool }
	cluster.expectBundles()
	cluster.commitBlock()
	cluster.expectBundles(bundle)
}

func TestFullQueueRefusesOnlyTheBusyFirm(t *testing.T) {
	const maxBytes = 1 << 20
	cluster := newCluster(t, 1, maxBytes)
	var err error
	for _, bundle := range newBundles(1, 0, 0, 20, 1000) {
		err = cluster.nodes[0].SubmitBundle(bundle)
	}
	var overloaded *OverloadedError
	if !errors.Is(err, ErrOverloaded) || !errors.As(err, &overloaded) || overloaded.RetryAfter <= 0 || overloaded.QueuedBytes > maxBytes*2/3 {
		t.Fatalf("SubmitBundle returned %v", err)
	}
	cluster.submitBundles(cluster.nodes[0], newBundles(2, 0, 0, 3, 1000)...)
}

func TestFloodingPeerLeavesSpaceForOthers(t *testing.T) {
	const maxBytes = 1 << 20
	cluster, bundle := newCluster(t, 3, maxBytes), newBundles(2, 0, 0, 1, 1)[0]
	cluster.sendToProposer(2, encodeBundles(newBundles(1, 0, 0, 100, 1000)...)...)
	if statistics := cluster.getNode(0).GetStatistics(); statistics.UnverifiedBytes > maxBytes*2/3 || statistics.DroppedBundles == 0 {
		t.Errorf("statistics during the flood are %+v", statistics)
	}
	if cluster.sendToProposer(1, encodeBundles(bundle)...); !containsBundle(cluster.buildBlock(), bundle) {
		t.Error("the bundle of the other peer was dropped")
	}
}

func TestBacklogsOfOtherPeersAndFirmsDelayABundleByOneJob(t *testing.T) {
	const peerCount, jobBytes = 66, 512 << 10
	node, backlog := newCluster(t, 1, 0).nodes[0], encodeBundles(newBundles(1, 0, 0, 200, 10)...)
	for index := range peerCount {
		for _, bundle := range backlog {
			node.pushItem(node.getSource(transport.PeerID{byte(index)}, poolSource), noTree, bundle)
		}
	}
	expected := encodeBundles(newBundles(2, 0, 0, 2, 1)...)
	node.pushItem(node.getSource(transport.PeerID{}, poolSource), noTree, expected[0])
	node.pushItem(node.getSource(transport.PeerID{peerCount}, entrySource), noTree, expected[1])
	items := node.inbox.takeItems(jobBytes, func(*lane) bool { return true }, func(*item) {})
	for index, bundle := range expected {
		if !slices.ContainsFunc(items, func(taken *item) bool { return taken.Key == bundle.Key }) {
			t.Errorf("the first job lacks bundle %d", index)
		}
	}
}

func TestRelayOfInvalidBundlesIsAvoided(t *testing.T) {
	for _, isRoot := range []bool{true, false} {
		cluster := newCluster(t, 20, 0)
		relay := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool {
			return node.overlay.GetTopology().RootTrees.Contains(0) == isRoot && len(node.overlay.GetTopology().Children[0]) > 0
		})]
		for number := range 8 {
			cluster.commitBlock()
			relay.broadcast.Relay(0, []broadcast.Bundle{newForgedBundle(number)})
			// Below a root, a relay may only have passed the bundle on.
			if cluster.runInterval(); number == 1 && (len(relay.overlay.GetTopology().Children[0]) == 0) != isRoot {
				t.Errorf("isRoot is %t, and the relay has the children %v after two heights", isRoot, relay.overlay.GetTopology().Children[0])
			}
		}
		if children := relay.overlay.GetTopology().Children[0]; len(children) > 0 {
			t.Errorf("isRoot is %t, and %d validators keep the relay as their parent", isRoot, len(children))
		}
	}
}

func TestRootThatRelaysTheInvalidBundleOfASliceIsNotAvoided(t *testing.T) {
	cluster, forged := newCluster(t, 8, 0), newForgedBundle(0)
	cluster.getNode(0).broadcast.Publish(1, 0, 0, types.NewBundleSlice([]*types.Bundle{chaintest.Must(types.DecodeBundle(forged.Bytes))}).Bytes)
	for range 8 {
		cluster.runInterval()
		cluster.commitBlock()
	}
	tree := forged.Key.GetTree()
	if childCount := len(cluster.findRoot(tree).overlay.GetTopology().Children[tree]); childCount != 7 || cluster.findLeaf().statistics.InvalidMessages == 0 {
		t.Errorf("%d validators keep the honest root as their parent, expected 7 that have found the invalid signature", childCount)
	}
}

func FuzzHandleMessage(f *testing.F) {
	payload, _ := encodeForwardMessage(1, encodeBundles(newBundles(1, 0, 0, 2, 2)...))
	f.Add(payload)
	f.Add(payload[:len(payload)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		cluster := newCluster(t, 1, 0)
		cluster.nodes[0].HandleMessage(transport.PeerID{9}, payload)
		if invalid := signatures.NewVerifier(testChainID).VerifyBundles(cluster.buildBlock()); invalid != nil {
			t.Fatalf("took bundles %v with invalid signatures", invalid)
		}
	})
}

func TestHonestRelaysBelowAFaultyOneKeepTheirChildren(t *testing.T) {
	cluster := newCluster(t, 100, 0)
	getChildren := func(node *testNode) []transport.PeerID { return node.overlay.GetTopology().Children[0] }
	findNode := func(id transport.PeerID) *testNode {
		return cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return node.endpoint.ID == id })]
	}
	faulty, parents := findNode(getChildren(cluster.findRoot(0))[0]), map[*testNode]transport.PeerID{}
	if len(getChildren(findNode(getChildren(faulty)[0]))) == 0 {
		t.Fatal("the faulty relay has no grandchildren")
	}
	for _, node := range cluster.nodes {
		parents[node] = node.overlay.GetTopology().Parents[0]
	}
	for number := range 200 {
		if number%10 == 0 {
			cluster.commitBlock()
		}
		faulty.broadcast.Relay(0, []broadcast.Bundle{newForgedBundle(number)})
		cluster.scheduler.RunFor(100 * time.Millisecond)
	}
	movedCount := 0
	for node, parent := range parents {
		if parent != faulty.endpoint.ID && node.overlay.GetTopology().Parents[0] != parent {
			movedCount++
		}
	}
	if movedCount > 0 || len(getChildren(faulty)) > 0 {
		t.Errorf("%d validators have left an honest parent, and %d keep the faulty one", movedCount, len(getChildren(faulty)))
	}
}

func TestFormerPeerLeavesNoEntryOnceItsMuteHasEnded(t *testing.T) {
	cluster := newCluster(t, 4, 0)
	node := cluster.getNode(0)
	node.HandleMessage(transport.PeerID{1}, []byte{messageVersion})
	for _, expectedCount := range []int{1, 0} {
		cluster.scheduler.RunFor(mutePeriod * 2 / 3)
		if cluster.commitBlock(); len(node.inbox.sources) != expectedCount {
			t.Errorf("the inbox has %d sources, expected %d", len(node.inbox.sources), expectedCount)
		}
	}
}
