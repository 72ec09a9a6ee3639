package consensus_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// The validator checks the block at once, and only the collectors are slow.
func TestDelayedCertificateOfALargeBlockSuspendsNoStrictRound(t *testing.T) {
	var violation error
	if !isNextHeightStrict(t, true, time.Second) {
		violation = errors.New("inclusion and demotion are off although the validator is idle")
	}
	knownissue.ExpectFailure(t, "firm-suspends-strict-rounds", violation)
}
