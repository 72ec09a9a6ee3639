package cli

import (
	"bytes"
	"os"
	"strings"
	"testing"
)

func TestUsageErrorsExitWithTwoAndNameTheCause(t *testing.T) {
	directory := t.TempDir()
	for commandLine, expectedCause := range map[string]string{
		"settle": "unknown command",
		"gateway --devnet DIR --token-file DIR/t --listen :7410": "needs --tls-certificate",
		"devnet start":                "unknown command",
		"node":                        `"home" not set`,
		"node --home DIR":             "config.toml",
		"verify --genesis DIR/g.json": "between 1 and 2",
		"account get 1":               "[config devnet]",
		"account get x --devnet DIR":  "not an integer",
		"devnet down --dir DIR":       "holds no devnet",
		"devnet init --dir DIR --block-interval 1ms":   "block_interval_ms is 1",
		"devnet init --dir DIR --parameter speed=1":    "max_block_bytes",
		"devnet init --dir DIR --assets JPY":           "CODE/DECIMALS",
		"bench generate --out DIR --rate 0":            "at least one row",
		"bench run --workload DIR --out DIR":           "accounts.csv",
		"bench run --workload a --out b --max-batch 0": "--max-batch is 0",
	} {
		var output bytes.Buffer
		exitCode := Run(t.Context(), strings.Fields(strings.ReplaceAll(commandLine, "DIR", directory)), &output, &output)
		if exitCode != exitUsage || !strings.Contains(output.String(), expectedCause) {
			t.Errorf("zuvaro %s: exit code %d with %q, expected %q", commandLine, exitCode, output.String(), expectedCause)
		}
	}
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		t.Errorf("refused commands created %v", entries)
	}
}

func TestShellCompletionAndVersion(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"completion bash": "__start_zuvaro", "__complete transfer sub": "submit", "--version": "zuvaro version",
	} {
		var output bytes.Buffer
		if Run(t.Context(), strings.Fields(commandLine), &output, &output) != 0 || !strings.Contains(output.String(), expected) {
			t.Errorf("zuvaro %s printed %.200q, expected %q", commandLine, output.String(), expected)
		}
	}
}
