package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A restarted proposer is fenced, and must not be demoted for the turn that it cannot take.
func TestRoundEndsWithoutAComplaintOnceItsProposerHasTimedOut(t *testing.T) {
	h := newHarness(t)
	proposer := h.view.GetProposer(2)
	timeout := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 2}, modelscheme.Key(proposer))
	h.expect(h.deliver(proposer, &consensus.VoteMessage{Vote: timeout}), "timeout")
}

// One faulty proposer withholds the parent from the proposer of round 1, and another ends round 0 at once.
func TestProposerOfRoundOneThatLacksTheParentGetsItsManifestAndMoreTime(t *testing.T) {
	h := newFencedHarness(t)
	h.commitBlocks(0, func() bool {
		return !slices.Contains([]int{h.view.GetProposer(0), h.view.GetProposer(1), h.view.PredictNextProposer(0)}, h.self)
	})
	h.certify(types.Statement{Type: types.Timeout, Height: h.view.GetHeight()})
	status, expectedAt := &consensus.StatusMessage{Position: consensus.Position{Height: h.view.GetHeight() - 1}}, h.now+1150*time.Millisecond
	h.expect(h.deliver(h.view.GetProposer(1), status), "precommit certificate of 9, timeout certificate of 9, *consensus.BlockResponse")
	for h.now < expectedAt {
		if sent := h.tickAtDeadline(); slices.Contains(sent, "complaint") != (h.now == expectedAt) {
			t.Fatalf("sent %q at %v, expected a complaint at %v", sent, h.now, expectedAt)
		}
	}
}

func TestProposerOfALaterRoundAsksEveryPeerThatIsAheadAtOnce(t *testing.T) {
	for _, round := range []types.Round{1, 2} {
		h, _ := newHarnessAtHeight(t, func(h *harness) bool {
			return h.view.PredictNextProposer(0) != h.self && h.view.PredictNextProposer(round) == h.self
		})
		for _, key := range h.getOthers() {
			confirm := chaintest.SignStatement(h.view, types.Statement{Type: types.Confirm, Height: h.view.GetHeight()}, key)
			h.deliver(int(key), &consensus.VoteMessage{Vote: confirm})
		}
		if asked := h.listAskedPeers(0); len(asked) != len(h.getOthers()) {
			t.Errorf("the proposer of round %d asked %d peers, expected %d", round, len(asked), len(h.getOthers()))
		}
	}
}

func TestProposerThatJoinsALaterRoundCutsAtOnceAfterAParentFromTheFuture(t *testing.T) {
	h := newFencedHarness(t)
	h.clockLag = 2000
	h.commitBlocks(0, func() bool { return h.view.GetProposer(0) != h.self && h.view.GetProposer(1) == h.self })
	h.deliverPrevote()
	h.certify(types.Statement{Type: types.Timeout, Height: h.view.GetHeight()})
	h.now += consensus.NewDefaultTiming().LockWait
	h.machine.HandleTick()
	if effects := h.machine.TakeEffects(); !slices.ContainsFunc(effects, func(effect consensus.Effect) bool {
		build, _ := effect.(consensus.BuildBlock)
		return build.Round == 1 && build.DueAt <= h.now
	}) {
		t.Errorf("effects are %+v, expected a block of round 1 that is due by %v", effects, h.now)
	}
}

// deliverPrevote shows the machine that round 0 had a proposal.
func (h *harness) deliverPrevote() {
	voter := h.getOthers()[0]
	h.deliver(int(voter), &consensus.VoteMessage{Vote: chaintest.SignStatement(h.view, h.newBlock(1, 0).Header.GetStatement(types.Prevote, 0), voter)})
}

func TestProposerWaitsForLocksOnlyIfAnEarlierRoundHadAProposal(t *testing.T) {
	for _, hasPrevote := range []bool{false, true} {
		h := newFencedHarness(t)
		h.commitBlocks(0, func() bool { return h.view.GetProposer(0) != h.self && h.view.GetProposer(1) == h.self })
		if hasPrevote {
			h.deliverPrevote()
		}
		timeouts := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: h.view.GetHeight()}, h.getOthers()...)
		h.machine.HandleMessage(h.getPeer(int(h.getOthers()[0])), &consensus.CertificateMessage{Certificate: timeouts})
		isBuilding := slices.ContainsFunc(h.machine.TakeEffects(), func(effect consensus.Effect) bool {
			_, isBuild := effect.(consensus.BuildBlock)
			return isBuild
		})
		if isBuilding == hasPrevote {
			t.Errorf("builds at once: %t, with a prevote in round 0: %t", isBuilding, hasPrevote)
		}
	}
}

func TestOverloadedProposerPassesItsTurn(t *testing.T) {
	h := newFencedHarness(t)
	h.isOverloaded = true
	var sent []string
	for _, effect := range h.commitBlocks(0, func() bool { return h.view.GetProposer(0) == h.self }) {
		switch effect := effect.(type) {
		case consensus.BuildBlock:
			t.Error("built a block")
		case consensus.Send:
			sent = append(sent, describeMessage(effect.Message))
		}
	}
	if !slices.Contains(sent, "*consensus.AbstentionMessage") || !slices.Contains(sent, "timeout") {
		t.Errorf("sent %q, expected an abstention and a timeout", sent)
	}
}
