package verify

import (
	"encoding/binary"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxCachedChecks is far above the epoch proofs of one file, and takes about 5 MB.
const maxCachedChecks = 1 << 16

// NewCachingScheme returns a scheme that skips the checks that scheme has already accepted, in any call. Give it to the
// anchor that checks many files: the receipts of one block have the same certificates and epoch proofs.
// It is safe for concurrent use.
func NewCachingScheme(scheme types.Scheme) types.Scheme {
	return &cachingScheme{Scheme: scheme, acceptedKeys: map[types.Hash]bool{}}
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
	// acceptedKeys holds the hash of every argument that a result depends on.
	acceptedKeys map[types.Hash]bool
}

func (s *cachingScheme) Verify(checks ...types.SignatureCheck) bool {
	var unknownChecks []types.SignatureCheck
	var unknownKeys []types.Hash
	for _, check := range checks {
		arguments, validatorsHash := make([]byte, 0, 512), check.Validators.GetHash()
		for _, field := range [][]byte{validatorsHash[:], check.Message, check.Aggregate.Signers, check.Aggregate.Signature[:]} {
			arguments = append(binary.AppendUvarint(arguments, uint64(len(field))), field...)
		}
		if key := crypto.HashTagged("zuvaro/cache/signatures", arguments); !s.isAccepted(key) {
			unknownChecks, unknownKeys = append(unknownChecks, check), append(unknownKeys, key)
		}
	}
	if len(unknownChecks) > 0 && !s.Scheme.Verify(unknownChecks...) {
		return false
	}
	s.addAccepted(unknownKeys...)
	return true
}

func (s *cachingScheme) VerifyPossession(validators []types.Validator) error {
	var arguments []byte
	for index := range validators {
		arguments = append(append(arguments, validators[index].PublicKey[:]...), validators[index].ProofOfPossession[:]...)
	}
	key := crypto.HashTagged("zuvaro/cache/possession", arguments)
	if s.isAccepted(key) {
		return nil
	}
	if err := s.Scheme.VerifyPossession(validators); err != nil {
		return err
	}
	s.addAccepted(key)
	return nil
}

func (s *cachingScheme) isAccepted(key types.Hash) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.acceptedKeys[key]
}

func (s *cachingScheme) addAccepted(keys ...types.Hash) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.acceptedKeys)+len(keys) > maxCachedChecks {
		clear(s.acceptedKeys)
	}
	for _, key := range keys {
		s.acceptedKeys[key] = true
	}
}
