package consensus_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNewBlockThatExecutesAnActionAfterItsDeadlineGetsNoPrevote(t *testing.T) {
	for overdueMs, isAccepted := range map[types.Time]bool{0: true, 6000: true, 6001: false} {
		h := newHarness(t)
		h.isWithheld = true
		block := h.newBlock(1, 2)
		h.propose(block, 2)
		h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{OpenDeadline: h.GetWallTime() - overdueMs})
		if steps := h.propose(block, 2); (steps == "prevote") != isAccepted {
			t.Errorf("round 2, %d ms after the deadline: steps = %q, expected a prevote: %t", overdueMs, steps, isAccepted)
		}
	}
}

// Otherwise a network that loses round 0 of every height would commit no action with a deadline.
func TestEveryFourthHeightDefersNoActionAfterALostRound(t *testing.T) {
	for _, isDeferred := range []bool{false, true} {
		h := newFencedHarness(t)
		h.commitBlocks(0, func() bool {
			return h.view.GetProposer(0) != h.self && h.view.GetProposer(1) == h.self && (h.view.GetHeight()%4 != 0) == isDeferred
		})
		h.isWithheld = true
		block, deadline := h.newBlock(1, 0), h.GetWallTime()+60_000
		h.propose(block, 0)
		h.machine.HandleCheckedBlock(block.Header.Payload.GetHash(), consensus.BlockCheck{OpenDeadline: deadline})
		h.certify(types.Statement{Type: types.Timeout, Height: h.view.GetHeight()})
		h.now += consensus.NewDefaultTiming().LockWait
		h.machine.HandleTick()
		if effects := h.machine.TakeEffects(); !slices.ContainsFunc(effects, func(effect consensus.Effect) bool {
			build, isBuild := effect.(consensus.BuildBlock)
			return isBuild && (build.LastDeferredDeadline >= deadline) == isDeferred
		}) {
			t.Errorf("effects at height %d are %+v, expected a block that defers deadline %d: %t", h.view.GetHeight(), effects, deadline, isDeferred)
		}
	}
}

// The check of the block judges the participation data, so that its proposer gets the blame, and not a peer that forwards it.
func TestOnlyItsOwnSignatureDecidesWhetherAProposalIsLoaded(t *testing.T) {
	for _, test := range []struct{ isSignatureValid, isParticipationValid bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		h := newHarness(t)
		parent, next := h.newBlock(1, 2), h.newNextView()
		participation := chaintest.SignStatement(h.view, h.view.Context.GetConfirmStatement(&next.Context), h.getOthers()...).Aggregate
		h.enterView(next, parent.Header.GetStatement(types.Precommit, 2))
		if !test.isParticipationValid {
			participation.Signers.Add(h.self)
		}
		proposer := next.GetProposer(0)
		if proposer == h.self {
			t.Fatalf("validator %d proposes height 2 itself", h.self)
		}
		proposal := h.newProposal(types.NewBlock(next.Context, next.Context.ParentTime+1, uint16(proposer), nil, nil, &participation), 0)
		if !test.isSignatureValid {
			proposal.Signature = participation.Signature
		}
		if h.deliver(proposer, proposal); (h.loadCount == 1) != test.isSignatureValid {
			t.Errorf("%+v: the block is loaded %d times", test, h.loadCount)
		}
	}
}

func TestUnmarkedBlockGetsNoVoteAtTheStopButCommitsOnItsCertificate(t *testing.T) {
	h := newHarness(t)
	h.view.Protocol, h.view.IsProtocol4Due = types.Protocol3, true
	unmarked := h.newBlock(1, 2)
	h.expect(h.propose(unmarked, 2), "timeout")
	h.expect(h.certify(unmarked.Header.GetStatement(types.Prevote, 2)), "")
	h.expect(h.endRound(2), "sync, lock false")
	h.expect(h.propose(unmarked, 3, 2), "timeout")
	h.endRound(3)
	h.expect(h.propose(h.newBlock(2, 4).WithUpgradeMarker(), 4), "prevote")
	h.expect(h.certify(unmarked.Header.GetStatement(types.Precommit, 2)), "commit")
}

func newHarnessAtTheStopForProtocol5(t *testing.T) *harness {
	h := newHarness(t)
	h.view.Protocol, h.view.IsProtocol5Due = types.Protocol4, true
	return h
}

// answerReleasePoll lets validators answer as release 0.5.0 does.
func (h *harness) answerReleasePoll(validators ...modelscheme.Key) {
	for _, key := range validators {
		h.deliver(int(key), &consensus.PositionResponse{Nonce: consensus.ReleasePollNonce, Position: consensus.Position{Height: 1}})
	}
}

func TestLostRoundsAndAFaultyMinorityDoNotCancelTheUpgradeToProtocol5(t *testing.T) {
	h := newHarnessAtTheStopForProtocol5(t)
	unmarked := h.newBlock(1, 2)
	h.expect(h.propose(unmarked, 2), "complaint, timeout")
	h.expect(h.endRound(2), "*consensus.PositionRequest, sync, lock false")
	h.expect(h.propose(unmarked, 3, 2), "prevote")
	h.endRound(3)
	h.expect(h.propose(h.newBlock(2, 4).WithUpgradeMarker(), 4), "prevote")
	h.answerReleasePoll(h.getOthers()[:3]...)
	for round := types.Round(5); round < 50; round++ {
		if h.endRound(round - 1); h.view.GetProposer(round) != h.self {
			h.expect(h.propose(h.newBlock(types.Time(round), round), round), "timeout")
		}
	}
	h.expect(h.deliver(int(h.getOthers()[0]), &consensus.PositionRequest{Nonce: consensus.ReleasePollNonce}), "")
}

func TestUnmarkedBlockGetsAPrevoteOnlyWhileAThirdVotesWithTheEarlierRelease(t *testing.T) {
	for name, test := range map[string]struct {
		isLastWaiting, isLastReplaced bool
		expectedSteps                 string
	}{"voting": {expectedSteps: "prevote"}, "waiting at the stop": {true, false, "timeout"}, "replaced": {false, true, "timeout"}} {
		t.Run(name, func(t *testing.T) {
			h := newHarnessAtTheStopForProtocol5(t)
			voters, earlier := h.getOthers(), h.getOthers()[5:]
			if test.isLastWaiting {
				voters = voters[:8]
			}
			timeouts := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 2}, voters...)
			h.deliver(int(voters[0]), &consensus.CertificateMessage{Certificate: timeouts})
			if h.answerReleasePoll(earlier...); test.isLastReplaced {
				h.machine.HandleLinkChange(h.getPeer(int(earlier[3])), false)
			}
			h.expect(h.propose(h.newBlock(1, 3), 3), test.expectedSteps)
		})
	}
}
