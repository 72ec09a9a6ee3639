package client_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestOneOfTwoOverlappingSubmissionsIsARepeat(t *testing.T) {
	f := newFixture(t, longWindow)
	f.update(func() { f.isStalled = true })
	clients := []*client.Client{f.newClient(0), f.newClient(0)}
	var results [][]client.Result
	for _, c := range clients {
		results = append(results, f.submitEach(c, newRows(0, "row-", 1)))
		f.waitUntil(func() bool { return c.GetStatistics().SubmissionCount > 0 })
	}
	f.update(func() { f.isStalled = false })
	f.flush(clients[0])
	f.flush(clients[1])
	f.requireSamePositions(results[0], results[1])
	var violation error
	if !results[0][0].IsRepeat && !results[1][0].IsRepeat {
		violation = errors.New("both clients signed the same bytes, and both have IsRepeat unset")
	}
	knownissue.ExpectFailure(t, "overlapping-submissions-both-first", violation)
}
