package consensus

// overloadHeights is the number of heights after a large and slow block that have no strict round.
const overloadHeights = 4

// recordOverload judges the parent on entering a height. An overloaded chain cannot meet the deadlines of strict rounds,
// and each lost round adds work: offers, and another block to fetch. Delay alone is no overload, because a faulty proposer
// or collector causes that for free. See journal/overload.md.
func (m *Machine) recordOverload() {
	if m.height.isLargeBlock && m.loadDelay > m.config.Timing.ProposalTimeout*3/4+2*m.height.quorumRoundTrip {
		m.strictFromHeight = m.view.GetHeight() + overloadHeights
	}
}

func (m *Machine) isOverloaded() bool { return m.view.GetHeight() < m.strictFromHeight }
