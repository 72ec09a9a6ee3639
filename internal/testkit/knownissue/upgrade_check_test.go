package knownissue_test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

func TestUpgradeCheckFailsWithoutTheGitHistory(t *testing.T) {
	command := exec.CommandContext(t.Context(), "bash", "../../../.ci/upgrade.sh")
	command.Env = append(os.Environ(), "GIT_DIR="+t.TempDir())
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "was NOT tested") {
		t.Fatalf("the output is %q with the error %v, expected a failure that names the missing history", output, err)
	}
}
