package consensus

import "time"

// saturationPeriod is how long after a scheduling delay a validator does not blame a proposer for a late or incomplete block.
// It covers the strict rounds of a height. See journal/saturation-demotes-honest-firms.md.
const saturationPeriod = 3 * time.Second

// HandleSchedulingDelay reports how long the next event or timer has waited for the machine's thread.
func (m *Machine) HandleSchedulingDelay(delay time.Duration) {
	if delay > m.config.Timing.ProposalTimeout/4 {
		m.saturatedUntil = m.getNow() + saturationPeriod
	}
}

// isProposerExcused reports whether load can explain why the round has no acceptable block.
func (m *Machine) isProposerExcused() bool {
	if block := m.findCandidate(m.round.payloadHash); block != nil && block.check != nil && block.check.Err != nil {
		return false
	}
	// The proposer of a shortened round may still use the longer round trip.
	return m.round.isShortened || m.getNow() < m.saturatedUntil
}
