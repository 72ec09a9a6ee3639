package inbox_test

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/inbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

// manualLoop runs its tasks only in runTasks, and its clock moves only when a task moves it.
type manualLoop struct {
	eventloop.Loop
	now   time.Duration
	tasks []func()
}

func (l *manualLoop) GetMonotonicTime() time.Duration { return l.now }
func (l *manualLoop) Post(task func())                { l.tasks = append(l.tasks, task) }

func (l *manualLoop) runTasks(count int) {
	for ; count > 0 && len(l.tasks) > 0; count-- {
		task := l.tasks[0]
		l.tasks = l.tasks[1:]
		task()
	}
}

func TestFloodingPeersLeaveSpaceForAnother(t *testing.T) {
	loop, handledCount := new(manualLoop), 0
	queue := inbox.New(loop, inbox.Limits{MaxPeerBytes: 10_000, MaxBytes: 100_000}, func(transport.PeerID, []byte) { handledCount++ })
	acceptedCount := 0
	for index := range 6600 {
		if queue.Push(transport.PeerID{byte(index % 66)}, make([]byte, 100)) {
			acceptedCount++
		}
	}
	if !queue.Push(transport.PeerID{99}, make([]byte, 100)) || acceptedCount > 1000 {
		t.Fatalf("a further peer's message was dropped, or %d messages exceed the limit", acceptedCount)
	}
	if loop.runTasks(10_000); handledCount != acceptedCount+1 {
		t.Errorf("%d of %d messages were handled", handledCount, acceptedCount+1)
	}
}

func TestCostlyPeersDelayAnotherByNoMessage(t *testing.T) {
	loop, honest := new(manualLoop), transport.PeerID{99}
	var senders []transport.PeerID
	queue := inbox.New(loop, inbox.Limits{MaxPeerBytes: 10_000, MaxBytes: 1 << 20}, func(peer transport.PeerID, _ []byte) {
		if senders = append(senders, peer); peer != honest {
			loop.now += 2 * time.Millisecond
		}
	})
	for index := range 300 {
		queue.Push(transport.PeerID{byte(index % 30)}, nil)
	}
	loop.runTasks(60)
	queue.Push(honest, nil)
	if loop.runTasks(1000); slices.Index(senders, honest) != 60 {
		t.Errorf("the honest peer's message was number %d, expected 60", slices.Index(senders, honest))
	}
}

// Firm 0 floods from one node, and firm 1 from five.
func TestShareOfAFirmDoesNotGrowWithItsNodeCount(t *testing.T) {
	var acceptedCounts, handledCounts [2]int
	loop := new(manualLoop)
	queue := inbox.New(loop, inbox.Limits{MaxPeerBytes: 1 << 20, MaxBytes: 1 << 20}, func(peer transport.PeerID, _ []byte) {
		handledCounts[peer[0]]++
		loop.now += time.Microsecond
	})
	queue.GetFirm = func(peer transport.PeerID) string { return string('a' + peer[0]) }
	for range 10_000 {
		for _, peer := range []transport.PeerID{{0}, {1, 0}, {1, 1}, {1, 2}, {1, 3}, {1, 4}} {
			if queue.Push(peer, make([]byte, 100)) {
				acceptedCounts[peer[0]]++
			}
		}
	}
	// The first firm to flood can take half of the memory, and the next half of the rest.
	if acceptedCounts[1] > 2*acceptedCounts[0] {
		t.Errorf("the firms have queued %v messages, expected at most twice as many for five nodes", acceptedCounts)
	}
	if loop.runTasks(1000); handledCounts[0] < 490 {
		t.Errorf("the loop has handled %v messages of the firms, expected equal counts", handledCounts)
	}
}
