package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// startBesideFaultyQuorum commits 4 heights with one honest validator of four. The adversary is then silent.
func startBesideFaultyQuorum(t *testing.T, epochLength types.EpochLength) *script {
	t.Helper()
	config := clusterConfig{powers: []types.Power{1, 1, 1, 1}, byzantine: []int{1, 2, 3}, parameters: types.NewDefaultParameters(), stateSyncLag: 3}
	config.parameters.BondPerPower, config.parameters.EpochLength = 0, epochLength
	s := &script{cluster: newCluster(simnet.NewScheduler(0), config, nil), t: t}
	s.honest, s.adversary.strategy = s.getHonestNodes(), cooperativeStrategy
	s.startAll()
	s.enterHeight(5)
	s.adversary.strategy = strategy{}
	s.runFor(3 * time.Second)
	return s
}

// serveExtension lets a faulty quorum extend the only honest validator's chain by 10 heights, serve the snapshot and
// the backfill, and request every confirm. It returns whether that validator confirmed the fifth new height, whose
// context has alteration with a time of 1. The checkers fail if its statements contradict each other.
func serveExtension(t *testing.T, alteration alterationKind) (isConfirmed bool) {
	t.Helper()
	s := startBesideFaultyQuorum(t, 1000)
	victim := s.honest[0]
	tip := victim.getTip()
	plan := &forgeryPlan{
		lastRealHeight: tip, snapshotHeight: tip + 9, lastHeight: tip + 10, servesOnlyBackfill: true,
		alteration: alteration, alteredTimes: map[types.Height]types.Time{tip + 5: 1},
	}
	s.adversary.serveHistory(s.adversary.forgeHistory(victim.view, plan))
	s.awaitCommit(time.Minute, plan.snapshotHeight, victim)
	// The adversary leaves random requests unanswered, so the backfill can take most of this time.
	for range 30 {
		s.runFor(2 * time.Second)
		for height := tip; height <= plan.snapshotHeight; height++ {
			s.deliver(&consensus.ConfirmRequest{Height: height}, victim)
		}
	}
	s.requireNoViolation()
	s.requireCondition(victim.replica.Store.GetRanges().Contains(tip+6), "height %d was not backfilled", tip+6)
	if alteration != noAlteration {
		s.requireCondition(len(victim.replica.Store.GetMissingHeights()) > 0, "a block whose time does not rise was backfilled")
	}
	return slices.ContainsFunc(victim.signatures.statements, func(statement types.Statement) bool { return statement.Height == tip+5 })
}

// A faulty quorum extends a lagging node's chain with a block whose parent time is 1.
func TestBackfilledBlockIsNotConfirmedAgainstEarlierVotes(t *testing.T) {
	for _, alteration := range []alterationKind{parentTimeAlteration, blockTimeAlteration} {
		if serveExtension(t, alteration) {
			t.Errorf("the backdated height was confirmed after alteration %d", alteration)
		}
	}
}

func TestBackfilledBlockOfAConsistentExtensionIsConfirmed(t *testing.T) {
	if !serveExtension(t, noAlteration) {
		t.Error("the backfilled height was not confirmed")
	}
}

// The snapshot's evidence registry holds the next epoch's validators in another order than its view does. The
// bitmap of a certificate that consensus verifies then means other keys in the registry's set.
func TestSnapshotWithTwoOrdersOfOneSetNamesNoHonestValidator(t *testing.T) {
	s := startBesideFaultyQuorum(t, 8)
	victim := s.honest[0]
	s.adversary.serveHistory(s.adversary.forgeHistory(victim.view, &forgeryPlan{
		lastRealHeight: victim.getTip(), snapshotHeight: 8, lastHeight: 9, servesOnlyBackfill: true, servesConfirms: true,
		alteration: validatorOrderAlteration, alteredTimes: map[types.Height]types.Time{7: 0, 8: 0},
	}))
	s.runFor(5 * time.Second)
	for round := range types.Round(2) {
		header := types.Header{Context: victim.view.Context}
		header.Context.StateRoot[0] += byte(round)
		polka := s.chain.SignStatement(header.GetStatement(types.Prevote, round), victim.view.Validators, s.faultyKeys.getKeys()...)
		s.deliver(&consensus.CertificateMessage{Certificate: polka}, victim)
		s.runFor(time.Second)
	}
	s.checkHeldEvidence()
	for _, offense := range victim.replica.Evidence.ListPending() {
		s.checkAccusation(victim, offense)
	}
	s.requireNoViolation()
}
