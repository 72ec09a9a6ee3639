// Package devnettest runs tests against real zuvaro processes.
package devnettest

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// StartTimeout is long enough for a loaded machine with two cores.
const StartTimeout = 2 * time.Minute

// raceOptions make a process with the race detector exit on a race, and skip its one-second sleep at exit.
const raceOptions = "GORACE=halt_on_error=1 atexit_sleep_ms=0"

// binaryDirectory is the temporary directory that Main created.
var binaryDirectory string

// getExecutable builds the zuvaro binary at its first call. The binary has the race detector whenever the test has it.
var getExecutable = sync.OnceValue(func() string {
	if binaryDirectory == "" {
		panic("TestMain has not called devnettest.Main")
	}
	path := filepath.Join(binaryDirectory, "zuvaro")
	command := exec.Command("go", "build", fmt.Sprint("-race=", slowtest.HasRaceDetector), "-o", path, "github.com/zuvaro-exchange-union/zuvaro/cmd/zuvaro")
	command.Dir = packageDirectory
	if output, err := command.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build zuvaro: %v\n%s", err, output))
	}
	return path
})

// packageDirectory is the working directory at the start, which a test may change.
var packageDirectory, _ = os.Getwd()

// Main runs the tests, and removes the zuvaro binary. A package calls it from TestMain.
func Main(m *testing.M) {
	var err error
	if binaryDirectory, err = os.MkdirTemp("", "zuvaro-test-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(binaryDirectory)
	m.Run()
}

// NewLaunchOptions returns options that run the zuvaro binary of this checkout.
func NewLaunchOptions() devnet.LaunchOptions {
	return devnet.LaunchOptions{Executable: getExecutable(), Environment: []string{"GOMAXPROCS=2", raceOptions}}
}

// NewInitOptions returns generated validators with sample accounts and a block every 200 ms. Like Open, it calls slowtest.SkipIfShort.
func NewInitOptions(t testing.TB, validatorCount int) devnet.InitOptions {
	t.Helper()
	slowtest.SkipIfShort(t)
	validators, err := devnet.GenerateValidators(validatorCount, 1)
	if err != nil {
		t.Fatal(err)
	}
	parameters := types.NewDefaultParameters()
	parameters.BlockIntervalMs = 200
	return devnet.InitOptions{Validators: validators, Parameters: parameters}
}

// Open opens a devnet whose nodes are killed when the test ends. A failed test prints their logs.
func Open(t testing.TB, directory string) *devnet.Devnet {
	t.Helper()
	slowtest.SkipIfShort(t)
	cluster, err := devnet.Open(directory, NewLaunchOptions())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := cluster.Close(); err != nil {
			t.Error(err)
		}
		for _, node := range cluster.Nodes {
			if log, _ := os.ReadFile(cluster.GetLogPath(node.Name)); bytes.Contains(log, []byte("DATA RACE")) {
				t.Errorf("%s has a data race:\n%s", node.Name, log)
			} else if t.Failed() {
				t.Logf("log of %s:\n%s", node.Name, cluster.ReadLogTail(node.Name))
			}
		}
	})
	return cluster
}

// Start creates a devnet in a temporary directory, and returns once every node commits.
func Start(t testing.TB, options devnet.InitOptions) *devnet.Devnet {
	t.Helper()
	directory := t.TempDir()
	if err := devnet.Init(directory, options); err != nil {
		t.Fatal(err)
	}
	cluster := Open(t, directory)
	Restart(t, cluster, cluster.ListNames("")...)
	return cluster
}

// Restart kills and starts the named nodes, and returns once they commit.
func Restart(t testing.TB, cluster *devnet.Devnet, names ...string) {
	t.Helper()
	if err := cluster.Restart(t.Context(), names...); err != nil {
		t.Fatal(err)
	}
	if err := cluster.WaitUntilCommitting(t.Context(), StartTimeout, names...); err != nil {
		t.Fatal(err)
	}
}

// Output is the result of one command.
type Output struct {
	Stdout, Stderr string
	ExitCode       int
}

// NewCommand returns a zuvaro command that is killed when the test ends. It has its own session, as each node of a devnet has.
// Linux divides processor time between sessions, so it would otherwise share one node's time with every package of "go test".
func NewCommand(t testing.TB, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), getExecutable(), arguments...)
	command.Env, command.SysProcAttr = append(os.Environ(), raceOptions), &syscall.SysProcAttr{Setsid: true}
	devnet.KillOnParentExit(command.SysProcAttr)
	return command
}

// Run runs zuvaro, and marks the test as failed unless it exits with expectedExitCode. Any goroutine may call it.
func Run(t testing.TB, expectedExitCode int, arguments ...string) Output {
	t.Helper()
	var stdout, stderr bytes.Buffer
	command := NewCommand(t, arguments...)
	command.Stdout, command.Stderr = &stdout, &stderr
	err := command.Run()
	output := Output{stdout.String(), stderr.String(), command.ProcessState.ExitCode()}
	if _, isExit := errors.AsType[*exec.ExitError](err); (err != nil && !isExit) || output.ExitCode != expectedExitCode {
		t.Errorf("zuvaro %q: exit code %d (%v), expected %d\n%s%s", arguments, output.ExitCode, err, expectedExitCode, output.Stdout, output.Stderr)
	}
	return output
}
