package stresstest

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/blackbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/scenario"
)

func TestLyingAPISkewedClocksAndKeyRotationsCauseNoWrongAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	options := scenario.NewDefaultOptions()
	options.OutputDirectory, options.Log = t.TempDir(), t.Output()
	options.ValidatorCount, options.AccountCount, options.Rate, options.BlockInterval = 5, 240, 100, 100*time.Millisecond
	if _, err := scenario.Run(t.Context(), "client-faults", options); err != nil {
		t.Fatal(err)
	}
	data, err := os.ReadFile(filepath.Join(options.OutputDirectory, scenario.ReportFileName))
	if err != nil {
		t.Fatal(err)
	}
	var report blackbox.Report
	if err := json.Unmarshal(data, &report); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"falsified_values", "key_rotations", "skewed_clocks", "target_submissions", "target_reads", "listed_entries",
		"unchecked_submissions", "lookalike_repeats", "lookalikes_with_another_amount", "noisy_calls_http_200",
	} {
		if report.Counts[name] == 0 {
			t.Errorf("the count %s is 0", name)
		}
	}
}
