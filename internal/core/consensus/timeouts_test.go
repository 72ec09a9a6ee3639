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

// measureLateRound returns the duration of a round with a silent proposer, after 20 rounds in each of which the validators
// with the indexes that getSenders returns, among the others, have sent a prevote of an earlier round.
func measureLateRound(t *testing.T, getSenders func(types.Round) []int) time.Duration {
	h := newHarness(t)
	for round := types.Round(2); round < 22 || h.view.GetProposer(round) == h.self; round++ {
		for _, index := range getSenders(round) {
			key := h.getOthers()[index]
			statement := h.newBlock(1, 0).Header.GetStatement(types.Prevote, 0)
			h.deliver(int(key), &consensus.VoteMessage{Vote: chaintest.SignStatement(h.view, statement, key)})
		}
		h.endRound(round)
	}
	for !slices.Contains(h.tickAtDeadline(), "timeout") {
		h.deliver(h.view.GetProposer(h.machine.GetPosition().Round), &consensus.PositionResponse{}) // The proposer answers probes.
	}
	return h.now
}

func TestOnlyLateVotesOfOverAThirdOfThePowerLengthenRounds(t *testing.T) {
	baseDuration := measureLateRound(t, func(types.Round) []int { return nil })
	for name, test := range map[string]struct {
		getSenders       func(types.Round) []int
		isGrowthExpected bool
	}{
		"one of ten, repeatedly": {func(types.Round) []int { return []int{0, 0, 0, 0} }, false},
		"three of ten":           {func(types.Round) []int { return []int{0, 1, 2} }, false},
		"four of ten":            {func(types.Round) []int { return []int{0, 1, 2, 3} }, true},
		"four of ten in turn":    {func(round types.Round) []int { return []int{int(round % 4)} }, true},
	} {
		if duration := measureLateRound(t, test.getSenders); (duration > baseDuration) != test.isGrowthExpected {
			t.Errorf("%s: the round takes %v, and %v without late votes", name, duration, baseDuration)
		}
	}
}

const longRoundTrip = 8 * time.Second

// A proposer that has not measured the shorter round trip yet may still wait for locks, so it gets no complaint.
func TestRoundOfASilentProposerIsShortenedOnlyIfTheRoundTripFalls(t *testing.T) {
	for _, test := range []struct {
		laterRoundTrip, minDuration, maxDuration time.Duration
		isComplaintExpected                      bool
	}{
		{0, 400 * time.Millisecond, 2 * time.Second, false},
		{time.Second, 5 * time.Second, 7 * time.Second, false},
		{longRoundTrip - 100*time.Millisecond, 5 * longRoundTrip, 5*longRoundTrip + 2*time.Second, true},
		{2 * longRoundTrip, 5 * longRoundTrip, 5*longRoundTrip + 2*time.Second, true},
	} {
		h := newFencedHarness(t)
		h.roundTrip = longRoundTrip
		h.endRound(1)
		h.roundTrip = test.laterRoundTrip
		var sent []string
		for !slices.Contains(sent, "timeout") {
			sent = append(sent, h.tickAtDeadline()...)
			h.deliver(h.view.GetProposer(2), &consensus.PositionResponse{}) // The proposer answers probes.
		}
		if h.now < test.minDuration || h.now > test.maxDuration || slices.Contains(sent, "complaint") != test.isComplaintExpected {
			t.Errorf("sent %q within %v, expected %+v", sent, h.now, test)
		}
	}
}

func TestProposerStopsWaitingForLocksOnceTheRoundTripFalls(t *testing.T) {
	h := newFencedHarness(t)
	h.commitBlocks(0, func() bool { return h.view.GetProposer(0) != h.self && h.view.GetProposer(1) == h.self })
	h.roundTrip = longRoundTrip
	h.deliverPrevote()
	h.certify(types.Statement{Type: types.Timeout, Height: h.view.GetHeight()})
	h.roundTrip = 0
	var effects []consensus.Effect
	for range 10 {
		h.now += 100 * time.Millisecond
		h.machine.HandleTick()
		effects = append(effects, h.machine.TakeEffects()...)
	}
	if build := findEffect[consensus.BuildBlock](t, effects); build.Round != 1 {
		t.Errorf("built a block of round %d, expected round 1", build.Round)
	}
}
