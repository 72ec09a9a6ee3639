package blackbox

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestUnansweredReadsOfATargetFirmAreCaught(t *testing.T) {
	f := newFixture(t)
	f.Outages, f.FaultCounts = nil, map[string]int{"target_reads_unanswered": 100}
	if f.runCheck(t).Violations[CompleteRecord] == nil {
		t.Error("a record in which no target read has an answer passes")
	}
	f.FaultCounts["target_reads"] = 100
	var violation error
	if f.runCheck(t).GetError() == nil {
		violation = errors.New("a record without an outage passes although half of its target reads have no answer")
	}
	knownissue.ExpectFailure(t, "checker-accepts-unanswered-reads", violation)
}
