package consensus_test

import (
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type countingScheme struct {
	modelscheme.Scheme
	harness *harness
}

func (s countingScheme) Verify(checks ...types.SignatureCheck) bool {
	if s.harness.isInBackground {
		s.harness.backgroundCheckCount++
	} else {
		s.harness.foregroundCheckCount++
	}
	return s.Scheme.Verify(checks...)
}

func TestInvalidVotesCostTheMachinesThreadOnePairingCheck(t *testing.T) {
	const firmCount = 40
	for name, isFaulty := range map[string]func(key modelscheme.Key) bool{
		"whole firms":         func(key modelscheme.Key) bool { return key%firmCount >= 27 },
		"a part of each firm": func(key modelscheme.Key) bool { return key >= 10 && key < 75 },
	} {
		h := newHarnessWithOptions(t, chaintest.Options{FirmCount: firmCount, ValidatorCount: 200})
		var effects string
		for _, key := range h.getOthers() {
			vote := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 1}, key)
			if isFaulty(key) {
				vote.Signature[5]++
			}
			effects += h.deliver(int(key), &consensus.VoteMessage{Vote: vote})
		}
		if !strings.Contains(effects, "timeout certificate of 134") || h.foregroundCheckCount != 2 || h.backgroundCheckCount > firmCount+200 {
			t.Errorf("%s: effects are %q after %d checks on the thread and %d in the background, expected a certificate after 2 on the thread",
				name, effects, h.foregroundCheckCount, h.backgroundCheckCount)
		}
	}
}

func TestDistrustDoublesWithEachInvalidSignature(t *testing.T) {
	h := newHarness(t)
	sender := int(h.getOthers()[0])
	forged := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 5}, h.getOthers()...)
	forged.Signature[5]++
	for _, period := range []time.Duration{30 * time.Second, time.Minute, 2 * time.Minute} {
		h.deliver(sender, &consensus.CertificateMessage{Certificate: forged})
		h.now += period - 1
		h.expect(h.deliver(sender, &consensus.PositionRequest{}), "")
		if h.now++; !strings.Contains(h.deliver(sender, &consensus.PositionRequest{}), "PositionResponse") {
			t.Fatalf("the sender is still ignored after %v", period)
		}
	}
}

// Otherwise only the validators that were not its collectors would get its block in time.
func TestDistrustedProposerStillHasOneProposalRead(t *testing.T) {
	h := newHarness(t)
	forgeProposal := func(round types.Round) {
		forged := h.newProposal(h.newBlock(1, round), round)
		forged.Signature[5]++
		h.deliver(h.view.GetProposer(round), forged)
	}
	forgeProposal(2)
	h.expect(h.propose(h.newBlock(1, 2), 2), "prevote")
	h.endRound(2)
	forgeProposal(3)
	forgeProposal(3)
	h.expect(h.propose(h.newBlock(1, 3), 3), "")
}
