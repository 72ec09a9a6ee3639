package scenario

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// TestMain lets the test binary serve as the validators' executable, and as "scenario NAME OPTIONS_JSON".
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) > 1 && os.Args[1] == "node":
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		defer stop()
		command := NewNodeCommand()
		if command.SetArgs(os.Args[2:]); command.ExecuteContext(ctx) != nil {
			os.Exit(1)
		}
	case len(os.Args) == 4 && os.Args[1] == "scenario":
		var options Options
		err := json.Unmarshal([]byte(os.Args[3]), &options)
		if options.Log = os.Stderr; err == nil {
			_, err = Run(context.Background(), os.Args[2], options)
		}
		if err != nil {
			fmt.Fprintln(os.Stderr, err)
			os.Exit(1)
		}
	default:
		m.Run()
	}
}

func newSmallOptions(outputDirectory string, log io.Writer) Options {
	options := NewDefaultOptions()
	options.OutputDirectory, options.Log = outputDirectory, log
	options.ValidatorCount, options.AccountCount, options.Rate = 5, 500, 100
	options.BlockInterval, options.PermutationCount, options.PartitionDuration = 200*time.Millisecond, 20_000, 10*time.Second
	return options
}

// runScenarioProcess gives a scenario its own process and session, as each validator has. Linux divides processor time
// between sessions, so scenarios in one process would count their wait for each other as a node's response time.
func runScenarioProcess(t *testing.T, name string, options Options) {
	t.Helper()
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	log := options.Log
	options.Log = nil
	optionsJSON, err := json.Marshal(options)
	if err != nil {
		t.Fatal(err)
	}
	command := exec.CommandContext(t.Context(), executable, "scenario", name, string(optionsJSON))
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Setsid: true}
	devnet.KillOnParentExit(command.SysProcAttr)
	if err := command.Run(); err != nil {
		t.Fatal(err)
	}
}

func readOutput(t *testing.T, path ...string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func TestScenariosKeepThePromises(t *testing.T) {
	if testing.Short() {
		t.Skip("starts clusters of processes")
	}
	t.Setenv("GORACE", "halt_on_error=1")
	for _, entry := range definitions {
		name := entry.name
		if entry.isBlackBox {
			continue // Package blackbox tests them.
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := devnettest.NewOutputDirectory(t)
			if runScenarioProcess(t, name, newSmallOptions(directory, t.Output())); entry.attack != nil {
				checkAttackSummary(t, directory)
			} else {
				checkOutputAsAnAuditor(t, directory)
			}
		})
	}
}

func checkAttackSummary(t *testing.T, directory string) {
	var summary struct {
		TransferCount int `json:"transfer_count"`
		UnknownCount  int `json:"unknown_count"`
	}
	if err := json.Unmarshal(readOutput(t, directory, "summary.json"), &summary); err != nil || summary.TransferCount == 0 || summary.UnknownCount > 0 {
		t.Errorf("summary is %+v with error %v, expected transfers and none unknown", summary, err)
	}
}

// checkOutputAsAnAuditor uses nothing but the files that the command promises.
func checkOutputAsAnAuditor(t *testing.T, directory string) {
	var report struct {
		Faulty []string `json:"faulty"`
	}
	if err := json.Unmarshal(readOutput(t, directory, ReportFileName), &report); err != nil {
		t.Fatal(err)
	}
	anchor, err := verify.DecodeAnchor(readOutput(t, directory, "genesis.json"), types.BLSScheme{})
	if err != nil {
		t.Fatal(err)
	}
	paths, _ := filepath.Glob(filepath.Join(directory, EvidenceDirectoryName, "*.json"))
	if len(paths) == 0 {
		t.Error("no evidence was saved")
	}
	for _, path := range paths {
		verdict := verify.CheckProofs(anchor, readOutput(t, path))
		if verdict.GetExitCode() != 0 || slices.ContainsFunc(verdict.Culprits, func(culprit verify.Culprit) bool { return !slices.Contains(report.Faulty, culprit.Validator) }) {
			t.Errorf("%s has verdict %s against %v; faulty are %v", path, verdict.Result, verdict.Culprits, report.Faulty)
		}
	}
}

func TestCheckerFailsAnAccusationOfAnHonestValidatorOrOfAnotherOffense(t *testing.T) {
	options := NewDefaultOptions()
	options.OutputDirectory, options.AccountCount, options.Rate = t.TempDir(), 100, 10
	if err := options.applyDefaults(); err != nil {
		t.Fatal(err)
	}
	r, err := newRun(t.Context(), equivocationScenario, options)
	if err != nil {
		t.Fatal(err)
	}
	defer r.cancel()
	r.faulty = []int{0}
	r.declareOffense(0, 1, types.Equivocation)
	r.declareOffense(0, 2, types.Lunatic)
	for _, test := range []struct {
		signer               int
		height               types.Height
		expectedFailureCount int
	}{{0, 1, 0}, {1, 1, 1}, {0, 2, 1}, {0, 3, 1}} {
		sign := func(value int) types.EvidenceStatement {
			vote := r.forger.sign(withValue(types.Statement{Type: types.Prevote, Height: test.height}, value), test.signer)
			return types.EvidenceStatement{SignedStatement: vote, ValidatorsHash: r.validators.GetHash()}
		}
		file, err := r.anchor.NewLightClient().NewEvidenceFile(&types.Evidence{First: sign(1), Second: sign(2)})
		if err != nil {
			t.Fatal(err)
		}
		r.report.Failures = nil
		if r.judgeEvidence("evidence", string(file.Encode())); len(r.report.Failures) != test.expectedFailureCount {
			t.Errorf("evidence of %+v gives failures %q", test, r.report.Failures)
		}
	}
}

func TestRunRefusesBadOptionsAndKeepsExistingFiles(t *testing.T) {
	options := NewDefaultOptions()
	options.OutputDirectory = t.TempDir()
	if _, err := Run(t.Context(), "unknown", options); err == nil {
		t.Error("an unknown scenario was accepted")
	}
	if err := os.WriteFile(filepath.Join(options.OutputDirectory, ReportFileName), []byte("mine"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Run(t.Context(), "amnesia", options); err == nil || string(readOutput(t, options.OutputDirectory, ReportFileName)) != "mine" {
		t.Errorf("a directory with files gives error %v", err)
	}
}
