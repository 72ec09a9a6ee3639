package cli

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const deadlineHelp = "a `TIME` with a time zone, such as 2030-01-31T16:00:00Z, or a duration from now, such as 2h"

// deadlineFlag is a pflag.Value for a time or a duration from now. It is 0 until it is set.
type deadlineFlag struct{ types.Time }

func (f *deadlineFlag) Type() string { return "TIME" }

func (f *deadlineFlag) String() string {
	if f.Time == 0 {
		return ""
	}
	return formatTime(f.ToTime())
}

func (f *deadlineFlag) Set(text string) (err error) {
	f.Time, err = parseDeadline(text)
	return err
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
