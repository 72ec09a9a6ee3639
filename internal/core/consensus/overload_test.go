package consensus_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// turn describes how a block is decided. It is checked checkTime after its proposal, and committed certificateTime later.
type turn struct {
	isLarge                    bool
	checkTime, certificateTime time.Duration
}

var slowLargeTurn = turn{isLarge: true, checkTime: time.Second}

// newTurnHarness returns a machine beyond its fence at a height of the first other validator. Each validator is a firm.
func newTurnHarness(t *testing.T) *harness {
	h := newHarnessWithOptions(t, chaintest.Options{ValidatorCount: validatorCount, FirmCount: validatorCount})
	for range 3 {
		h.commitTurn(turn{}, 0)
	}
	return h
}

// commitTurn commits a block in the current round, and enters a height whose only proposer is the other validator at
// nextOffset. It reports whether that height is strict.
func (h *harness) commitTurn(decided turn, nextOffset int) (isStrict bool) {
	round := h.machine.GetPosition().Round
	block := h.newBlock(1, round)
	h.isWithheld, h.now = true, max(h.now, h.machine.GetTokenTime())
	h.propose(block, round)
	h.now += decided.checkTime
	h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{IsLarge: decided.isLarge})
	h.now += decided.certificateTime
	commit, next := block.Header.GetStatement(types.Precommit, round), h.newNextView()
	h.certify(commit)
	next.Demoted = types.NewBitmap(validatorCount, h.self)
	for _, key := range slices.Delete(h.getOthers(), nextOffset, nextOffset+1) {
		next.Demoted.Add(int(key))
	}
	var entries []consensus.EnterRound
	for _, effect := range h.enterView(next, commit) {
		if entry, isEntry := effect.(consensus.EnterRound); isEntry {
			entries = append(entries, entry)
		}
	}
	if len(entries) != 1 {
		h.t.Fatalf("the next height starts with the EnterRound effects %+v, expected one", entries)
	}
	return !entries[0].IsOverloaded
}

// loseRound lets the current round end without a proposal, and reports whether the machine has complained.
func (h *harness) loseRound() (hasComplained bool) {
	for sent := []string{}; !slices.Contains(sent, "timeout"); {
		sent = h.tickAtDeadline()
		hasComplained = hasComplained || slices.Contains(sent, "complaint")
	}
	h.certify(types.Statement{Type: types.Timeout, Height: h.view.GetHeight(), Round: h.machine.GetPosition().Round})
	return hasComplained
}

func TestOnlyLargeAndSlowBlocksOfAThirdOfThePowerSuspendStrictRounds(t *testing.T) {
	for _, test := range []struct {
		turn
		proposerCount    int
		isStrictExpected bool
	}{
		{slowLargeTurn, 4, false}, {slowLargeTurn, 3, true},
		{turn{isLarge: true, checkTime: 100 * time.Millisecond}, 9, true}, {turn{checkTime: time.Second}, 9, true},
	} {
		h := newTurnHarness(t)
		for count := 1; count <= 20; count++ {
			if isStrict := h.commitTurn(test.turn, count%test.proposerCount); isStrict != (test.isStrictExpected || count < test.proposerCount) {
				t.Fatalf("%+v: the height after %d blocks has the strictness %t", test, count, isStrict)
			}
		}
		for count := 1; count <= 4; count++ {
			if isStrict := h.commitTurn(turn{}, 0); isStrict != (test.isStrictExpected || count == 4) {
				t.Fatalf("%+v: the height after %d timely blocks has the strictness %t", test, count, isStrict)
			}
		}
	}
}

// The validator checks each block at once, and only the collectors are slow.
func TestDelayedCertificateOfALargeBlockSuspendsNoStrictRound(t *testing.T) {
	h := newTurnHarness(t)
	for offset := range validatorCount - 1 {
		if !h.commitTurn(turn{isLarge: true, certificateTime: time.Second}, offset) {
			t.Fatal("inclusion and demotion are off although the validator is idle")
		}
	}
}

func TestLostRoundsConfirmASuspectedOverloadWithoutAComplaint(t *testing.T) {
	h := newTurnHarness(t)
	h.commitTurn(slowLargeTurn, 1)
	for offset := 1; offset <= 3; offset++ {
		if hasComplained, isStrict := h.loseRound(), h.commitTurn(turn{checkTime: time.Second}, offset+1); hasComplained || isStrict != (offset < 3) {
			t.Fatalf("after %d lost rounds: complained %t, strict %t", offset, hasComplained, isStrict)
		}
	}
}

func TestSuspectedOverloadExcusesOneTurnOfAFirm(t *testing.T) {
	h := newTurnHarness(t)
	for count := 1; count <= 3; count++ {
		if h.commitTurn(slowLargeTurn, 0); h.loseRound() != (count > 1) {
			t.Fatalf("wasted turn %d: expected a complaint from the second on", count)
		}
	}
}

// The block of a round after the strict ones is never large.
func TestHeightsThatLoseEveryStrictRoundConfirmAnOverload(t *testing.T) {
	h, isStrict := newTurnHarness(t), true
	for count := 1; count <= 4; count++ {
		for range schedule.FirstUnfilteredRound {
			h.loseRound()
		}
		isStrict = h.commitTurn(turn{}, count)
	}
	var violation error
	if isStrict {
		violation = errors.New("rounds stay strict after 4 of 10 firms have lost all of theirs")
	}
	knownissue.ExpectFailure(t, "overload-lowers-goodput", violation)
}
