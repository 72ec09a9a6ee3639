package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// serveForgedBranch starts a peer whose branch leaves the chain at the first cutoff. Validators 1 to 3
// certify a set of new keys there, whose positions 0 to 2 certify a block at forgedHeight.
// If ancestors, in descending order, are given, that block follows the first one and the peer serves them.
func (c *testCluster) serveForgedBranch(peerIndex int, forgedHeight types.Height, ancestors ...*store.Committed) transport.PeerID {
	genesis := c.fixture.Genesis
	var validators []types.Validator
	for index := range genesis.Validators.GetCount() {
		validators = append(validators, chaintest.NewValidator(fmt.Sprint("forged", index), 1, modelscheme.Key(10+index), 1))
	}
	forgedSet := chaintest.Must(types.NewValidatorSet(validators))
	certify := func(header *types.Header, validators *types.ValidatorSet, keys ...modelscheme.Key) types.Certificate {
		view := &schedule.View{ChainID: c.fixture.ChainID, Validators: validators}
		return chaintest.SignStatement(view, header.GetStatement(types.Precommit, 0), keys...).GetCertificate()
	}

	cutoff := types.Header{Context: types.Context{
		Height: genesis.Parameters.EpochLength.GetCutoffHeight(0), ValidatorsHash: genesis.Validators.GetHash(), NextValidatorsHash: forgedSet.GetHash(),
	}}
	lightClient := chaintest.Must(verify.NewLightClient(genesis, modelscheme.Scheme{}))
	if err := lightClient.AddEpochProof(&types.EpochProof{Header: cutoff, Commit: certify(&cutoff, genesis.Validators, 1, 2, 3), NextValidators: forgedSet}); err != nil {
		c.t.Fatal(err)
	}

	context := types.Context{Height: forgedHeight, ValidatorsHash: forgedSet.GetHash()}
	if len(ancestors) > 0 {
		context = ancestors[0].NextContext
	}
	block := types.NewBlock(context, context.ParentTime+1, 0, nil, nil, nil)
	commit := store.Commit{
		Header: block.Header, Certificate: certify(&block.Header, forgedSet, 10, 11, 12),
		NextContext: types.Context{Height: forgedHeight + 1, ParentHash: block.Header.GetHash()},
	}
	blockStore := chaintest.Must(store.Open(crashfs.New(), "data", store.Options{LogID: 1}))
	if err := blockStore.ResetTip(commit); err != nil {
		c.t.Fatal(err)
	}
	for _, committed := range append([]*store.Committed{{Commit: commit, Block: block}}, ancestors...) {
		if err := blockStore.Backfill(committed); err != nil {
			c.t.Fatal(err)
		}
	}

	process, id := c.scheduler.NewProcess(), validators[peerIndex].NodeKey
	endpoint := c.network.Attach(process, id)
	view := &schedule.View{ChainID: c.fixture.ChainID, Context: commit.NextContext, Parameters: genesis.Parameters, Validators: forgedSet}
	endpoint.Handlers[transport.Sync] = blocksync.New(blocksync.Config{
		Loop: process.NewLoop(), Network: endpoint, Store: blockStore, Genesis: genesis, Scheme: modelscheme.Scheme{}, LightClient: lightClient,
		Self: id, GetView: func() *schedule.View { return view }, IsRecovered: func() bool { return false },
	}).HandleMessage
	return id
}

func TestCertificateOfAForgedValidatorSetNamesNoHonestValidator(t *testing.T) {
	slowtest.SkipIfShort(t)
	const forgedHeight = 8
	cluster := newTestCluster(t, 4)
	honest := cluster.nodes[0].replica
	honest.Syncer.ReportPeerTip(cluster.serveForgedBranch(0, forgedHeight), forgedHeight)
	cluster.waitUntil(2*time.Second, "the forged branch is not followed", func() bool { return honest.Syncer.GetTarget() == forgedHeight })

	named := map[int]bool{}
	waitForHeight := func(height types.Height) {
		cluster.waitUntil(30*time.Second, "the validator does not stay on its own branch", func() bool {
			for _, offense := range honest.Evidence.ListPending() {
				if index, isFound := cluster.fixture.Genesis.Validators.FindPublicKey(offense.Validator); isFound {
					named[index] = true
				}
			}
			return honest.GetStatus().Position.Height >= height
		})
	}
	waitForHeight(forgedHeight)
	// The first peer is in backoff, because it lacked the earlier blocks.
	honest.Syncer.ReportPeerTip(cluster.serveForgedBranch(1, forgedHeight), forgedHeight)
	waitForHeight(forgedHeight + 3)
	if named[0] {
		t.Error("evidence names the honest validator, whose bit position has another key in the forged set")
	}
	if !named[1] || len(honest.Evidence.ListForkProofs()) == 0 {
		t.Errorf("validators %v are named and %d fork proofs are stored, expected the signers of both cutoff headers and a proof",
			named, len(honest.Evidence.ListForkProofs()))
	}

	// The validator has set the forged epoch proof aside, so it catches up on its own branch.
	cluster.cutPower(0)
	if _, err := vfs.ReadFile(cluster.nodes[0].disk, "data/epochs/0000000000000004.proof.foreign"); err != nil {
		t.Error(err)
	}
	cluster.scheduler.RunFor(10 * time.Second)
	cluster.start(0)
	honest = cluster.nodes[0].replica
	waitForHeight(types.Height(len(cluster.blocks)) + 2)
	if _, err := honest.LightClient.GetContextValidators(&honest.State.GetView().Context); err != nil {
		t.Error(err)
	}
}

func TestLaggingNodeCatchesUpPastAForgedCutoffHeader(t *testing.T) {
	t.Run("holding a forged block", func(t *testing.T) { checkCatchUpPastForgedCutoff(t, false) })
	t.Run("with no tip that verifies", func(t *testing.T) { checkCatchUpPastForgedCutoff(t, true) })
}

// checkCatchUpPastForgedCutoff leads validator 0 to a forged set while it is cut off at height 1. If
// isRestarted is set, it then keeps only the stored epoch proof, and the forger is silent.
func checkCatchUpPastForgedCutoff(t *testing.T, isRestarted bool) {
	const forgedHeight, tip = 7, 20
	cluster := newTestCluster(t, 4)
	lagging := cluster.nodes[0].replica
	findValidator := func(endpoint *simnet.Endpoint) (int, bool) {
		return cluster.fixture.Genesis.Validators.FindNodeKey(endpoint.ID)
	}
	cluster.network.Intercept = func(message *simnet.Message) bool {
		sender, isFromValidator := findValidator(message.From)
		recipient, isToValidator := findValidator(message.To)
		return !isFromValidator || !isToValidator || (sender != 0 && recipient != 0)
	}
	cluster.waitUntil(time.Minute, "the others do not commit", func() bool { return len(cluster.blocks) >= tip })

	// Without block 1 the node applies nothing, so it holds the forged block, verified, when it replaces the forged set.
	var ancestors []*store.Committed
	for height := types.Height(forgedHeight - 1); height > 1; height-- {
		ancestors = append(ancestors, chaintest.Must(cluster.nodes[1].replica.Store.ReadCommitted(height)))
	}
	lagging.Syncer.ReportPeerTip(cluster.serveForgedBranch(0, forgedHeight, ancestors...), forgedHeight)
	cluster.scheduler.RunFor(20 * time.Second)
	if target := lagging.Syncer.GetTarget(); target != forgedHeight {
		t.Fatalf("target is %d, expected the forged height %d", target, forgedHeight)
	}

	if cluster.network.Intercept = nil; isRestarted {
		cluster.network.Intercept = func(message *simnet.Message) bool {
			_, isFromValidator := findValidator(message.From)
			return isFromValidator
		}
		cluster.cutPower(0)
		cluster.start(0)
		lagging = cluster.nodes[0].replica
	}
	cluster.waitUntil(20*time.Second, "the node does not catch up", func() bool { return int(lagging.GetStatus().Position.Height) > len(cluster.blocks) })
	if len(lagging.Evidence.ListForkProofs()) == 0 {
		t.Error("the two cutoff headers are not reported as a fork")
	}
}
