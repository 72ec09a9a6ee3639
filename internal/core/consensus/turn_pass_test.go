package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const abstention = "*consensus.AbstentionMessage"

func TestOnlyABusyValidatorThatIsBehindPassesAnAwaitedTurn(t *testing.T) {
	for _, isBusy := range []bool{false, true} {
		h := newHarness(t)
		h.isBusy = isBusy
		sender := h.getOthers()[0]
		newConfirm := func(height types.Height) consensus.Message {
			return &consensus.VoteMessage{Vote: chaintest.SignStatement(h.view, types.Statement{Type: types.Confirm, Height: height}, sender)}
		}
		newLock := func(round types.Round) consensus.Message {
			admission := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 2, Round: round - 1}, h.getOthers()...)
			return &consensus.LockMessage{Position: consensus.Position{Height: 2, Round: round}, Admission: admission}
		}
		for _, test := range []struct {
			name     string
			message  consensus.Message
			isPassed bool
		}{
			{"presence in the next height", &consensus.PresenceMessage{Height: 2}, false},
			{"presence two heights ahead", &consensus.PresenceMessage{Height: 3}, true},
			{"confirm of this height", newConfirm(1), false},
			{"confirm of the next height", newConfirm(2), true},
			{"lock of a filtered round", newLock(1), true},
			{"lock of an unfiltered round", newLock(3), false},
		} {
			if sent := h.deliver(int(sender), test.message); strings.Contains(sent, abstention) != (isBusy && test.isPassed) {
				t.Errorf("%s, busy %t: sent %q", test.name, isBusy, sent)
			}
		}
	}
}

func TestOverloadedValidatorPassesItsNextTurnWhileItWorksOnADecidedBlock(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		h := newFencedHarness(t)
		h.commitBlocks(0, func() bool { return h.view.PredictNextProposer(0) == h.self })
		h.isOverloaded, h.isWithheld = isOverloaded, true
		decisionTime, passTime := h.now, time.Duration(0)
		h.certify(h.newBlock(1, 0).Header.GetStatement(types.Precommit, 0))
		for h.now < decisionTime+time.Second && passTime == 0 {
			if slices.Contains(h.tickAtDeadline(), abstention) {
				passTime = h.now - decisionTime
			}
		}
		if expected := map[bool]time.Duration{true: 250 * time.Millisecond}[isOverloaded]; passTime != expected {
			t.Errorf("overloaded %t: passed after %v, expected %v, where 0 is never", isOverloaded, passTime, expected)
		}
	}
}
