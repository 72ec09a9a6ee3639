package scenario

import (
	"context"
	"encoding/json"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// TestMain lets the test binary serve as the validators' executable.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != "node" {
		m.Run()
		return
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
	defer stop()
	command := NewNodeCommand()
	if command.SetArgs(os.Args[2:]); command.ExecuteContext(ctx) != nil {
		os.Exit(1)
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
			options := NewDefaultOptions()
			options.OutputDirectory, options.Log = t.TempDir(), t.Output()
			options.ValidatorCount, options.AccountCount, options.Rate = 5, 500, 100
			options.BlockInterval, options.PermutationCount, options.PartitionDuration = 200*time.Millisecond, 20_000, 10*time.Second
			if _, err := Run(t.Context(), name, options); err != nil {
				t.Fatal(err)
			}
			if entry.attack != nil {
				checkAttackSummary(t, options.OutputDirectory)
			} else {
				checkOutputAsAnAuditor(t, options.OutputDirectory)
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

func TestCheckerFailsAnAccusationOfAnHonestValidator(t *testing.T) {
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
	for signer, expectedFailureCount := range []int{0, 1} {
		sign := func(value int) types.EvidenceStatement {
			vote := r.forger.sign(withValue(types.Statement{Type: types.Prevote, Height: 1}, value), signer)
			return types.EvidenceStatement{SignedStatement: vote, ValidatorsHash: r.validators.GetHash()}
		}
		file, err := r.anchor.NewLightClient().NewEvidenceFile(&types.Evidence{First: sign(1), Second: sign(2)})
		if err != nil {
			t.Fatal(err)
		}
		if r.judgeEvidence("evidence", string(file.Encode())); len(r.report.Failures) != expectedFailureCount {
			t.Errorf("evidence against validator %d gives failures %q", signer, r.report.Failures)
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
