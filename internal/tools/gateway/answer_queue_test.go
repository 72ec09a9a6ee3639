package gateway

import (
	"slices"
	"testing"
)

func TestAnswerQueueGrantsOldestTurnFirst(t *testing.T) {
	queue, turns := &answerQueue{maxWakingCount: 1}, map[uint64]turn{}
	var grantedSequences []uint64
	for _, sequence := range []uint64{7, 9, 2, 5} {
		turns[sequence] = turn{sequence, make(chan struct{})}
		queue.addTurn(turns[sequence])
	}
	for step := range len(turns) {
		for sequence, pending := range turns {
			select {
			case <-pending.granted:
				grantedSequences = append(grantedSequences, sequence)
				delete(turns, sequence)
			default:
			}
		}
		if len(grantedSequences) != step+1 {
			t.Fatalf("after %d passes the turns %v are granted, expected one at a time", step, grantedSequences)
		}
		queue.passTurn()
	}
	if expected := []uint64{7, 2, 5, 9}; !slices.Equal(grantedSequences, expected) || queue.wakingCount != 0 {
		t.Errorf("the order is %v with %d turns left, expected %v and 0", grantedSequences, queue.wakingCount, expected)
	}
}
