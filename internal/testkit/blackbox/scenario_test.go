package blackbox

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

// runSmallScenario returns the output directory of a run that kept every promise.
func runSmallScenario(t *testing.T, name string) (string, *Report) {
	t.Helper()
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	t.Parallel()
	directory := t.TempDir()
	report, err := RunScenario(t.Context(), name, ScenarioOptions{
		OutputDirectory: directory, ValidatorCount: 4, Seed: 1, Rate: 200, RoundCount: 1, FaultDuration: time.Second,
		Launch: devnettest.NewLaunchOptions(), Progress: t.Output(),
	})
	if report != nil {
		t.Log(report.FormatSummary())
	}
	if err != nil {
		t.Fatal(err)
	}
	return directory, report
}

func TestChaosBreaksNoPromise(t *testing.T) {
	directory, _ := runSmallScenario(t, "chaos")
	paths, _ := filepath.Glob(filepath.Join(directory, "*"+AuditFileSuffix))
	report, err := CheckFiles(filepath.Join(directory, RecordFileName), paths, nil)
	if err != nil || report.GetError() != nil || len(report.Audits) != 2 {
		t.Fatalf("the saved files give %+v and error %v, expected two audits and no violation", report, err)
	}
}

func TestDiskRollbackBreaksNoPromise(t *testing.T) {
	_, report := runSmallScenario(t, "disk-rollback")
	for _, restart := range report.Restarts {
		if restart.IsWiped && restart.VotingMs != nil {
			return
		}
	}
	t.Errorf("no wiped validator voted again: %+v", report.Restarts)
}

func TestTransfersSentWithoutAQuorumAreUnknownAndSettleOnceLater(t *testing.T) {
	_, report := runSmallScenario(t, "no-quorum")
	if report.Counts["rows_sent_without_quorum"] == 0 || report.Counts["status_unknown"] == 0 || len(report.Stalls) < len(quorumFaults) {
		t.Errorf("the run has no row in an outage, no unknown answer or too few stalls: %s", report.FormatSummary())
	}
}
