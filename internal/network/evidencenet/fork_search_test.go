package evidencenet_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// expectForkAlarm fails unless node stores, within 10 s, a fork proof that names more than a third of the power.
func (c *testCluster) expectForkAlarm(node int) {
	c.t.Helper()
	if !c.scheduler.RunUntil(10*time.Second, func() bool {
		for _, file := range c.nodes[node].Evidence.ListForkProofs() {
			if verdict := verify.CheckProofs(c.nodes[node].LightClient.GetAnchor(), file.Encode()); 3*verdict.CulpritPower > verdict.TotalPower {
				return true
			}
		}
		return false
	}) {
		c.t.Fatalf("node %d has %d fork proofs after 10 s, and none names a third of the power", node, len(c.nodes[node].Evidence.ListForkProofs()))
	}
}

// newForkedCluster returns a cluster that has reached peerHeight, and whose node 0 has just started with ownHeight
// heights of another branch, on which alterBranch has run. That node receives only the sync channel.
func newForkedCluster(t *testing.T, ownHeight, peerHeight types.Height, alterBranch func(*testCluster)) *testCluster {
	parameters := defaults
	parameters.EpochLength = 10
	other, cluster := newTestCluster(t, 7, parameters, 1, 2, 3, 4, 5, 6), newTestCluster(t, 7, parameters, 1, 2, 3, 4, 5, 6)
	alterBranch(other)
	other.runToHeight(ownHeight)
	cluster.nodes[0].process.Stop()
	cluster.scheduler.RunUntil(time.Hour, func() bool { return cluster.nodes[1].Store.GetTip() >= peerHeight })
	cluster.nodes[0].disk = other.nodes[0].disk.CrashLosingUnsynced()
	cluster.start(0)
	// The chain stalls, and only the search can show the other branch to node 0.
	cluster.network.Intercept = func(message *simnet.Message) bool { return message.Channel == transport.Sync }
	return cluster
}

func TestNodeOnAnotherBranchRaisesTheAlarmThroughTheSyncChannel(t *testing.T) {
	slowtest.SkipIfShort(t)
	changeSet := func(c *testCluster) { c.sendEvidence(1, 2, c.newDoubleVote(2, 6)) }
	keepSet := func(*testCluster) {}
	for name, test := range map[string]struct {
		ownHeight, peerHeight types.Height
		alterBranch           func(*testCluster)
	}{
		"other set, peers an epoch ahead": {22, 32, changeSet},
		"other set, peers in its epoch":   {22, 25, changeSet},
		"other set, old fork":             {75, 95, changeSet},
		"other set, peers behind":         {35, 25, changeSet},
		"tip without a confirm":           {23, 26, keepSet},
		"equal heights":                   {23, 23, keepSet},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newForkedCluster(t, test.ownHeight, test.peerHeight, test.alterBranch)
			if cluster.expectForkAlarm(0); cluster.getTip() != test.ownHeight {
				t.Errorf("the node has moved to height %d", cluster.getTip())
			}
		})
	}
}

func TestRefusedBlockIsABrokenParentLinkIfItsSourceWithholdsTheParent(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 1, 2, 3)
	cluster.nodes[1].process.Stop()
	cluster.nodes[2].process.Stop()
	cluster.restartAfterPowerLoss(0) // It loses the confirm certificate of its tip, if it has one.
	view := cluster.nodes[0].State.GetView()
	context := view.Context
	context.ParentHash[0] ^= 1
	cluster.serveBlock(3, cluster.newCertifiedBlock(context, view.Validators))
	cluster.scheduler.RunFor(10 * time.Second)
	cases := modelchain.Must(cluster.nodes[0].Evidence.ListCasesNow(0)).Cases
	if len(cases) != 1 || cases[0].Verdict.Class != types.BrokenParentLink.String() || cluster.getMetric(0, "fork_proofs") != 1 {
		t.Fatalf("the node lists %+v, expected the alarm for a broken parent link", cases)
	}
}

// Node 0 has removed validator 6, whose vote is in the peers' block 23 and not in their tip. So only that tip verifies under its set.
func TestInvalidCertificateBelowAValidTipStartsAForkSearch(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newForkedCluster(t, 22, 15, func(c *testCluster) { c.sendEvidence(1, 2, c.newDoubleVote(2, 6)) })
	own, syncFilter := cluster.nodes[0].disk.Clone(), cluster.network.Intercept
	cluster.network.Intercept = nil
	cluster.nodes[0].process.Stop()
	cluster.nodes[5].process.Stop()
	cluster.scheduler.RunUntil(time.Hour, func() bool { return cluster.nodes[1].Store.GetTip() >= 24 })
	cluster.nodes[6].process.Stop()
	cluster.nodes[5].disk = cluster.nodes[5].disk.CrashLosingUnsynced()
	cluster.start(5)
	cluster.scheduler.RunUntil(time.Hour, func() bool { return cluster.nodes[1].Store.GetTip() >= 27 })
	cluster.network.Intercept, cluster.nodes[0].disk = syncFilter, own.CrashLosingUnsynced()
	cluster.start(0)
	validators := cluster.nodes[0].State.GetView().Validators
	for height, isValid := range map[types.Height]bool{23: false, 27: true} {
		commit := modelchain.Must(cluster.nodes[1].Store.ReadCommit(height))
		if err := commit.Header.GetCommit(commit.Certificate).VerifyQuorum(modelscheme.Scheme{}, cluster.chain.ID, validators); (err == nil) != isValid {
			t.Fatalf("the certificate of height %d gives %v under the set of node 0, expected it to be valid: %t", height, err, isValid)
		}
	}
	cluster.expectForkAlarm(0)
}

// The peer is stalled on another branch, and never learns of node 0's.
func TestPeerOnAnotherBranchBelowThePrunedHeightRaisesTheAlarm(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newForkedCluster(t, 75, 25, func(c *testCluster) { c.sendEvidence(1, 2, c.newDoubleVote(2, 6)) })
	archived := modelchain.Must(store.Open(cluster.nodes[0].disk.Clone(), "data", store.Options{}))
	syncFilter := cluster.network.Intercept
	cluster.network.Intercept = func(*simnet.Message) bool { return false }
	cluster.scheduler.RunFor(5 * time.Second)
	cluster.pruneHeights(0, 50)
	cluster.nodes[0].Store.SetArchive(archived)
	cluster.network.Intercept = syncFilter
	cluster.expectForkAlarm(0)
}

// Gossip does not carry a proof that has expired on the higher branch, so node 0 has only the sync channel.
func TestSettlingNodeRaisesTheAlarmForAPeerThatIsStalledOnAnotherBranch(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newForkedCluster(t, 25, 45, func(c *testCluster) { c.sendEvidence(1, 2, c.newDoubleVote(2, 6)) })
	stalled := cluster.nodes[0].endpoint
	cluster.network.Intercept = func(message *simnet.Message) bool {
		return message.Channel == transport.Sync || (message.From != stalled && message.To != stalled)
	}
	cluster.expectForkAlarm(1)
}
