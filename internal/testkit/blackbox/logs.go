package blackbox

import (
	"errors"
	"io/fs"
	"os"
	"regexp"
	"time"
)

// ProcessStart is one run of a validator's process, according to its log.
type ProcessStart struct {
	Time time.Time
	// VotingTime is zero if the process never came to vote.
	VotingTime time.Time
	// IsWiped says that the disk had no signer record.
	IsWiped bool
}

// logLinePattern is not anchored, because a power loss can leave a partial line before the next one.
var logLinePattern = regexp.MustCompile(`time=(\d{4}-[0-9T:.+Z-]+) level=\w+ msg=(starting |voting |"no signer record)`)

// readProcessStarts parses a node's log in the text format. A missing log is empty.
func readProcessStarts(logPath string) ([]ProcessStart, error) {
	text, err := os.ReadFile(logPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var starts []ProcessStart
	for _, match := range logLinePattern.FindAllSubmatch(text, -1) {
		lineTime, err := time.Parse(time.RFC3339, string(match[1]))
		if err != nil {
			return nil, err
		}
		switch message, last := string(match[2]), len(starts)-1; {
		case message == "starting ":
			starts = append(starts, ProcessStart{Time: lineTime})
		case last < 0 || !starts[last].VotingTime.IsZero():
		case message == "voting ":
			starts[last].VotingTime = lineTime
		default:
			starts[last].IsWiped = true
		}
	}
	return starts, nil
}
