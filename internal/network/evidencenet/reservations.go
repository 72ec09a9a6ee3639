package evidencenet

import (
	"maps"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// reservedPastHeights is the number of committed heights whose steps keep their reservations.
const reservedPastHeights = 2

// stepReservations gives each validator two slots in every step that consensus has reached or can reach next,
// for the statements that it sends in its own name. These have their own queue and budget, which no
// statement of another step, signer or sender can use.
type stepReservations struct {
	heights map[types.Height]*heightReservations
}

type heightReservations struct {
	validators *types.ValidatorSet
	lastRound  types.Round
	slots      map[signerStep][2]*evidence.Observation
}

type signerStep struct {
	signerIndex   int
	round         types.Round
	statementType types.StatementType
}

// enterRound reserves the steps up to round + 1 of the height of view, and the first ones of the next height.
func (r *stepReservations) enterRound(view *schedule.View, round types.Round) {
	height := view.GetHeight()
	maps.DeleteFunc(r.heights, func(other types.Height, _ *heightReservations) bool { return other+reservedPastHeights < height })
	r.reserveRounds(height, view.Validators, round+1)
	r.reserveRounds(height+1, view.GetValidatorsOfNextHeight(), 1)
}

func (r *stepReservations) reserveRounds(height types.Height, validators *types.ValidatorSet, lastRound types.Round) {
	if r.heights == nil {
		r.heights = map[types.Height]*heightReservations{}
	}
	if r.heights[height] == nil {
		r.heights[height] = &heightReservations{validators: validators, slots: map[signerStep][2]*evidence.Observation{}}
	}
	r.heights[height].lastRound = max(r.heights[height].lastRound, lastRound)
}

// assignQueue moves observation to the reserved queue if it has a free slot. It reports whether a slot holds a copy.
func (r *stepReservations) assignQueue(observation *evidence.Observation) (isRepeat bool) {
	reserved := r.heights[observation.Height]
	if reserved == nil || observation.Round > reserved.lastRound {
		return false
	}
	signerIndex, isOwn := findOwnSigner(reserved.validators, observation)
	if !isOwn {
		return false
	}
	step := signerStep{signerIndex: signerIndex, round: observation.Round, statementType: observation.Type}
	slots := reserved.slots[step]
	for index, held := range slots {
		if held == nil {
			slots[index], observation.QueueID = observation, reservedQueueID
			reserved.slots[step] = slots
			return false
		}
		if held.Statement == observation.Statement && held.Signature == observation.Signature {
			return true
		}
	}
	return false
}

// findOwnSigner returns the index of the source of observation, and whether it is the only signer.
func findOwnSigner(validators *types.ValidatorSet, observation *evidence.Observation) (index int, isOwn bool) {
	index, isValidator := validators.FindNodeKey(observation.Source)
	signers := observation.Signers
	return index, isValidator && signers.Fits(validators.GetCount()) && signers.GetCount() == 1 && signers.Contains(index)
}
