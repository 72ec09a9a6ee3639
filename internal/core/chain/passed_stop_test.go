package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
