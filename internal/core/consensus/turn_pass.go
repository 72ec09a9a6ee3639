package consensus

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A proposer whose own processors keep it behind passes its turn before it reaches the height. The next proposer then starts
// a round trip late, instead of a second after the block was due. See journal/saturation-on-the-cluster.md.

// passDelay is how long after a decision an overloaded validator may still be at its height and keep its turn in the next.
const passDelay = 250 * time.Millisecond

// turnPasser abstains from the filtered rounds that this node would propose too late.
type turnPasser struct {
	*environment
	timer *roundTimer

	// checkAt is when this node next tests whether it still works on decidedHeight, or never.
	decidedHeight types.Height
	checkAt       time.Duration
	// passedHeight is the last height for which everyone was sent the abstentions in advance.
	passedHeight types.Height
}

// isPassingTurn reports whether this node gives up the current round, which it proposes.
func (p *turnPasser) isPassingTurn() bool {
	return p.isFilteredRound() && (p.view.GetHeight() == p.passedHeight || p.isOverloaded())
}

func (p *turnPasser) isOverloaded() bool {
	return !p.isGrouped() && p.config.IsOverloaded != nil && p.config.IsOverloaded()
}

// isBusy excludes a node that is behind only because a faulty proposer has kept a block from it.
func (p *turnPasser) isBusy() bool {
	return p.selfIndex >= 0 && !p.isGrouped() && p.config.IsBusy != nil && p.config.IsBusy()
}

// passAwaitedTurn answers a peer that awaits this node at turn, if this node is at least minLag heights below that. It answers only
// that peer, so a false claim takes no turn away.
func (p *turnPasser) passAwaitedTurn(peer transport.PeerID, turn Position, minLag types.Height) {
	if turn.Height >= p.view.GetHeight()+minLag && turn.Round < schedule.FirstUnfilteredRound && p.isBusy() {
		p.sendToPeer(peer, &AbstentionMessage{Position: turn})
	}
}

// passNextTurns abstains from this node's filtered rounds of the next height, once it has worked for passDelay on a decided block.
func (p *turnPasser) passNextTurns() {
	now, height := p.getNow(), p.view.GetHeight()
	if p.height.commit == nil || (p.decidedHeight == height && now < p.checkAt) {
		return
	}
	var turns []Position
	for round := range types.Round(schedule.FirstUnfilteredRound) {
		if p.view.PredictNextProposer(round) == p.selfIndex {
			turns = append(turns, Position{height + 1, round})
		}
	}
	isDue := p.decidedHeight == height
	if p.decidedHeight, p.checkAt = height, now+passDelay; len(turns) == 0 || p.config.IsOverloaded == nil {
		p.checkAt = never
	} else if isDue && (p.isOverloaded() || (p.timer.checkTime.isRunning && p.isBusy())) {
		p.checkAt, p.passedHeight = never, height+1
		for _, turn := range turns {
			p.sendToAll(&AbstentionMessage{Position: turn})
		}
	}
}

func (p *turnPasser) getPassDeadline() time.Duration {
	if p.height.commit == nil || p.decidedHeight != p.view.GetHeight() {
		return never
	}
	return p.checkAt
}
