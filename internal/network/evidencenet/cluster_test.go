package evidencenet_test

import (
	"io"
	"log/slog"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/blocksync"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/assembly"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

type testNode struct {
	*replica.Replica
	disk     *crashfs.FS
	process  *simnet.Process
	endpoint *simnet.Endpoint
	metrics  *prometheus.Registry
	// logger may be nil.
	logger *slog.Logger
	// snapshotHeight is that of the snapshot which state sync installed, or 0.
	snapshotHeight      types.Height
	hasExecutedEvidence bool
}

// testCluster runs production replicas of equal power on a simulated network. The faulty validators
// follow the protocol, except for what a test signs in their name.
type testCluster struct {
	t         *testing.T
	chain     *modelchain.Chain
	scheduler *simnet.Scheduler
	network   *simnet.Network
	nodes     []*testNode
	faulty    []int
	// isCensor says whether a validator omits evidence from the block of view.
	isCensor func(index int, view *schedule.View) bool
	// uncheckedEvidence, unless it is nil, is proposed while it is admissible, and passes the check of every block.
	uncheckedEvidence *types.Evidence
	// commitHeights holds the height that committed each identity.
	commitHeights map[types.Offense]types.Height
	startCount    int
}

func newTestCluster(t *testing.T, validatorCount int, parameters types.Parameters, faulty ...int) *testCluster {
	return newTestClusterWithPowers(t, slices.Repeat([]types.Power{1}, validatorCount), validatorCount, parameters, faulty...)
}

// newTestClusterWithPowers runs the first runningCount validators. The others have links, and send nothing.
func newTestClusterWithPowers(t *testing.T, powers []types.Power, runningCount int, parameters types.Parameters, faulty ...int) *testCluster {
	scheduler := simnet.NewScheduler(1)
	c := &testCluster{
		t: t, chain: modelchain.New(powers, min(len(powers), max(runningCount, 40)), parameters), faulty: faulty,
		scheduler: scheduler, network: scheduler.NewNetwork(), commitHeights: map[types.Offense]types.Height{},
	}
	for index := runningCount; index < len(powers); index++ {
		silent := c.network.Attach(scheduler.NewProcess(), getPeer(index))
		for channel := range transport.Evidence + 1 {
			silent.Handlers[channel] = func(transport.PeerID, []byte) {}
		}
	}
	for index := range runningCount {
		c.nodes = append(c.nodes, &testNode{disk: crashfs.New()})
		if err := replica.CreateSignerRecord(c.nodes[index].disk, "data", store.Options{LogID: 1}); err != nil {
			t.Fatal(err)
		}
		c.start(index)
	}
	c.runToHeight(5)
	return c
}

type censor struct {
	assembly.EvidenceSource
	cluster *testCluster
	index   int
}

func (c censor) SelectEvidence(view *schedule.View) []types.Evidence {
	if c.cluster.isCensor != nil && c.cluster.isCensor(c.index, view) {
		return nil
	}
	if entry := c.cluster.uncheckedEvidence; entry != nil && len(c.cluster.commitHeights) == 0 {
		return []types.Evidence{*entry}
	}
	return c.EvidenceSource.SelectEvidence(view)
}

func (c censor) VerifyEvidence(view *schedule.View, list []types.Evidence) error {
	if c.cluster.uncheckedEvidence != nil {
		return nil
	}
	return c.EvidenceSource.VerifyEvidence(view, list)
}

func (c *testCluster) start(index int) {
	node := c.nodes[index]
	node.process, node.metrics = c.scheduler.NewProcess(), prometheus.NewRegistry()
	node.endpoint = c.network.Attach(node.process, getPeer(index))
	c.startCount++
	var validatorKey types.SigningKey
	if index < c.chain.Genesis.Validators.GetCount() {
		validatorKey = modelscheme.Key(index)
	}
	opened, err := replica.Open(replica.Config{
		Genesis: c.chain.Genesis, Scheme: modelscheme.Scheme{}, NodeKey: modelchain.GetNodeKey(index), ValidatorKey: validatorKey,
		Logger: node.logger, ListConnectedPeers: func() []transport.PeerID { return c.listConnectedPeers(index) },
		OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(c.chain.OpenAccountsFile()), nil },
		FS:               node.disk, DataDirectory: "data", Network: node.endpoint, NewLoop: node.process.NewLoop, Metrics: node.metrics,
		Seed: crypto.Seed{byte(c.startCount)}, Store: store.Options{LogID: 1},
		// With the default, simulated replay of empty blocks would overtake the snapshots on offer.
		Sync: blocksync.Config{OfferCollectionTime: 20 * time.Millisecond},
		Hooks: replica.Hooks{OnSnapshot: func(height types.Height) { node.snapshotHeight = height }, OnCommit: func(result *chain.Result, _ types.Certificate) {
			node.hasExecutedEvidence = node.hasExecutedEvidence || len(result.Offenses) > 0
			c.checkOffenses(result)
		}},
		WrapEvidence: func(source assembly.EvidenceSource) assembly.EvidenceSource { return censor{source, c, index} },
	})
	if err != nil {
		c.t.Fatal(err)
	}
	node.Replica = opened
	for channel := range transport.Evidence + 1 {
		node.endpoint.Handlers[channel] = func(peer transport.PeerID, payload []byte) { opened.HandleMessage(peer, channel, payload) }
	}
}

// listConnectedPeers links every running validator with all nodes, and a follower only with the validators.
func (c *testCluster) listConnectedPeers(index int) (peers []transport.PeerID) {
	for other := range c.nodes {
		if other != index && min(index, other) < c.chain.Genesis.Validators.GetCount() {
			peers = append(peers, getPeer(other))
		}
	}
	return peers
}

// startFollower returns the index of a new node without a validator key. Every validator must be running.
func (c *testCluster) startFollower() int {
	c.nodes = append(c.nodes, &testNode{disk: crashfs.New()})
	c.start(len(c.nodes) - 1)
	return len(c.nodes) - 1
}

func (c *testCluster) restartAfterPowerLoss(index int) {
	c.nodes[index].process.Stop()
	c.nodes[index].disk = c.nodes[index].disk.CrashLosingUnsynced()
	c.start(index)
}

func getPeer(index int) transport.PeerID { return modelchain.GetNodeKey(index).GetPublicKey() }

// checkOffenses fails for an offense of an honest validator, and for one that two blocks commit.
func (c *testCluster) checkOffenses(result *chain.Result) {
	height := result.Block.GetHeight()
	for _, offense := range result.Offenses {
		if index, _ := c.chain.Genesis.Validators.FindPublicKey(offense.Validator); !evidence.IsForkReport(offense) && !slices.Contains(c.faulty, index) {
			c.t.Errorf("block %d names honest validator %d", height, index)
		}
		if earlier, isCommitted := c.commitHeights[offense]; isCommitted && earlier != height {
			c.t.Errorf("blocks %d and %d commit %s at height %d", earlier, height, offense.Class, offense.Height)
		}
		c.commitHeights[offense] = height
	}
}

func (c *testCluster) getTip() types.Height { return c.nodes[0].State.GetView().GetHeight() - 1 }

func (c *testCluster) runToHeight(height types.Height) {
	c.t.Helper()
	if !c.scheduler.RunUntil(time.Minute+time.Duration(height)*time.Second, func() bool { return c.getTip() >= height }) {
		c.t.Fatalf("the chain is at height %d, expected %d", c.getTip(), height)
	}
}

// expectCommit runs 20 heights, and fails unless they commit offenses.
func (c *testCluster) expectCommit(offenses ...types.Offense) {
	c.t.Helper()
	deadline := c.getTip() + 20
	c.runToHeight(deadline)
	for _, offense := range offenses {
		if c.commitHeights[offense] == 0 {
			c.t.Fatalf("%s at height %d is not committed by height %d; committed: %d identities", offense.Class, offense.Height, deadline, len(c.commitHeights))
		}
	}
}

func newOffense(validator int, height types.Height, class types.EvidenceClass) types.Offense {
	return types.Offense{Validator: modelscheme.Key(validator).GetPublicKey(), Height: height, Class: class}
}

func (c *testCluster) readCommit(height types.Height) *store.Commit {
	return modelchain.Must(c.nodes[0].Store.ReadCommit(height))
}

// getStatement returns the statement of the committed block of height.
func (c *testCluster) getStatement(statementType types.StatementType, height types.Height, round types.Round) types.Statement {
	commit := c.readCommit(height)
	if statementType == types.Confirm {
		return commit.Header.Context.GetConfirmStatement(&commit.NextContext)
	}
	return commit.Header.GetStatement(statementType, round)
}

func withValue(statement types.Statement, value byte) types.Statement {
	statement.ValueHash = types.Hash{value}
	return statement
}

func (c *testCluster) sign(statement types.Statement, signers ...int) types.SignedStatement {
	var keys []modelscheme.Key
	for _, signer := range signers {
		keys = append(keys, modelscheme.Key(signer))
	}
	return c.chain.SignStatement(statement, c.chain.Genesis.Validators, keys...)
}

// newDoubleVote returns two prevotes of signers for height, in a round that no real vote has.
func (c *testCluster) newDoubleVote(height types.Height, signers ...int) types.Evidence {
	statement, hash := c.getStatement(types.Prevote, height, 9), c.chain.Genesis.Validators.GetHash()
	return types.Evidence{
		First:  types.EvidenceStatement{SignedStatement: c.sign(withValue(statement, 1), signers...), ValidatorsHash: hash},
		Second: types.EvidenceStatement{SignedStatement: c.sign(withValue(statement, 2), signers...), ValidatorsHash: hash},
	}
}

func (c *testCluster) observe(node, source int, votes ...types.SignedStatement) {
	for _, vote := range votes {
		c.nodes[node].Evidence.Observe(getPeer(source), vote, types.Hash{})
	}
}

// observeVerified shows vote as if consensus had verified it.
func (c *testCluster) observeVerified(node, source int, vote types.SignedStatement) {
	c.nodes[node].Evidence.Observe(getPeer(source), vote, c.chain.Genesis.Validators.GetHash())
}

func (c *testCluster) sendMessage(node, source int, message *evidencenet.Message) {
	c.nodes[node].Evidence.HandleMessage(getPeer(source), message.Encode())
}

func (c *testCluster) submit(node int, submission evidencenet.Submission) (result evidencenet.SubmitResult, err error) {
	c.t.Helper()
	getResult, err := c.nodes[node].Evidence.StartSubmission(submission)
	if err == nil && !c.scheduler.RunUntil(10*time.Second, func() (isDone bool) {
		result, isDone, err = getResult()
		return isDone
	}) {
		c.t.Fatal("the submission has no answer after 10 s")
	}
	return result, err
}

// submitProofs returns the first case, after checking its file offline.
func (c *testCluster) submitProofs(node int, files ...interface{ Encode() []byte }) evidencenet.Case {
	c.t.Helper()
	var submission evidencenet.Submission
	for _, file := range files {
		submission.ProofFiles = append(submission.ProofFiles, file.Encode())
	}
	result, err := c.submit(node, submission)
	if err != nil || len(result.Cases) == 0 {
		c.t.Fatalf("got %d cases and error %v", len(result.Cases), err)
	}
	found := result.Cases[0]
	offline := verify.CheckProofs(c.nodes[node].LightClient.GetAnchor(), found.File.Encode())
	offline.Basis = nil // Only an offline verdict states its trust anchor.
	if !reflect.DeepEqual(offline, found.Verdict) {
		c.t.Errorf("the file has verdict %+v, the node says %+v", offline, found.Verdict)
	}
	return found
}

// forgeCommit returns the commit proof of height after alter, signed by the faulty validators in round.
func (c *testCluster) forgeCommit(height types.Height, round types.Round, alter func(*types.Header)) *verify.ProofFile {
	header := c.readCommit(height).Header
	alter(&header)
	commit := c.sign(header.GetStatement(types.Precommit, round), c.faulty...).GetCertificate()
	return c.nodes[0].LightClient.NewCommitFile(&verify.CommitProof{Header: header, Commit: commit})
}

// getMetric returns the value of an evidence counter or gauge.
func (c *testCluster) getMetric(node int, name string) (value float64) {
	for _, family := range modelchain.Must(c.nodes[node].metrics.Gather()) {
		if family.GetName() == "zuvaro_evidence_"+name {
			return family.Metric[0].GetCounter().GetValue() + family.Metric[0].GetGauge().GetValue()
		}
	}
	c.t.Fatalf("no metric %s", name)
	return 0
}

func (c *testCluster) sumMetric(name string) (sum float64) {
	for node := range c.nodes {
		sum += c.getMetric(node, name)
	}
	return sum
}

// expectNoLostRound fails if a height after firstHeight was committed in a round above 0.
func (c *testCluster) expectNoLostRound(firstHeight types.Height) {
	c.t.Helper()
	for height := firstHeight + 1; height <= c.getTip(); height++ {
		if round := c.readCommit(height).Certificate.Round; round > 0 {
			c.t.Fatalf("height %d was committed in round %d", height, round)
		}
	}
}

// isolate makes the network lose everything to and from node, until the returned function is called.
func (c *testCluster) isolate(node int) (heal func()) {
	c.network.Intercept = func(message *simnet.Message) bool {
		return message.From != c.nodes[node].endpoint && message.To != c.nodes[node].endpoint
	}
	return func() { c.network.Intercept = nil }
}

// skipIfShort skips a test that simulates hundreds of heights, or as many runs.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("takes over 5 s with the race detector")
	}
}
