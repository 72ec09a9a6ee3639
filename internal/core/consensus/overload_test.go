package consensus_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOverloadSuspendsTheStrictRoundsOfTheNextHeight(t *testing.T) {
	for _, isOverloaded := range []bool{false, true} {
		h := newHarness(t)
		h.isWithheld, h.isOverloaded = true, isOverloaded
		block := h.newBlock(1, 2)
		h.propose(block, 2)
		h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{})
		h.now += time.Second
		h.certify(block.Header.GetStatement(types.Precommit, 2))
		next := schedule.View{ChainID: h.view.ChainID, Context: h.view.Context, Parameters: h.view.Parameters, Validators: h.view.Validators, Protocol: h.view.Protocol}
		next.Context.Height++
		h.machine.EnterHeight(&next, &types.SignedStatement{Statement: block.Header.GetStatement(types.Precommit, 2)}, nil)
		var strictness []bool
		for _, effect := range h.machine.TakeEffects() {
			if entered, isEntry := effect.(consensus.EnterRound); isEntry {
				strictness = append(strictness, !entered.IsOverloaded)
			}
		}
		if len(strictness) != 1 || strictness[0] == isOverloaded {
			t.Errorf("with isOverloaded %v, the rounds of the next height have the strictness %v", isOverloaded, strictness)
		}
	}
}
