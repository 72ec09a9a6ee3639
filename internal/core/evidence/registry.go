// Package evidence holds the deterministic rules of the evidence life cycle: which evidence a block
// may commit (Registry), which it must commit (Pool), and how conflicts are found (Detector).
// It does no I/O, and only Registry.ApplyVerified checks signatures.
package evidence

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const registryVersion = 1

// Registry is the replicated evidence state: the committed identities, each offender's used quota,
// the expiry horizon and the validator sets of the unexpired epochs. It is immutable.
type Registry struct {
	identities *identityNode
	// farthestHeights is an index of identities: by the hash of a key, the greatest height of its
	// offenses. It is exact for unexpired heights.
	farthestHeights map[types.Hash]types.Height
	usedQuotas      map[crypto.BLSPublicKey]int
	// firstUnexpiredHeight never decreases, even if governance extends the age limits, because the
	// identities below it are forgotten.
	firstUnexpiredHeight types.Height
	checkpoints          []timeCheckpoint
	setChanges           []setChange
}

// timeCheckpoint is the chain's time of the block at a height.
type timeCheckpoint struct {
	height types.Height
	time   types.Time
}

// setChange is a validator set with the first height that it decides.
type setChange struct {
	firstHeight types.Height
	validators  *types.ValidatorSet
}

// NewRegistry returns the registry of a chain without blocks.
func NewRegistry() *Registry {
	return &Registry{farthestHeights: map[types.Hash]types.Height{}, usedQuotas: map[crypto.BLSPublicKey]int{}, firstUnexpiredHeight: 1}
}

// Apply returns the registry after the block that view decides, and the identities that list commits.
// Fork reports are among them, with a zero Validator. Apply runs for every block, with or without
// evidence. It fails unless every entry adds an identity, and it checks no signature.
func (r *Registry) Apply(view *schedule.View, list []types.Evidence) (*Registry, []types.Offense, error) {
	section := r.BeginSection(view)
	if err := section.AddAll(list); err != nil {
		return nil, nil, err
	}
	return &section.registry, slices.Concat(section.offensesByEntry...), nil
}

// GetFirstUnexpiredHeight returns the lowest height for which the last block could commit an offense.
// A bond must stay slashable until its validator's last height is below it.
func (r *Registry) GetFirstUnexpiredHeight() types.Height { return r.firstUnexpiredHeight }

// learnValidators appends the set that decides from firstHeight on, unless it is known.
func (r *Registry) learnValidators(firstHeight types.Height, validators *types.ValidatorSet) {
	if count := len(r.setChanges); count > 0 {
		if last := r.setChanges[count-1]; last.firstHeight >= firstHeight || last.validators.GetHash() == validators.GetHash() {
			return
		}
	}
	r.setChanges = append(slices.Clip(r.setChanges), setChange{firstHeight: firstHeight, validators: validators})
}

// checkpointsPerAge is the number of time checkpoints kept over the evidence age. Expiry is therefore
// late by at most 1/checkpointsPerAge of the age limits, and never early.
const checkpointsPerAge = 64

// advanceExpiry records the parent's time and forgets what both age limits have passed.
func (r *Registry) advanceExpiry(view *schedule.View) {
	parent := timeCheckpoint{height: view.GetHeight() - 1, time: view.Context.ParentTime}
	isOlderThan := func(checkpoint timeCheckpoint, divisor uint64) bool {
		return uint64(parent.height-checkpoint.height) > view.Parameters.EvidenceMaxAgeHeights/divisor &&
			uint64(parent.time-checkpoint.time) > view.Parameters.EvidenceMaxAgeMs/divisor
	}
	if count := len(r.checkpoints); count == 0 || isOlderThan(r.checkpoints[count-1], checkpointsPerAge) {
		r.checkpoints = append(slices.Clip(r.checkpoints), parent)
	}
	for len(r.checkpoints) > 0 && isOlderThan(r.checkpoints[0], 1) {
		r.firstUnexpiredHeight, r.checkpoints = r.checkpoints[0].height+1, r.checkpoints[1:]
	}
	r.identities = r.identities.removeBelow(r.firstUnexpiredHeight)
	for len(r.setChanges) > 1 && r.setChanges[1].firstHeight <= r.firstUnexpiredHeight {
		r.setChanges = r.setChanges[1:]
	}
}

// refillQuotas replaces usedQuotas by a copy that is one height later.
func (r *Registry) refillQuotas(validators *types.ValidatorSet) {
	refilled := make(map[crypto.BLSPublicKey]int, len(r.usedQuotas))
	for key, usedCount := range r.usedQuotas {
		if _, isMember := validators.FindPublicKey(key); isMember {
			usedCount -= QuotaRefill
		} else if !r.isKnownKey(key) {
			continue
		}
		if usedCount > 0 {
			refilled[key] = usedCount
		}
	}
	r.usedQuotas = refilled
}

func (r *Registry) isKnownKey(key crypto.BLSPublicKey) bool {
	return slices.ContainsFunc(r.setChanges, func(change setChange) bool {
		_, isMember := change.validators.FindPublicKey(key)
		return isMember
	})
}

// HasUnexpiredOffense reports whether a committed offense of key is at or above the first unexpired height.
func (r *Registry) HasUnexpiredOffense(key *crypto.BLSPublicKey) bool {
	return r.farthestHeights[hashValidatorKey(key)] >= r.firstUnexpiredHeight
}

// copyFarthestHeights replaces farthestHeights by a copy without the expired heights.
func (r *Registry) copyFarthestHeights() {
	r.farthestHeights = maps.Clone(r.farthestHeights)
	maps.DeleteFunc(r.farthestHeights, func(_ types.Hash, height types.Height) bool { return height < r.firstUnexpiredHeight })
}

// removeRetiredOffenses removes the identities above lastNearHeight that protocol version 1 let a key
// accumulate, once no unexpired set has that key. Each key keeps its farthest leaf, so its quota stays used.
func (r *Registry) removeRetiredOffenses(lastNearHeight types.Height) {
	isKnown := map[types.Hash]bool{}
	for _, change := range r.setChanges {
		for index := range change.validators.GetCount() {
			isKnown[hashValidatorKey(&change.validators.GetValidator(index).PublicKey)] = true
		}
	}
	r.identities = r.identities.removeLeaves(lastNearHeight, func(leaf *identityNode) bool {
		validatorHash := leaf.key.getValidatorHash()
		return !isKnown[validatorHash] && getLastHeight(&leaf.key, leaf.heightBits) < r.farthestHeights[validatorHash]
	})
}

// GetHash returns a hash of everything that Encode writes.
func (r *Registry) GetHash() types.Hash {
	identitiesHash := r.identities.getHash()
	buffer := append(r.appendCounters(nil), identitiesHash[:]...)
	for _, change := range r.setChanges {
		validatorsHash := change.validators.GetHash()
		buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(change.firstHeight)), validatorsHash[:]...)
	}
	return crypto.HashTagged("zuvaro/evidence-registry/v1", buffer)
}

func (r *Registry) appendCounters(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, registryVersion), uint64(r.firstUnexpiredHeight))
	buffer = binary.AppendUvarint(buffer, uint64(len(r.checkpoints)))
	for _, checkpoint := range r.checkpoints {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(checkpoint.height))
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(checkpoint.time))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(r.usedQuotas)))
	for _, key := range slices.SortedFunc(maps.Keys(r.usedQuotas), compareKeys) {
		buffer = append(append(buffer, key[:]...), byte(r.usedQuotas[key]))
	}
	return buffer
}

func compareKeys(left, right crypto.BLSPublicKey) int { return bytes.Compare(left[:], right[:]) }

// Encode returns the canonical encoding.
func (r *Registry) Encode() []byte {
	buffer := binary.AppendUvarint(r.appendCounters(nil), uint64(len(r.setChanges)))
	for _, change := range r.setChanges {
		buffer = change.validators.AppendTo(binary.BigEndian.AppendUint64(buffer, uint64(change.firstHeight)))
	}
	leaves := r.identities.appendLeaves(nil)
	buffer = binary.AppendUvarint(buffer, uint64(len(leaves)))
	for _, leaf := range leaves {
		buffer = binary.BigEndian.AppendUint64(append(buffer, leaf.key[:]...), leaf.heightBits)
	}
	return buffer
}

// DecodeRegistry decodes what Encode returned. The caller authenticates the result by its hash.
func DecodeRegistry(data []byte) (*Registry, error) {
	registry, err := codec.Decode(data, readRegistry)
	if err != nil {
		return nil, fmt.Errorf("decode evidence registry: %w", err)
	}
	return registry, nil
}

func readRegistry(reader *codec.Reader) *Registry {
	reader.ExpectVersion("evidence registry", registryVersion)
	registry := NewRegistry()
	registry.firstUnexpiredHeight = types.ReadHeight(reader)
	for range reader.ReadCount(math.MaxInt32, 16) {
		registry.checkpoints = append(registry.checkpoints, timeCheckpoint{height: types.ReadHeight(reader), time: types.ReadTime(reader)})
	}
	registry.readQuotas(reader)
	for count := reader.ReadCount(math.MaxInt32, 8); count > 0 && reader.GetError() == nil; count-- {
		registry.setChanges = append(registry.setChanges, setChange{firstHeight: types.ReadHeight(reader), validators: types.ReadValidatorSet(reader)})
	}
	registry.readIdentities(reader)
	return registry
}

func (r *Registry) readQuotas(reader *codec.Reader) {
	var key, previousKey crypto.BLSPublicKey
	for index := range reader.ReadCount(math.MaxInt32, len(key)+1) {
		reader.ReadInto(key[:])
		usedCount := int(reader.ReadUint8())
		if usedCount < 1 || usedCount > QuotaCapacity || (index > 0 && compareKeys(previousKey, key) >= 0) {
			reader.Fail("quota %d is out of order or has used count %d", index, usedCount)
			return
		}
		r.usedQuotas[key], previousKey = usedCount, key
	}
}

func (r *Registry) readIdentities(reader *codec.Reader) {
	var key, previousKey leafKey
	for index := range reader.ReadCount(math.MaxInt32, len(key)+8) {
		reader.ReadInto(key[:])
		heightBits := reader.ReadUint64()
		if heightBits == 0 || (index > 0 && !previousKey.isBefore(&key)) {
			reader.Fail("identity leaf %d is empty or out of order", index)
			return
		}
		r.identities, previousKey = r.identities.addHeightBits(key, heightBits), key
		r.farthestHeights[key.getValidatorHash()] = max(r.farthestHeights[key.getValidatorHash()], getLastHeight(&key, heightBits))
	}
}
