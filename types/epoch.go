package types

import "github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"

// EpochLength is the number of heights in each epoch. Epoch e holds heights e*length+1 to (e+1)*length.
type EpochLength uint64

// MinEpochLength puts the cutoff after the epoch's first height.
const MinEpochLength EpochLength = 4

// GetEpoch returns the epoch of height >= 1.
func (l EpochLength) GetEpoch(height Height) Epoch { return Epoch((uint64(height) - 1) / uint64(l)) }

// GetFirstHeight returns the first height of epoch.
func (l EpochLength) GetFirstHeight(epoch Epoch) Height { return Height(uint64(epoch)*uint64(l) + 1) }

// GetLastHeight returns the last height of epoch.
func (l EpochLength) GetLastHeight(epoch Epoch) Height { return l.GetFirstHeight(epoch+1) - 1 }

// GetCutoffHeight returns the first height of epoch whose context names the next epoch's validators.
func (l EpochLength) GetCutoffHeight(epoch Epoch) Height { return l.GetLastHeight(epoch) - 2 }

// IsFirstHeight reports whether height >= 1 is the first of its epoch.
func (l EpochLength) IsFirstHeight(height Height) bool {
	return height == l.GetFirstHeight(l.GetEpoch(height))
}

// IsCutoffHeight reports whether height >= 1 is the cutoff of its epoch.
func (l EpochLength) IsCutoffHeight(height Height) bool {
	return height == l.GetCutoffHeight(l.GetEpoch(height))
}

// CountCutoffs returns the number of cutoffs at or below height, which is the epoch of the first cutoff above it.
func (l EpochLength) CountCutoffs(height Height) Epoch { return l.GetEpoch(height + 3) }

// validatorChangesPrefix precedes EpochProof.ValidatorChanges, at the offset of the bool before NextValidators.
const validatorChangesPrefix = 2

// EpochProof is the light client's step from one epoch to the next: the committed cutoff header and
// the validator set that it names.
type EpochProof struct {
	Header Header      `json:"header"`
	Commit Certificate `json:"commit"`
	// NextValidators is nil if the set does not change, or if ValidatorChanges is set.
	NextValidators *ValidatorSet `json:"next_validators,omitempty"`
	// ValidatorChanges is the short form of NextValidators, for a header of version 2. Nodes store the long form.
	ValidatorChanges *ValidatorChanges `json:"validator_changes,omitempty"`
}

// AppendTo appends the canonical encoding.
func (p *EpochProof) AppendTo(buffer []byte) []byte {
	if buffer = p.Commit.AppendTo(p.Header.AppendTo(buffer)); p.ValidatorChanges != nil {
		return p.ValidatorChanges.AppendTo(append(buffer, validatorChangesPrefix))
	}
	return codec.AppendOptional(buffer, p.NextValidators)
}

// ReadEpochProof reads an epoch proof.
func ReadEpochProof(reader *Reader) *EpochProof {
	proof := &EpochProof{Header: ReadHeader(reader), Commit: ReadCertificate(reader)}
	if reader.SkipPrefix(validatorChangesPrefix) {
		proof.ValidatorChanges = readValidatorChanges(reader)
	} else if reader.ReadBool() {
		proof.NextValidators = ReadValidatorSet(reader)
	}
	return proof
}
