package gateway

import (
	"container/heap"
	"runtime"
	"sync"
)

// answerQueue wakes the requests whose results have arrived, oldest first and a few at a time. A block ends thousands
// of requests at once. If all became runnable, the oldest, which set the p99, would wait for the others' answers, and
// so would the SDK's goroutines that verify the block's remaining receipts. See journal/gateway.md.
type answerQueue struct {
	mutex sync.Mutex
	ready turnHeap
	// wakingCount turns are granted, and their requests have not run yet.
	wakingCount, maxWakingCount int
}

// turn is one request's entry in the queue.
type turn struct {
	sequence uint64
	granted  chan struct{}
}

func newAnswerQueue() *answerQueue { return &answerQueue{maxWakingCount: runtime.GOMAXPROCS(0)} }

// addTurn grants t now or after older turns. The request must then call passTurn, before anything that can block.
func (q *answerQueue) addTurn(t turn) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.wakingCount < q.maxWakingCount {
		q.wakingCount++
		close(t.granted)
	} else {
		heap.Push(&q.ready, t)
	}
}

func (q *answerQueue) passTurn() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.ready) == 0 {
		q.wakingCount--
	} else {
		oldest, _ := heap.Pop(&q.ready).(turn)
		close(oldest.granted)
	}
}

type turnHeap []turn

func (h turnHeap) Len() int           { return len(h) }
func (h turnHeap) Less(a, b int) bool { return h[a].sequence < h[b].sequence }
func (h turnHeap) Swap(a, b int)      { h[a], h[b] = h[b], h[a] }

func (h *turnHeap) Push(value any) {
	t, _ := value.(turn)
	*h = append(*h, t)
}

func (h *turnHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
