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

// requirePromptTimeout fails if the machine waits longer than Timing.ProposalTimeout for a block that is due now.
func (h *harness) requirePromptTimeout() {
	startTime, limit := h.now, consensus.NewDefaultTiming().ProposalTimeout
	for !slices.Contains(h.tickAtDeadline(), "timeout") {
		if h.now > startTime+time.Minute {
			h.t.Fatal("no timeout was sent within a minute")
		}
	}
	if delay := h.now - startTime; delay > limit {
		h.t.Errorf("the round lasted %v, expected at most %v", delay, limit)
	}
}

func TestOneSlowDecisionOfAnEmptyBlockLengthensNoTimer(t *testing.T) {
	h, state := newFencedHarness(t), chaintest.NewFixture(chaintest.Options{ValidatorCount: validatorCount}).NewState()
	for isSlow := false; !isSlow; {
		isSlow = h.view.GetHeight() > 2 && h.view.GetProposer(0) != h.self && h.view.PredictNextProposer(0) != h.self
		block := h.newBlock(1, 0)
		if h.now += time.Second; isSlow {
			h.propose(block, 0)
			h.now += 1500 * time.Millisecond
		}
		commit := chaintest.SignStatement(h.view, block.Header.GetStatement(types.Precommit, 0), h.getOthers()...)
		h.view = chaintest.CommitBlock(state, block).NextView
		h.machine.EnterHeight(h.view, &commit, nil)
		h.machine.TakeEffects()
	}
	h.requirePromptTimeout()
}

func TestProposerThatIsManyHeightsBehindGetsNoMoreTime(t *testing.T) {
	h := newFencedHarness(t)
	h.commitBlocks(0, func() bool { return h.view.GetHeight() > 10 && h.view.GetProposer(0) != h.self })
	if sent := h.deliver(h.view.GetProposer(0), &consensus.StatusMessage{Position: consensus.Position{Height: 1}}); !strings.Contains(sent, "timeout") {
		t.Errorf("sent %q, expected a timeout", sent)
	}
}

func TestValidatorFollowsTheTimeoutsOfOthersOnlyAfterAsLongAsItsOwnCheck(t *testing.T) {
	const checkTime = 300 * time.Millisecond
	h := newHarness(t)
	h.machine.HandleChecking(true)
	h.now += checkTime
	h.machine.HandleChecking(false)
	h.propose(h.newBlock(1, 2), 2)
	expectedAt := h.now + checkTime
	var sent []string
	for _, key := range h.getOthers()[:4] {
		timeout := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 2}, key)
		sent = append(sent, strings.Split(h.deliver(int(key), &consensus.VoteMessage{Vote: timeout}), ", ")...)
	}
	for !slices.Contains(sent, "timeout") {
		sent = h.tickAtDeadline()
	}
	if h.now != expectedAt {
		t.Errorf("timed out at %v, expected %v", h.now, expectedAt)
	}
}
