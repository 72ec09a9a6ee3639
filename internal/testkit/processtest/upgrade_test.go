package processtest

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

// .ci/upgrade.sh runs both commands beside the real binary of release 0.4.0.

func (f formatFixture) readHome() map[string]string {
	contents := map[string]string{}
	requireNoError(f.t, filepath.WalkDir(f.getPath("home"), func(path string, entry fs.DirEntry, err error) error {
		if contents[path] = ""; err == nil && !entry.IsDir() {
			contents[path] = f.readFile(path)
		}
		return err
	}))
	return contents
}

func TestNodeCheckPassesAHomeOfTheLastReleaseAndChangesNoFile(t *testing.T) {
	f := copyFormatFixture(t, "0.4.0")
	original := f.readHome()
	expectText(t, runCommand(t, 0, "node check --home %s", f.getPath("home")), "in protocol 3", "is ready")
	if !maps.Equal(f.readHome(), original) {
		t.Error("the check has changed the home directory")
	}
}

func TestNodeCheckNamesEachProblem(t *testing.T) {
	old := copyFormatFixture(t, "0.3.0")
	expectText(t, runCommand(t, 1, "node check --home %s", old.getPath("home")), "first take it to protocol 3", "founding first-chain")

	f := copyFormatFixture(t, "0.4.0")
	expectProblem := func(exitCode int, override, expected string) {
		t.Helper()
		expectText(t, runCommand(t, exitCode, "node check --home %s --set %s", f.getPath("home"), override), expected)
	}
	expectProblem(1, `completed_upgrades=["v2","protocol-4-march"]`, `completed_upgrades has "protocol-4-march"`)
	expectProblem(1, "validator_key_file="+old.getPath("home/validator.key"), "not this validator's key")
	expectProblem(1, "genesis_file="+old.getPath("home/genesis.json"), "cannot rebuild")
	expectProblem(1, "signer_mark_file=node.key/mark/signer.mark", "cannot be written")
	expectProblem(1, `metrics.listen_address=""`, "metrics.listen_address is empty")
	expectProblem(2, "node_key_file=absent.key", "node_key_file")
	requireNoError(t, os.WriteFile(f.getPath("home/data/"+replica.KeyInUseFileName), nil, 0o600))
	expectProblem(1, "name=halted", replica.KeyInUseFileName)
	expectProblem(1, "data_directory="+t.TempDir(), "no committed block")
	blockStore := chaintest.Must(store.Open(vfs.OS{}, f.getPath("home/data"), store.Options{}))
	requireNoError(t, errors.Join(blockStore.AppendVotingState(nil), blockStore.Close()))
	expectProblem(1, "name=recordless", "no signer record")
}

func TestPreviousBinaryGetsNoProtocol4UpgradeAndItsFailureEndsTheNode(t *testing.T) {
	f := copyFormatFixture(t, "0.4.0")
	arguments, _ := f.getNodeArguments()
	// ls fails at the first flag, as a binary of another program would.
	output := devnettest.Run(t, 1, append(arguments, "--previous-binary", "ls", "--set", `completed_upgrades=["v2","protocol-4"]`)...)
	expectText(t, output.Stderr, "completed_upgrades=[v2]", "run ls: exit status")
	expectText(t, devnettest.Run(t, 2, append(arguments, "--previous-binary", "ls", "--set", `metrics.listen_address=""`)...).Stderr, "metrics.listen_address")
}
