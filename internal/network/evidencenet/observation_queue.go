package evidencenet

import (
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
)

// newestEndWeight is the share of the work for the newest end, relative to the oldest. The oldest votes
// of a flood have the whole burst of their budget, and the newest only its refill.
const newestEndWeight = 3

// observationQueue holds unverified observations in order of arrival, and is served from both ends.
// Only a signature check tells a valid vote from an invalid one, so no order is best against every sender.
// In this one, a flood before a vote or after it neither delays nor displaces that vote.
type observationQueue struct {
	observations []*evidence.Observation
	// balance is negative while the newest end has had less than its share of the work.
	balance float64
}

func (q *observationQueue) getLength() int { return len(q.observations) }

// push adds observation. Beyond maxLength it removes and returns the one in the middle.
func (q *observationQueue) push(observation *evidence.Observation, maxLength int) (dropped *evidence.Observation) {
	index := sort.Search(len(q.observations), func(index int) bool { return q.observations[index].ArrivalIndex > observation.ArrivalIndex })
	if q.observations = slices.Insert(q.observations, index, observation); len(q.observations) > maxLength {
		q.observations, dropped = removeMiddle(q.observations)
	}
	return dropped
}

// serveNext removes an observation and passes it to serve, which returns the cost of its work. The ends
// share by cost, so cheap votes that follow a flood do not bury what lies between.
func (q *observationQueue) serveNext(serve func(*evidence.Observation) (cost float64)) {
	var observation *evidence.Observation
	weight := 1.0
	if last := len(q.observations) - 1; q.balance < 0 {
		observation, q.observations[last], q.observations = q.observations[last], nil, q.observations[:last]
	} else {
		observation, q.observations[0], q.observations, weight = q.observations[0], nil, q.observations[1:], -newestEndWeight
	}
	if q.balance += weight * serve(observation); len(q.observations) == 0 {
		q.balance = 0
	}
}

func removeMiddle[T any](elements []T) (remaining []T, removed T) {
	middle := len(elements) / 2
	removed = elements[middle]
	return slices.Delete(elements, middle, middle+1), removed
}
