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

func TestProposerThatLacksTheParentGetsItsManifestAndMoreTime(t *testing.T) {
	for clockLag, expectedTimeoutAt := range map[types.Time]time.Duration{0: 1350 * time.Millisecond, 2000: 2350 * time.Millisecond} {
		h := newFencedHarness(t)
		state := chaintest.NewFixture(chaintest.Options{ValidatorCount: validatorCount}).NewState()
		// Each block is fetched for its certificate. The last one follows the fence and precedes another validator's turn.
		for h.clockLag = clockLag; h.view.GetHeight() < 3 || h.view.GetProposer(0) == h.self; {
			block := h.newBlock(1, 0)
			commit := chaintest.SignStatement(h.view, block.Header.GetStatement(types.Precommit, 0), h.getOthers()...)
			h.certify(commit.Statement)
			h.expect(h.deliver(int(h.getOthers()[0]), &consensus.BlockResponse{Manifest: block.GetManifest()}), "commit")
			h.view = chaintest.CommitBlock(state, block).NextView
			h.machine.EnterHeight(h.view, &commit)
			h.machine.TakeEffects()
		}
		status := &consensus.StatusMessage{Position: consensus.Position{Height: h.view.GetHeight() - 1}}
		h.expect(h.deliver(h.view.GetProposer(0), status), "precommit certificate of 9, *consensus.BlockResponse")
		if sent := h.tickAtDeadline(); h.now != expectedTimeoutAt || !slices.Equal(sent, []string{"timeout"}) {
			t.Errorf("clock lag %d ms: sent %q at %v, expected a timeout at %v", clockLag, sent, h.now, expectedTimeoutAt)
		}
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
