package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestLateRoundsAtTheStopForProtocol4LastASecond(t *testing.T) {
	h := newHarness(t)
	h.view.IsProtocol4Due = true
	round := types.Round(20)
	for h.view.GetProposer(round) == h.self {
		round++
	}
	h.endRound(round - 1)
	startTime := h.now
	if sent := h.propose(h.newBlock(1, round), round); strings.Contains(sent, "timeout") {
		t.Fatalf("sent %q for an unmarked block, expected no timeout yet", sent)
	}
	for tickCount := 0; tickCount < 100 && !slices.Contains(h.tickAtDeadline(), "timeout"); {
		tickCount++
	}
	if duration := h.now - startTime; duration != time.Second {
		t.Errorf("the round lasted %v, expected 1s", duration)
	}
}
