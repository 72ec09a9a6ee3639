package consensus

import (
	"cmp"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// protocolState is what has been decided so far. The round rules write it, and every component reads it.
type protocolState struct {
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
	commit       *types.SignedStatement
	isCommitting bool
	hasAlarmed   bool
}

// roundState is discarded on a round change.
type roundState struct {
	number    types.Round
	admission *types.SignedStatement
	proposer  int
	proposal  *ProposalMessage
	// payloadHash is that of proposal.
	payloadHash types.Hash
	// isProposalRefused says that its header alone breaks the inclusion rule. Its block is loaded only for a certificate.
	isProposalRefused bool
	// withdrawAt is 0, or when this node withdraws its refusal of proposal, unless isObjectionUpheld says that a majority objects.
	withdrawAt        time.Duration
	isObjectionUpheld bool
	// hasQuorumComplained says that a quorum's complaint about the proposer has arrived in this round.
	hasQuorumComplained bool
	// isPrevoteDelayed says that proposal is acceptable, and that its prevote waits for the pacer's token or for withdrawAt.
	isPrevoteDelayed bool
}

// GetPosition returns the current height and round.
func (s *protocolState) GetPosition() Position { return Position{s.view.GetHeight(), s.round.number} }

// GetCommitCertificate returns the certificate that decides the current height, or nil. The caller must not modify it.
func (s *protocolState) GetCommitCertificate() *types.SignedStatement { return s.height.commit }

func (s *protocolState) getPeer(index int) transport.PeerID {
	return s.view.Validators.GetValidator(index).NodeKey
}

func (s *protocolState) getPeersOf(indexes []int) []transport.PeerID {
	peers := make([]transport.PeerID, len(indexes))
	for offset, index := range indexes {
		peers[offset] = s.getPeer(index)
	}
	return peers
}

func (s *protocolState) getFirm(index int) string { return s.view.Validators.GetValidator(index).Firm }

func (s *protocolState) isCertificateNew(statement types.Statement) bool {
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

func (s *protocolState) hasOwnContext(statement types.Statement) bool {
	return statement.ContextHash == s.height.contextHash && statement.ParentTime == s.view.Context.ParentTime
}

func (s *protocolState) searchPolkas(round types.Round) (int, bool) {
	return slices.BinarySearchFunc(s.height.polkas, round, func(polka types.SignedStatement, target types.Round) int {
		return cmp.Compare(polka.Round, target)
	})
}

// findPolka returns a copy of the polka of round, or nil.
func (s *protocolState) findPolka(round types.Round) *types.SignedStatement {
	if index, isFound := s.searchPolkas(round); isFound {
		return new(s.height.polkas[index])
	}
	return nil
}

// findCertificate returns the known certificate that makes a vote for statement, of the current
// height, unnecessary, or nil.
func (s *protocolState) findCertificate(statement types.Statement) *types.SignedStatement {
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

// isRoundCertified reports whether the current round has a polka, or the height a commit certificate.
func (s *protocolState) isRoundCertified() bool {
	return s.height.commit != nil || s.findPolka(s.round.number) != nil
}
