package evidence

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Limits of the replicated state.
const (
	// QuotaCapacity is the size of each validator's token bucket, in offenses.
	QuotaCapacity = 64
	// QuotaRefill is the refill for each height in the set: one for each attributable class.
	QuotaRefill = 3
	// entriesPerValidator sizes the evidence section. Every validator's full bucket and its refills
	// commit in 13 heights (64 + 13*3 <= 13*8), which leaves 7 of the promised 20 for gossip.
	entriesPerValidator = 8
)

// Reasons why evidence or an identity is inadmissible.
var (
	ErrNoConflict   = errors.New("statements prove no offense and no fork")
	ErrUnknownSet   = errors.New("validator set is not that of an unexpired epoch")
	ErrExpired      = errors.New("offense has expired")
	ErrCommitted    = errors.New("offense is already committed")
	ErrOverQuota    = errors.New("offender has used its evidence quota")
	ErrSectionLimit = errors.New("evidence section is full")
	// ErrInvalidSignature means that a block's evidence is admissible, but that a statement of it does not verify.
	ErrInvalidSignature = fmt.Errorf("statement has an %w", types.ErrInvalidSignature)
	// errDistantOffense lasts for epochs, so no pool keeps such an offense.
	errDistantOffense = fmt.Errorf("%w: it has an offense beyond the next epoch already", ErrOverQuota)
	// errRetiredOffender lasts too, because a quota refills only while its key is in the set.
	errRetiredOffender = fmt.Errorf("%w: it has left the validator set", ErrOverQuota)
)

// Claim is what evidence proves if its signatures are valid.
type Claim struct {
	Evidence types.Evidence
	Conflict verify.Conflict
	// Identities lists the fork report, if any, and then each signer of both statements.
	Identities []types.Offense
	// Checks are the signature checks of the first and the second statement.
	Checks [2]types.SignatureCheck
}

// IsFork reports whether the statements are conflicting finality certificates of the chain's sets.
func (c *Claim) IsFork() bool { return IsForkReport(c.Identities[0]) }

// IsForkReport reports whether identity is a fork report, which names no validator.
func IsForkReport(identity types.Offense) bool { return identity.Validator == crypto.BLSPublicKey{} }

// Section is the evidence section of one block under construction, with the registry that results
// from it. Only Add and AddAll modify it.
type Section struct {
	view            *schedule.View
	registry        Registry
	offensesByEntry [][]types.Offense
	// worstRank is the highest rank among the entries, each taken just before it was added.
	worstRank int
	// lastNearHeight ends the next epoch. An offense above it is distant: it may never expire.
	lastNearHeight types.Height
}

// BeginSection returns the empty evidence section of the block that view decides.
func (r *Registry) BeginSection(view *schedule.View) *Section {
	section := &Section{view: view, registry: *r}
	length := view.Parameters.EpochLength
	epoch := length.GetEpoch(view.GetHeight())
	section.registry.learnValidators(length.GetFirstHeight(epoch), view.Validators)
	if view.NextValidators != nil {
		section.registry.learnValidators(length.GetFirstHeight(epoch+1), view.NextValidators)
	}
	section.registry.advanceExpiry(view)
	section.registry.copyFarthestHeights()
	section.registry.refillQuotas(view.Validators)
	section.lastNearHeight = length.GetLastHeight(epoch + 1)
	if view.Protocol >= types.Protocol2 && view.GetHeight() == length.GetFirstHeight(epoch) {
		section.registry.removeRetiredOffenses(section.lastNearHeight)
	}
	return section
}

// GetView returns the view of the section's block.
func (s *Section) GetView() *schedule.View { return s.view }

// GetFirstUnexpiredHeight returns the lowest height for which the block may commit an offense.
func (s *Section) GetFirstUnexpiredHeight() types.Height { return s.registry.firstUnexpiredHeight }

// IsFull reports whether the section holds the largest permitted number of entries.
func (s *Section) IsFull() bool {
	return len(s.offensesByEntry) >= min(entriesPerValidator*s.view.Validators.GetCount(), types.MaxBlockEvidence)
}

// FindValidators returns the set with the given hash among those of the unexpired epochs, or nil.
func (s *Section) FindValidators(hash types.Hash) *types.ValidatorSet {
	for _, change := range slices.Backward(s.registry.setChanges) {
		if change.validators.GetHash() == hash {
			return change.validators
		}
	}
	return nil
}

// GetLastFixedHeight returns the last height whose validator set is fixed.
func (s *Section) GetLastFixedHeight() types.Height {
	length := s.view.Parameters.EpochLength
	lastFixedEpoch := length.GetEpoch(s.view.GetHeight())
	if s.view.NextValidators != nil {
		lastFixedEpoch++
	}
	return length.GetLastHeight(lastFixedEpoch)
}

// GetValidators returns the set that decides height, or nil if it is forgotten or not yet fixed.
func (s *Section) GetValidators(height types.Height) *types.ValidatorSet {
	if height > s.GetLastFixedHeight() {
		return nil
	}
	for _, change := range slices.Backward(s.registry.setChanges) {
		if change.firstHeight <= height {
			return change.validators
		}
	}
	return nil
}

// IsFinalityCertificate reports whether statement claims a precommit or confirm quorum of the set
// that decides its height.
func (s *Section) IsFinalityCertificate(statement *types.EvidenceStatement) bool {
	validators := s.GetValidators(statement.Height)
	return validators != nil && validators.GetHash() == statement.ValidatorsHash &&
		verify.IsFinalityCertificate(statement.SignedStatement, validators)
}

// NewCheck validates a statement and its bitmap against its set, and returns the signature check.
func (s *Section) NewCheck(statement *types.EvidenceStatement) (types.SignatureCheck, error) {
	validators := s.FindValidators(statement.ValidatorsHash)
	if validators == nil {
		return types.SignatureCheck{}, fmt.Errorf("%w: %s", ErrUnknownSet, statement.ValidatorsHash)
	}
	return statement.NewCheck(s.view.ChainID, validators)
}

// Analyze derives the identities that evidence claims, without a pairing. What it accepts, ReadEvidence reads back.
func (s *Section) Analyze(evidence *types.Evidence) (*Claim, error) {
	if contexts := evidence.Contexts; contexts != nil {
		if err := errors.Join(contexts[0].Validate(), contexts[1].Validate()); err != nil {
			return nil, err
		}
	}
	claim := &Claim{Evidence: *evidence}
	var signers [2]verify.Signers
	for index, statement := range []*types.EvidenceStatement{&evidence.First, &evidence.Second} {
		var err error
		if claim.Checks[index], err = s.NewCheck(statement); err != nil {
			return nil, err
		}
		signers[index] = verify.Signers{Validators: claim.Checks[index].Validators, Bitmap: statement.Signers}
	}
	var isConflict bool
	if claim.Conflict, isConflict = verify.ClassifyEvidence(evidence, s.view.Parameters.EpochLength); !isConflict ||
		(evidence.Contexts != nil && s.view.Protocol < types.Protocol2) {
		return nil, ErrNoConflict
	}
	var culprits []int
	if claim.Conflict.IsAttributable() {
		culprits = signers[0].FindCommonSigners(signers[1])
	}
	isFork := s.IsFinalityCertificate(&evidence.First) && s.IsFinalityCertificate(&evidence.Second)
	claim.Identities = s.listIdentities(claim.Conflict, isFork, signers[0].Validators, culprits)
	if len(claim.Identities) == 0 {
		return nil, ErrNoConflict
	}
	return claim, nil
}

func (s *Section) listIdentities(conflict verify.Conflict, isFork bool, validators *types.ValidatorSet, culprits []int) []types.Offense {
	identities := make([]types.Offense, 0, len(culprits)+1)
	identity := types.Offense{Height: conflict.Height, Class: conflict.Class}
	// One statement from the future conflicts with every height until then, so the epoch is the unit.
	if length := s.view.Parameters.EpochLength; identity.Class == types.ForwardLunatic {
		identity.Height = length.GetFirstHeight(length.GetEpoch(identity.Height))
	}
	if isFork {
		identities = append(identities, identity)
	}
	for _, index := range culprits {
		identity.Validator = validators.GetValidator(index).PublicKey
		identities = append(identities, identity)
	}
	return identities
}

// getRetentionHeight returns the last height to which identity can apply.
func (s *Section) getRetentionHeight(identity *types.Offense) types.Height {
	if length := s.view.Parameters.EpochLength; identity.Class == types.ForwardLunatic {
		return length.GetLastHeight(length.GetEpoch(identity.Height))
	}
	return identity.Height
}

// isLimitedAsDistant reports whether identity is one of which its key may have only one.
func (s *Section) isLimitedAsDistant(identity types.Offense) bool {
	return s.view.Protocol >= types.Protocol2 && s.getRetentionHeight(&identity) > s.lastNearHeight
}

// CheckIdentity returns nil if the next entry may commit identity, and otherwise ErrExpired,
// ErrCommitted or ErrOverQuota. Only the last is temporary.
func (s *Section) CheckIdentity(identity types.Offense) error {
	height := s.getRetentionHeight(&identity)
	if height < s.registry.firstUnexpiredHeight {
		return ErrExpired
	}
	if key, heightBit := newLeafKey(height, identity.Class, &identity.Validator); s.registry.identities.getHeightBits(key)&heightBit != 0 {
		return ErrCommitted
	}
	if s.isLimitedAsDistant(identity) && s.registry.farthestHeights[hashValidatorKey(&identity.Validator)] > s.lastNearHeight {
		return errDistantOffense
	}
	if s.registry.usedQuotas[identity.Validator] >= QuotaCapacity {
		if !s.hasRefillingQuota(identity.Validator) {
			return errRetiredOffender
		}
		return ErrOverQuota
	}
	return nil
}

func (s *Section) hasRefillingQuota(key crypto.BLSPublicKey) bool {
	_, isMember := s.view.Validators.FindPublicKey(key)
	if next := s.view.NextValidators; !isMember && next != nil {
		_, isMember = next.FindPublicKey(key)
	}
	return isMember
}

// IsExpired reports whether the height at which the statements of claim conflict has expired.
func (s *Section) IsExpired(claim *Claim) bool {
	return claim.Conflict.Height < s.registry.firstUnexpiredHeight
}

// getRank orders identities; a lower rank goes first. It depends only on replicated state, and has no
// tie-break, so that nodes with different pools never refuse each other's full sections.
func (s *Section) getRank(identity types.Offense) int {
	rank := 0
	if !IsForkReport(identity) {
		rank = 1 + s.registry.usedQuotas[identity.Validator]
	}
	// Fork reports have no quota, so from types.Protocol5 on they follow the offenses that can convict a further key.
	if rank <= 1 && s.view.Protocol >= types.Protocol5 {
		return 1 - rank
	}
	return rank
}

// Add appends an entry, which commits each of its admissible identities. It fails, changing nothing,
// if there is none.
func (s *Section) Add(claim *Claim) error {
	if s.IsFull() {
		return fmt.Errorf("%w with %d entries", ErrSectionLimit, len(s.offensesByEntry))
	}
	if s.IsExpired(claim) {
		return fmt.Errorf("%w: height %d is below %d", ErrExpired, claim.Conflict.Height, s.registry.firstUnexpiredHeight)
	}
	var offenses []types.Offense
	var err error
	entryRank := 1 + QuotaCapacity
	for _, identity := range claim.Identities {
		if err = s.CheckIdentity(identity); err != nil {
			continue
		}
		entryRank = min(entryRank, s.getRank(identity))
		s.registry.identities = s.registry.identities.addHeightBits(newLeafKey(s.getRetentionHeight(&identity), identity.Class, &identity.Validator))
		validatorHash := hashValidatorKey(&identity.Validator)
		s.registry.farthestHeights[validatorHash] = max(s.registry.farthestHeights[validatorHash], s.getRetentionHeight(&identity))
		if !IsForkReport(identity) {
			s.registry.usedQuotas[identity.Validator]++
		}
		offenses = append(offenses, identity)
	}
	if len(offenses) == 0 {
		return fmt.Errorf("%s at height %d adds no identity: %w", claim.Conflict.Class, claim.Conflict.Height, err)
	}
	s.offensesByEntry, s.worstRank = append(s.offensesByEntry, offenses), max(s.worstRank, entryRank)
	return nil
}

// AddAll analyzes and adds each entry of list. After an error the section holds the entries before it.
func (s *Section) AddAll(list []types.Evidence) error {
	for index := range list {
		claim, err := s.Analyze(&list[index])
		if err == nil {
			err = s.Add(claim)
		}
		if err != nil {
			return fmt.Errorf("evidence %d of block %d: %w", index, s.view.GetHeight(), err)
		}
	}
	return nil
}

// IsOmissionExcused reports whether a block with this section may leave out identity.
func (s *Section) IsOmissionExcused(identity types.Offense) bool {
	return s.CheckIdentity(identity) != nil || (s.IsFull() && s.worstRank <= s.getRank(identity))
}
