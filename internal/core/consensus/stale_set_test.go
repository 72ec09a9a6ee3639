package consensus_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyAValidatorOfEveryQuorumStopsVotingBelowAProvenHeight(t *testing.T) {
	for _, test := range []struct {
		ownPower       types.Power
		provenHeight   types.Height
		isVoteExpected bool
	}{{5, 2, false}, {5, 1, true}, {4, 2, true}} {
		h := newHarness(t)
		validators := slices.Clone(h.view.Validators.GetValidators())
		for index := range validators {
			validators[index].Power = 1
		}
		validators[h.self].Power = test.ownPower
		h.view.Validators, h.provenHeight = chaintest.Must(types.NewValidatorSet(validators)), test.provenHeight
		h.now += time.Minute
		steps := h.deliver(int(h.getOthers()[0]), &consensus.StatusMessage{Position: h.machine.GetPosition()})
		if strings.Contains(steps, "timeout") != test.isVoteExpected || h.machine.IsVoting() != test.isVoteExpected {
			t.Errorf("%+v: the end of the round causes %q, and IsVoting is %t", test, steps, h.machine.IsVoting())
		}
	}
}
