package evidencenet

import (
	"slices"
	"sort"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
)

// observationQueue holds unverified observations in order of arrival, and is served from both ends in turn.
// Only a signature check tells a valid vote from an invalid one, so no order is best against every sender.
// In this one, a flood before a vote or after it neither delays nor displaces that vote.
type observationQueue struct {
	observations []*evidence.Observation
	isNewestNext bool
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

func (q *observationQueue) pop() (observation *evidence.Observation) {
	if last := len(q.observations) - 1; q.isNewestNext {
		observation, q.observations[last], q.observations = q.observations[last], nil, q.observations[:last]
	} else {
		observation, q.observations[0], q.observations = q.observations[0], nil, q.observations[1:]
	}
	q.isNewestNext = !q.isNewestNext && len(q.observations) > 0
	return observation
}

func removeMiddle[T any](elements []T) (remaining []T, removed T) {
	middle := len(elements) / 2
	removed = elements[middle]
	return slices.Delete(elements, middle, middle+1), removed
}
