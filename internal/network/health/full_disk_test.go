package health

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
)

func TestStalledNodeWithAFullDiskIsNotDiagnosedAsCutOff(t *testing.T) {
	observation := Observation{Validators: proofchain.NewValidatorSet(0, 1, 1, 1, 1), IsStalled: true, DiskSizeBytes: 1 << 30}
	for availableBytes, expected := range map[uint64]string{0: "disk is full", 1 << 29: "cut off"} {
		observation.DiskAvailableBytes = availableBytes
		if report := Diagnose(observation); report.Verdict != NodeProblem || !strings.Contains(report.Explanation, expected) {
			t.Errorf("with %d free bytes the diagnosis is %q, expected %q", availableBytes, report.Explanation, expected)
		}
	}
}
