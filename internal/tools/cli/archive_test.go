package cli

import (
	"encoding/json"
	"strings"
	"testing"
	"testing/synctest"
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

func TestArchiveVerifyByDefaultRefusesAnArchiveThatEndsAnHourAndTwoSegmentsAgo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const home = "../../testkit/processtest/testdata/formats/0.3.0/home/"
		expectVerdict := func(expected string, flags ...string) (verdict archiveVerdict) {
			var output strings.Builder
			exitCode := Run(t.Context(), append([]string{"archive", "verify", "--json", "--genesis", home + "genesis.json", home + "archive"}, flags...), &output, &output)
			if err := json.Unmarshal([]byte(output.String()), &verdict); err != nil || verdict.Verdict != expected || (exitCode == 0) != (expected == "valid") {
				t.Fatalf("flags %q give exit code %d and %s, expected %s", flags, exitCode, output.String(), expected)
			}
			return verdict
		}
		time.Sleep(time.Until(expectVerdict("valid").LastBlockTime.ToTime()) + time.Hour)
		expectVerdict("valid")
		time.Sleep(time.Minute)
		expectVerdict("stale")
		expectVerdict("valid", "--max-age", "0")
		expectVerdict("valid", "--to-height", "20")
	})
}
