package types

import (
	"cmp"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// Causes of a failed verification.
var (
	ErrInvalidSignature = errors.New("invalid signature")
	ErrNoQuorum         = errors.New("signers hold no more than two thirds of the voting power")
)

// SigningKey is a consensus private key. *crypto.BLSPrivateKey implements it.
type SigningKey interface {
	GetPublicKey() crypto.BLSPublicKey
	Sign(message []byte) crypto.BLSSignature
}

// SignatureCheck is one aggregate to verify. Its bitmap is not empty and fits Validators.
type SignatureCheck struct {
	Validators *ValidatorSet
	Message    []byte
	Aggregate  Aggregate
}

// Scheme is the aggregate signature scheme. The product always uses BLSScheme; the interface lets
// simulations substitute a fast model.
type Scheme interface {
	// Verify reports whether every check is valid. Invalid checks cannot cancel each other.
	Verify(checks ...SignatureCheck) bool
	// Aggregate adds signatures. It fails if one is malformed.
	Aggregate(signatures []crypto.BLSSignature) (crypto.BLSSignature, error)
	// VerifyPossession checks that every validator's key is valid and has a proof of possession.
	VerifyPossession(validators []Validator) error
}

// BLSScheme is BLS12-381 with signatures in G1 and proof of possession.
type BLSScheme struct{}

// Verify implements Scheme.
func (BLSScheme) Verify(checks ...SignatureCheck) bool {
	blsChecks := make([]crypto.BLSCheck, len(checks))
	for checkIndex, check := range checks {
		key, err := check.Validators.sumSignerKeys(check.Aggregate.Signers)
		if err != nil {
			return false
		}
		blsChecks[checkIndex] = crypto.BLSCheck{Keys: []crypto.BLSVerificationKey{key}, Message: check.Message, Signature: check.Aggregate.Signature}
	}
	return crypto.VerifyBLS(blsChecks...)
}

// sumSignerKeys returns the sum of the public keys of signers. For a majority, it subtracts the others from the sum of all.
func (s *ValidatorSet) sumSignerKeys(signers Bitmap) (crypto.BLSVerificationKey, error) {
	if 2*signers.GetCount() > s.GetCount() {
		// A malformed key outside signers, in a set whose proofs of possession are unchecked, leaves the check valid.
		if total, err := s.getKeySum(); err == nil {
			others, err := s.loadKeys(func(index int) bool { return !signers.Contains(index) })
			return crypto.SumBLSKeys([]crypto.BLSVerificationKey{total}, others), err
		}
	}
	keys, err := s.loadKeys(signers.Contains)
	return crypto.SumBLSKeys(keys, nil), err
}

func (s *ValidatorSet) sumAllKeys() (crypto.BLSVerificationKey, error) {
	keys, err := s.loadKeys(func(int) bool { return true })
	return crypto.SumBLSKeys(keys, nil), err
}

func (s *ValidatorSet) loadKeys(isSelected func(index int) bool) (keys []crypto.BLSVerificationKey, err error) {
	for index, loadKey := range s.keyLoaders {
		if isSelected(index) {
			key, err := loadKey()
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
	}
	return keys, nil
}

// Aggregate implements Scheme.
func (BLSScheme) Aggregate(signatures []crypto.BLSSignature) (crypto.BLSSignature, error) {
	return crypto.AggregateBLS(signatures)
}

// VerifyPossession implements Scheme. It uses all cores, because every client checks the genesis set when it starts.
func (BLSScheme) VerifyPossession(validators []Validator) error {
	const minChunkSize = 16
	chunks := slices.Collect(slices.Chunk(validators, max(minChunkSize, len(validators)/runtime.GOMAXPROCS(0)+1)))
	errs := make([]error, len(chunks))
	var checks sync.WaitGroup
	for index, chunk := range chunks {
		checks.Go(func() { errs[index] = verifyPossession(chunk) })
	}
	checks.Wait()
	return cmp.Or(errs...)
}

func verifyPossession(validators []Validator) error {
	keys, err := decompressKeys(validators)
	if err != nil {
		return err
	}
	proofs := make([]crypto.BLSSignature, len(validators))
	for index := range validators {
		proofs[index] = validators[index].ProofOfPossession
	}
	if crypto.VerifyBLSPossession(keys, proofs) {
		return nil
	}
	index := 0
	for index < len(keys)-1 && crypto.VerifyBLSPossession(keys[index:index+1], proofs[index:index+1]) {
		index++
	}
	return fmt.Errorf("proof of possession of validator %q: %w", validators[index].Name, ErrInvalidSignature)
}

func decompressKeys(validators []Validator) ([]crypto.BLSVerificationKey, error) {
	keys := make([]crypto.BLSVerificationKey, len(validators))
	for index := range validators {
		var err error
		if keys[index], err = validators[index].PublicKey.Decompress(); err != nil {
			return nil, fmt.Errorf("validator %q: %w", validators[index].Name, err)
		}
	}
	return keys, nil
}

// NewCheck validates the statement and the bitmap, and returns the signature check that remains.
func (s SignedStatement) NewCheck(chainID Hash, validators *ValidatorSet) (SignatureCheck, error) {
	if err := s.Validate(); err != nil {
		return SignatureCheck{}, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	if !s.Signers.Fits(validators.GetCount()) || s.Signers.GetCount() == 0 {
		return SignatureCheck{}, fmt.Errorf("%w: signer bitmap %x is empty or does not fit %d validators",
			ErrMalformed, []byte(s.Signers), validators.GetCount())
	}
	return SignatureCheck{Validators: validators, Message: s.GetSigningBytes(chainID), Aggregate: s.Aggregate}, nil
}

// Verify checks that the signers signed the statement. The proofs of possession of validators must
// have been checked.
func (s SignedStatement) Verify(scheme Scheme, chainID Hash, validators *ValidatorSet) error {
	check, err := s.NewCheck(chainID, validators)
	if err != nil {
		return err
	}
	if !scheme.Verify(check) {
		return fmt.Errorf("%s of height %d, round %d: %w", s.Type, s.Height, s.Round, ErrInvalidSignature)
	}
	return nil
}

// VerifyQuorum is Verify, and also requires that the signers are a quorum.
func (s SignedStatement) VerifyQuorum(scheme Scheme, chainID Hash, validators *ValidatorSet) error {
	if power := validators.SumPower(s.Signers); !validators.IsQuorum(power) {
		return fmt.Errorf("%s of height %d has power %d of %d: %w", s.Type, s.Height, power, validators.GetTotalPower(), ErrNoQuorum)
	}
	return s.Verify(scheme, chainID, validators)
}
