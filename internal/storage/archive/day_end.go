package archive

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const dayMilliseconds = 24 * 60 * 60 * 1000

// ParseDayEnd returns the time since 00:00 UTC of an element of Settings.DayEnds.
func ParseDayEnd(text string) (time.Duration, error) {
	parsed, err := time.Parse("15:04", text)
	if err != nil {
		return 0, fmt.Errorf("%q is not a time of day", text)
	}
	return time.Duration(parsed.Hour())*time.Hour + time.Duration(parsed.Minute())*time.Minute, nil
}

// hasDayEndBetween reports whether a day ends after earlierTime, and at or before laterTime.
func (s Settings) hasDayEndBetween(earlierTime, laterTime types.Time) bool {
	for _, text := range s.DayEnds {
		offset, err := ParseDayEnd(text)
		getDay := func(at types.Time) int64 {
			return (int64(at) - offset.Milliseconds() + dayMilliseconds) / dayMilliseconds
		}
		if err == nil && getDay(earlierTime) < getDay(laterTime) {
			return true
		}
	}
	return false
}

// findDayEndSnapshot returns the lowest of the ascending snapshot heights above previousHeight that is the last before
// the end of a day, or 0. A proof of that day's closing balance replays only the blocks after it.
func (a *Archiver) findDayEndSnapshot(heights []types.Height, previousHeight types.Height) types.Height {
	for index, height := range heights {
		if height <= previousHeight {
			continue
		}
		nextHeight := a.Store.GetTip()
		if index+1 < len(heights) {
			nextHeight = heights[index+1]
		}
		// After a failed read, the proof replays from an earlier snapshot.
		commit, err := a.Store.ReadCommit(height)
		next, nextErr := a.Store.ReadCommit(nextHeight)
		if err == nil && nextErr == nil && a.Settings.hasDayEndBetween(commit.Header.Payload.Time, next.Header.Payload.Time) {
			return height
		}
	}
	return 0
}
