package cli

import (
	"bytes"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/founding"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestFounderRefusesACharterFromTheFuture(t *testing.T) {
	directory := t.TempDir()
	expectExitCode := func(commandLine string, expectedCode int, expectedText string) {
		t.Helper()
		var output bytes.Buffer
		exitCode := Run(t.Context(), strings.Fields(strings.ReplaceAll(commandLine, "DIR", directory)), &output, &output)
		if exitCode != expectedCode || !strings.Contains(output.String(), expectedText) {
			t.Fatalf("zuvaro %s: exit code %d with %q, expected %d with %q", commandLine, exitCode, output.String(), expectedCode, expectedText)
		}
	}
	const register = "founding register --charter DIR/charter.json --firm alpha --key DIR/admin.key --out DIR/"
	expectExitCode("key generate DIR/admin.key", 0, "")
	expectExitCode("founding charter --name union --founders alpha --asset USD/2=alpha --bond-asset USD --out DIR/charter.json", 0, "Charter")
	expectExitCode(register+"first", 0, "registers")

	path := filepath.Join(directory, charterFileName)
	charter, err := readDocument[founding.Charter](path)
	if err != nil {
		t.Fatal(err)
	}
	charter.Time = types.NewTime(time.Now().Add(time.Hour))
	if err := writeDocument(path, charter); err != nil {
		t.Fatal(err)
	}
	expectExitCode(register+"second", exitUsage, "ahead of this machine's clock")
}
