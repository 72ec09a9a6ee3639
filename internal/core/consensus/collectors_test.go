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

func TestTimeoutGoesToNineCollectorsAndTheNextProposerAtOnce(t *testing.T) {
	h := newHarnessWithOptions(t, chaintest.Options{FirmCount: 40, ValidatorCount: 200})
	h.endRound(1)
	h.now += time.Minute
	h.machine.HandleTick()
	var recipients []transport.PeerID
	for _, effect := range h.machine.TakeEffects() {
		if send, isSend := effect.(consensus.Send); isSend {
			if vote, isVote := send.Message.(*consensus.VoteMessage); isVote && vote.Vote.Type == types.Timeout {
				recipients = append(recipients, send.Peers...)
			}
		}
	}
	for _, index := range append(h.view.GetCollectors(2, 9), h.view.GetProposer(3)) {
		if index != h.self && !slices.Contains(recipients, h.getPeer(index)) {
			t.Errorf("the timeout went to %d peers, but not to validator %d", len(recipients), index)
		}
	}
}
