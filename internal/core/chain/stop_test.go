package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSnapshotAboveAStopDoesNotPassIt(t *testing.T) {
	c := newConsortium(t)
	lagging := c.NewState()
	lagging.EnforceStops(nil)
	requireEqual(t, "stop at genesis", lagging.GetView().IsStopped, false)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 5, Upgrade: "v2"})
	advanceTo(c.state, 10)

	lagging.Replace(restoreSnapshot(t, c.Fixture, c.state))
	requireEqual(t, "stop above its height", lagging.GetView().IsStopped, true)
	_, err := lagging.ExecuteBlock(chaintest.NewBlock(lagging.GetView(), nil))
	requireError(t, err, chain.ErrInvalidBlock)
	lagging.EnforceStops([]string{"v2"})
	advanceTo(lagging, 12)
}

// The state holds only the last stop.
func TestSnapshotAfterALaterVoteStillShowsTheEarlierStop(t *testing.T) {
	c := newConsortium(t)
	lagging := c.NewState()
	lagging.EnforceStops(nil)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 5, Upgrade: "v2"})
	advanceTo(c.state, 10)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 100, Upgrade: "v3"})

	var violation error
	if lagging.Replace(restoreSnapshot(t, c.Fixture, c.state)); !lagging.GetView().IsStopped {
		violation = errors.New("a node without upgrade v2 runs above its stop")
	}
	knownissue.ExpectFailure(t, "snapshot-hides-earlier-stop", violation)
}
