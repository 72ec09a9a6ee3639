package client

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSignedDeadlineIsNeverLaterAndIsExactIfNearOrWaiting(t *testing.T) {
	now := time.Date(2030, 1, 31, 9, 0, 0, 0, time.UTC)
	for remaining := -time.Minute; remaining < 1000*time.Hour; remaining += time.Second + (remaining / 50).Abs().Truncate(time.Second) {
		deadline := types.NewTime(now.Add(remaining))
		loss := deadline.ToTime().Sub(getBatchConditions(types.Conditions{Deadline: deadline}, now).Deadline.ToTime())
		if loss < 0 || loss > max(remaining, 0)/128 || (remaining < 4*time.Minute && loss != 0) {
			t.Errorf("a deadline in %s is signed %s earlier", remaining, loss)
		}
		if waiting := (types.Conditions{Deadline: deadline, WaitsForFunds: true}); getBatchConditions(waiting, now) != waiting {
			t.Errorf("the deadline of a waiting row in %s has changed", remaining)
		}
	}
}
