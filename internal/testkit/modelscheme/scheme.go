// Package modelscheme is a model of aggregate signatures for simulations. It has the algebra of BLS
// and no security: a signature is a hash of the public key and the message, and aggregation adds.
// Faulty nodes in a simulation sign only with the keys that they are given.
package modelscheme

import (
	"encoding/binary"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Key is a types.SigningKey. Distinct values are distinct keys.
type Key uint64

// GetPublicKey implements types.SigningKey.
func (k Key) GetPublicKey() (publicKey crypto.BLSPublicKey) {
	binary.BigEndian.PutUint64(publicKey[:], mixBits(uint64(k)+1))
	return publicKey
}

// Sign implements types.SigningKey.
func (k Key) Sign(message []byte) crypto.BLSSignature {
	return encodeSignature(computeShare(new(k.GetPublicKey()), digestMessage(message)))
}

// ProvePossession returns the proof that Scheme.VerifyPossession accepts for the key.
func (k Key) ProvePossession() crypto.BLSSignature {
	return encodeSignature(computeShare(new(k.GetPublicKey()), 0))
}

// Scheme is the types.Scheme of Key.
type Scheme struct{}

// Verify implements types.Scheme.
func (Scheme) Verify(checks ...types.SignatureCheck) bool {
	for _, check := range checks {
		digest, sum := digestMessage(check.Message), uint64(0)
		for index := range check.Aggregate.Signers.GetIndexes() {
			sum += computeShare(&check.Validators.GetValidator(index).PublicKey, digest)
		}
		if check.Aggregate.Signature != encodeSignature(sum) {
			return false
		}
	}
	return true
}

// Aggregate implements types.Scheme.
func (Scheme) Aggregate(signatures []crypto.BLSSignature) (crypto.BLSSignature, error) {
	var sum uint64
	for index := range signatures {
		value := binary.BigEndian.Uint64(signatures[index][:])
		if signatures[index] != encodeSignature(value) {
			return crypto.BLSSignature{}, fmt.Errorf("signature %d is malformed: %w", index, types.ErrInvalidSignature)
		}
		sum += value
	}
	return encodeSignature(sum), nil
}

// VerifyPossession implements types.Scheme.
func (Scheme) VerifyPossession(validators []types.Validator) error {
	for index := range validators {
		if validator := &validators[index]; validator.ProofOfPossession != encodeSignature(computeShare(&validator.PublicKey, 0)) {
			return fmt.Errorf("proof of possession of validator %q: %w", validator.Name, types.ErrInvalidSignature)
		}
	}
	return nil
}

func digestMessage(message []byte) uint64 {
	digest := crypto.HashBytes(message)
	return binary.BigEndian.Uint64(digest[:])
}

func computeShare(publicKey *crypto.BLSPublicKey, digest uint64) uint64 {
	return mixBits(binary.BigEndian.Uint64(publicKey[:]) ^ digest)
}

func encodeSignature(value uint64) (signature crypto.BLSSignature) {
	binary.BigEndian.PutUint64(signature[:], value)
	return signature
}

// mixBits is the finalizer of SplitMix64, a bijection.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
