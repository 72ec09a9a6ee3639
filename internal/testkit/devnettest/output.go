package devnettest

import (
	"os"
	"path/filepath"
	"testing"
)

// maxPrintedBytes bounds what a failed test prints of each file. It holds the whole log of a node in an ordinary run.
const maxPrintedBytes = 64 << 10

// NewOutputDirectory returns an empty output directory for a scenario. A failed test prints the report and the nodes' logs
// in it, and "go test -artifacts" keeps all of it.
func NewOutputDirectory(t testing.TB) string {
	directory := t.ArtifactDir()
	t.Cleanup(func() {
		if !t.Failed() {
			return
		}
		logPaths, _ := filepath.Glob(filepath.Join(directory, "logs", "*.log")) // The pattern is valid.
		for _, path := range append(logPaths, filepath.Join(directory, "report.json")) {
			if content, err := os.ReadFile(path); err != nil {
				t.Log(err)
			} else {
				t.Logf("%s has %d bytes, and ends with:\n%s", filepath.Base(path), len(content), content[max(0, len(content)-maxPrintedBytes):])
			}
		}
	})
	return directory
}
