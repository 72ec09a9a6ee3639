package evidencenet_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// newFalseAccusation returns a double vote of signer whose bitmaps name victim instead.
func (c *testCluster) newFalseAccusation(height types.Height, signer, victim int) types.Evidence {
	forged := c.newDoubleVote(height, signer)
	forged.First.Signers = types.NewBitmap(len(c.nodes), victim)
	forged.Second.Signers = forged.First.Signers
	return forged
}

func TestStatementsThatACallerFalselyReportsAsVerifiedNameNobody(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	forged := cluster.newFalseAccusation(2, 3, 1)
	for node := range cluster.nodes {
		cluster.observeVerified(node, 3, forged.First.SignedStatement)
		cluster.observeVerified(node, 3, forged.Second.SignedStatement)
	}
	cluster.expectCommit()
	if count := cluster.sumMetric("admitted_total"); count > 0 {
		t.Errorf("the pools took %v pieces of evidence, expected none", count)
	}
	node := cluster.nodes[0]
	if err := node.Evidence.VerifyEvidence(node.State.GetView(), []types.Evidence{forged}); err == nil {
		t.Error("a block with the pair passes the check")
	}
}

// serveBlock replaces the node with index by a peer whose only block and tip is committed.
func (c *testCluster) serveBlock(index int, committed *store.Committed) {
	blockStore := modelchain.Must(store.Open(crashfs.New(), "data", store.Options{LogID: 1}))
	if err := blockStore.ResetTip(committed.Commit); err != nil {
		c.t.Fatal(err)
	}
	if err := blockStore.Backfill(committed); err != nil {
		c.t.Fatal(err)
	}
	replaced, process := c.nodes[index], c.scheduler.NewProcess()
	replaced.process.Stop()
	endpoint, view := c.network.Attach(process, getPeer(index)), replaced.State.GetView()
	endpoint.Handlers[transport.Sync] = blocksync.New(blocksync.Config{
		Loop: process.NewLoop(), Network: endpoint, Store: blockStore, Genesis: c.chain.Genesis, Scheme: modelscheme.Scheme{}, LightClient: replaced.LightClient,
		Self: endpoint.ID, GetView: func() *schedule.View { return view }, IsRecovered: func() bool { return false },
	}).HandleMessage
}

// newCertifiedBlock returns the empty block with context, which the faulty validators certify under validators.
func (c *testCluster) newCertifiedBlock(context types.Context, validators *types.ValidatorSet) *store.Committed {
	var keys []modelscheme.Key
	for _, index := range c.faulty {
		keys = append(keys, modelscheme.Key(index))
	}
	block := types.NewBlock(context, context.ParentTime+1, 0, nil, nil, nil)
	return &store.Committed{Block: block, Commit: store.Commit{
		Header: block.Header, NextContext: types.Context{Height: context.Height + 1, ParentHash: block.Header.GetHash()},
		Certificate: c.chain.SignStatement(block.Header.GetStatement(types.Precommit, 0), validators, keys...).GetCertificate(),
	}}
}

func TestCatchUpBlockThatNamesAnEarlierSetAccusesOnlyItsSigners(t *testing.T) {
	const removed, honest, server = 0, 1, 4
	parameters := defaults
	parameters.EpochLength = 10
	cluster := newTestCluster(t, 5, parameters, removed, 2, 3, server)
	// The conviction lowers every other index by 1.
	cluster.sendEvidence(honest, 2, cluster.newDoubleVote(2, removed))
	cluster.runToHeight(22)
	for _, index := range []int{removed, 2, 3} {
		cluster.nodes[index].process.Stop()
	}
	cluster.scheduler.RunFor(time.Second)
	node := cluster.nodes[honest]
	view := node.State.GetView()
	context := view.Context
	context.ValidatorsHash, context.ParentTime = cluster.chain.Genesis.Validators.GetHash(), 1
	cluster.serveBlock(server, cluster.newCertifiedBlock(context, view.Validators))
	cluster.scheduler.RunFor(10 * time.Second)
	named := map[int]bool{}
	for _, offense := range node.Evidence.ListPending() {
		if index, isFound := cluster.chain.Genesis.Validators.FindPublicKey(offense.Validator); isFound {
			named[index] = true
		}
	}
	if invalidCount := cluster.getMetric(honest, "invalid_statements_total"); named[honest] || len(named) != 3 || invalidCount > 0 {
		t.Errorf("validators %v are named and %v statements were invalid, expected the three signers and none", named, invalidCount)
	}
}

func TestCertifiedBlockWithAnInvalidEntryIsSyncedAndReplayedWithAnAlarm(t *testing.T) {
	const lagging, victim = 1, 2
	cluster := newTestCluster(t, 7, defaults, victim)
	cluster.nodes[lagging].process.Stop()
	cluster.uncheckedEvidence = new(cluster.newFalseAccusation(2, 3, victim))
	cluster.runToHeight(cluster.getTip() + 5)
	cluster.uncheckedEvidence = nil
	for _, start := range []string{"catch-up", "restart"} {
		cluster.restartAfterKill(lagging)
		cluster.runToHeight(cluster.getTip() + 10)
		node := cluster.nodes[lagging]
		if commit, err := node.Store.ReadCommit(cluster.getTip() - 2); err != nil || commit.NextContext != cluster.readCommit(commit.GetHeight()).NextContext {
			t.Fatalf("after the %s the node is not on the chain: %v; %v", start, err, node.GetStatus().HaltCause)
		}
		if len(cluster.commitHeights) > 0 || node.State.GetView().Excluded.Contains(victim) {
			t.Fatalf("after the %s the identities %v are committed or the victim is convicted, expected neither", start, cluster.commitHeights)
		}
		cases := modelchain.Must(node.Evidence.ListCasesNow(0)).Cases
		namesCulprit := func(listed evidencenet.Case) bool {
			return listed.State != evidencenet.Invalid || len(listed.Verdict.Culprits) > 0
		}
		if len(cases) < 2 || slices.ContainsFunc(cases, namesCulprit) || cluster.getMetric(lagging, "invalid_entries") != 1 {
			t.Fatalf("after the %s the node lists %+v, expected an alarm, and an invalid case without culprits for each repeat of the entry", start, cases)
		}
	}
}

func TestExpiredOffenseThatOnlyAnInvalidEntryClaimsIsNotCommitted(t *testing.T) {
	const offender = 2
	parameters := defaults
	parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 10, 10_000
	cluster := newTestCluster(t, 4, parameters, offender)
	doubleVote := cluster.newDoubleVote(2, offender)
	cluster.uncheckedEvidence = new(cluster.newFalseAccusation(2, 3, offender))
	cluster.runToHeight(cluster.getTip() + 5)
	cluster.uncheckedEvidence = nil
	cluster.runToHeight(300)
	for range 2 {
		if len(modelchain.Must(cluster.nodes[0].Evidence.ListCasesNow(0)).Cases) == 0 {
			t.Fatal("no block has the invalid entry")
		}
		expectCase(t, cluster.submitProofs(0, modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(&doubleVote))), types.Equivocation, 2, evidencenet.Expired)
		cluster.restartAfterKill(0)
	}
}

func TestEvidenceWithAContextThatNoBlockCanEncodeIsCommittedWithoutIt(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	context, pair := cluster.readCommit(2).Header.Context, cluster.newDoubleVote(2, 3)
	context.ParentTime = types.MaxExactInteger + 1
	for _, statement := range []*types.EvidenceStatement{&pair.First, &pair.Second} {
		statement.ContextHash = context.GetHash()
		statement.SignedStatement = cluster.sign(statement.Statement, 3)
	}
	pair.Contexts = &[2]types.Context{context, context}
	for node := range cluster.nodes {
		found := cluster.submitProofs(node, modelchain.Must(cluster.nodes[0].LightClient.NewEvidenceFile(&pair)))
		if expectCase(t, found, types.Equivocation, 2, evidencenet.Pending); found.Verdict.Result != verify.CulpritsNamed {
			t.Fatalf("verdict is %+v", found.Verdict)
		}
	}
	cluster.restartAfterPowerLoss(1)
	cluster.expectCommit(newOffense(3, 2, types.Equivocation))
	cluster.expectNoLostRound(8)
}

func TestConfirmsOfTheLastHeightAreCommittedAndMuteNobody(t *testing.T) {
	cluster := newTestCluster(t, 4, defaults, 3)
	confirm := types.Statement{Type: types.Confirm, Height: types.MaxExactInteger, ParentTime: types.MaxExactInteger}
	modelchain.Must(cluster.submit(0, evidencenet.Submission{Votes: []types.SignedStatement{cluster.sign(confirm, 3), cluster.sign(withValue(confirm, 1), 3)}}))
	cluster.expectCommit(newOffense(3, types.MaxExactInteger+1, types.Lunatic))
	if count := cluster.sumMetric("muted_peers_total"); count > 0 {
		t.Errorf("honest nodes muted a peer %v times", count)
	}
}
