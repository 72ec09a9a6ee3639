package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const clockOffsetMs = 3_600_000

// refuseBlocksUntilPoll proposes blocks from the future, from the round after lastRound on, until the machine polls. It returns the refused
// rounds, and the number of validators of their proposers' firms.
func (h *harness) refuseBlocksUntilPoll(lastRound types.Round) (request *consensus.ClockRequest, rounds []types.Round, refusedCount int) {
	isRefused := map[string]bool{}
	for round := lastRound + 1; request == nil; round++ {
		if h.endRound(round - 1); h.view.GetProposer(round) == h.self {
			continue
		}
		block := h.newBlock(clockOffsetMs, round)
		h.isWithheld, isRefused[h.view.Validators.GetValidator(h.view.GetProposer(round)).Firm], rounds = true, true, append(rounds, round)
		h.propose(block, round)
		h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{})
		for _, effect := range h.machine.TakeEffects() {
			send, _ := effect.(consensus.Send)
			if sent, isRequest := send.Message.(*consensus.ClockRequest); isRequest {
				request = sent
			}
		}
	}
	refused := slices.DeleteFunc(slices.Clone(h.view.Validators.GetValidators()), func(validator types.Validator) bool { return !isRefused[validator.Firm] })
	return request, rounds, len(refused)
}

func TestSecondRefusalOfAHeightStartsAPollUnlessOneHasJustConfirmedTheClock(t *testing.T) {
	const firmCount = 40
	h := newHarnessWithOptions(t, chaintest.Options{FirmCount: firmCount, ValidatorCount: firmCount})
	request, rounds, _ := h.refuseBlocksUntilPoll(1)
	if len(rounds) != 2 {
		t.Fatalf("polled after %d refused blocks, expected 2", len(rounds))
	}
	for _, key := range h.getOthers() {
		h.deliver(int(key), &consensus.ClockResponse{Nonce: request.Nonce, Time: h.GetWallTime()})
	}
	h.now += 10 * time.Second
	// The proposer of the round of the poll counts too, because its block is refused again.
	if _, later, refusedCount := h.refuseBlocksUntilPoll(rounds[1]); 3*(refusedCount+1) <= firmCount {
		t.Errorf("polled again after %d blocks of firms with %d of %d validators, expected over a third", len(later), refusedCount+1, firmCount)
	}
}

func TestOnlyOverAThirdOfThePowerOverrulesTheClock(t *testing.T) {
	for fastCount, isAccepted := range map[int]bool{3: false, 4: true} {
		h := newHarness(t)
		request, _, _ := h.refuseBlocksUntilPoll(1)
		hasPrevoted := false
		for index, key := range h.getOthers() {
			response := &consensus.ClockResponse{Nonce: request.Nonce, Time: h.GetWallTime()}
			if index < fastCount {
				response.Time += clockOffsetMs
			}
			hasPrevoted = h.deliver(int(key), response) == "prevote" || hasPrevoted
		}
		if hasPrevoted != isAccepted {
			t.Errorf("prevoted: %t, with %d of 10 clocks ahead", hasPrevoted, fastCount)
		}
	}
}
