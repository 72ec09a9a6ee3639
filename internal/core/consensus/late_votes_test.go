package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
