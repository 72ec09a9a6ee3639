package evidencenet

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// evictedVotes indexes by signer and step the votes that have left the detector and wait for a lazy check,
// so that a later counterpart still finds them. The votes under one key have the same statement.
type evictedVotes struct {
	byStep map[evictedStep][]*evidence.Observation
	// additionsUntilPrune makes the cost of pruning constant for each added vote.
	additionsUntilPrune int
}

type evictedStep struct {
	height types.Height
	signerStep
}

func getEvictedStep(observation *evidence.Observation, signerIndex int) evictedStep {
	return evictedStep{observation.Height, signerStep{signerIndex: signerIndex, round: observation.Round, statementType: observation.Type}}
}

func needsLazyCheck(observation *evidence.Observation) bool {
	return observation.IsEvicted && !observation.IsUrgent
}

// addVote indexes vote. The caller has taken its conflicts.
func (e *evictedVotes) addVote(vote *evidence.Observation, signerIndex int) {
	if e.additionsUntilPrune--; e.additionsUntilPrune < 0 {
		e.removeFinished()
	}
	step := getEvictedStep(vote, signerIndex)
	e.byStep[step] = append(e.byStep[step], vote)
}

func (e *evictedVotes) removeFinished() {
	remaining := map[evictedStep][]*evidence.Observation{}
	e.additionsUntilPrune = peerLimits.perHeight
	for step, votes := range e.byStep {
		if votes = slices.DeleteFunc(votes, func(vote *evidence.Observation) bool { return !needsLazyCheck(vote) }); len(votes) > 0 {
			remaining[step], e.additionsUntilPrune = votes, e.additionsUntilPrune+len(votes)
		}
	}
	e.byStep = remaining
}

// takeConflicts removes and returns the votes that a signer of observation has for another statement of its step.
func (e *evictedVotes) takeConflicts(observation *evidence.Observation) (conflicts []*evidence.Observation) {
	if len(e.byStep) == 0 {
		return nil
	}
	for signerIndex := range observation.Signers.GetIndexes() {
		step := getEvictedStep(observation, signerIndex)
		if votes := e.byStep[step]; len(votes) > 0 && votes[0].Statement != observation.Statement {
			conflicts = append(conflicts, votes...)
			delete(e.byStep, step)
		}
	}
	return conflicts
}
