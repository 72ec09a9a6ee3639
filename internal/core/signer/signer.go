// Package signer guards a consensus key: it refuses every statement that could be evidence against it.
package signer

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrRefused is the cause of every refusal.
var ErrRefused = errors.New("signer refused")

// Branch is the stored chain below the signer's position. Of two adjacent stored heights, the upper is always
// the child of the lower, and has a later parent time.
type Branch interface {
	// IsStored reports whether every height from first to last is stored.
	IsStored(first, last types.Height) bool
	// FindContextHash returns the hash of the context of a stored height.
	FindContextHash(height types.Height) (types.Hash, bool)
}

// Signer signs at most one proposal, prevote and precommit at each position, all with the context of
// one chain. Only the position is stored: after a restart the fence treats it as fully used, which
// saves a sync for each signature. It is thread-safe.
type Signer struct {
	mutex sync.Mutex
	// keys has a second entry around a rotation. One record and one fence cover both.
	keys []types.SigningKey
	// nodeKey identifies the signer's entry of a validator set.
	nodeKey     crypto.Ed25519PublicKey
	chainID     types.Hash
	branch      Branch
	epochLength types.EpochLength

	position    consensus.Position
	contextHash types.Hash
	parentTime  types.Time
	// minValidatorsEpoch is above the epoch of every handover that the key may have precommitted.
	minValidatorsEpoch types.Epoch
	jumps              []consensus.Jump
	isEnabled          bool
	fence              consensus.Position
	// signed holds the statements signed at position, by type.
	signed [types.Precommit + 1]*types.Statement
}

// New returns a signer that signs nothing until Enable. record is nil on an empty disk.
func New(
	key types.SigningKey, nodeKey crypto.Ed25519PublicKey, chainID types.Hash, epochLength types.EpochLength, record *consensus.VotingState, branch Branch,
) *Signer {
	signer := &Signer{keys: []types.SigningKey{key}, nodeKey: nodeKey, chainID: chainID, epochLength: epochLength, branch: branch}
	if record != nil {
		signer.position, signer.contextHash, signer.parentTime = record.Position, record.ContextHash, record.ParentTime
		signer.fence, signer.jumps = record.Position, record.Jumps
		if signer.minValidatorsEpoch = epochLength.CountCutoffs(record.Position.Height); record.MinValidatorsEpoch != nil {
			signer.minValidatorsEpoch = *record.MinValidatorsEpoch
		}
	}
	return signer
}

// AddKey adds the key that a rotation makes the validator's. It must precede all other calls.
func (s *Signer) AddKey(key types.SigningKey) { s.keys = append(s.keys, key) }

// FindSelf returns the index in validators of this node's entry, or -1 if there is none or the signer lacks its key.
func (s *Signer) FindSelf(validators *types.ValidatorSet) int {
	index, _ := s.findKey(validators)
	return index
}

// findKey selects the entry by the node key, because another validator can register a retired consensus key.
func (s *Signer) findKey(validators *types.ValidatorSet) (int, types.SigningKey) {
	index, isMember := validators.FindNodeKey(s.nodeKey)
	for _, key := range s.keys {
		if isMember && key.GetPublicKey() == validators.GetValidator(index).PublicKey {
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

// Advance moves to a position. It refuses a regression, a second context for one height, a parent time that does
// not rise with the height, and a context that denies a handover.
// It returns the jumps, which the record must hold.
func (s *Signer) Advance(context *types.Context, round types.Round, parentCommit *types.SignedStatement) ([]consensus.Jump, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position, contextHash := consensus.Position{Height: context.Height, Round: round}, context.GetHash()
	switch {
	case position.Compare(s.position) < 0:
		return nil, fmt.Errorf("%w: position %v is below %v", ErrRefused, position, s.position)
	case s.contextHash.IsZero():
	case position.Height == s.position.Height && contextHash != s.contextHash:
		return nil, fmt.Errorf("%w: height %d has context %s, but the record has %s; if the data directory is from another branch, start without it",
			ErrRefused, position.Height, contextHash, s.contextHash)
	case position.Height > s.position.Height && context.ParentTime <= s.parentTime:
		return nil, fmt.Errorf("%w: parent time %d of height %d is not above %d", ErrRefused, context.ParentTime, position.Height, s.parentTime)
	case position.Height > s.position.Height && s.isHandoverDenied(context):
		return nil, fmt.Errorf("%w: height %d states an unchanged validator set since epoch %d, but the record requires at least %d",
			ErrRefused, position.Height, context.ValidatorsEpoch, s.minValidatorsEpoch)
	case position.Height > s.position.Height && (parentCommit == nil || parentCommit.ContextHash != s.contextHash):
		kept := s.jumps[max(len(s.jumps)+1-consensus.MaxJumps, 0):]
		s.jumps = append(slices.Clone(kept), consensus.Jump{Height: s.position.Height, ContextHash: s.contextHash, ParentTime: s.parentTime})
	}
	if position != s.position {
		clear(s.signed[:])
	}
	s.position, s.contextHash, s.parentTime = position, contextHash, context.ParentTime
	s.minValidatorsEpoch = context.GetMinValidatorsEpoch(s.epochLength)
	return s.jumps, nil
}

// CheckJump applies the rules of Advance to a record of another context, and changes nothing. context is that of record, or nil
// if it is not stored.
func (s *Signer) CheckJump(record *consensus.VotingState, context *types.Context) error {
	later := New(nil, s.nodeKey, s.chainID, s.epochLength, record, s.branch)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if later.position.Height <= s.position.Height || later.parentTime <= s.parentTime || later.minValidatorsEpoch < s.minValidatorsEpoch ||
		(context != nil && s.isHandoverDenied(context)) {
		return fmt.Errorf("%w: the context of height %d cannot follow that of height %d", ErrRefused, later.position.Height, s.position.Height)
	}
	return nil
}

// isHandoverDenied reports whether context, which is above the position, is a cutoff that contradicts an earlier
// handover, or would let a later cutoff do so. Only precommits of cutoffs are such evidence, so confirms need no check.
func (s *Signer) isHandoverDenied(context *types.Context) bool {
	return context.GetMinValidatorsEpoch(s.epochLength) < s.minValidatorsEpoch ||
		(s.minValidatorsEpoch > 0 && s.epochLength.IsCutoffHeight(context.Height) && context.ClaimsValidatorsSince(s.minValidatorsEpoch-1))
}

// Sign signs statement with the key of this node's entry in validators, or repeats an identical signature.
func (s *Signer) Sign(statement types.Statement, validators *types.ValidatorSet) (crypto.BLSSignature, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, key := s.findKey(validators)
	if key == nil {
		return crypto.BLSSignature{}, fmt.Errorf("%w: the set of height %d has no entry with its node key and one of its consensus keys", ErrRefused, statement.Height)
	}
	if reason := s.findRefusalReason(statement); reason != "" {
		return crypto.BLSSignature{}, fmt.Errorf("%w: %s of height %d, round %d %s", ErrRefused, statement.Type, statement.Height, statement.Round, reason)
	}
	if statement.Type <= types.Precommit {
		s.signed[statement.Type] = &statement
	}
	return key.Sign(statement.GetSigningBytes(s.chainID)), nil
}

// SignComplaint signs complaint with the key of this node's entry in validators. A complaint has its own signing domain, so it
// can contradict nothing.
func (s *Signer) SignComplaint(complaint *types.Complaint, validators *types.ValidatorSet) (crypto.BLSSignature, error) {
	_, key := s.findKey(validators)
	if key == nil {
		return crypto.BLSSignature{}, fmt.Errorf("%w: the set of height %d has no entry with its node key and one of its consensus keys", ErrRefused, complaint.Height)
	}
	return key.Sign(complaint.GetSigningBytes(s.chainID, validators)), nil
}

func (s *Signer) findRefusalReason(statement types.Statement) string {
	switch {
	case !s.isEnabled:
		return "precedes the restart fence"
	case statement.Validate() != nil:
		return "is malformed"
	case statement.Type == types.Confirm:
		return s.findConfirmRefusalReason(statement)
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

// findConfirmRefusalReason ties the confirm of a stored height to all that the key has signed. A run of heights
// between two jumps is one chain with rising times. So if the stored chain leads from the height to the position,
// the confirm can contradict only a run that ended in a jump, and then it contradicts that jump's context too.
func (s *Signer) findConfirmRefusalReason(confirm types.Statement) string {
	if confirm.Height >= s.position.Height || confirm.ParentTime >= s.parentTime ||
		(confirm.Height+1 == s.position.Height && confirm.ValueHash != s.contextHash) || !s.branch.IsStored(confirm.Height, s.position.Height-1) {
		return "does not lead to the signer's context"
	}
	if len(s.jumps) == consensus.MaxJumps && confirm.Height <= s.jumps[0].Height {
		return "precedes the jumps that the record holds"
	}
	for _, jump := range s.jumps {
		if jump.Height < confirm.Height {
			if confirm.ParentTime <= jump.ParentTime {
				return fmt.Sprintf("has a parent time that is not above that of height %d", jump.Height)
			}
		} else if contextHash, _ := s.branch.FindContextHash(jump.Height); contextHash != jump.ContextHash {
			return fmt.Sprintf("is on a branch with another context of height %d", jump.Height)
		}
	}
	return ""
}
