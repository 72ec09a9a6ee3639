package consensus

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The inclusion rule judges a block that is due at once by when the voter learned of the parent's commit, so the proposer
// of round 0 passes that certificate on. See journal/block-omits-timely-batch.md.

// offerWait, plus two round trips, lets the validators commit the parent and make their offers, and the proposer pull them.
const offerWait = 160 * time.Millisecond

// isProposerUnpredicted reports whether the offers during parent, which may be nil, went to another proposer than that of view.
func isProposerUnpredicted(parent, view *schedule.View) bool {
	return parent != nil && view.Protocol >= types.Protocol3 &&
		parent.Validators.GetValidator(parent.PredictNextProposer(0)).NodeKey != view.Validators.GetValidator(view.GetProposer(0)).NodeKey
}

// getOfferDeadline returns the time before which an unpredicted proposer does not cut its block, and otherwise 0.
func (m *Machine) getOfferDeadline() time.Duration {
	if !m.height.isProposerUnpredicted || m.round.number > 0 {
		return 0
	}
	return m.height.enteredAt + offerWait + 2*m.round.roundTrip
}

// sendParentCommit sends the parent's commit certificate to the validators that have not confirmed the parent.
func (m *Machine) sendParentCommit() {
	if m.round.number == 0 && m.parentCommit != nil {
		m.sendToIndexes(slices.Collect(m.selectMissing(m.view.GetHeight()).GetIndexes()), &CertificateMessage{Certificate: *m.parentCommit})
	}
}

// getLaggingProposalTime returns EnterRound.ProposedAt. A proposal that preceded the parent's commit certificate was not
// built after that commit, unless its proposer is of release 0.3.0, which sends no certificate.
func (m *Machine) getLaggingProposalTime() time.Duration {
	arrivedAt := m.findDeferredProposalTime()
	if arrivedAt == 0 || m.view.Protocol < types.Protocol3 {
		return arrivedAt
	}
	return max(arrivedAt, min(m.height.parentDecidedAt, m.getNow()))
}

// getCommitDelay returns EnterRound.CommitDelay. Catch-up commits without a certificate for the machine, and always late.
func (m *Machine) getCommitDelay() time.Duration {
	if m.height.parentDecidedAt == never {
		return m.config.Timing.DecisionTimeout
	}
	return m.height.enteredAt - m.height.parentDecidedAt
}
