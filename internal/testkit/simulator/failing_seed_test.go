package simulator

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// Any change of the replica's messages or timers gives the seed another run, which does not show that the bug is fixed.
func TestHonestProposerBesideFaultyRelaysGetsNoComplaint(t *testing.T) {
	violation := Run(168412, nil).Violation
	if violation != nil && !strings.Contains(violation.Error(), "a complaint against honest") {
		t.Fatal(violation)
	}
	knownissue.ExpectFailure(t, "honest-proposer-refused-for-omission", violation)
}
