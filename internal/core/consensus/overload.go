package consensus

import (
	"maps"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// An overloaded chain cannot meet the deadlines of strict rounds, and each lost round adds work: offers, and another block
// to fetch. A faulty proposer can make its own block large and slow, so that raises only a suspicion. It is confirmed once
// more proposers have failed than can be faulty. See journal/overload.md and journal/firm-suspends-strict-rounds.md.
const (
	// overloadHeights is the length of a suspicion, and the number of heights without a strict round after its confirmation.
	overloadHeights = 4
	// failedTurnHeights is how long a failed turn counts, unless its firm has a timely one sooner.
	failedTurnHeights = 64
	// waiverHeights is the least distance between two turns of a firm that an unconfirmed suspicion excuses.
	waiverHeights = 4096
)

// overloadState outlives heights. Its maps are by firm.
type overloadState struct {
	// suspicionEndHeight and strictFromHeight are the first heights after a suspected and a confirmed overload.
	suspicionEndHeight, strictFromHeight types.Height
	failedTurnHeights, waivedHeights     map[string]types.Height
}

func newOverloadState() overloadState {
	return overloadState{failedTurnHeights: map[string]types.Height{}, waivedHeights: map[string]types.Height{}}
}

// recordOverload judges the height of parent, which may be nil, on entering a later one.
func (m *Machine) recordOverload(parent *schedule.View) {
	state, height := &m.overload, m.view.GetHeight()
	maps.DeleteFunc(state.failedTurnHeights, func(_ string, failed types.Height) bool { return failed+failedTurnHeights < height })
	maps.DeleteFunc(state.waivedHeights, func(_ string, waived types.Height) bool { return waived+waiverHeights < height })
	if parent == nil {
		return
	}
	getFirm := func(round types.Round) string { return parent.Validators.GetValidator(parent.GetProposer(round)).Firm }
	slowTime := m.config.Timing.ProposalTimeout*3/4 + 2*m.height.quorumRoundTrip
	isSlow, hasLostRound := m.height.isLargeBlock && m.loadDelay > slowTime, m.round.number > 0 && parent.GetHeight() < state.suspicionEndHeight
	// Late certificates say nothing about the proposer, because faulty collectors cause them for free.
	if isSlow && m.loadDelay-m.getCertificateDelay() > slowTime/3 {
		state.failedTurnHeights[getFirm(m.round.number)] = height
	} else if m.round.proposal != nil && m.loadDelay <= slowTime {
		delete(state.failedTurnHeights, getFirm(m.round.number))
	}
	if !isSlow && !hasLostRound {
		return
	}
	for round := range min(m.round.number, schedule.FirstUnfilteredRound) {
		state.failedTurnHeights[getFirm(round)] = height
	}
	if state.suspicionEndHeight = height + overloadHeights; m.isOverloadConfirmed() {
		// The first strict rounds afterwards may still fail.
		state.strictFromHeight, state.suspicionEndHeight = height+overloadHeights, height+2*overloadHeights
		clear(state.waivedHeights)
	}
}

// getCertificateDelay returns how long this node waited from its prevote to the commit certificate.
func (m *Machine) getCertificateDelay() time.Duration {
	if m.round.ownVotes[types.Prevote] == nil {
		return 0
	}
	return max(min(m.height.decidedAt, m.getNow())-m.round.prevotedAt, 0)
}

func (m *Machine) isOverloadConfirmed() bool {
	var failedPower types.Power
	for _, validator := range m.view.Validators.GetValidators() {
		if _, hasFailed := m.overload.failedTurnHeights[validator.Firm]; hasFailed {
			failedPower += validator.Power
		}
	}
	return 3*failedPower >= m.view.Validators.GetTotalPower()
}

func (m *Machine) isOverloaded() bool { return m.view.GetHeight() < m.overload.strictFromHeight }

// tryWaiveComplaint excuses one turn of firm while an overload is suspected. Otherwise the honest proposers whose failures
// confirm an overload would be demoted for them.
func (m *Machine) tryWaiveComplaint(firm string) bool {
	if _, isUsed := m.overload.waivedHeights[firm]; isUsed || m.view.GetHeight() >= m.overload.suspicionEndHeight {
		return false
	}
	m.overload.waivedHeights[firm] = m.view.GetHeight()
	return true
}
