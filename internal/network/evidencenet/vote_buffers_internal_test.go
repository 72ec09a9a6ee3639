package evidencenet

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
)

func TestFullQueueKeepsItsOldestAndItsNewestVotes(t *testing.T) {
	const maxLength, pushCount = 8, 100
	var queue observationQueue
	for index := range uint64(pushCount) {
		queue.push(&evidence.Observation{ArrivalIndex: index}, maxLength)
	}
	if oldest, newest := queue.observations[0].ArrivalIndex, queue.observations[queue.getLength()-1].ArrivalIndex; queue.getLength() != maxLength || oldest != 0 || newest != pushCount-1 {
		t.Errorf("the queue has %d votes from %d to %d, expected %d from 0 to %d", queue.getLength(), oldest, newest, maxLength, pushCount-1)
	}
}
