package scenario

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

var mixedAttacksScenario = newAttackScenario(
	"mixed-attacks", "All faulty firms exhaust resources, and each also withholds, censors, captures or forges votes",
	attack{newAttacker: newMixedAttacker})

// mixedAttacker runs several attackers in one validator. A message is sent only if all of them let it pass.
type mixedAttacker []attacker

// newMixedAttacker gives the strategies to the faulty firms in turn.
func newMixedAttacker(p *process) attacker {
	strategies := []definition{withholdingScenario, transferCensorshipScenario, invalidVotesScenario, proposerCaptureScenario}
	own := strategies[p.getFaultyFirmIndex()%len(strategies)]
	return mixedAttacker{own.attack.newAttacker(p), resourceExhaustionScenario.attack.newAttacker(p)}
}

func (m mixedAttacker) observeReceived(peer transport.PeerID, channel transport.Channel, payload []byte) {
	for _, member := range m {
		member.observeReceived(peer, channel, payload)
	}
}

func (m mixedAttacker) filterSent(peer transport.PeerID, channel transport.Channel, payload []byte) bool {
	return !slices.ContainsFunc(m, func(member attacker) bool { return !member.filterSent(peer, channel, payload) })
}

func (m mixedAttacker) runAttack(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range m {
		group.Go(func() error { return member.runAttack(ctx) })
	}
	return group.Wait()
}
