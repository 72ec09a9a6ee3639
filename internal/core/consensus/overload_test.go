package consensus_test

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyALargeAndSlowBlockSuspendsStrictRounds(t *testing.T) {
	for _, test := range []struct {
		isLarge          bool
		decisionTime     time.Duration
		isStrictExpected bool
	}{{true, time.Second, false}, {true, 100 * time.Millisecond, true}, {false, time.Second, true}} {
		if isStrict := isNextHeightStrict(t, test.isLarge, test.decisionTime); isStrict != test.isStrictExpected {
			t.Errorf("%+v: the next height has the strictness %t", test, isStrict)
		}
	}
}

// isNextHeightStrict commits a block decisionTime after its check.
func isNextHeightStrict(t *testing.T, isLarge bool, decisionTime time.Duration) bool {
	h := newHarness(t)
	h.isWithheld = true
	block := h.newBlock(1, 2)
	h.propose(block, 2)
	h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{IsLarge: isLarge})
	h.now += decisionTime
	h.certify(block.Header.GetStatement(types.Precommit, 2))
	next := schedule.View{ChainID: h.view.ChainID, Context: h.view.Context, Parameters: h.view.Parameters, Validators: h.view.Validators, Protocol: h.view.Protocol}
	next.Context.Height++
	h.machine.EnterHeight(&next, &types.SignedStatement{Statement: block.Header.GetStatement(types.Precommit, 2)})
	var strictness []bool
	for _, effect := range h.machine.TakeEffects() {
		if entered, isEntry := effect.(consensus.EnterRound); isEntry {
			strictness = append(strictness, !entered.IsOverloaded)
		}
	}
	if len(strictness) != 1 {
		t.Fatalf("%d rounds were entered, expected 1", len(strictness))
	}
	return strictness[0]
}
