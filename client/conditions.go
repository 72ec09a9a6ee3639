package client

import (
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// deadlineResolution lets rows whose deadline is "now plus a duration" share a batch, which has one deadline.
const deadlineResolution = time.Second

// deadlineRoundingDivisor bounds the further rounding of a distant deadline, as a fraction of the time until it.
const deadlineRoundingDivisor = 128

// getBatchConditions returns the conditions with which a single row is signed at now. A row that does not wait executes
// within seconds, so its deadline matters only if the chain stalls until then. Rounding a distant one down lets rows with
// different deadlines share a signature, and can expire a row early by at most 1/deadlineRoundingDivisor of such a stall.
func getBatchConditions(conditions types.Conditions, now time.Time) types.Conditions {
	if conditions.Deadline == 0 || conditions.WaitsForFunds {
		return conditions
	}
	if maxSeconds := (conditions.Deadline.ToTime().Unix() - now.Unix() - 1) / deadlineRoundingDivisor; maxSeconds > 0 {
		conditions.Deadline -= conditions.Deadline % (1000 << (bits.Len64(uint64(maxSeconds)) - 1))
	}
	return conditions
}

// newConditions returns the validated conditions of a batch of kind.
func newConditions(kind types.BatchKind, deadline time.Time, waitsForFunds, isNet bool) (types.Conditions, error) {
	conditions := types.Conditions{WaitsForFunds: waitsForFunds, IsNet: isNet}
	if !deadline.IsZero() {
		if deadline.Unix() < 1 || deadline.Year() > 9999 {
			return conditions, fmt.Errorf("deadline is %s, expected a time in the years 1970 to 9999", deadline)
		}
		conditions.Deadline = types.NewTime(deadline.Truncate(deadlineResolution))
	}
	return conditions, conditions.Validate(kind)
}

// setGroupConditions gives body the conditions of its latest row, which must be those of the earlier rows.
func setGroupConditions(body *types.BatchBody, deadline time.Time, waitsForFunds, isNet bool) error {
	conditions, err := newConditions(types.GroupBatch, deadline, waitsForFunds, isNet)
	if err == nil && len(body.Transfers) > 1 && conditions != body.Conditions {
		err = errors.New("its Deadline, WaitsForFunds or IsNet differs from that of row 1")
	}
	if err != nil {
		return fmt.Errorf("row %d of the group: %w", len(body.Transfers), err)
	}
	body.Conditions = conditions
	return nil
}

// getPostDeadline returns the deadline of a payload that posts a group, and otherwise 0.
func getPostDeadline(payload []byte) types.Time {
	value, _ := action.Decode(payload) // The chain judges an invalid payload.
	if post, isPost := value.(*action.PostGroup); isPost && post != nil {
		return post.Deadline
	}
	return 0
}

// seemsOverdue reports whether the local clock has passed the deadline of a checked entry that is not signed yet.
func (e *entry) seemsOverdue() bool {
	deadline := e.conditions.Deadline
	return deadline != 0 && e.requiredHeight == 0 && e.coveredHeight != noHeightLimit && !e.isCosigned() && !time.Now().Before(deadline.ToTime())
}

// refuseOverdueEntries refuses the entries whose deadline the chain had passed at their checked height, which leaves
// their references unused. No batch with that deadline can settle any more. The others get their answer from the chain.
func (j *job) refuseOverdueEntries(entries []*entry) {
	coveredHeight := getCoveredHeight(entries)
	var blockTime types.Time
	if coveredHeight > 0 {
		if commit, err := j.GetCommitProof(j.ctx, coveredHeight); err == nil {
			blockTime = commit.Header.Payload.Time
		}
	}
	var open []*entry
	for _, e := range entries {
		if deadline := e.conditions.Deadline; deadline <= blockTime {
			j.failEntries(StatusRefused, fmt.Errorf("%w: it was %s, and the reference is unused", ErrDeadlinePassed, deadline.ToTime().Format(time.RFC3339)), e)
		} else {
			open = append(open, e)
		}
	}
	j.signAndDeliver(open)
}

// restartAfterTimeout submits an entry with a deadline again instead of reporting the default timeout, however long
// the chain stalls. As with any repeated submission, the chain executes at most one of its batches.
func (c *Client) restartAfterTimeout(e *entry, results []Result) (isRestarted bool) {
	if e.conditions.Deadline == 0 || c.hasExplicitTimeout || !errors.Is(results[0].Err, ErrTimeout) {
		return false
	}
	if e.checkErr = nil; e.isCosigned() {
		e.isNew, e.refusal, e.requiredHeight = true, nil, 0
	} else if e.requiredHeight > 0 {
		e.maySignEarly, e.hasOverlappingBatches = e.refusal == nil, true
	}
	return c.addToQueue(e) == nil
}
