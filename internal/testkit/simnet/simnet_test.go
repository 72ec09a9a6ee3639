package simnet

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
)

func TestEventsRunInOrderOfTime(t *testing.T) {
	scheduler := NewScheduler(1)
	var times []time.Duration
	for range 1000 {
		scheduler.Schedule(scheduler.DrawDuration(0, time.Second), func() { times = append(times, scheduler.GetTime()) })
	}
	scheduler.RunFor(time.Second)
	if len(times) != 1000 || !slices.IsSorted(times) {
		t.Fatalf("ran %d events, sorted %t; expected 1000 in order", len(times), slices.IsSorted(times))
	}
}

func TestLoopKeepsOrderAcrossPauseAndHonorsCancelAndStop(t *testing.T) {
	scheduler := NewScheduler(1)
	process := scheduler.NewProcess()
	loop := process.NewLoop()
	var order []int
	process.SetPaused(true)
	for index := range 3 {
		loop.Post(func() { order = append(order, index) })
	}
	loop.PostAfter(time.Millisecond, func() { t.Error("canceled task ran") })()
	loop.PostAfter(time.Hour, func() { t.Error("task of a stopped process ran") })
	if scheduler.RunFor(time.Second); len(order) > 0 {
		t.Fatalf("paused process ran tasks %v", order)
	}
	process.SetPaused(false)
	scheduler.RunFor(time.Second)
	process.Stop()
	if scheduler.RunFor(2 * time.Hour); !slices.Equal(order, []int{0, 1, 2}) {
		t.Fatalf("tasks ran in order %v, expected 0, 1, 2", order)
	}
}

func TestMessageReachesEveryRunningProcessOfItsRecipient(t *testing.T) {
	scheduler := NewScheduler(1)
	network := scheduler.NewNetwork()
	sender, recipientID := network.Attach(scheduler.NewProcess(), transport.PeerID{1}), transport.PeerID{2}
	receivedCount := 0
	var processes []*Process
	for index := range 3 {
		processes = append(processes, scheduler.NewProcess())
		network.Attach(processes[index], recipientID).Handlers[transport.Sync] = func(transport.PeerID, []byte) { receivedCount++ }
	}
	sender.Send(recipientID, transport.Sync, nil)
	processes[0].Stop()
	if scheduler.RunFor(time.Second); receivedCount != 2 {
		t.Fatalf("%d processes received the message, expected 2", receivedCount)
	}
}
