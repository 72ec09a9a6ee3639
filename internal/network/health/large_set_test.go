package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
)

func TestLargeSetIsMeasuredByASample(t *testing.T) {
	const delay, validatorCount = 2 * time.Second, 400
	validators := chaintest.NewFixture(chaintest.Options{FirmCount: 40, ValidatorCount: validatorCount}).NewState().GetView().Validators
	for slowCount, expectedDelay := range map[int]time.Duration{validatorCount / 3: 0, validatorCount: delay} {
		synctest.Test(t, func(t *testing.T) {
			var prober *Prober
			prober = NewProber(sendFunc(func(peer transport.PeerID, payload []byte) {
				question, _ := decodeMessage(payload)
				answerDelay := time.Millisecond
				if index, _ := validators.FindNodeKey(peer); index < slowCount {
					answerDelay = delay
				}
				time.AfterFunc(answerDelay, func() {
					prober.HandleMessage(peer, message{nonce: question.nonce, isAnswer: true, state: State{CanVote: true}}.encode())
				})
			}), nil)
			for range 30 {
				prober.MeasureQuorumDelay(validators, transport.PeerID{7}, true)
				time.Sleep(time.Second)
			}
			if len(prober.meter.peers) > sampleSize || prober.GetQuorumDelay() != expectedDelay || prober.GetVotingRatio() != 1 {
				t.Errorf("with %d slow validators, %d were pinged, the delay is %v and the voting ratio %v; expected at most %d, %v and 1",
					slowCount, len(prober.meter.peers), prober.GetQuorumDelay(), prober.GetVotingRatio(), sampleSize, expectedDelay)
			}
		})
	}
}
