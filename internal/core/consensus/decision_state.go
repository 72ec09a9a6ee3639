package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// decisionState is what this node knows of the height that it decides. Every component reads it.
type decisionState struct {
	view         *schedule.View
	parentCommit *types.SignedStatement
	// selfIndex is this node's index in the view's validators, or -1.
	selfIndex int
	// validatorsSeenFrom is the first height at which this process had the current set.
	validatorsSeenFrom types.Height
	height             heightState
	round              roundState
}

// heightState is discarded on a commit.
type heightState struct {
	contextHash types.Hash
	lock        *types.SignedStatement
	// polkas holds one verified polka a round, in ascending order.
	polkas []types.SignedStatement
	// commit is a verified commit certificate, whose block may still be missing.
	commit                   *types.SignedStatement
	isCommitting, hasAlarmed bool
	// mayHaveLocks says that a proposal or a prevote has arrived.
	mayHaveLocks bool
	// parentManifest may be nil.
	parentManifest *types.Manifest
	// seenAt is when the last proposal or else the commit certificate arrived, or never.
	enteredAt, seenAt time.Duration
}

// roundState is discarded on a round change.
type roundState struct {
	number    types.Round
	admission *types.SignedStatement
	proposer  int
	enteredAt time.Duration
	proposal  *ProposalMessage
	// isProposalRefused says that its header alone breaks the inclusion rule. Its block is loaded only for a certificate.
	isProposalRefused bool
	// isPrevoteDelayed says that proposal is acceptable, and that its prevote waits for the pacer's token.
	isPrevoteDelayed bool
	// payloadHash is that of proposal, and proposedAt when it arrived, or when the pacer's token does if that is later.
	payloadHash            types.Hash
	proposedAt, prevotedAt time.Duration
	// abstainers is nil until a validator has said that it cannot vote in this round.
	abstainers types.Bitmap
}

func (s *decisionState) getPosition() Position { return Position{s.view.GetHeight(), s.round.number} }

func (s *decisionState) getPeer(index int) transport.PeerID {
	return s.view.Validators.GetValidator(index).NodeKey
}

func (s *decisionState) getPeersOf(indexes []int) []transport.PeerID {
	peers := make([]transport.PeerID, len(indexes))
	for offset, index := range indexes {
		peers[offset] = s.getPeer(index)
	}
	return peers
}

func (s *decisionState) getFirm(index int) string { return s.view.Validators.GetValidator(index).Firm }

func (s *decisionState) getOwnPower() types.Power {
	if s.selfIndex < 0 {
		return 0
	}
	return s.view.Validators.GetValidator(s.selfIndex).Power
}

// isFilteredRound reports whether the round's proposer is neither absent nor demoted, and can be demoted for it. In
// later rounds the timeouts grow, and any proposal earns the decision timeout, so that a slow network still decides.
func (s *decisionState) isFilteredRound() bool { return s.round.number < schedule.FirstUnfilteredRound }

func (s *decisionState) hasOwnContext(statement types.Statement) bool {
	return statement.ContextHash == s.height.contextHash && statement.ParentTime == s.view.Context.ParentTime
}

func (s *decisionState) searchPolkas(round types.Round) (int, bool) {
	return slices.BinarySearchFunc(s.height.polkas, round, func(polka types.SignedStatement, target types.Round) int {
		return cmp.Compare(polka.Round, target)
	})
}

// findPolka returns a copy of the polka of round, or nil.
func (s *decisionState) findPolka(round types.Round) *types.SignedStatement {
	if index, isFound := s.searchPolkas(round); isFound {
		return new(s.height.polkas[index])
	}
	return nil
}

// findCertificate returns the known certificate that makes a vote for statement, of the current
// height, unnecessary, or nil.
func (s *decisionState) findCertificate(statement types.Statement) *types.SignedStatement {
	switch {
	case s.height.commit != nil && (statement.Type != types.Timeout || s.height.isCommitting):
		return s.height.commit
	case statement.Round < s.round.number && statement.Type != types.Precommit:
		return s.round.admission
	case statement.Type == types.Prevote:
		return s.findPolka(statement.Round)
	default:
		return nil
	}
}

func (s *decisionState) isCertificateNew(statement types.Statement) bool {
	if s.height.hasAlarmed && statement.Type != types.Timeout && !s.hasOwnContext(statement) {
		return false
	}
	switch statement.Type {
	case types.Prevote:
		return s.findPolka(statement.Round) == nil
	case types.Precommit:
		return s.height.commit == nil
	default:
		return statement.Type == types.Timeout && statement.Round >= s.round.number
	}
}
