package consensus_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNewBlockThatCanSettleAfterADeadlineGetsNoPrevote(t *testing.T) {
	const stallMs = 60_000
	for _, testCase := range []struct {
		// Both are relative to the parent's time, which is stallMs before the voter's clock.
		blockTime, deadline types.Time
		isAccepted          bool
	}{
		{1, stallMs - 2000, true}, {1, stallMs - 2001, false}, {stallMs, stallMs + 1, true}, {stallMs, stallMs, false},
	} {
		h := newHarness(t)
		h.isWithheld = true
		h.clockLag -= stallMs - 1000
		block := h.newBlock(testCase.blockTime, 2)
		h.propose(block, 2)
		h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{OpenDeadline: h.view.Context.ParentTime + testCase.deadline})
		if steps := h.propose(block, 2); (steps == "prevote") != testCase.isAccepted {
			t.Errorf("round 2, %+v: steps = %q", testCase, steps)
		}
	}
}
