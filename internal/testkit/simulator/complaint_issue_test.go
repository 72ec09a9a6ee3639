package simulator

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// A seed selects another run after most changes of the protocol. If this test then fails, search for a seed that still
// shows the issue before removing it.
func TestNoComplaintAgainstAnHonestProposerUnderFaultyRelays(t *testing.T) {
	const seed = 44674
	violation := Run(seed, nil).Violation
	if violation != nil && !strings.Contains(violation.Error(), "a complaint against honest") {
		t.Fatal(violation)
	}
	knownissue.ExpectFailure(t, "honest-proposer-gets-complaint", violation)
}
