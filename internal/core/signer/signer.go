// Package signer guards a consensus key: it refuses every statement that could be evidence against it.
package signer

import (
	"errors"
	"fmt"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrRefused is the cause of every refusal.
var ErrRefused = errors.New("signer refused")

// Signer signs at most one proposal, prevote and precommit at each position, all with the context of
// one chain. Only the position is stored: after a restart the fence treats it as fully used, which
// saves a sync for each signature. It is thread-safe.
type Signer struct {
	mutex sync.Mutex
	// keys has a second entry around a rotation. One record and one fence cover both.
	keys    []types.SigningKey
	chainID types.Hash

	position    consensus.Position
	contextHash types.Hash
	parentTime  types.Time
	isEnabled   bool
	fence       consensus.Position
	// signed holds the statements signed at position, by type.
	signed [types.Precommit + 1]*types.Statement
}

// New returns a signer that signs nothing until Enable. record is nil on an empty disk.
func New(key types.SigningKey, chainID types.Hash, record *consensus.VotingState) *Signer {
	signer := &Signer{keys: []types.SigningKey{key}, chainID: chainID}
	if record != nil {
		signer.position, signer.contextHash, signer.parentTime = record.Position, record.ContextHash, record.ParentTime
		signer.fence = record.Position
	}
	return signer
}

// AddKey adds the key that a rotation makes the validator's. It must precede all other calls.
func (s *Signer) AddKey(key types.SigningKey) { s.keys = append(s.keys, key) }

// FindSelf returns the index in validators of one of the signer's keys, or -1.
func (s *Signer) FindSelf(validators *types.ValidatorSet) int {
	index, _ := s.findKey(validators)
	return index
}

func (s *Signer) findKey(validators *types.ValidatorSet) (int, types.SigningKey) {
	for _, key := range s.keys {
		if index, isFound := validators.FindPublicKey(key.GetPublicKey()); isFound {
			return index, key
		}
	}
	return -1, nil
}

// Enable allows signing above fence, and never at or below the record that the signer started with.
func (s *Signer) Enable(fence consensus.Position) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isEnabled = true; fence.Compare(s.fence) > 0 {
		s.fence = fence
	}
}

// Advance moves to a position. It refuses a regression, a second context for one height, and a
// parent time that does not rise with the height.
func (s *Signer) Advance(context *types.Context, round types.Round) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, contextHash := consensus.Position{Height: context.Height, Round: round}, context.GetHash()
	switch {
	case position.Compare(s.position) < 0:
		return fmt.Errorf("%w: position %v is below %v", ErrRefused, position, s.position)
	case s.contextHash.IsZero():
	case position.Height == s.position.Height && contextHash != s.contextHash:
		return fmt.Errorf("%w: height %d has context %s, but the record has %s", ErrRefused, position.Height, contextHash, s.contextHash)
	case position.Height > s.position.Height && context.ParentTime <= s.parentTime:
		return fmt.Errorf("%w: parent time %d of height %d is not above %d", ErrRefused, context.ParentTime, position.Height, s.parentTime)
	}
	if position != s.position {
		clear(s.signed[:])
	}
	s.position, s.contextHash, s.parentTime = position, contextHash, context.ParentTime
	return nil
}

// Sign signs statement with the key that is in validators, or repeats an identical signature.
func (s *Signer) Sign(statement types.Statement, validators *types.ValidatorSet) (crypto.BLSSignature, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, key := s.findKey(validators)
	if key == nil {
		return crypto.BLSSignature{}, fmt.Errorf("%w: the set of height %d has none of its keys", ErrRefused, statement.Height)
	}
	if reason := s.findRefusalReason(statement); reason != "" {
		return crypto.BLSSignature{}, fmt.Errorf("%w: %s of height %d, round %d %s", ErrRefused, statement.Type, statement.Height, statement.Round, reason)
	}
	if statement.Type <= types.Precommit {
		s.signed[statement.Type] = &statement
	}
	return key.Sign(statement.GetSigningBytes(s.chainID)), nil
}

func (s *Signer) findRefusalReason(statement types.Statement) string {
	switch {
	case !s.isEnabled:
		return "precedes the restart fence"
	case statement.Validate() != nil:
		return "is malformed"
	case statement.Type == types.Confirm:
		if statement.Height >= s.position.Height || statement.ParentTime >= s.parentTime ||
			(statement.Height+1 == s.position.Height && statement.ValueHash != s.contextHash) {
			return "does not lead to the signer's context"
		}
	case s.position != consensus.Position{Height: statement.Height, Round: statement.Round}:
		return "is not at the signer's position"
	case statement.Type == types.Timeout:
	case s.position.IsFencedBy(s.fence):
		return "is fenced"
	case statement.ContextHash != s.contextHash || statement.ParentTime != s.parentTime:
		return "has another context"
	case s.signed[statement.Type] != nil && *s.signed[statement.Type] != statement:
		return "conflicts with an earlier signature"
	}
	return ""
}
