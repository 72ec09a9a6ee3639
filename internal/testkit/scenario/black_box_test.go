package scenario

import (
	"bytes"
	"encoding/json"
	"io"
	"regexp"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/blackbox"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// Package blackbox runs these faults on nodes that log no signature, so only this test finds two
// conflicting ones that no node saw together.
func TestRestoredAndWipedValidatorsSignNoConflictingStatements(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	var log bytes.Buffer
	options := NewDefaultOptions()
	options.OutputDirectory, options.Log = devnettest.NewOutputDirectory(t), io.MultiWriter(&log, t.Output())
	options.ValidatorCount, options.AccountCount, options.Rate, options.BlockInterval = 4, 240, 100, 100*time.Millisecond
	runScenarioProcess(t, diskRollbackScenario.name, options)
	if !regexp.MustCompile(`compared [1-9]\d* pairs`).Match(log.Bytes()) {
		t.Error("the scenario compared no signed statements")
	}
}

func TestLyingAPISkewedClocksAndKeyRotationsCauseNoWrongAnswer(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	t.Parallel()
	options := NewDefaultOptions()
	options.OutputDirectory, options.Log = devnettest.NewOutputDirectory(t), t.Output()
	options.ValidatorCount, options.AccountCount, options.Rate, options.BlockInterval = 5, 240, 100, 100*time.Millisecond
	runScenarioProcess(t, clientFaultsScenario.name, options)
	var report blackbox.Report
	if err := json.Unmarshal(readOutput(t, options.OutputDirectory, "report.json"), &report); err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{
		"falsified_values", "key_rotations", "skewed_clocks", "target_submissions", "target_reads", "listed_entries",
		"unchecked_submissions", "unchecked_executions", "unchecked_refusals",
		"lookalike_repeats", "lookalikes_with_another_amount", "noisy_calls_http_200",
	} {
		if report.Counts[name] == 0 {
			t.Errorf("the count %s is 0", name)
		}
	}
}
