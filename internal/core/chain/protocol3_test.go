package chain_test

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyAMarkedBlockAtTheStopStartsProtocol3(t *testing.T) {
	const stopHeight, lastHeight = 3, 5
	for _, test := range []struct {
		first, atStop, last types.ProtocolVersion
	}{{2, 2, 3}, {1, 2, 3}, {2, 2, 2}, {1, 1, 1}} { // The last two have passed the stop on an earlier release.
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			fixture := chaintest.NewFixture(chaintest.Options{Protocol: test.first})
			state, replayed := fixture.NewState(), fixture.NewState()
			state.EnforceStops(nil)
			replay := replayed.BeginReplay(lastHeight)
			for index, expected := range [lastHeight]types.ProtocolVersion{test.first, test.first, test.atStop, test.last, test.last} {
				batch := fixture.SignTransfers(0, types.Height(index), chaintest.NewTransfer(0, 1, 5, fmt.Sprint("row-", index)))
				if index == 0 {
					batch = fixture.SignAction(getSigner(0), 0, "upgrade", fixture.NewProposal("upgrade", nil, &action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol3Upgrade}))
				}
				state.Replace(restoreSnapshot(t, fixture, state))
				if expected == types.Protocol1 {
					state.AdoptCommittedProtocol(types.Context{Version: types.ContextVersion1})
				}
				view := state.GetView()
				requireEqual(t, fmt.Sprint("protocol of height ", view.GetHeight()), view.Protocol, expected)
				block := chaintest.NewBlock(view, []*types.Batch{batch}).WithReport(nil)
				if view.GetHeight() != stopHeight {
					_, err := state.ExecuteBlock(block.WithUpgradeMarker())
					requireError(t, err, chain.ErrInvalidBlock)
				} else if test.last == types.Protocol3 {
					block = block.WithUpgradeMarker()
				}
				requireNoError(t, replayResult(replay, chaintest.CommitBlock(state, block)))
			}
			requireNoError(t, replay.Finish())
			requireEqual(t, "protocol after the replay", replayed.GetView().Protocol, test.last)
		})
	}
}

func TestUpgradeToProtocol3AtEachHeightOfAnEpoch(t *testing.T) {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength = types.MinEpochLength
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol2, Parameters: parameters})
	for height := range types.Height(parameters.EpochLength) {
		state := fixture.NewState()
		advanceTo(state, height+1)
		fixture.UpgradeToProtocol3(state)
		restored := restoreSnapshot(t, fixture, state)
		advanceTo(restored, 3*types.Height(parameters.EpochLength))
		requireEqual(t, "protocol", restored.GetView().Protocol, types.Protocol3)
	}
}
