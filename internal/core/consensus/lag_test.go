package consensus_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// commitBlocks fetches and commits blocks for their certificates, beyond the fence, until isSuitable holds. Each takes
// fetchTime from its certificate to its commit. It returns the effects of entering the last height.
func (h *harness) commitBlocks(fetchTime time.Duration, isSuitable func() bool) (effects []consensus.Effect) {
	state := chaintest.NewFixture(chaintest.Options{ValidatorCount: validatorCount}).NewState()
	for h.view.GetHeight() < 3 || !isSuitable() {
		block := h.newBlock(1, 0)
		commit := chaintest.SignStatement(h.view, block.Header.GetStatement(types.Precommit, 0), h.getOthers()...)
		h.now += time.Minute
		h.certify(commit.Statement)
		h.now += fetchTime
		h.deliver(int(h.getOthers()[0]), &consensus.BlockResponse{Manifest: block.GetManifest()})
		h.view = chaintest.CommitBlock(state, block).NextView
		h.machine.EnterHeight(h.view, &commit, nil)
		effects = h.machine.TakeEffects()
	}
	return effects
}

func TestProposerThatLacksTheParentGetsItsManifestAndMoreTime(t *testing.T) {
	h := newFencedHarness(t)
	h.commitBlocks(0, func() bool { return h.view.GetProposer(0) != h.self && h.view.PredictNextProposer(0) != h.self })
	status, expectedAt := &consensus.StatusMessage{Position: consensus.Position{Height: h.view.GetHeight() - 1}}, h.now+1150*time.Millisecond
	h.expect(h.deliver(h.view.GetProposer(0), status), "precommit certificate of 9, *consensus.BlockResponse")
	if sent := h.tickAtDeadline(); h.now != expectedAt || !slices.Equal(sent, []string{"complaint"}) {
		t.Errorf("sent %q at %v, expected a complaint at %v", sent, h.now, expectedAt)
	}
}

func TestLateProposerCutsAnIntervalAfterItLearnedOfAParentFromTheFuture(t *testing.T) {
	h := newFencedHarness(t)
	h.clockLag = 2000
	effects := h.commitBlocks(700*time.Millisecond, func() bool { return h.view.GetProposer(0) == h.self })
	if expected := (consensus.BuildBlock{DueAt: h.now + 300*time.Millisecond, EarliestAt: h.now}); !slices.ContainsFunc(effects, func(effect consensus.Effect) bool {
		build, _ := effect.(consensus.BuildBlock)
		return build == expected
	}) {
		t.Errorf("effects are %+v, expected %+v", effects, expected)
	}
}

// listAskedPeers runs the machine's timers up to endTime, and returns the recipients of its status messages.
func (h *harness) listAskedPeers(endTime time.Duration) (peers []transport.PeerID) {
	for deadline, _ := h.machine.GetDeadline(); deadline <= endTime; deadline, _ = h.machine.GetDeadline() {
		h.now = deadline
		h.machine.HandleTick()
		for _, effect := range h.machine.TakeEffects() {
			if send, isSend := effect.(consensus.Send); isSend && describeMessage(send.Message) == "*consensus.StatusMessage" {
				peers = append(peers, send.Peers...)
			}
		}
	}
	return peers
}

func TestEveryPeerThatIsAheadIsAskedOnceAndByTheNextProposerAtOnce(t *testing.T) {
	for isNextProposer, endTime := range map[bool]time.Duration{true: 0, false: 900 * time.Millisecond} {
		h, _ := newHarnessAtHeight(t, func(h *harness) bool { return (h.view.PredictNextProposer(0) == h.self) == isNextProposer })
		var expected []transport.PeerID
		for _, key := range h.getOthers() {
			confirm := chaintest.SignStatement(h.view, types.Statement{Type: types.Confirm, Height: h.view.GetHeight()}, key)
			h.deliver(int(key), &consensus.VoteMessage{Vote: confirm})
			expected = append(expected, h.getPeer(int(key)))
		}
		if asked := h.listAskedPeers(endTime); !slices.Equal(asked, expected) {
			t.Errorf("next proposer %t: sent %d status messages within %v, expected one to each of %d peers", isNextProposer, len(asked), endTime, len(expected))
		}
	}
}

func TestReporterAsksSilentValidatorsWhichAnswerUnlessFarBehind(t *testing.T) {
	h, _ := newHarnessAtHeight(t, func(h *harness) bool { return h.view.PredictNextProposer(0) == h.self })
	if sent := h.tickAtDeadline(); h.now != 300*time.Millisecond || !slices.Equal(sent, []string{"*consensus.PresenceRequest"}) {
		t.Errorf("sent %q at %v, expected a presence request at 300ms", sent, h.now)
	}
	peer := int(h.getOthers()[0])
	h.expect(h.deliver(peer, &consensus.PresenceRequest{Height: h.view.GetHeight() + 4}), "*consensus.PresenceMessage")
	h.expect(h.deliver(peer, &consensus.PresenceRequest{Height: h.view.GetHeight() + 5}), "")
}
