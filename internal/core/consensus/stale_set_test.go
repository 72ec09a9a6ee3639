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

func TestTrailingValidatorSetsItsFenceAtTheFirstProvenHeightUnlessTheSetChanges(t *testing.T) {
	for _, isSetChanged := range []bool{false, true} {
		h := newUnstartedHarness(t, chaintest.Options{ValidatorCount: validatorCount})
		if h.provenHeight, h.latestValidators = 4, h.view.Validators; isSetChanged {
			h.latestValidators = chaintest.NewFixture(chaintest.Options{}).Genesis.Validators
		}
		for h.startMachine(); h.view.GetHeight() < 7; {
			if height := h.view.GetHeight(); h.machine.IsRecovered() != (height >= 4 && !isSetChanged) {
				t.Errorf("isSetChanged %t: IsRecovered is %t at height %d", isSetChanged, h.machine.IsRecovered(), height)
			}
			h.provenHeight++
			h.enterView(h.newNextView(), h.newBlock(1, 0).Header.GetStatement(types.Precommit, 0))
		}
	}
}

func TestWipedValidatorSetsItsFenceAtTheAnsweredHeightUnlessTheSetChanges(t *testing.T) {
	for _, isSetChanged := range []bool{false, true} {
		h := newHarnessWithRecord(t, chaintest.Options{ValidatorCount: validatorCount}, nil)
		if h.provenHeight, h.latestValidators = 5, h.view.Validators; isSetChanged {
			h.latestValidators = chaintest.NewFixture(chaintest.Options{}).Genesis.Validators
		}
		for h.startMachine(); h.view.GetHeight() < 7; {
			if height := h.view.GetHeight(); h.machine.IsRecovered() != (height >= 3 && !isSetChanged) {
				t.Errorf("isSetChanged %t: IsRecovered is %t at height %d", isSetChanged, h.machine.IsRecovered(), height)
			}
			h.enterView(h.newNextView(), h.newBlock(1, 0).Header.GetStatement(types.Precommit, 0))
		}
	}
}

func TestSlowStartUsesNoPartOfTheDiscoveryPeriod(t *testing.T) {
	h := newUnstartedHarness(t, chaintest.Options{ValidatorCount: validatorCount})
	h.clockLag -= types.Time(2 * uint64(h.view.Parameters.EpochLength) * h.view.Parameters.BlockIntervalMs)
	h.now += time.Minute
	if h.startMachine(); h.machine.IsRecovered() {
		t.Error("the fence is set at the start, although the tip is two epochs old")
	}
	h.now += 3 * time.Second
	if h.machine.HandleTick(); !h.machine.IsRecovered() {
		t.Error("the fence is not set after the discovery period")
	}
}
