package cli

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const deadlineHelp = "a `TIME` with a time zone, such as 2030-01-31T16:00:00Z, or a duration from now, such as 2h"

// The block of an action has a time from maxClockDifference before the start of its command to maxExecutionDelay after it.
const maxClockDifference, maxExecutionDelay = 2 * time.Minute, 10 * time.Minute

// deadlineFlag is a pflag.Value for a time or a duration from now. It is 0 until it is set.
type deadlineFlag struct {
	types.Time
	// duration is positive if the user has stated no time, so that a rerun has another.
	duration time.Duration
}

func (f *deadlineFlag) Type() string { return "TIME" }

func (f *deadlineFlag) String() string {
	if f.Time == 0 {
		return ""
	}
	return formatTime(f.ToTime())
}

func (f *deadlineFlag) Set(text string) (err error) {
	f.duration, _ = time.ParseDuration(text) // It is 0 for a time.
	f.Time, err = parseDeadline(text)
	return err
}

// getDurationMark returns the milliseconds of the time that restoreFirstTime makes of the duration. The time of a block
// shows a duration only to within maxExecutionDelay, and the mark tells apart those that differ by less than 1,000 s.
func (f *deadlineFlag) getDurationMark() types.Time {
	return types.Time(f.duration / time.Second % 1000)
}

// restoreFirstTime replaces a duration by the time that it gave in the first run with the reference of r, unless that run had another duration.
// The time is part of the content of a posted group and a mandate. In a first run, it rises by less than a second.
func restoreFirstTime[A action.Action](f *deadlineFlag, r *actionRun, getTime func(A) types.Time) error {
	if f.duration == 0 {
		return nil
	}
	f.Time += (f.getDurationMark() + 1000 - f.Time%1000) % 1000
	if !r.command.Flags().Changed("reference") {
		return nil
	}
	first, blockTime, err := r.client.FindFirstAction(r.command.Context(), r.key.Firm, r.reference)
	if err != nil {
		return &exitError{exitFailure, newNotSubmittedError(err)}
	}
	if value, isSameKind := first.(A); isSameKind && getTime(value)%1000 == f.getDurationMark() {
		delay := blockTime.ToTime().Sub(getTime(value).ToTime().Add(-f.duration))
		if delay >= -maxClockDifference && delay <= maxExecutionDelay {
			f.Time = getTime(value)
		}
	}
	return nil
}

func parseDeadline(text string) (types.Time, error) {
	if duration, err := time.ParseDuration(text); err == nil && duration > 0 {
		return types.NewTime(time.Now().Add(duration)), nil
	}
	deadline, err := tablefile.ParseTime(text)
	if err != nil {
		return 0, fmt.Errorf("deadline %.80q is neither a time such as 2030-01-31T16:00:00Z nor a duration such as 72h", text)
	}
	return deadline, nil
}

func formatTime(value time.Time) string { return value.UTC().Format(time.RFC3339) }
