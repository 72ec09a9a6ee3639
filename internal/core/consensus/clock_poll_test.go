package consensus_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyOverAThirdOfThePowerOverrulesTheClock(t *testing.T) {
	const offsetMs = 3_600_000
	for fastCount, isAccepted := range map[int]bool{3: false, 4: true} {
		h := newHarness(t)
		var request *consensus.ClockRequest
		isRefused := map[string]bool{}
		for round := types.Round(2); request == nil; round++ {
			if h.endRound(round - 1); h.view.GetProposer(round) == h.self {
				continue
			}
			block := h.newBlock(offsetMs, round)
			h.isWithheld, isRefused[h.view.Validators.GetValidator(h.view.GetProposer(round)).Firm] = true, true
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
		if 3*len(refused) <= validatorCount {
			t.Errorf("polled after the blocks of firms with %d of %d validators, expected over a third", len(refused), validatorCount)
		}
		hasPrevoted := false
		for index, key := range h.getOthers() {
			response := &consensus.ClockResponse{Nonce: request.Nonce, Time: h.GetWallTime()}
			if index < fastCount {
				response.Time += offsetMs
			}
			hasPrevoted = h.deliver(int(key), response) == "prevote" || hasPrevoted
		}
		if hasPrevoted != isAccepted {
			t.Errorf("prevoted: %t, with %d of 10 clocks ahead", hasPrevoted, fastCount)
		}
	}
}
