package evidence

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Parent times rise along the chain. So of two statements of committed heights that are a forward lunatic pair, at least one
// has a foreign time: another parent time than its height. The detector compares such a statement with the heights whose order
// it contradicts, and keeps it for the statements of its signers that arrive later.

// foreignTimeAllowance bounds signerTimeline.foreignTimes.
const foreignTimeAllowance = 256

// HasForeignTime reports whether the height of observation is committed, with another parent time.
func (d *Detector) HasForeignTime(observation *Observation) bool {
	record := d.findRecord(observation.Height)
	return record != nil && record.confirm.Height != 0 && record.confirm.ParentTime != observation.ParentTime
}

func (d *Detector) indexForeignTime(observation *Observation) {
	if !d.HasForeignTime(observation) {
		return
	}
	isEquivalent := func(other *Observation) bool {
		return other.Height == observation.Height && other.ParentTime == observation.ParentTime
	}
	for index := range observation.Signers.GetIndexes() {
		if timeline := d.getTimeline(observation, index); !slices.ContainsFunc(timeline.foreignTimes, isEquivalent) {
			timeline.foreignTimes = append(timeline.foreignTimes[max(0, len(timeline.foreignTimes)+1-foreignTimeAllowance):], observation)
		}
	}
}

// ListForeignTimes returns the observations with a foreign time that the detector keeps, in order of height.
func (d *Detector) ListForeignTimes() (observations []*Observation) {
	isListed := map[*Observation]bool{}
	for _, key := range slices.SortedFunc(maps.Keys(d.timelines), compareKeys) {
		for _, observation := range d.timelines[key].foreignTimes {
			if !isListed[observation] {
				observations, isListed[observation] = append(observations, observation), true
			}
		}
	}
	slices.SortStableFunc(observations, func(left, right *Observation) int { return cmp.Compare(left.Height, right.Height) })
	return observations
}

// FindTimeConflicts returns the conflicts of observation, which has a foreign time, with the heights from firstHeight on whose
// order that time contradicts. It ends at the first height with a verified one. It calls mayLoad before it loads a height, and
// isComplete is false if that refused.
func (d *Detector) FindTimeConflicts(observation *Observation, firstHeight types.Height, mayLoad func() bool) (conflicts []*Observation, isComplete bool) {
	isLate := observation.ParentTime > d.findRecord(observation.Height).confirm.ParentTime
	for height := observation.Height; !slices.ContainsFunc(conflicts, func(other *Observation) bool { return other.IsVerified }); {
		if isLate {
			height++
		} else {
			height--
		}
		if height < firstHeight || d.IsFuture(height) {
			break
		}
		if d.records[height] == nil && !mayLoad() {
			return conflicts, false
		}
		record := d.findRecord(height)
		if parentTime := record.confirm.ParentTime; record.confirm.Height != 0 && parentTime != observation.ParentTime && isLate == (parentTime > observation.ParentTime) {
			break
		}
		conflicts = record.appendConflicts(conflicts, observation)
	}
	return conflicts, true
}
