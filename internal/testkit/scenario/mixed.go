package scenario

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

var mixedAttacksScenario = newAttackScenario(
	"mixed-attacks", "Faulty validators censor or withhold, and all of them exhaust resources meanwhile",
	attack{newAttacker: func(p *process) attacker {
		if slices.Index(p.plan.Load().Faulty, p.self)%2 == 0 {
			return attackerList{newCapturer(p, true), &exhauster{process: p}}
		}
		return attackerList{&withholder{process: p}, &exhauster{process: p}}
	}})

// attackerList runs several attackers around one node.
type attackerList []attacker

func (l attackerList) observeReceived(peer transport.PeerID, channel transport.Channel, payload []byte) {
	for _, member := range l {
		member.observeReceived(peer, channel, payload)
	}
}

// filterSent hides a dropped message from the later attackers. Replaying a replaced proposal would be an offense.
func (l attackerList) filterSent(peer transport.PeerID, channel transport.Channel, payload []byte) bool {
	return !slices.ContainsFunc(l, func(member attacker) bool { return !member.filterSent(peer, channel, payload) })
}

func (l attackerList) runAttack(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range l {
		group.Go(func() error { return member.runAttack(ctx) })
	}
	return group.Wait()
}
