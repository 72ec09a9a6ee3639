package scenario

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proposalDelay makes a proposal late, but not so late that its round is over before it arrives.
const proposalDelay = 420 * time.Millisecond

var withholdingScenario = newAttackScenario(
	"withholding", "Faulty firms waste their turns in four ways, drop what they should relay, and stay silent as collectors",
	attack{newAttacker: func(p *process) attacker { return &withholder{process: p} }, check: checkDemotion})

// wasteKind is a way to waste a turn.
type wasteKind int

const (
	// withholdParts sends the proposal late, and none of its parts.
	withholdParts wasteKind = iota
	withholdProposal
	delayProposal
	// showToOne sends the proposal to one honest validator, so that no quorum may complain.
	showToOne
	wasteKindCount
	useTurn
)

// withholder drops or delays what its production node sends.
type withholder struct {
	*process
	passiveAttacker
	// firstWastedHeight is 0 until it has wasted a turn.
	firstWastedHeight atomic.Uint64
}

// chooseWaste saves a firm's one wasted turn for when it costs most: next to another faulty proposer's round. It
// wastes a fifth of the other turns too. An accident could get the firm demoted before those, so it also wastes its first
// turn, in the way that gets it no demotion.
func (w *withholder) chooseWaste(view *schedule.View, round types.Round) wasteKind {
	height := view.GetHeight()
	firstHeight := types.Height(w.firstWastedHeight.Load())
	isFirstTurn := view.GetProposer(round) == w.self && (firstHeight == 0 || firstHeight == height)
	switch {
	case !isAttackHeight(height):
		return useTurn
	case round > 0 || slices.Contains(w.plan.Load().Faulty, view.GetProposer(1)) || height%5 == 0:
		return wasteKind((int(height) + int(round)) % int(wasteKindCount))
	case isFirstTurn:
		return showToOne
	}
	return useTurn
}

func (w *withholder) filterSent(peer transport.PeerID, channel transport.Channel, payload []byte) bool {
	started := w.replica.Load()
	view, round := started.State.GetView(), started.GetStatus().Position.Round
	if !isAttackHeight(view.GetHeight()) {
		return true
	}
	if channel == transport.Broadcast {
		return view.GetProposer(round) == w.self && w.chooseWaste(view, round) != withholdParts
	}
	switch message := decodeSent(channel, payload).(type) {
	case *consensus.CertificateMessage, *consensus.BlockResponse, *consensus.ComplaintMessage:
		return false
	case *consensus.VoteMessage:
		// Its prevote would tell the collectors that its block exists.
		return message.Vote.Type != types.Prevote || w.chooseWaste(view, message.Vote.Round) == useTurn
	case *consensus.ProposalMessage:
		return !message.IsForwarded && w.filterProposal(peer, payload, w.chooseWaste(view, message.Round))
	default:
		return true
	}
}

func (w *withholder) filterProposal(peer transport.PeerID, payload []byte, kind wasteKind) bool {
	if kind != useTurn {
		w.firstWastedHeight.CompareAndSwap(0, uint64(w.getHeight()))
		w.recordAct()
	}
	switch kind {
	case withholdParts, delayProposal:
		time.AfterFunc(proposalDelay, func() { w.network.Send(peer, transport.Consensus, payload) })
		return false
	case showToOne:
		return peer == w.getPeer(w.plan.Load().Indexers[0])
	default:
		return kind == useTurn
	}
}

// checkDemotion requires a demotion within the attack's length. That is counted in heights, because a busy machine
// commits fewer in the load's time.
func checkDemotion(r *run) error {
	for r.demotedShare == 0 {
		tip, err := r.getHeight(r.getWitness())
		if err == nil {
			_, err = r.observePassedOverFirms()
		}
		switch {
		case err != nil || r.demotedShare > 0:
			return err
		case tip >= r.attackStartHeight+attackIntervalCount:
			return errors.New("no faulty firm was demoted")
		}
		if err := r.waitForHeight(r.getWitness(), tip+1); err != nil {
			return err
		}
	}
	return nil
}
