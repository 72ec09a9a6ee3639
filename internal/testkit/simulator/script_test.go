package simulator

import (
	"flag"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var isTraced = flag.Bool("simulator.trace", false, "print every message of the scripted tests")

func getScriptTrace() io.Writer {
	if *isTraced {
		return os.Stdout
	}
	return nil
}

// script drives a cluster step by step. All checkers are active throughout, and every disk is audited.
type script struct {
	*cluster
	t      *testing.T
	honest []*node
	// view and height are those of the height that the script is about.
	view   *schedule.View
	height types.Height
}

// runScript runs steps with four seeds, which also start at different heights and so with different
// proposers and collectors. The cluster has four validators of equal power, unless configure changes that.
func runScript(t *testing.T, configure func(*clusterConfig), steps func(*script)) {
	t.Helper()
	for seed := range uint64(4) {
		if seed == 0 || !testing.Short() {
			runScriptWithSeed(t, seed, configure, steps)
		}
	}
}

// newScript returns a script whose nodes are not started.
func newScript(t *testing.T, seed uint64, configure func(*clusterConfig)) *script {
	config := clusterConfig{powers: []types.Power{1, 1, 1, 1}, parameters: types.NewDefaultParameters(), diskAuditRate: 1}
	config.parameters.BondPerPower = 0
	if configure != nil {
		configure(&config)
	}
	s := &script{cluster: newCluster(simnet.NewScheduler(seed), config, getScriptTrace()), t: t}
	s.honest = s.getHonestNodes()
	s.tracef("SEED %d", seed)
	return s
}

func runScriptWithSeed(t *testing.T, seed uint64, configure func(*clusterConfig), steps func(*script)) {
	t.Helper()
	s := newScript(t, seed, configure)
	s.startAll()
	s.enterHeight(4 + types.Height(seed%4))
	steps(s)
	s.requireNoViolation()
}

func withByzantine(config *clusterConfig) { config.byzantine = []int{3} }

func (s *script) requireNoViolation() {
	s.t.Helper()
	if s.violation != nil {
		s.t.Fatal(s.violation)
	}
}

func (s *script) requireCondition(condition bool, format string, arguments ...any) {
	s.t.Helper()
	if !condition {
		s.fail(format, arguments...)
	}
	s.requireNoViolation()
}

func (s *script) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	s.t.Helper()
	s.cluster.waitUntil(timeout, description, isDone)
	s.requireNoViolation()
}

func (s *script) awaitNodes(timeout time.Duration, description string, nodes []*node, predicate func(*node) bool) {
	s.t.Helper()
	s.waitUntil(timeout, description, func() bool { return areAllNodes(nodes, predicate) })
}

func (s *script) awaitCommit(timeout time.Duration, height types.Height, nodes ...*node) {
	s.t.Helper()
	s.awaitNodes(timeout, "commit", nodes, func(candidate *node) bool { return candidate.isRunning() && candidate.getTip() >= height })
}

func (s *script) awaitRound(round types.Round, nodes ...*node) {
	s.t.Helper()
	s.awaitNodes(2*time.Minute, "round change", nodes, func(candidate *node) bool {
		return candidate.status.Position.Compare(consensus.Position{Height: s.height, Round: round}) >= 0
	})
}

// enterHeight runs until all honest nodes wait for the block of height.
func (s *script) enterHeight(height types.Height) {
	s.t.Helper()
	s.awaitCommit(time.Minute, height-1, s.honest...)
	s.height, s.view = height, s.commits.views[height]
}

// listOtherNodes returns the honest nodes other than excluded.
func (s *script) listOtherNodes(excluded ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(s.honest), func(candidate *node) bool { return slices.Contains(excluded, candidate) })
}

// dropSteps drops every proposal, vote and certificate of the given types from now on.
func (s *script) dropSteps(statementTypes ...types.StatementType) {
	s.filterMessage = func(message *simnet.Message) bool {
		statement, _ := findStatement(message)
		return !slices.Contains(statementTypes, statement.Type)
	}
}

// findVote returns the statement of a step of the script's height that voter has released.
func (s *script) findVote(voter *node, statementType types.StatementType, round types.Round) (types.Statement, bool) {
	if timeout := s.getTimeout(round); statementType == types.Timeout {
		return timeout, s.votes.signers[timeout].contains(voter.identity)
	}
	for _, statement := range voter.signatures.statements {
		if statement.Type == statementType && statement.Height == s.height && statement.Round == round {
			return statement, true
		}
	}
	return types.Statement{}, false
}

func (s *script) getTimeout(round types.Round) types.Statement {
	return types.Statement{Type: types.Timeout, Height: s.height, Round: round}
}

func (s *script) awaitVotes(statementType types.StatementType, round types.Round, voters ...*node) (statement types.Statement) {
	s.t.Helper()
	s.awaitNodes(time.Minute, statementType.String(), voters, func(voter *node) (isFound bool) {
		statement, isFound = s.findVote(voter, statementType, round)
		return isFound
	})
	return statement
}

// deliver passes a message from the last validator, or else from another, around all faults.
func (s *script) deliver(message consensus.Message, recipient *node) {
	sender := s.nodes[len(s.config.powers)-1]
	if sender == recipient {
		sender = s.nodes[0]
	}
	s.network.Deliver(simnet.Message{From: sender.endpoint, To: recipient.endpoint, Channel: transport.Consensus, Payload: message.Encode()}, 0)
}

// showCertificate delivers the aggregate of all released votes and the adversary's.
func (s *script) showCertificate(statement types.Statement, recipients ...*node) {
	s.t.Helper()
	s.requireCondition(s.adversary.canAssemble(statement), "the script needs a quorum for %s", describeStatement(statement))
	for _, recipient := range recipients {
		s.deliver(&consensus.CertificateMessage{Certificate: s.adversary.aggregateVotes(statement)}, recipient)
	}
}

// holdPolka lets round 0 run up to its prevotes, and holds it there. It returns the prevote.
func (s *script) holdPolka() types.Statement {
	s.t.Helper()
	s.dropSteps(types.Prevote, types.Precommit, types.Timeout)
	return s.awaitVotes(types.Prevote, 0, s.honest...)
}

// lockNodes shows polka to nodes only, and returns their precommit.
func (s *script) lockNodes(polka types.Statement, nodes ...*node) types.Statement {
	s.t.Helper()
	s.showCertificate(polka, nodes...)
	return s.awaitVotes(types.Precommit, polka.Round, nodes...)
}

func (s *script) isolateNodes(nodes ...*node) { s.partition(nodes, linkDown, linkDown) }

func (s *script) healNetwork() {
	s.filterMessage = nil
	s.healLinks()
}

// healAndRecover ends the network faults and requires full recovery.
func (s *script) healAndRecover() {
	s.t.Helper()
	s.healNetwork()
	s.checkRecovery()
	s.requireNoViolation()
}

func (s *script) getDecision() types.Statement {
	proof := s.commits.proofs[s.height]
	return proof.Header.GetStatement(types.Precommit, proof.Commit.Round)
}
