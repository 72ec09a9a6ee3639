package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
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

func TestSnapshotAfterALaterVoteStillShowsTheEarlierStop(t *testing.T) {
	c := newConsortium(t)
	lagging := c.NewState()
	lagging.EnforceStops(nil)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 5, Upgrade: "v2"})
	advanceTo(c.state, 10)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 100, Upgrade: "v3"})

	lagging.Replace(restoreSnapshot(t, c.Fixture, c.state))
	requireEqual(t, "stop without v2", lagging.GetView().IsStopped, true)

	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Upgrade: "v3"})
	lagging.Replace(restoreSnapshot(t, c.Fixture, c.state))
	requireEqual(t, "stop without v2 after v3 is canceled", lagging.GetView().IsStopped, true)
	lagging.EnforceStops([]string{"v2"})
	advanceTo(lagging, 101)
}

func TestStopOfAnotherUpgradeCancelsNoStop(t *testing.T) {
	c, first := newConsortium(t), action.ScheduleStop{Height: 100, Upgrade: "v2"}
	c.expectProposal(types.StatusSettled, &first)
	c.expectProposal(types.StatusNotPermitted, &action.ScheduleStop{Height: 200, Upgrade: "v3"})
	c.expectProposal(types.StatusNotPermitted, &action.ScheduleStop{Upgrade: "v3"})
	requireEqual(t, "next stop", c.getDirectory().Stop, first)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 150, Upgrade: "v2"})
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Upgrade: "v2"}, &action.ScheduleStop{Height: 200, Upgrade: "v3"})
}

func TestStopThatNoNodeWouldObserveIsRefused(t *testing.T) {
	c := newConsortium(t)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 2, Upgrade: "v2"})
	for _, upgrade := range []string{"v2", types.Protocol2Upgrade, types.Protocol3Upgrade} {
		c.expectProposal(types.StatusAlreadyExists, &action.ScheduleStop{Height: 100, Upgrade: upgrade})
	}
}

func TestStopReplacesAnotherInProtocol2(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol2})
	c, second := &consortium{Fixture: fixture, t: t, state: fixture.NewState()}, action.ScheduleStop{Height: 200, Upgrade: types.Protocol2Upgrade}
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 100, Upgrade: "v2"})
	c.expectProposal(types.StatusSettled, &second)
	requireEqual(t, "next stop", c.getDirectory().Stop, second)
}

func TestHistoryThatPassedTheProtocol2StopInProtocol1Replays(t *testing.T) {
	const stopHeight = 3
	fixture, _ := newShortChain()
	fixture.Genesis.Version = uint8(types.Protocol1)
	fixture.ChainID = fixture.Genesis.GetChainID()
	state := fixture.NewState()
	proposal := fixture.NewProposal("upgrade", nil, &action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol2Upgrade})
	results := []*chain.Result{chaintest.CommitBatches(state, fixture.SignAction(getSigner(0), 0, "upgrade", proposal)), chaintest.CommitBatches(state)}

	upgraded := restoreSnapshot(t, fixture, state)
	upgraded.AdoptCommittedProtocol(types.Context{Version: types.ContextVersion2})
	requireEqual(t, "protocol of an upgraded chain", upgraded.GetView().Protocol, types.Protocol2)

	state.AdoptCommittedProtocol(types.Context{Version: types.ContextVersion1})
	results = append(results, chaintest.CommitBatches(state, fixture.SignTransfers(0, 2, chaintest.NewTransfer(0, 1, 5, "a"))), chaintest.CommitBatches(state))
	requireEqual(t, "protocol after the stop", state.GetView().Protocol, types.Protocol1)

	replay := fixture.NewState().BeginReplay(stopHeight + 1)
	var err error
	for _, result := range results {
		err = errors.Join(err, replayResult(replay, result))
	}
	requireNoError(t, errors.Join(err, replay.Finish()))
}
