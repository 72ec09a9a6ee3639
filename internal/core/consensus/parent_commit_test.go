package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newNextView returns the view of the next height, whose block is due at once.
func (h *harness) newNextView() *schedule.View {
	next := &schedule.View{ChainID: h.view.ChainID, Context: h.view.Context, Parameters: h.view.Parameters, Validators: h.view.Validators, Protocol: h.view.Protocol}
	next.Context.Height, next.Context.ParentTime = next.Context.Height+1, next.Context.ParentTime+1
	return next
}

// enterView returns the effects of entering next after the block of commit.
func (h *harness) enterView(next *schedule.View, commit types.Statement) []consensus.Effect {
	h.view = next
	h.machine.EnterHeight(next, &types.SignedStatement{Statement: commit})
	return h.machine.TakeEffects()
}

func findEffect[T consensus.Effect](t testing.TB, effects []consensus.Effect) (found T) {
	t.Helper()
	if !slices.ContainsFunc(effects, func(effect consensus.Effect) (isFound bool) {
		found, isFound = effect.(T)
		return isFound
	}) {
		t.Fatalf("effects are %+v, expected a %T", effects, found)
	}
	return found
}

func TestUnpredictedProposerWaitsForOffersInProtocol3(t *testing.T) {
	for protocol, expectedDelay := range map[types.ProtocolVersion]time.Duration{types.Protocol2: 0, types.Protocol3: 160 * time.Millisecond} {
		h, _ := newHarnessAtHeight(t, func(h *harness) bool { return h.view.PredictNextProposer(0) != h.self })
		next := h.newNextView()
		next.Protocol, next.Demoted = protocol, types.NewBitmap(validatorCount)
		for _, key := range h.getOthers() {
			next.Demoted.Add(int(key))
		}
		h.now += time.Minute
		build := findEffect[consensus.BuildBlock](t, h.enterView(next, h.newBlock(1, 0).Header.GetStatement(types.Precommit, 0)))
		if delay := build.DueAt - h.now; delay != expectedDelay {
			t.Errorf("protocol %d: the proposer waits %v, expected %v", protocol, delay, expectedDelay)
		}
	}
}

func TestProposalCountsFromTheParentsCertificateInProtocol3(t *testing.T) {
	for protocol, expectedTime := range map[types.ProtocolVersion]time.Duration{types.Protocol2: time.Second, types.Protocol3: 2 * time.Second} {
		h, _ := newHarnessAtHeight(t, func(h *harness) bool { return h.view.PredictNextProposer(0) != h.self })
		next, commit := h.newNextView(), h.newBlock(1, 0).Header.GetStatement(types.Precommit, 0)
		next.Protocol, h.now = protocol, time.Second
		block := types.NewBlock(next.Context, next.Context.ParentTime+1, uint16(next.GetProposer(0)), nil, nil, nil)
		h.deliver(next.GetProposer(0), &consensus.ProposalMessage{Manifest: block.GetManifest()})
		h.now += time.Second
		h.certify(commit)
		h.now += time.Second
		if entered := findEffect[consensus.EnterRound](t, h.enterView(next, commit)); entered.ProposedAt != expectedTime || entered.CommitDelay != time.Second {
			t.Errorf("protocol %d: %+v, expected ProposedAt %v and CommitDelay 1s", protocol, entered, expectedTime)
		}
	}
}
