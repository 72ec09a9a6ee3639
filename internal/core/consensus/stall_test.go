package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestRoundThatBeginsAfterAStallIsNotStrict(t *testing.T) {
	for _, test := range []struct {
		stallTime        time.Duration
		isStrictExpected bool
	}{{3 * time.Second, true}, {5 * time.Second, false}} {
		h := newFencedHarness(t)
		h.now += test.stallTime
		timeout := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 1}, h.getOthers()...)
		h.machine.HandleMessage(h.getPeer(int(h.getOthers()[0])), &consensus.CertificateMessage{Certificate: timeout})
		if strictness := h.takeStrictness(); !slices.Equal(strictness, []bool{test.isStrictExpected}) {
			t.Errorf("%+v: round 2 has the strictness %v", test, strictness)
		}
	}
}

func TestFirstRoundAfterALongDowntimeIsNotStrict(t *testing.T) {
	for _, test := range []struct {
		downtimeMs       types.Time
		isStrictExpected bool
	}{{3000, true}, {5000, false}} {
		h := newFencedHarness(t)
		h.commitBlocks(0, func() bool { return true })
		h.clockLag -= test.downtimeMs
		h.startMachine()
		if strictness := h.takeStrictness(); !slices.Equal(strictness, []bool{test.isStrictExpected}) {
			t.Errorf("%+v: the first round has the strictness %v", test, strictness)
		}
	}
}

// takeStrictness returns, for each round that the machine has entered since the last TakeEffects, whether it is strict.
func (h *harness) takeStrictness() (strictness []bool) {
	for _, effect := range h.machine.TakeEffects() {
		if entered, isEntry := effect.(consensus.EnterRound); isEntry {
			strictness = append(strictness, !entered.IsOverloaded)
		}
	}
	return strictness
}
