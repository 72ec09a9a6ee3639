package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *testCluster) hasConfirm(index int, height types.Height) bool {
	return chaintest.Must(c.nodes[index].replica.Store.ReadConfirm(height)) != nil
}

// dropConfirms drops the confirms and confirm certificates of height that are sent to the validators at indexes.
func (c *testCluster) dropConfirms(height types.Height, indexes ...int) {
	c.network.Intercept = func(message *simnet.Message) bool {
		statement := findStatement(message)
		recipient, _ := c.fixture.Genesis.Validators.FindNodeKey(message.To.ID)
		return statement.Type != types.Confirm || statement.Height != height || !slices.Contains(indexes, recipient)
	}
}

func TestConfirmCertificateLostInAPowerLossIsCollectedWithoutAReader(t *testing.T) {
	const height = 3
	cluster, indexes := newTestCluster(t, 4), []int{0, 1, 2, 3}
	isConfirmedEverywhere := func() bool {
		return !slices.ContainsFunc(indexes, func(index int) bool { return !cluster.hasConfirm(index, height) })
	}
	cluster.waitUntil(10*time.Second, "the height is not confirmed", isConfirmedEverywhere)
	restartCluster := func() {
		cluster.cutPower(indexes...)
		for _, index := range indexes {
			cluster.start(index)
		}
	}
	if restartCluster(); slices.ContainsFunc(indexes, func(index int) bool { return cluster.hasConfirm(index, height) }) {
		t.Fatal("a certificate survived the power loss")
	}
	cluster.waitUntil(5*time.Second, "the certificate is not collected again", isConfirmedEverywhere)
	if restartCluster(); !isConfirmedEverywhere() {
		t.Error("the collected certificate was not synced")
	}
}

func TestOldGapIsRequestedWithBackoffUntilItCloses(t *testing.T) {
	const height = 2
	cluster := newTestCluster(t, 4)
	cluster.dropConfirms(height, 0, 1, 2, 3)
	cluster.scheduler.RunFor(20 * time.Second)
	cluster.cutPower(0)
	cluster.start(0)

	requestCount, dropConfirms := 0, cluster.network.Intercept
	cluster.network.Intercept = func(message *simnet.Message) bool {
		if message.Channel == transport.Consensus && message.From.ID == cluster.fixture.Genesis.Validators.GetValidator(0).NodeKey &&
			slices.Equal(message.Payload, (&consensus.ConfirmRequest{Height: height}).Encode()) {
			requestCount++
		}
		return dropConfirms(message)
	}
	cluster.scheduler.RunFor(time.Minute)
	if gapCount := cluster.nodes[0].replica.GetStatus().UnconfirmedHeightCount; gapCount != 1 || requestCount < 3 || requestCount > 3*8 {
		t.Errorf("%d gaps are reported and %d requests were sent to 3 peers in a minute, expected 1 gap and at most 8 attempts", gapCount, requestCount)
	}
	cluster.network.Intercept = nil
	cluster.waitUntil(2*time.Minute, "the gap does not close", func() bool {
		return cluster.hasConfirm(0, height) && cluster.nodes[0].replica.GetStatus().UnconfirmedHeightCount == 0
	})
}

// singleHeightArchive is a store.Archive that holds one height.
type singleHeightArchive struct{ committed *store.Committed }

func (a singleHeightArchive) ReadCommitted(height types.Height) (*store.Committed, error) {
	if height != a.committed.GetHeight() {
		return &store.Committed{}, store.ErrNotFound
	}
	return a.committed, nil
}

func (a singleHeightArchive) ReadCommit(height types.Height) (*store.Commit, error) {
	committed, err := a.ReadCommitted(height)
	return &committed.Commit, err
}

func (a singleHeightArchive) ReadConfirm(height types.Height) (*types.Aggregate, error) {
	committed, err := a.ReadCommitted(height)
	return committed.Confirm, err
}

func TestConfirmCertificateOfAPrunedHeightIsServedFromTheArchive(t *testing.T) {
	// The block after an epoch's last has no participation data.
	const height = 6
	cluster := newTestCluster(t, 4)
	cluster.dropConfirms(height, 0)
	cluster.waitUntil(30*time.Second, "no height 20", func() bool { return len(cluster.blocks) >= 20 })
	for _, node := range cluster.nodes[1:] {
		node.replica.Store.SetArchive(singleHeightArchive{chaintest.Must(node.replica.Store.ReadCommitted(height))})
		chaintest.Must(0, node.replica.Store.Prune(height+1))
	}
	if cluster.network.Intercept = nil; cluster.hasConfirm(0, height) {
		t.Fatal("the node has the certificate already")
	}
	cluster.waitUntil(time.Minute, "the certificate is not served", func() bool { return cluster.hasConfirm(0, height) })
}

func TestConfirmCertificateLostInAPowerLossOutlivesTheRotationOfItsKeys(t *testing.T) {
	const height = 3
	cluster, indexes := newTestCluster(t, 4), []int{0, 1, 2, 3}
	cluster.waitUntil(10*time.Second, "the height is not confirmed", func() bool { return cluster.hasConfirm(0, height) })
	cluster.cutPower(indexes...)
	for _, index := range indexes {
		if cluster.start(index); cluster.hasConfirm(index, height) {
			t.Fatalf("the certificate survived the power loss on validator %d", index)
		}
	}
	for _, oldIndex := range []int{2, 3} {
		newIndex, firm := len(cluster.nodes), types.FirmID(oldIndex)
		cluster.nodes = append(cluster.nodes, &testNode{disk: crashfs.New()})
		cluster.start(newIndex)
		cluster.scheduler.RunFor(3 * time.Second)
		previous := cluster.fixture.Genesis.Validators.GetValidator(oldIndex)
		rotated := chaintest.NewValidator(previous.Name, firm, modelscheme.Key(newIndex), previous.Power)
		cluster.submitAction(firm, "rotation", chaintest.NewRotation(rotated))()
		cluster.waitUntil(time.Minute, "the new key does not vote", func() bool { return cluster.nodes[newIndex].replica.GetStatus().IsVoting })
		cluster.cutPower(oldIndex)
	}
	cluster.cutPower(0)
	cluster.start(0)
	cluster.nodes[0].replica.RequestConfirm(height)
	cluster.waitUntil(time.Minute, "the certificate is lost with its keys", func() bool { return cluster.hasConfirm(0, height) })
}
