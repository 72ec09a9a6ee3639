package blackbox

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
)

func TestMain(m *testing.M) { devnettest.Main(m) }

func newSmallOptions(t *testing.T) ScenarioOptions {
	if testing.Short() {
		t.Skip("starts validator processes")
	}
	t.Parallel()
	return ScenarioOptions{
		OutputDirectory: devnettest.NewOutputDirectory(t), ValidatorCount: 4, Seed: 1, Rate: 200, RoundCount: 1, FaultDuration: time.Second,
		Launch: devnettest.NewLaunchOptions(), Progress: t.Output(),
	}
}

// expectNoViolation runs faults and fails the test unless every promise is kept.
func expectNoViolation(t *testing.T, faults []fault, options ScenarioOptions) *Report {
	t.Helper()
	report, err := runFaults(t.Context(), t.Name(), faults, options)
	if report != nil {
		t.Log(report.FormatSummary())
	}
	if err != nil {
		t.Fatal(err)
	}
	return report
}

func TestChaosBreaksNoPromise(t *testing.T) {
	options := newSmallOptions(t)
	expectNoViolation(t, scenarioFaults["chaos"], options)
	paths, _ := filepath.Glob(filepath.Join(options.OutputDirectory, "*"+AuditFileSuffix))
	report, err := CheckFiles(filepath.Join(options.OutputDirectory, RecordFileName), paths, nil)
	if err != nil || report.GetError() != nil || len(report.Audits) != 2 {
		t.Fatalf("the saved files give %+v and error %v, expected two audits and no violation", report, err)
	}
}

func TestDiskRollbackBreaksNoPromise(t *testing.T) {
	report := expectNoViolation(t, scenarioFaults["disk-rollback"], newSmallOptions(t))
	if !slices.ContainsFunc(report.Restarts, func(restart Restart) bool { return restart.IsWiped && restart.VotingMs != nil }) {
		t.Errorf("no wiped validator voted again: %+v", report.Restarts)
	}
}

func TestTransfersSentWithoutAQuorumAreUnknownAndSettleOnceLater(t *testing.T) {
	report := expectNoViolation(t, scenarioFaults["no-quorum"], newSmallOptions(t))
	if report.Counts["rows_sent_without_quorum"] == 0 || report.Counts["status_unknown"] == 0 {
		t.Error("the run has no row in an outage, or no unknown answer")
	}
}

// The block interval is that of production, which the timeouts follow. The load needs a small part of one core.
func TestRecoveryKeepsTheDocumentedTimes(t *testing.T) {
	options := newSmallOptions(t)
	options.Rate, options.FaultDuration, options.Parameters = 100, 5*time.Second, map[string]uint64{"block_interval_ms": 1000}
	report, err := RunScenario(t.Context(), recoveryScenario, options)
	if report != nil {
		t.Log(report.FormatSummary())
	}
	if requireNoError(t, err); report.Counts["max_resume_ms"] == 0 || !slices.ContainsFunc(report.Restarts, func(restart Restart) bool { return restart.IsWiped }) {
		t.Error("the run measured no resume, or no start of a wiped validator")
	}
}

// newKillFaults kills each validator of a small scenario in turn, so that a proposer, a collector, an
// entry node and an index holder each die. The others must keep acknowledging.
func newKillFaults(options ScenarioOptions) (faults []fault) {
	for index := range options.ValidatorCount {
		faults = append(faults, fault{"kill one validator", func(s *scenario, ctx context.Context) error {
			return s.disruptMinority(ctx, killNodes, []string{s.cluster.Nodes[index].Name})
		}})
	}
	return faults
}

func TestAnySingleDeadValidatorLeavesReadsAndWritesCorrect(t *testing.T) {
	options := newSmallOptions(t)
	expectNoViolation(t, newKillFaults(options), options)
}

// The chain takes 510 signatures a second and the clients offer 1,500, so batches expire and are signed again.
func TestOverloadWithCrashingEntryNodesGivesEachRowOneOutcome(t *testing.T) {
	options := newSmallOptions(t)
	options.Rate, options.IsOverloaded, options.MaxBatch, options.FaultDuration = 1500, true, 1, 200*time.Millisecond
	options.Parameters = map[string]uint64{"block_interval_ms": 500, "max_block_signatures": 255, "reference_window": 8}
	if report := expectNoViolation(t, newKillFaults(options)[:2], options); report.Counts["status_unknown"] == 0 {
		t.Error("no submission timed out, so the chain was not overloaded")
	}
}
