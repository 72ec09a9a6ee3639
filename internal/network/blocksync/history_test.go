package blocksync

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// withholdObjects makes every peer answer that it lacks the objects for which isWithheld holds.
func (c *testCluster) withholdObjects(isWithheld func(objectKey) bool) {
	c.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && isWithheld(request.key) {
			request.key = objectKey{kind: blockObject, index: 1 << 40}
		}
		return original
	})
}

func (n *testNode) isDownloadingSnapshot() bool {
	for _, active := range n.downloads.active {
		if active.key.kind == snapshotObject {
			return true
		}
	}
	return n.stateSync.download != nil
}

func TestNodeInstallsNoSnapshotOfAnotherBranchWhoseBlocksAreWithheld(t *testing.T) {
	var peerCommit *verify.CommitProof
	cluster, node := startForkedNode(t, func(config *Config) { config.OnPeerCommit = func(commit *verify.CommitProof) { peerCommit = commit } })
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject })
	cluster.waitUntil(10*time.Second, "the peer's commit of the tip", func() bool { return peerCommit != nil && peerCommit.GetHeight() == 3 })
	if cluster.RunFor(time.Minute); node.installCount > 0 || !node.LacksHistoryProof() {
		t.Fatalf("installed %d snapshots, and LacksHistoryProof is %t", node.installCount, node.LacksHistoryProof())
	}
}

func TestSnapshotIsNotInstalledAboveABlockOfAnotherBranchThatArrivedAfterTheProof(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject })
	otherBranch := *cluster
	otherBranch.reference, otherBranch.history, otherBranch.rowCount = cluster.chain.NewState(), nil, 1
	node := otherBranch.startNode(3, nil)
	cluster.waitUntil(10*time.Second, "the download of a snapshot", node.isDownloadingSnapshot)
	otherBranch.extendChain(1, node)
	if cluster.RunFor(time.Minute); node.installCount > 0 {
		t.Fatal("the node has left its branch")
	}
}

func TestNodeFetchesBlocksWhileNoPeerProvesItsSnapshot(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	cluster.extendChain(3, nodes...)
	cluster.extendChain(400, nodes[:3]...)
	for _, peer := range nodes[:3] {
		peer.saveSnapshot()
	}
	cluster.extendChain(1, nodes[:3]...)
	cluster.network.MinDelay, cluster.network.MaxDelay = 50*time.Millisecond, 60*time.Millisecond
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == historyProofObject })
	cluster.waitUntil(10*time.Second, "the report of the missing proof", nodes[3].LacksHistoryProof)
	if cluster.waitUntil(time.Minute, "catch-up", nodes[3].isAtTip); nodes[3].installCount > 0 || nodes[3].LacksHistoryProof() {
		t.Errorf("installed %d snapshots, and LacksHistoryProof is %t at the tip", nodes[3].installCount, nodes[3].LacksHistoryProof())
	}
}

// silentArchive fails every read.
type silentArchive struct{}

var errSilentArchive = errors.New("the archive does not answer")

func (silentArchive) ReadCommit(types.Height) (*store.Commit, error) { return nil, errSilentArchive }
func (silentArchive) ReadCommitted(types.Height) (*store.Committed, error) {
	return nil, errSilentArchive
}
func (silentArchive) ReadConfirm(types.Height) (*types.Aggregate, error) {
	return nil, errSilentArchive
}

func TestNodeCatchesUpFromAPeerThatIsPrunedOrBackfilling(t *testing.T) {
	for _, isBackfilling := range []bool{false, true} {
		cluster := newTestCluster(t, 1, 4, 10)
		source, lagging := cluster.startNode(0, nil), cluster.startNode(1, nil)
		cluster.extendChain(3, source, lagging)
		cluster.network.Intercept = func(sent *simnet.Message) bool { return sent.From.Label != 1 && sent.To.Label != 1 }
		cluster.extendChain(157, source)
		source.saveSnapshot()
		cluster.extendChain(1, source)
		cluster.RunFor(2 * time.Second)
		cluster.requireNoError(source.store.Prune(159))
		source.store.SetArchive(silentArchive{})
		if isBackfilling {
			synced := cluster.startNode(2, nil)
			cluster.waitUntil(time.Minute, "the state sync of the second source", synced.isAtTip)
			cluster.RunFor(3 * time.Second)
			source.process.Stop()
			synced.saveSnapshot()
			if cluster.extendChain(1, synced); len(synced.store.GetMissingHeights()) == 0 {
				t.Fatal("the second source has every block")
			}
		}
		cluster.network.Intercept = nil
		cluster.waitUntil(20*time.Second, "state sync", lagging.isAtTip)
	}
}

func TestNodeWithoutABlockInstallsASnapshotOfPeersThatIgnoreRequestsForProofs(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && request.key.kind == historyProofObject {
			return nil
		}
		return original
	})
	node := cluster.startNode(3, nil)
	if cluster.waitUntil(5*time.Second, "state sync", node.isAtTip); node.installCount != 1 {
		t.Errorf("installed %d snapshots, expected 1", node.installCount)
	}
}

func TestOfferThatIsNeverServedDelaysTheFirstBlockForABoundedTime(t *testing.T) {
	cluster := startSnapshotCluster(t, 1, 10)
	node := cluster.startNode(3, nil)
	node.stateSync.beginStateSync()
	cluster.waitUntil(maxFirstSnapshotWait+2*time.Second, "the first block", func() bool { return node.getTip() > 0 })
	cluster.waitUntil(10*time.Second, "catch-up beside a download that never ends", node.isAtTip)
}

func TestSnapshotIsInstalledAfterMoreBlocksThanItsProofHasHashes(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newTestCluster(t, 1, 2, 10)
	source := cluster.startNode(0, nil)
	cluster.rowCount = 0
	cluster.extendChain(4400, source)
	source.saveSnapshot()
	cluster.extendChain(1, source)
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject })
	node := cluster.startNode(1, nil)
	cluster.waitUntil(time.Minute, "the download of a snapshot", node.isDownloadingSnapshot)
	for _, committed := range cluster.history[:4200] {
		cluster.requireNoError(node.applyBlock(committed.Block, committed.Certificate))
	}
	if cluster.waitUntil(time.Minute, "the end of that state sync", func() bool { return !node.stateSync.isActive }); node.installCount != 1 {
		t.Fatalf("installed %d snapshots, expected 1", node.installCount)
	}
}
