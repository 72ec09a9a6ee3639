package evidence

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// maxSurplusStatements bounds, for each signer, the verified statements beyond its allowances that stay in memory.
	maxSurplusStatements = 16
	// maxCachedHeights bounds the committed heights in memory that hold no unverified observation.
	maxCachedHeights = 128
)

// Decision is what the node's own chain certified at one height.
type Decision struct {
	// Confirm is the confirm statement of the height, and Value its payload hash.
	Confirm types.Statement
	Value   types.Hash
}

// signerTimeline holds what a forward lunatic statement of one signer is compared with, apart from
// the adjacent heights.
type signerTimeline struct {
	// latest is the verified observation with the greatest height that is not beyond the next one.
	latest *Observation
	future futureStatements
	// surplus holds the latest verified observations for which there was no room, at any height.
	surplus []*Observation
	// foreignTimes holds the latest verified observations whose parent time is not that of their committed height.
	foreignTimes []*Observation
}

// Detector indexes observations so that every pair that is evidence is found when its second member
// arrives. Only verified observations count against a signer's steps and allowances, so a forged one
// displaces nothing. It is not safe for concurrent use.
type Detector struct {
	nextHeight types.Height
	records    map[types.Height]*heightRecord
	// cachedHeights lists the committed heights of records, least recently loaded first.
	cachedHeights []types.Height
	timelines     map[crypto.BLSPublicKey]*signerTimeline
	loadHeight    func(types.Height) (Decision, []*Observation)
}

// NewDetector returns a detector of a chain whose first undecided height is nextHeight. loadHeight
// returns the stored decision, or zero, and the verified and dormant observations of a height up to nextHeight.
func NewDetector(nextHeight types.Height, loadHeight func(types.Height) (Decision, []*Observation)) *Detector {
	detector := &Detector{
		nextHeight: nextHeight, records: map[types.Height]*heightRecord{},
		timelines: map[crypto.BLSPublicKey]*signerTimeline{}, loadHeight: loadHeight,
	}
	detector.loadRecord(nextHeight - 1)
	detector.loadRecord(nextHeight)
	return detector
}

// GetNextHeight returns the first undecided height.
func (d *Detector) GetNextHeight() types.Height { return d.nextHeight }

// IsFuture reports whether height is beyond the next height.
func (d *Detector) IsFuture(height types.Height) bool { return height > d.nextHeight }

// IsCached reports whether an observation of height is handled without a load.
func (d *Detector) IsCached(height types.Height) bool {
	return height >= d.nextHeight || (d.records[height] != nil && d.records[height+1] != nil && (height == 1 || d.records[height-1] != nil))
}

// findRecord returns the record of height, loaded if necessary, or nil for a future height without one.
func (d *Detector) findRecord(height types.Height) *heightRecord {
	if record := d.records[height]; record != nil || d.IsFuture(height) {
		return record
	}
	return d.loadRecord(height)
}

func (d *Detector) loadRecord(height types.Height) *heightRecord {
	if height < 1 {
		return nil
	}
	decision, observations := d.loadHeight(height)
	record := &heightRecord{confirm: decision.Confirm, value: decision.Value}
	d.records[height] = record
	if height < d.nextHeight {
		d.cachedHeights = append(d.cachedHeights, height)
	}
	for _, observation := range observations {
		if group := record.findGroup(observation); group == nil || !group.covers(observation) {
			observation.isForwarded = height < d.nextHeight
			d.Insert(observation)
		}
	}
	return record
}

// IsRedundant reports whether verified observations cover observation, or the same unverified
// observation of its source is dormant or waits in the same queue.
func (d *Detector) IsRedundant(observation *Observation) bool {
	record := d.findRecord(observation.Height)
	if record == nil {
		return false
	}
	group := record.findGroup(observation)
	if group == nil {
		return false
	}
	// A faulty peer must not suppress the forwarding of a vote by sending it as a forward first.
	group.isSeenDirectly = group.isSeenDirectly || !observation.IsRelayed
	return group.covers(observation) || (!observation.IsVerified && slices.ContainsFunc(group.observations, func(other *Observation) bool {
		return other.Source == observation.Source && (other.IsDormant || other.QueueID == observation.QueueID) &&
			other.Signature == observation.Signature && bytes.Equal(other.Signers, observation.Signers)
	}))
}

// IsCoveredInMemory reports whether verified observations of a height that needs no load cover observation.
func (d *Detector) IsCoveredInMemory(observation *Observation) bool {
	group := cmp.Or(d.records[observation.Height], new(heightRecord)).findGroup(observation)
	return group != nil && group.covers(observation)
}

// FindConflicts returns the stored observations that form evidence with observation, if both are
// valid. Verified ones come first, and among them those with more signers.
func (d *Detector) FindConflicts(observation *Observation) []*Observation {
	var conflicts []*Observation
	for height := observation.Height - 1; height <= observation.Height+1; height++ {
		if record := d.findRecord(height); record != nil {
			conflicts = record.appendConflicts(conflicts, observation)
		}
	}
	isListed := map[*Observation]bool{}
	compare := func(other *Observation) {
		if other == nil || isListed[other] || (other.IsStored() && other.Height+1 >= observation.Height && other.Height <= observation.Height+1) {
			return
		}
		if conflict, isConflict := verify.ClassifyStatements(observation.Statement, other.Statement); isConflict && observation.isEvidenceWith(other, conflict) {
			conflicts, isListed[other] = append(conflicts, other), true
		}
	}
	for index := range observation.Signers.GetIndexes() {
		if timeline := d.timelines[observation.Validators.GetValidator(index).PublicKey]; timeline != nil {
			compare(timeline.latest)
			for _, others := range [...][]*Observation{timeline.future[0], timeline.future[1], timeline.surplus, timeline.foreignTimes} {
				for _, other := range others {
					compare(other)
				}
			}
		}
	}
	slices.SortStableFunc(conflicts, func(left, right *Observation) int { return cmp.Compare(right.getStrength(), left.getStrength()) })
	return conflicts
}

func (o *Observation) getStrength() int {
	if !o.IsVerified {
		return 0
	}
	return o.Signers.GetCount()
}

// HasRoom reports whether observation, if valid, is worth storing: one of its signers has no verified
// statement for its step and is within the allowances, or it is a further certificate.
func (d *Detector) HasRoom(observation *Observation) bool {
	record := d.findRecord(observation.Height)
	if record == nil {
		record = new(heightRecord)
	}
	if !d.IsFuture(observation.Height) {
		return record.hasRoomForCertificate(observation) || len(record.getUsefulSigners(observation)) > 0
	}
	signers, kind := record.getUsefulSigners(observation), getFutureKind(observation)
	if record.hasRoomForCertificate(observation) {
		signers = slices.Collect(observation.Signers.GetIndexes())
	}
	return observation.IsRestored || slices.ContainsFunc(signers, func(index int) bool {
		timeline := d.timelines[observation.Validators.GetValidator(index).PublicKey]
		return timeline == nil || timeline.future.hasRoom(kind, observation.Height, d.nextHeight)
	})
}

// IsHighRound reports whether the round of observation is above its height's highest certified round + 1.
func (d *Detector) IsHighRound(observation *Observation) bool {
	return cmp.Or(d.records[observation.Height], new(heightRecord)).isHighRound(observation.Round)
}

// EvictBeyond evicts one waiting observation of source at height if there are more than maxCount, and returns
// it. That bounds the cost of a comparison, and a new observation is never refused because of unverified ones.
func (d *Detector) EvictBeyond(source transport.PeerID, height types.Height, maxCount int) (evicted *Observation) {
	if record := d.records[height]; record != nil && len(record.waiting[source]) > maxCount {
		evicted = record.findEvictionCandidate(source)
		wasUrgent := evicted.IsUrgent
		d.RemoveUnverified(evicted)
		evicted.IsEvicted = true
		evicted.IsUrgent = wasUrgent
	}
	return evicted
}

// CountWaitingNear returns the number of waiting observations of source that one of height is compared with.
func (d *Detector) CountWaitingNear(source transport.PeerID, height types.Height) (count int) {
	for _, near := range [...]types.Height{height - 1, height, height + 1} {
		if record := d.records[near]; record != nil {
			count += len(record.waiting[source])
		}
	}
	return count
}

// KeepSurplus keeps in memory a verified observation for which there is no room, until its signers have
// maxSurplusStatements later ones. So a signer that has used its allowances cannot equivocate unnoticed.
func (d *Detector) KeepSurplus(observation *Observation) {
	for index := range observation.Signers.GetIndexes() {
		timeline := d.getTimeline(observation, index)
		timeline.surplus = append(slices.Delete(timeline.surplus, 0, max(0, len(timeline.surplus)+1-maxSurplusStatements)), observation)
	}
}

func (d *Detector) getTimeline(observation *Observation, signerIndex int) *signerTimeline {
	key := observation.Validators.GetValidator(signerIndex).PublicKey
	if d.timelines[key] == nil {
		d.timelines[key] = new(signerTimeline)
	}
	return d.timelines[key]
}

// Insert stores observation. A verified one removes the unverified ones that it covers.
func (d *Detector) Insert(observation *Observation) {
	record := d.findRecord(observation.Height)
	if record == nil {
		record = new(heightRecord)
		d.records[observation.Height] = record
	}
	record.insert(observation)
	if observation.IsVerified {
		d.indexSigners(observation)
		d.indexForeignTime(observation)
	}
}

func (d *Detector) indexSigners(observation *Observation) {
	kind := getFutureKind(observation)
	for index := range observation.Signers.GetIndexes() {
		switch timeline := d.getTimeline(observation, index); {
		case !d.IsFuture(observation.Height):
			timeline.raiseLatest(observation)
		case observation.IsRestored || timeline.future.hasRoom(kind, observation.Height, d.nextHeight):
			timeline.future[kind] = append(timeline.future[kind], observation)
		}
	}
}

// raiseLatest prefers the greater height, and then the later step, whose certificate proves a fork.
func (t *signerTimeline) raiseLatest(observation *Observation) {
	if t.latest == nil || observation.Height > t.latest.Height || (observation.Height == t.latest.Height && observation.Type > t.latest.Type) {
		t.latest = observation
	}
}

// TryMakeDormant makes a stored unverified observation dormant if a certificate for its statement is
// known. So a height at which nobody cheats costs no signature check. Each source has one dormant vote
// and one dormant certificate for each statement, so a forged one displaces no other source's.
func (d *Detector) TryMakeDormant(observation *Observation) bool {
	group := observation.group
	isSameSlot := func(other *Observation) bool {
		return other.IsDormant && other.Source == observation.Source && other.IsQuorum() == observation.IsQuorum()
	}
	if observation.IsUrgent || observation.IsDormant || group == nil || !group.hasCertificate || d.IsFuture(observation.Height) ||
		d.records[observation.Height].isDivergent(group.statement) || slices.ContainsFunc(group.observations, isSameSlot) {
		return false
	}
	d.records[observation.Height].removeWaiting(observation)
	observation.IsDormant, observation.QueueID = true, 0
	return true
}

// GetUnverifiedGroup returns the stored unverified observations of the same statement as observation,
// or none if that is not stored.
func (d *Detector) GetUnverifiedGroup(observation *Observation) []*Observation {
	if !observation.IsStored() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(observation.group.observations), func(other *Observation) bool { return other.IsVerified })
}

// GetVerifiedGroup returns the verified observations of the same statement as observation, which is redundant.
func (d *Detector) GetVerifiedGroup(observation *Observation) []*Observation {
	group := d.findRecord(observation.Height).findGroup(observation)
	return slices.DeleteFunc(slices.Clone(group.observations), func(other *Observation) bool { return !other.IsVerified })
}

// RemoveUnverified removes those of observations, all of one statement, that are still stored.
// None of them is waiting afterwards.
func (d *Detector) RemoveUnverified(observations ...*Observation) {
	isRemoved := make(map[*Observation]bool, len(observations))
	var group *statementGroup
	for _, observation := range observations {
		isRemoved[observation], group = true, cmp.Or(observation.group, group)
		observation.IsEvicted, observation.IsUrgent = false, false
	}
	if group == nil {
		return
	}
	height := group.statement.Height
	record := d.records[height]
	if record == nil {
		return // Only dormant observations outlive their record.
	}
	record.removeUnverified(group, func(observation *Observation) bool { return isRemoved[observation] })
	if len(record.groups) == 0 && d.IsFuture(height) {
		delete(d.records, height)
	}
}

// Decide records what a committed height certified. It returns the dormant observations that differ
// from that. They wait for verification again, because only verified ones are forwarded.
func (d *Detector) Decide(decision Decision) (woken []*Observation) {
	record := d.findRecord(decision.Confirm.Height)
	if record == nil {
		return nil
	}
	record.confirm, record.value = decision.Confirm, decision.Value
	for _, observation := range record.appendVerified(nil) {
		d.indexForeignTime(observation)
	}
	for _, group := range record.groups {
		for _, observation := range group.observations {
			if observation.IsDormant && record.isDivergent(group.statement) {
				observation.IsDormant, woken = false, append(woken, observation)
				record.addWaiting(observation)
			}
		}
	}
	return woken
}

// IsDecided reports whether the decision of a committed height is known.
func (d *Detector) IsDecided(height types.Height) bool {
	record := d.findRecord(height)
	return record != nil && record.confirm.Height != 0
}

// Advance raises the next height. It returns the verified observations that are no longer in the
// future, in order of height, for the caller to store.
func (d *Detector) Advance(nextHeight types.Height) []*Observation {
	if nextHeight <= d.nextHeight {
		return nil
	}
	reachedHeights := []types.Height{nextHeight}
	if nextHeight > d.nextHeight+1 {
		reachedHeights = d.listHeights(func(height types.Height) bool { return height > d.nextHeight && height <= nextHeight })
	}
	if d.records[d.nextHeight] != nil {
		d.cachedHeights = append(d.cachedHeights, d.nextHeight)
	}
	d.nextHeight = nextHeight
	var released []*Observation
	for _, height := range reachedHeights {
		if d.records[height] == nil {
			continue
		}
		if height < nextHeight {
			d.cachedHeights = append(d.cachedHeights, height)
		}
		released = d.records[height].appendVerified(released)
	}
	for _, observation := range released {
		for index := range observation.Signers.GetIndexes() {
			timeline := d.getTimeline(observation, index)
			timeline.future.removeMatching(func(other *Observation) bool { return other == observation })
			timeline.raiseLatest(observation)
		}
	}
	return released
}

func (r *heightRecord) appendVerified(observations []*Observation) []*Observation {
	for _, group := range r.groups {
		for _, observation := range group.observations {
			if observation.IsVerified {
				observations = append(observations, observation)
			}
		}
	}
	return observations
}

func (d *Detector) listHeights(isMatch func(types.Height) bool) []types.Height {
	var heights []types.Height
	for height := range d.records {
		if isMatch(height) {
			heights = append(heights, height)
		}
	}
	slices.Sort(heights)
	return heights
}

// ListFuture returns the verified observations beyond the next height, in order of height.
func (d *Detector) ListFuture() []*Observation {
	var observations []*Observation
	for _, height := range d.listHeights(d.IsFuture) {
		observations = d.records[height].appendVerified(observations)
	}
	return observations
}

// TakeDivergent returns, once each, the verified observations of a committed height that this node saw
// directly and that differ from what the height certified.
func (d *Detector) TakeDivergent(height types.Height) []*Observation {
	record := d.records[height]
	if record == nil {
		return nil
	}
	var divergent []*Observation
	for _, group := range record.groups {
		if !group.isSeenDirectly || !record.isDivergent(group.statement) {
			continue
		}
		for _, observation := range group.observations {
			if observation.IsVerified && !observation.isForwarded {
				divergent, observation.isForwarded = append(divergent, observation), true
			}
		}
	}
	return divergent
}

// ListUncertified returns up to maxCount verified votes beyond the next height that this node saw directly, and whose
// statement has no quorum among them. Those with the least power for their statement are the likeliest to diverge, and come first.
func (d *Detector) ListUncertified(maxCount int) []*Observation {
	var observations []*Observation
	powers := map[*statementGroup]types.Power{}
	for _, height := range d.listHeights(d.IsFuture) {
		for _, group := range d.records[height].groups {
			validators := group.observations[0].Validators
			if powers[group] = validators.SumPower(group.verifiedSigners); !group.isSeenDirectly || validators.IsQuorum(powers[group]) {
				continue
			}
			for _, observation := range group.observations {
				if observation.IsVerified && observation.Type != types.Proposal {
					observations = append(observations, observation)
				}
			}
		}
	}
	slices.SortStableFunc(observations, func(left, right *Observation) int { return cmp.Compare(powers[left.group], powers[right.group]) })
	return observations[:min(len(observations), maxCount)]
}

// ResetForwards makes the observations of height count as forwarded only if isForwarded says so. A load takes the stored ones as
// forwarded, which they are not if the decision of the height was unknown, or if the node stopped first.
func (d *Detector) ResetForwards(height types.Height, isForwarded func(*types.EvidenceStatement) bool) {
	for _, observation := range d.findRecord(height).appendVerified(nil) {
		observation.isForwarded = isForwarded(&observation.EvidenceStatement)
	}
}

// TrimCache drops the least recently loaded committed heights beyond the limit. The caller must have
// stored every verified observation of a committed height.
func (d *Detector) TrimCache() {
	excessCount := len(d.cachedHeights) - maxCachedHeights
	if excessCount <= 0 {
		return
	}
	d.cachedHeights = slices.DeleteFunc(d.cachedHeights, func(height types.Height) bool {
		if excessCount == 0 || height+2 >= d.nextHeight || d.records[height].hasWaitingObservation() {
			return false
		}
		excessCount--
		delete(d.records, height)
		return true
	})
}

// RemoveExpired forgets the statements that section can no longer turn into evidence: those of expired
// heights, and those under a set that has expired, whose heights may lie beyond any that the chain will
// reach. It reports whether ListFuture has changed.
func (d *Detector) RemoveExpired(section *Section) (hasChanged bool) {
	isExpired := func(observation *Observation) bool {
		return observation.Height+1 < section.GetFirstUnexpiredHeight() || section.FindValidators(observation.ValidatorsHash) == nil
	}
	for _, height := range d.listHeights(d.IsFuture) {
		record := d.records[height]
		record.groups = slices.DeleteFunc(record.groups, func(group *statementGroup) bool {
			// The caller ends the wait of an unverified observation.
			isRemoved := isExpired(group.observations[0]) && !slices.ContainsFunc(group.observations, func(other *Observation) bool { return !other.IsVerified })
			hasChanged = hasChanged || isRemoved
			return isRemoved
		})
		if len(record.groups) == 0 {
			delete(d.records, height)
		}
	}
	maps.DeleteFunc(d.timelines, func(_ crypto.BLSPublicKey, timeline *signerTimeline) bool {
		timeline.future.removeMatching(isExpired)
		timeline.surplus, timeline.foreignTimes = slices.DeleteFunc(timeline.surplus, isExpired), slices.DeleteFunc(timeline.foreignTimes, isExpired)
		if timeline.latest != nil && isExpired(timeline.latest) {
			timeline.latest = nil
		}
		return timeline.latest == nil && len(timeline.future[0])+len(timeline.future[1])+len(timeline.surplus)+len(timeline.foreignTimes) == 0
	})
	return hasChanged
}
