package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
