package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestArchiveVerdictStatesTheLastHeightAndItsAge(t *testing.T) {
	report := archive.Report{FirstHeight: 1, LastHeight: 20, ArchivedHeight: 20, LastBlockTime: types.NewTime(time.Now().Add(-49 * time.Hour))}
	for maxAge, expected := range map[time.Duration]string{0: "ends at height 20", 50 * time.Hour: ", 49h0m", 48 * time.Hour: "stale: "} {
		var output strings.Builder
		command := new(cobra.Command)
		command.SetOut(&output)
		if err := printArchiveVerdict(command, report, nil, maxAge, false); (err != nil) != (maxAge == 48*time.Hour) || !strings.Contains(output.String(), expected) {
			t.Errorf("--max-age %v gives %v and %q, expected %q", maxAge, err, output.String(), expected)
		}
	}
}
