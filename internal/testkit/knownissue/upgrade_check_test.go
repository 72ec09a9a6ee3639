package knownissue_test

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestUpgradeCheckFailsWithoutTheGitHistory(t *testing.T) {
	isSuccessful := func(skippedChecksPath string) bool {
		command := exec.CommandContext(t.Context(), "bash", "../../../.ci/upgrade.sh")
		command.Env = append(os.Environ(), "GIT_DIR="+t.TempDir(), "SKIPPED_CHECKS_FILE="+skippedChecksPath)
		output, err := command.CombinedOutput()
		if !strings.Contains(string(output), "was NOT tested") {
			t.Fatalf("the output is %q with the error %v, expected it to name the missing history", output, err)
		}
		return err == nil
	}
	if isSuccessful("") {
		t.Error(".ci/upgrade.sh exits with 0 although it has tested nothing")
	}
	var violation error
	if isSuccessful(filepath.Join(t.TempDir(), "skipped-checks")) {
		violation = errors.New("under .ci/run, .ci/upgrade.sh exits with 0 although it has tested nothing")
	}
	knownissue.ExpectFailure(t, "shallow-clone-skips-upgrade-check", violation)
}
