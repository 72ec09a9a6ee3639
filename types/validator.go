package types

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// ValidateName checks the name of a chain, firm or validator.
func ValidateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("name %.80q must be 1 to %d ASCII letters, digits, '.', '_' or '-', and start with a letter or digit", name, MaxNameLength)
	}
	return nil
}

// Validator is one member of a validator set.
type Validator struct {
	Name              string              `json:"name"`
	Firm              string              `json:"firm"`
	Power             Power               `json:"power"`
	PublicKey         crypto.BLSPublicKey `json:"public_key"`
	ProofOfPossession crypto.BLSSignature `json:"proof_of_possession"`
	// NodeKey authenticates the validator's peer links.
	NodeKey crypto.Ed25519PublicKey `json:"node_key"`
	// Address is the host:port of the validator's peer listener.
	Address string `json:"address"`
	// RegistrationKey is the firm key that made RegistrationSignature over GetRegistrationBytes.
	RegistrationKey       crypto.Ed25519PublicKey `json:"registration_key"`
	RegistrationSignature crypto.Ed25519Signature `json:"registration_signature"`
}

// GetRegistrationBytes returns the message by which a firm claims the validator's keys. It has no
// chain id, because founding firms sign it before the genesis exists.
func (v *Validator) GetRegistrationBytes() []byte {
	buffer := codec.AppendBytes(codec.AppendBytes([]byte("zuvaro/registration/v1\x00"), v.Name), v.Firm)
	return append(append(buffer, v.PublicKey[:]...), v.NodeKey[:]...)
}

// AppendTo appends the canonical encoding.
func (v *Validator) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, v.Name), v.Firm)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(v.Power))
	buffer = append(append(append(buffer, v.PublicKey[:]...), v.ProofOfPossession[:]...), v.NodeKey[:]...)
	buffer = codec.AppendBytes(buffer, v.Address)
	return append(append(buffer, v.RegistrationKey[:]...), v.RegistrationSignature[:]...)
}

// ReadValidator reads a validator; NewValidatorSet validates it.
func ReadValidator(reader *Reader) Validator {
	validator := Validator{Name: reader.ReadString(MaxNameLength), Firm: reader.ReadString(MaxNameLength), Power: Power(reader.ReadUint64())}
	reader.ReadInto(validator.PublicKey[:])
	reader.ReadInto(validator.ProofOfPossession[:])
	reader.ReadInto(validator.NodeKey[:])
	validator.Address = reader.ReadString(MaxAddressLength)
	reader.ReadInto(validator.RegistrationKey[:])
	reader.ReadInto(validator.RegistrationSignature[:])
	return validator
}

// Validate checks the validator's names, power and address length.
func (v *Validator) Validate() error {
	for _, name := range []string{v.Name, v.Firm} {
		if err := ValidateName(name); err != nil {
			return err
		}
	}
	if v.Power < 1 || v.Power > MaxTotalPower || len(v.Address) > MaxAddressLength {
		return fmt.Errorf("validator %q needs a power from 1 to %d (has %d) and an address of at most %d bytes (has %d)",
			v.Name, MaxTotalPower, v.Power, MaxAddressLength, len(v.Address))
	}
	return nil
}

// ValidatorSet is an immutable ordered list of validators with distinct names and keys. Its JSON form is an array.
type ValidatorSet struct {
	validators       []Validator
	totalPower       Power
	hash             Hash
	indexByPublicKey map[crypto.BLSPublicKey]int
	indexByNodeKey   map[crypto.Ed25519PublicKey]int
	namesByFirm      map[string][]string
	powerByFirm      map[string]Power
	// keyLoaders decompress each public key once. Sets that ApplyChanges derives share them.
	keyLoaders []func() (crypto.BLSVerificationKey, error)
	// getKeySum adds all public keys once.
	getKeySum func() (crypto.BLSVerificationKey, error)
}

// NewValidatorSet validates the structure of validators and keeps the slice. It does not check
// proofs of possession; Scheme.VerifyPossession does.
func NewValidatorSet(validators []Validator) (*ValidatorSet, error) {
	return newValidatorSet(validators, new(ValidatorSet))
}

func newValidatorSet(validators []Validator, previous *ValidatorSet) (*ValidatorSet, error) {
	if len(validators) < 1 || len(validators) > MaxValidators {
		return nil, fmt.Errorf("validator set has %d validators, expected 1 to %d", len(validators), MaxValidators)
	}
	set := &ValidatorSet{
		validators:       validators,
		indexByPublicKey: make(map[crypto.BLSPublicKey]int, len(validators)),
		indexByNodeKey:   make(map[crypto.Ed25519PublicKey]int, len(validators)),
		namesByFirm:      map[string][]string{},
		powerByFirm:      map[string]Power{},
		keyLoaders:       make([]func() (crypto.BLSVerificationKey, error), len(validators)),
	}
	names := make(map[string]bool, len(validators))
	for index := range validators {
		validator := &validators[index]
		previousIndex, isKept := previous.FindPublicKey(validator.PublicKey)
		if !isKept || previous.validators[previousIndex] != *validator {
			if err := validator.Validate(); err != nil {
				return nil, err
			}
		}
		if isKept {
			set.keyLoaders[index] = previous.keyLoaders[previousIndex]
		} else {
			set.keyLoaders[index] = sync.OnceValues(validator.PublicKey.Decompress)
		}
		names[validator.Name] = true
		set.namesByFirm[validator.Firm] = append(set.namesByFirm[validator.Firm], validator.Name)
		set.powerByFirm[validator.Firm] += validator.Power
		set.indexByPublicKey[validator.PublicKey] = index
		set.indexByNodeKey[validator.NodeKey] = index
		if min(len(names), len(set.indexByPublicKey), len(set.indexByNodeKey)) <= index {
			return nil, fmt.Errorf("validator %q repeats the name, public key or node key of an earlier validator", validator.Name)
		}
		if set.totalPower += validator.Power; set.totalPower > MaxTotalPower {
			return nil, fmt.Errorf("total power exceeds %d at validator %q", MaxTotalPower, validator.Name)
		}
	}
	set.getKeySum = sync.OnceValues(set.sumAllKeys)
	set.hash = set.computeHash()
	return set, nil
}

// computeHash is the tagged hash of the canonical encoding, without a buffer for all of it.
func (s *ValidatorSet) computeHash() Hash {
	hasher := sha256.New()
	buffer := codec.AppendList([]byte("zuvaro/validators/v1\x00"), s.validators, func(validator *Validator, buffer []byte) []byte {
		hasher.Write(buffer)
		return validator.AppendTo(buffer[:0])
	})
	hasher.Write(buffer)
	return Hash(hasher.Sum(nil))
}

// GetCount returns the number of validators.
func (s *ValidatorSet) GetCount() int { return len(s.validators) }

// GetValidator returns the validator at index. The caller must not modify it.
func (s *ValidatorSet) GetValidator(index int) *Validator { return &s.validators[index] }

// GetValidators returns all validators in order. The caller must not modify them.
func (s *ValidatorSet) GetValidators() []Validator { return s.validators }

// GetTotalPower returns the sum of all powers.
func (s *ValidatorSet) GetTotalPower() Power { return s.totalPower }

// GetHash returns the hash by which contexts name the set.
func (s *ValidatorSet) GetHash() Hash { return s.hash }

// FindPublicKey returns the index of the validator with the consensus key.
func (s *ValidatorSet) FindPublicKey(key crypto.BLSPublicKey) (int, bool) {
	index, isFound := s.indexByPublicKey[key]
	return index, isFound
}

// FindNodeKey returns the index of the validator with the node key.
func (s *ValidatorSet) FindNodeKey(key crypto.Ed25519PublicKey) (int, bool) {
	index, isFound := s.indexByNodeKey[key]
	return index, isFound
}

// SumPower returns the power of signers. Indexes beyond the set count nothing.
func (s *ValidatorSet) SumPower(signers Bitmap) Power {
	var power Power
	for index := range signers.GetIndexes() {
		if index < len(s.validators) {
			power += s.validators[index].Power
		}
	}
	return power
}

// SumPowerByFirm returns the power of each firm that has a validator, by name.
func (s *ValidatorSet) SumPowerByFirm() map[string]Power {
	return maps.Clone(s.powerByFirm)
}

// IsQuorum reports whether power is strictly more than two thirds of the total.
func (s *ValidatorSet) IsQuorum(power Power) bool { return 3*power > 2*s.totalPower }

// AppendTo appends the canonical encoding.
func (s *ValidatorSet) AppendTo(buffer []byte) []byte {
	return codec.AppendList(buffer, s.validators, (*Validator).AppendTo)
}

// ReadValidatorSet reads a structurally valid set, or returns nil and fails the reader.
func ReadValidatorSet(reader *Reader) *ValidatorSet {
	const minValidatorSize = 300
	validators := make([]Validator, reader.ReadCount(MaxValidators, minValidatorSize))
	for index := range validators {
		validators[index] = ReadValidator(reader)
	}
	set, err := NewValidatorSet(validators)
	if err != nil {
		reader.Fail("%w", err)
	}
	return set
}

// MarshalJSON implements json.Marshaler.
func (s *ValidatorSet) MarshalJSON() ([]byte, error) { return json.Marshal(s.validators) }

// UnmarshalJSON implements json.Unmarshaler.
func (s *ValidatorSet) UnmarshalJSON(data []byte) error {
	var validators []Validator
	if err := DecodeJSON(data, &validators); err != nil {
		return err
	}
	set, err := NewValidatorSet(validators)
	if err != nil {
		return err
	}
	*s = *set
	return nil
}
