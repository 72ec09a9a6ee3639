package simulator

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// findViolation returns the violation of seed, which must be nil or contain expectedText.
func findViolation(t *testing.T, seed uint64, expectedText string) error {
	t.Helper()
	violation := Run(seed, nil).Violation
	if violation != nil && !strings.Contains(violation.Error(), expectedText) {
		t.Fatalf("seed %d breaks another promise: %v", seed, violation)
	}
	return violation
}

func TestValidatorThatGetsTheParentLateReportsNoHonestOmission(t *testing.T) {
	knownissue.ExpectFailure(t, "late-parent-causes-false-omission", findViolation(t, 103908, "omits a bundle"))
}

func TestHonestProposerKeepsItsTurnsAfterALateParent(t *testing.T) {
	knownissue.ExpectFailure(t, "late-parent-demotes-honest-proposer", findViolation(t, 703396, "a complaint against honest"))
}
