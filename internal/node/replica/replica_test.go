package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type testNode struct {
	disk      *crashfs.FS
	process   *simnet.Process
	replica   *replica.Replica
	confirmed types.Height
	scheme    countingScheme
	// expectedHalt, if set, is a cause for which the node may halt.
	expectedHalt        error
	completedUpgrades   []string
	ignoresAttestations bool
	isFollower          bool
}

type testCluster struct {
	t          *testing.T
	fixture    *chaintest.Fixture
	scheduler  *simnet.Scheduler
	network    *simnet.Network
	nodes      []*testNode
	blocks     map[types.Height]types.Hash
	startCount int
}

func newTestCluster(t *testing.T, validatorCount int) *testCluster {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = 6
	scheduler := simnet.NewScheduler(1)
	cluster := &testCluster{
		t: t, fixture: chaintest.NewFixture(chaintest.Options{ValidatorCount: validatorCount, Parameters: parameters}),
		scheduler: scheduler, network: scheduler.NewNetwork(), blocks: map[types.Height]types.Hash{},
	}
	for index := range validatorCount {
		cluster.nodes = append(cluster.nodes, &testNode{disk: crashfs.New()})
		if err := replica.CreateSignerRecord(cluster.nodes[index].disk, "data", store.Options{LogID: 1}); err != nil {
			t.Fatal(err)
		}
		cluster.start(index)
	}
	return cluster
}

func (c *testCluster) start(index int) {
	node := c.nodes[index]
	nodeKey := chaintest.GetNodeKey(modelscheme.Key(index))
	node.process = c.scheduler.NewProcess()
	endpoint := c.network.Attach(node.process, nodeKey.GetPublicKey())
	c.startCount++
	var validatorKey types.SigningKey
	if !node.isFollower {
		validatorKey = modelscheme.Key(index)
	}
	var err error
	node.replica, err = replica.Open(replica.Config{
		Genesis: c.fixture.Genesis, Scheme: &node.scheme, NodeKey: nodeKey, ValidatorKey: validatorKey,
		OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(c.fixture.AccountsFile)), nil },
		FS:               node.disk, DataDirectory: "data", Network: endpoint, NewLoop: node.process.NewLoop,
		Seed: crypto.Seed{byte(c.startCount)}, Store: store.Options{LogID: 1}, SnapshotInterval: 5, CompletedUpgrades: node.completedUpgrades,
		Hooks: replica.Hooks{
			OnCommit:  c.checkAgreement,
			OnConfirm: func(height types.Height, _ types.Aggregate) { node.confirmed = max(node.confirmed, height) },
			OnHalt: func(cause error) {
				if !errors.Is(cause, node.expectedHalt) {
					c.t.Errorf("validator %d halted: %v", index, cause)
				}
			},
		},
	}.WithIgnoredAttestations(node.ignoresAttestations))
	if err != nil {
		c.t.Fatal(err)
	}
	opened := node.replica
	for channel := range transport.ChannelCount {
		endpoint.Handlers[channel] = func(peer transport.PeerID, payload []byte) { opened.HandleMessage(peer, channel, payload) }
	}
}

func (c *testCluster) checkAgreement(result *chain.Result, _ types.Certificate) {
	height, hash := result.Block.GetHeight(), result.Block.Header.GetHash()
	if first, isKnown := c.blocks[height]; isKnown && first != hash {
		c.t.Errorf("height %d has blocks %s and %s", height, first, hash)
	}
	c.blocks[height] = hash
}

func (c *testCluster) cutPower(indexes ...int) {
	for _, index := range indexes {
		c.nodes[index].process.Stop()
		c.nodes[index].disk = c.nodes[index].disk.CrashLosingUnsynced()
	}
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	if !c.scheduler.RunUntil(timeout, isDone) {
		for index, node := range c.nodes {
			c.t.Logf("validator %d: %+v", index, node.replica.GetStatus())
		}
		c.t.Fatalf("timeout of %s: %s", timeout, description)
	}
}

func submitBatch(entry *replica.Replica, batch *types.Batch) error {
	return entry.Mempool.SubmitBundle(chaintest.NewBundle(entry.State.GetView(), batch))
}

// settleTransfer submits a transfer to the validator at index and waits for its confirm certificate there.
func (c *testCluster) settleTransfer(index int, timeout time.Duration) {
	c.t.Helper()
	node := c.nodes[index]
	reference := fmt.Sprint("reference-", c.scheduler.GetTime())
	batch := c.fixture.SignTransfers(0, node.replica.State.GetView().GetHeight()-1, chaintest.NewTransfer(0, 1, 1, reference))
	if err := submitBatch(node.replica, batch); err != nil {
		c.t.Fatal(err)
	}
	c.waitUntil(timeout, "transfer is not confirmed", func() bool {
		position, isCommitted := node.replica.State.FindBatch(batch.ID)
		return isCommitted && node.confirmed >= position.Height
	})
}

func TestHealthyClusterSettlesWithinOneIntervalAndLosesNoRound(t *testing.T) {
	for _, validatorCount := range []int{1, 4, 20} {
		cluster := newTestCluster(t, validatorCount)
		cluster.waitUntil(10*time.Second, "no height 3", func() bool { return len(cluster.blocks) >= 3 })
		lostRoundCount := cluster.nodes[0].replica.GetStatus().LostRoundCount
		for transferIndex := range 15 {
			cluster.settleTransfer(transferIndex%validatorCount, 1200*time.Millisecond)
		}
		if status := cluster.nodes[0].replica.GetStatus(); status.LostRoundCount != lostRoundCount {
			t.Errorf("%d validators lost %d rounds", validatorCount, status.LostRoundCount-lostRoundCount)
		}
	}
}

func TestClusterResumesAfterPowerLossOnEveryValidator(t *testing.T) {
	cluster := newTestCluster(t, 4)
	for range 5 {
		cluster.settleTransfer(0, 5*time.Second)
		cluster.scheduler.RunFor(1730 * time.Millisecond)
		cluster.cutPower(0, 1, 2, 3)
		for index := range cluster.nodes {
			cluster.start(index)
		}
	}
	cluster.settleTransfer(0, 5*time.Second)
	if account, _ := cluster.nodes[0].replica.State.GetAccount(1); account.Balance != chaintest.OpeningBalance+6 {
		t.Errorf("balance is %d after 6 transfers of 1", account.Balance)
	}
}

func TestNothingCommitsWithoutQuorum(t *testing.T) {
	cluster := newTestCluster(t, 4)
	cluster.settleTransfer(0, 5*time.Second)
	cluster.cutPower(2, 3)
	blockCount := len(cluster.blocks)
	cluster.scheduler.RunFor(time.Minute)
	if len(cluster.blocks) != blockCount {
		t.Fatalf("%d blocks were committed by half of the power", len(cluster.blocks)-blockCount)
	}
	cluster.start(2)
	cluster.settleTransfer(0, 5*time.Second)
}

func TestWipedValidatorCatchesUpBeforeItVotes(t *testing.T) {
	cluster := newTestCluster(t, 4)
	cluster.scheduler.RunFor(20 * time.Second)
	cluster.cutPower(3)
	wipeHeight := types.Height(len(cluster.blocks))
	cluster.nodes[3].disk = crashfs.New()
	cluster.start(3)
	cluster.waitUntil(10*time.Second, "wiped validator does not vote", func() bool { return cluster.nodes[3].replica.GetStatus().IsVoting })
	if height := cluster.nodes[3].replica.GetStatus().Position.Height; height < wipeHeight+3 {
		t.Errorf("validator wiped at height %d votes at height %d", wipeHeight+1, height)
	}
	cluster.cutPower(0)
	cluster.settleTransfer(3, 5*time.Second)
}
