package consensus

// SaveMark syncs Record to the signer mark, which is stored apart from the data directory. It follows the SaveState of
// Record, so a power loss never leaves the mark above the record.
type SaveMark struct{ Record *VotingState }

func (SaveMark) isEffect() {}

// saveMark precedes every signature. It writes once a position, and never in the catch-up before the fence.
func (g *signingGuard) saveMark() {
	if g.markedPosition != g.record.Position {
		g.markedPosition = g.record.Position
		g.emitEffect(SaveMark{Record: g.record})
	}
}
