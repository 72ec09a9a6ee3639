package evidence

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// highRoundAllowance bounds, for each signer and height, the verified statements above the
	// height's highest certified round + 1.
	highRoundAllowance = 16
	// maxCertificatesPerHeight bounds the quorum certificates that a height keeps although all their
	// signers have a statement for that step already. Only a fork produces one.
	maxCertificatesPerHeight = 16
)

// Observation is a signed statement that a node has seen.
type Observation struct {
	types.EvidenceStatement
	// Validators is the set with hash ValidatorsHash.
	Validators *types.ValidatorSet
	// Source supplied the observation, and is charged for verifying it.
	Source transport.PeerID
	// QueueID separates the waiting observations of one Source, so that a long queue displaces no short one.
	QueueID uint64
	// ArrivalIndex is set by the caller, and rises in order of arrival.
	ArrivalIndex uint64
	IsVerified   bool
	// IsRelayed is set if another node forwarded the observation, so that this one need not.
	IsRelayed bool
	// IsRestored marks a verified observation that was stored before a restart. It has room, in whichever order it returns.
	IsRestored bool
	// IsUrgent is set by the caller once it has scheduled an unverified observation ahead of others.
	IsUrgent bool
	// IsDormant marks an unverified observation that agrees with a certificate. It is kept as it is,
	// and verified only if a conflict with it appears.
	IsDormant bool
	// IsEvicted marks an unverified observation that left the detector for a newer one. The caller
	// verifies it, and clears the flag.
	IsEvicted bool
	// IsChecked is set by the caller once it has checked the signature of an unverified observation, with either result.
	IsChecked bool

	// group is nil unless a detector stores the observation.
	group       *statementGroup
	isForwarded bool
}

// IsStored reports whether a detector holds the observation.
func (o *Observation) IsStored() bool { return o.group != nil }

// IsWaiting reports whether an unverified observation that was compared still needs its signature check.
func (o *Observation) IsWaiting() bool {
	return o.IsEvicted || (o.IsStored() && (o.IsUrgent || !o.IsDormant))
}

// IsQuorum reports whether the signers are a quorum of Validators.
func (o *Observation) IsQuorum() bool { return o.Validators.IsQuorum(o.Validators.SumPower(o.Signers)) }

func (o *Observation) getSigners() verify.Signers {
	return verify.Signers{Validators: o.Validators, Bitmap: o.Signers}
}

// isEvidenceWith reports whether the pair, which has the given conflict, names a signer or is a fork.
func (o *Observation) isEvidenceWith(other *Observation, conflict verify.Conflict) bool {
	if conflict.IsAttributable() && len(o.getSigners().FindCommonSigners(other.getSigners())) > 0 {
		return true
	}
	return verify.IsFinalityCertificate(o.SignedStatement, o.Validators) && verify.IsFinalityCertificate(other.SignedStatement, other.Validators)
}

// statementGroup holds the observations of one statement under one validator set.
type statementGroup struct {
	statement      types.Statement
	validatorsHash types.Hash
	observations   []*Observation
	// verifiedSigners is the union of the verified observations. An unverified one never adds to it.
	verifiedSigners types.Bitmap
	hasCertificate  bool
	// isSeenDirectly is set once the statement arrives other than as another node's forward.
	isSeenDirectly bool
}

// covers reports whether observation could prove nothing that the verified observations cannot.
func (g *statementGroup) covers(observation *Observation) bool {
	for index, bits := range observation.Signers {
		if bits&^g.verifiedSigners[index] != 0 {
			return false
		}
	}
	return g.hasCertificate || !observation.IsQuorum()
}

// heightRecord holds the observations of one height.
type heightRecord struct {
	groups []*statementGroup
	// confirm is the confirm statement that the node's own chain implies, and value the committed
	// payload hash. Both are zero until the height is committed.
	confirm               types.Statement
	value                 types.Hash
	highestCertifiedRound types.Round
	// waiting holds each source's unverified observations that are not dormant, oldest first.
	waiting map[transport.PeerID][]*Observation
}

func (r *heightRecord) findGroup(observation *Observation) *statementGroup {
	for _, group := range r.groups {
		if group.statement == observation.Statement && group.validatorsHash == observation.ValidatorsHash {
			return group
		}
	}
	return nil
}

func (r *heightRecord) isHighRound(round types.Round) bool {
	return uint64(round) > uint64(r.highestCertifiedRound)+1
}

// getUsefulSigners returns the signers of observation that have no verified statement for its step
// and are within their allowance of high rounds.
func (r *heightRecord) getUsefulSigners(observation *Observation) []int {
	var useful []int
	for index := range observation.Signers.GetIndexes() {
		isStepTaken, highRoundCount := false, 0
		for _, group := range r.groups {
			if group.validatorsHash != observation.ValidatorsHash || !group.verifiedSigners.Contains(index) {
				continue
			}
			isStepTaken = isStepTaken || (group.statement.Type == observation.Type && group.statement.Round == observation.Round)
			if r.isHighRound(group.statement.Round) {
				highRoundCount++
			}
		}
		if !isStepTaken && (!r.isHighRound(observation.Round) || highRoundCount < highRoundAllowance) {
			useful = append(useful, index)
		}
	}
	return useful
}

func (r *heightRecord) hasRoomForCertificate(observation *Observation) bool {
	certificateCount := 0
	for _, group := range r.groups {
		if group.hasCertificate {
			certificateCount++
		}
	}
	return certificateCount < maxCertificatesPerHeight && observation.IsQuorum()
}

func (r *heightRecord) insert(observation *Observation) {
	group := r.findGroup(observation)
	if group == nil {
		group = &statementGroup{
			statement: observation.Statement, validatorsHash: observation.ValidatorsHash,
			verifiedSigners: types.NewBitmap(observation.Validators.GetCount()),
		}
		r.groups = append(r.groups, group)
	}
	observation.group, group.isSeenDirectly = group, group.isSeenDirectly || !observation.IsRelayed
	group.observations = append(group.observations, observation)
	if !observation.IsVerified {
		r.addWaiting(observation)
		return
	}
	for index, bits := range observation.Signers {
		group.verifiedSigners[index] |= bits
	}
	if observation.IsQuorum() {
		group.hasCertificate, r.highestCertifiedRound = true, max(r.highestCertifiedRound, observation.Round)
	}
	r.removeUnverified(group, group.covers)
}

// hasWaitingObservation reports whether an observation of the height waits for verification.
func (r *heightRecord) hasWaitingObservation() bool {
	return len(r.waiting) > 0 || slices.ContainsFunc(r.groups, func(group *statementGroup) bool {
		return slices.ContainsFunc(group.observations, func(observation *Observation) bool { return observation.IsUrgent })
	})
}

// removeUnverified removes the unverified observations of group that match.
func (r *heightRecord) removeUnverified(group *statementGroup, isMatch func(*Observation) bool) {
	group.observations = slices.DeleteFunc(group.observations, func(observation *Observation) bool {
		if observation.IsVerified || !isMatch(observation) {
			return false
		}
		observation.group = nil
		r.removeWaiting(observation)
		return true
	})
	if len(group.observations) == 0 {
		r.groups = slices.DeleteFunc(r.groups, func(other *statementGroup) bool { return other == group })
	}
}

// appendConflicts appends the observations that form evidence with observation.
func (r *heightRecord) appendConflicts(conflicts []*Observation, observation *Observation) []*Observation {
	for _, group := range r.groups {
		conflict, isConflict := verify.ClassifyStatements(observation.Statement, group.statement)
		if !isConflict {
			continue
		}
		for _, other := range group.observations {
			if observation.isEvidenceWith(other, conflict) {
				conflicts = append(conflicts, other)
			}
		}
	}
	return conflicts
}

// isDivergent reports whether the height is committed and statement differs from what it certified.
func (r *heightRecord) isDivergent(statement types.Statement) bool {
	if r.confirm.Height == 0 {
		return false
	}
	if statement.Type == types.Confirm {
		return statement != r.confirm
	}
	return statement.ContextHash != r.confirm.ContextHash || statement.ParentTime != r.confirm.ParentTime || statement.ValueHash != r.value
}

func (r *heightRecord) addWaiting(observation *Observation) {
	if observation.IsDormant {
		return
	}
	if r.waiting == nil {
		r.waiting = map[transport.PeerID][]*Observation{}
	}
	r.waiting[observation.Source] = append(r.waiting[observation.Source], observation)
}

func (r *heightRecord) removeWaiting(observation *Observation) {
	waiting := r.waiting[observation.Source]
	switch index := slices.Index(waiting, observation); {
	case index < 0:
	case len(waiting) == 1:
		delete(r.waiting, observation.Source)
	default:
		r.waiting[observation.Source] = slices.Delete(waiting, index, index+1)
	}
}

// findEvictionCandidate returns the oldest waiting observation of the longest queue of source.
func (r *heightRecord) findEvictionCandidate(source transport.PeerID) (candidate *Observation) {
	counts, highestCount := map[uint64]int{}, 0
	for _, observation := range slices.Backward(r.waiting[source]) {
		if counts[observation.QueueID]++; counts[observation.QueueID] >= highestCount {
			candidate, highestCount = observation, counts[observation.QueueID]
		}
	}
	return candidate
}
