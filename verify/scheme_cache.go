package verify

import (
	"encoding/binary"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxCachedChecks is far above the epoch proofs of one file, and takes about 5 MB.
const maxCachedChecks = 1 << 16

// NewCachingScheme returns a scheme that skips the calls that scheme has already accepted. Give it to the
// anchor that checks many files: the receipts of one block have the same certificates and epoch proofs.
// It is safe for concurrent use.
func NewCachingScheme(scheme types.Scheme) types.Scheme {
	return &cachingScheme{Scheme: scheme, validCalls: map[types.Hash]bool{}}
}

// WithCachingScheme returns a copy of the anchor whose scheme is a NewCachingScheme of its own.
func (a *Anchor) WithCachingScheme() *Anchor {
	caching := *a
	caching.scheme = NewCachingScheme(a.scheme)
	return &caching
}

type cachingScheme struct {
	types.Scheme

	mutex sync.Mutex
	// validCalls is keyed by the hash of every argument that the result depends on.
	validCalls map[types.Hash]bool
}

func (s *cachingScheme) Verify(checks ...types.SignatureCheck) bool {
	var arguments []byte
	for _, check := range checks {
		validatorsHash := check.Validators.GetHash()
		for _, field := range [][]byte{validatorsHash[:], check.Message, check.Aggregate.Signers, check.Aggregate.Signature[:]} {
			arguments = append(binary.AppendUvarint(arguments, uint64(len(field))), field...)
		}
	}
	return s.verifyOnce(crypto.HashTagged("zuvaro/cache/signatures", arguments), func() bool { return s.Scheme.Verify(checks...) })
}

func (s *cachingScheme) VerifyPossession(validators []types.Validator) (err error) {
	var arguments []byte
	for index := range validators {
		arguments = append(append(arguments, validators[index].PublicKey[:]...), validators[index].ProofOfPossession[:]...)
	}
	s.verifyOnce(crypto.HashTagged("zuvaro/cache/possession", arguments), func() bool {
		err = s.Scheme.VerifyPossession(validators)
		return err == nil
	})
	return err
}

// verifyOnce returns the result of verifyCall, which it skips if that was true for key before.
func (s *cachingScheme) verifyOnce(key types.Hash, verifyCall func() bool) bool {
	s.mutex.Lock()
	isCached := s.validCalls[key]
	s.mutex.Unlock()
	if isCached {
		return true
	}
	if !verifyCall() {
		return false
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.validCalls) >= maxCachedChecks {
		clear(s.validCalls)
	}
	s.validCalls[key] = true
	return true
}
