package consensus_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNewBlockThatExecutesAnActionAfterItsDeadlineGetsNoPrevote(t *testing.T) {
	for overdueMs, isAccepted := range map[types.Time]bool{0: true, 6000: true, 6001: false} {
		h := newHarness(t)
		h.isWithheld = true
		block := h.newBlock(1, 2)
		h.propose(block, 2)
		h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{OpenDeadline: h.GetWallTime() - overdueMs})
		if steps := h.propose(block, 2); (steps == "prevote") != isAccepted {
			t.Errorf("round 2, %d ms after the deadline: steps = %q, expected a prevote: %t", overdueMs, steps, isAccepted)
		}
	}
}
