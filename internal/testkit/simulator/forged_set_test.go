package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
