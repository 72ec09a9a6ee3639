package scenario

import (
	"bytes"
	"io"
	"regexp"
	"testing"
	"time"
)

// Package blackbox runs these faults on nodes that log no signature, so only this test finds two
// conflicting ones that no node saw together.
func TestRestoredAndWipedValidatorsSignNoConflictingStatements(t *testing.T) {
	if testing.Short() {
		t.Skip("starts a cluster of processes")
	}
	var log bytes.Buffer
	options := NewDefaultOptions()
	options.OutputDirectory, options.Log = t.TempDir(), io.MultiWriter(&log, t.Output())
	options.ValidatorCount, options.AccountCount, options.Rate, options.BlockInterval = 4, 240, 100, 100*time.Millisecond
	if _, err := Run(t.Context(), diskRollbackScenario.name, options); err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`compared [1-9]\d* pairs`).Match(log.Bytes()) {
		t.Error("the scenario compared no signed statements")
	}
}
