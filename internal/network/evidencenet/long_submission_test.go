package evidencenet_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/evidencenet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// All submissions share one budget of signature checks.
func TestLongSubmissionIsExaminedDuringAFloodOfSubmittedVotes(t *testing.T) {
	skipIfShort(t)
	cluster := newTestCluster(t, 4, defaults, 3)
	newSubmission := func(round types.Round) evidencenet.Submission {
		prevote := cluster.getStatement(types.Prevote, 2, round)
		return evidencenet.Submission{Votes: cluster.forgeVotes(400, 3, func(number int) types.Statement { return withNumberedValue(prevote, number) })}
	}
	if _, err := cluster.submit(1, newSubmission(1)); err != nil {
		t.Fatalf("without a flood: %v", err)
	}
	for round := range types.Round(32) {
		modelchain.Must(cluster.nodes[0].Evidence.StartSubmission(newSubmission(2 + round)))
	}
	_, err := cluster.submit(0, newSubmission(1))
	if err != nil && !errors.Is(err, evidencenet.ErrOverloaded) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "flood-fails-long-evidence-call", err)
}
