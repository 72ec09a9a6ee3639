package health

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOneWayDelayIsNoClockOffset(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 10 * time.Second
		questionTime := time.Now().Add(-roundTrip)
		for peerTime, expected := range map[time.Duration]time.Duration{0: 0, roundTrip: 0, -time.Minute: time.Minute, roundTrip + time.Minute: -time.Minute} {
			if offset := newAnswer(message{time: types.NewTime(questionTime.Add(peerTime))}, questionTime).ClockOffset; offset != expected {
				t.Errorf("an answer dated %v after its question gives the offset %v, expected %v", peerTime, offset, expected)
			}
		}
	})
}
