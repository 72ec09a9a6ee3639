package health

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestQuorumDelayFollowsOnlyALastingDelayOfAQuorum(t *testing.T) {
	const delay = 6 * time.Second
	for name, test := range map[string]struct {
		getDelay      func(peer byte, elapsed time.Duration) time.Duration
		expectedDelay time.Duration
	}{
		"slow links":    {func(byte, time.Duration) time.Duration { return delay }, delay},
		"one slow peer": {func(peer byte, _ time.Duration) time.Duration { return time.Duration(peer/3) * delay }, 0},
		"a pause":       {func(_ byte, elapsed time.Duration) time.Duration { return max(10*time.Second-elapsed, 0) }, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var prober *Prober
			validators, startTime := newValidators(t), time.Now()
			prober = NewProber(sendFunc(func(peer transport.PeerID, payload []byte) {
				answerDelay := test.getDelay(peer[0], time.Since(startTime))
				if time.Since(startTime) > 2*time.Minute {
					answerDelay = 0
				}
				question, _ := decodeMessage(payload)
				time.AfterFunc(answerDelay, func() { prober.HandleMessage(peer, message{nonce: question.nonce, isAnswer: true}.encode()) })
			}), nil)
			measureFor := func(seconds int) (highest time.Duration) {
				for range seconds {
					prober.MeasureQuorumDelay(validators, transport.PeerID{}, true)
					highest = max(highest, prober.GetQuorumDelay())
					time.Sleep(time.Second)
				}
				return highest
			}
			if highest := measureFor(60); highest != test.expectedDelay {
				t.Errorf("%s: the quorum delay reached %v, expected %v", name, highest, test.expectedDelay)
			}
			if answers := prober.Probe(validators); len(answers) != 3 {
				t.Errorf("%s: a probe has %d answers, expected 3", name, len(answers))
			}
			if measureFor(80); prober.GetQuorumDelay() != 0 {
				t.Errorf("%s: the quorum delay is %v on fast links, expected 0", name, prober.GetQuorumDelay())
			}
		})
	}
}

func TestQuorumDelayFallsSoonAfterALongDelayEnds(t *testing.T) {
	const delay = 2 * time.Second
	for delaySeconds := 20; delaySeconds < 25; delaySeconds++ {
		synctest.Test(t, func(t *testing.T) {
			var prober *Prober
			validators, endTime := newValidators(t), time.Now().Add(time.Duration(delaySeconds)*time.Second)
			prober = NewProber(sendFunc(func(peer transport.PeerID, payload []byte) {
				question, _ := decodeMessage(payload)
				answerDelay := max(min(delay, time.Until(endTime)), 0) + time.Millisecond
				time.AfterFunc(answerDelay, func() { prober.HandleMessage(peer, message{nonce: question.nonce, isAnswer: true}.encode()) })
			}), nil)
			for range delaySeconds + 3 {
				prober.MeasureQuorumDelay(validators, transport.PeerID{}, true)
				time.Sleep(time.Second)
			}
			if prober.GetQuorumDelay() != 0 {
				t.Errorf("the quorum delay is %v 2 s after %d s of delay, expected 0", prober.GetQuorumDelay(), delaySeconds)
			}
		})
	}
}

// measuredNetwork is a network whose links measure roundTrip themselves.
type measuredNetwork struct {
	sendFunc
	roundTrip time.Duration
}

func (n measuredNetwork) GetRoundTrip(transport.PeerID) (time.Duration, bool) {
	return n.roundTrip, true
}

func TestDelayBehindAProxyIsMeasuredWithoutAStall(t *testing.T) {
	const delay = 200 * time.Millisecond
	for name, test := range map[string]struct {
		delay, linkRoundTrip, startOffset, expectedDelay time.Duration
		seconds, maxPingCount                            int
	}{
		"from the start":       {delay, 0, 0, delay, 2, 6},
		"from a later time":    {delay, 0, 10 * time.Second, delay, 32, 9},
		"measured by the link": {delay, delay - 10*time.Millisecond, 0, 0, 60, 6},
		"a busy processor":     {50 * time.Millisecond, 0, 0, 0, 60, 6},
	} {
		synctest.Test(t, func(t *testing.T) {
			var prober *Prober
			var pingCount atomic.Int64
			validators, startTime := newValidators(t), time.Now().Add(test.startOffset)
			prober = NewProber(measuredNetwork{func(peer transport.PeerID, payload []byte) {
				answerDelay := test.delay
				if pingCount.Add(1); time.Now().Before(startTime) {
					answerDelay = time.Millisecond
				}
				question, _ := decodeMessage(payload)
				time.AfterFunc(answerDelay, func() { prober.HandleMessage(peer, message{nonce: question.nonce, isAnswer: true}.encode()) })
			}, test.linkRoundTrip}, nil)
			for range test.seconds {
				prober.MeasureQuorumDelay(validators, transport.PeerID{}, false)
				time.Sleep(time.Second)
			}
			if prober.GetQuorumDelay() != test.expectedDelay || int(pingCount.Load()) > test.maxPingCount {
				t.Errorf("%s: the quorum delay is %v after %d pings, expected %v after at most %d", name, prober.GetQuorumDelay(), pingCount.Load(), test.expectedDelay, test.maxPingCount)
			}
		})
	}
}

// A reconnect between two measurements ends the delay and loses the pings in flight.
func TestQuorumDelayFallsSoonAfterAReconnect(t *testing.T) {
	const delay = 6 * time.Second
	for delaySeconds := 30; delaySeconds < 38; delaySeconds++ {
		synctest.Test(t, func(t *testing.T) {
			var prober *Prober
			validators, reconnectTime := newValidators(t), time.Now().Add(time.Duration(delaySeconds)*time.Second-time.Second/2)
			prober = NewProber(sendFunc(func(peer transport.PeerID, payload []byte) {
				question, _ := decodeMessage(payload)
				answerDelay := time.Millisecond
				if remaining := time.Until(reconnectTime); remaining > delay {
					answerDelay += delay
				} else if remaining > 0 {
					return
				}
				time.AfterFunc(answerDelay, func() { prober.HandleMessage(peer, message{nonce: question.nonce, isAnswer: true}.encode()) })
			}), nil)
			measureFor := func(seconds int) time.Duration {
				for range seconds {
					prober.MeasureQuorumDelay(validators, transport.PeerID{}, true)
					time.Sleep(time.Second)
				}
				return prober.GetQuorumDelay()
			}
			if before, after := measureFor(delaySeconds), measureFor(2); before < delay || after != 0 {
				t.Errorf("the quorum delay is %v before and %v after a reconnect at %d s, expected at least %v and 0", before, after, delaySeconds, delay)
			}
		})
	}
}

func TestIdlePingsOfALargeSetAreLimitedToOneASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const validatorCount, seconds = 1000, 300
		members := make([]types.Validator, validatorCount)
		for index := range members {
			key := transport.PeerID{byte(index), byte(index >> 8)}
			members[index] = types.Validator{Name: fmt.Sprint("v", index), Firm: "firm", Power: 1, PublicKey: [96]byte{key[0], key[1]}, NodeKey: key}
		}
		validators, err := types.NewValidatorSet(members)
		if err != nil {
			t.Fatal(err)
		}
		var prober *Prober
		pingCount := 0
		prober = NewProber(sendFunc(func(peer transport.PeerID, payload []byte) {
			pingCount++
			question, _ := decodeMessage(payload)
			go prober.HandleMessage(peer, message{nonce: question.nonce, isAnswer: true}.encode())
		}), nil)
		for range seconds {
			prober.MeasureQuorumDelay(validators, transport.PeerID{}, false)
			time.Sleep(time.Second)
		}
		if pingCount < 2*sampleSize || pingCount > seconds {
			t.Errorf("%d pings in %d s, expected %d to %d", pingCount, seconds, 2*sampleSize, seconds)
		}
	})
}
