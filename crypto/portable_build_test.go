package crypto_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// The test machine has ADX, so this asks the Go tool for the flags that select blst's assembly in a plain build.
func TestPlainBuildNeedsNoADX(t *testing.T) {
	command := exec.CommandContext(t.Context(), "go", "list", "-f", `{{join .CgoCFLAGS " "}}`, "github.com/supranational/blst/bindings/go")
	command.Env = append(os.Environ(), "GOARCH=amd64", "CGO_ENABLED=1")
	output, err := command.Output()
	if err != nil {
		t.Fatal(err)
	}
	var violation error
	if flags := strings.Fields(string(output)); slices.Contains(flags, "-D__ADX__") && !slices.Contains(flags, "-D__BLST_PORTABLE__") {
		violation = errors.New("a plain build for x86-64 has only the assembly that needs ADX")
	}
	knownissue.ExpectFailure(t, "plain-build-needs-adx", violation)
}
