// Package simnet runs deterministic components on simulated clocks, loops and links. Everything
// runs on the caller's goroutine, and a seed determines every interleaving.
package simnet

import (
	"math/rand/v2"
	"time"
)

// Scheduler is a queue of events in simulated time. It is not thread-safe.
type Scheduler struct {
	// Random is the only source of randomness of a simulation.
	Random *rand.Rand

	now        time.Duration
	eventCount uint64
	// events is a binary min-heap. container/heap would allocate for each event.
	events []event
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || (e.time == other.time && e.sequence < other.sequence)
}

// NewScheduler returns an empty scheduler at time 0.
func NewScheduler(seed uint64) *Scheduler {
	return &Scheduler{Random: rand.New(rand.NewPCG(seed, 0x5a75_7661_726f))} //nolint:gosec // A seed must replay.
}

// GetTime returns the simulated time.
func (s *Scheduler) GetTime() time.Duration { return s.now }

// GetEventCount returns the number of events scheduled so far.
func (s *Scheduler) GetEventCount() uint64 { return s.eventCount }

// DrawDuration returns a uniform duration from minimum to maximum.
func (s *Scheduler) DrawDuration(minimum, maximum time.Duration) time.Duration {
	if maximum <= minimum {
		return minimum
	}
	return minimum + time.Duration(s.Random.Int64N(int64(maximum-minimum)+1))
}

// Schedule runs run after delay. Events of one instant run in the order of scheduling.
func (s *Scheduler) Schedule(delay time.Duration, run func()) {
	s.eventCount++
	added := event{s.now + max(0, delay), s.eventCount, run}
	s.events = append(s.events, added)
	index := len(s.events) - 1
	for parent := (index - 1) / 2; index > 0 && added.isBefore(&s.events[parent]); parent = (index - 1) / 2 {
		s.events[index], index = s.events[parent], parent
	}
	s.events[index] = added
}

func (s *Scheduler) popEvent() event {
	first, count := s.events[0], len(s.events)-1
	moved, index := s.events[count], 0
	for child := 1; child < count; child = 2*index + 1 {
		if child+1 < count && s.events[child+1].isBefore(&s.events[child]) {
			child++
		}
		if !s.events[child].isBefore(&moved) {
			break
		}
		s.events[index], index = s.events[child], child
	}
	s.events[index], s.events[count] = moved, event{}
	s.events = s.events[:count]
	return first
}

// RunFor runs the events of the next duration.
func (s *Scheduler) RunFor(duration time.Duration) {
	s.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until isDone, which it asks after each one, or until timeout has passed. It
// reports whether isDone held.
func (s *Scheduler) RunUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := s.now + timeout
	for !isDone() {
		if len(s.events) == 0 || s.events[0].time > deadline {
			s.now = deadline
			return false
		}
		next := s.popEvent()
		s.now = next.time
		next.run()
	}
	return true
}
