package consensus

// SaveMark syncs Record to the signer mark, which is stored apart from the data directory. It follows the SaveState of
// Record, so a power loss never leaves the mark above the record.
type SaveMark struct{ Record *VotingState }

func (SaveMark) isEffect() {}

// saveMark precedes every signature. It writes once a position, and never in the catch-up before the fence.
func (m *Machine) saveMark() {
	if m.fence.markedPosition != m.record.Position {
		m.fence.markedPosition = m.record.Position
		m.emitEffect(SaveMark{Record: m.record})
	}
}

// isBelow reports whether this node has yet to reach the position of state, which may be nil.
func (m *Machine) isBelow(state *VotingState) bool {
	return state != nil && m.GetPosition().Compare(state.Position) < 0
}
