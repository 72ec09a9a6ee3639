package consensus_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkTimeoutDelay returns an error if the machine waits longer than Timing.ProposalTimeout for a block that is due now.
func (h *harness) checkTimeoutDelay() error {
	startTime, limit := h.now, consensus.NewDefaultTiming().ProposalTimeout
	for !slices.Contains(h.tickAtDeadline(), "timeout") {
		if h.now > startTime+time.Minute {
			h.t.Fatal("no timeout was sent within a minute")
		}
	}
	if delay := h.now - startTime; delay > limit {
		return fmt.Errorf("the round lasted %v, expected at most %v", delay, limit)
	}
	return nil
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
	knownissue.ExpectFailure(t, "faulty-validator-delays-blocks", h.checkTimeoutDelay())
}

func TestProposerThatIsManyHeightsBehindGetsNoMoreTime(t *testing.T) {
	h := newFencedHarness(t)
	h.commitBlocks(0, func() bool { return h.view.GetHeight() > 10 && h.view.GetProposer(0) != h.self })
	h.deliver(h.view.GetProposer(0), &consensus.StatusMessage{Position: consensus.Position{Height: 1}})
	knownissue.ExpectFailure(t, "failed-validator-delays-receipts", h.checkTimeoutDelay())
}
