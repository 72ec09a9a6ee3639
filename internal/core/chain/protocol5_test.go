package chain_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOnlyAMarkedBlockAtAStopStartsProtocol5(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol4)
	c.state.EnforceStops(nil)
	reachStop := func(upgrade string) {
		_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil).WithUpgradeMarker())
		requireError(t, err, chain.ErrInvalidBlock)
		c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: c.state.GetView().GetHeight() + 1, Upgrade: upgrade})
	}
	reachStop("protocol-5")
	chaintest.CommitBlock(c.state, chaintest.NewBlock(c.state.GetView(), nil).WithReport(nil)) // Release 0.5.0 passes the first stop.
	requireEqual(t, "protocol after an unmarked block", c.state.GetView().Protocol, types.Protocol4)

	reachStop("protocol-5-second")
	c.expectTransfer(types.StatusSettled, 0, 1, 1) // The marked block has batches.
	view := c.state.GetView()
	requireEqual(t, "protocol and context version", fmt.Sprint(view.Protocol, view.Context.Version), "5 4")
	c.expectTransfer(types.StatusSettled, 0, 1, 1)
	c.expectProposal(types.StatusAlreadyExists, &action.ScheduleStop{Height: 100, Upgrade: "protocol-5-third"})
}

func TestProtocol3DoesNotMoveToProtocol5(t *testing.T) {
	c := newConsortiumOfProtocol(t, types.Protocol3)
	c.expectProposal(types.StatusSettled, &action.ScheduleStop{Height: 2, Upgrade: types.Protocol5Upgrade})
	_, err := c.state.ExecuteBlock(chaintest.NewBlock(c.state.GetView(), nil).WithUpgradeMarker())
	requireError(t, err, chain.ErrInvalidBlock)
}

func TestUpgradeToProtocol5KeepsTheWindowAtEachHeightOfAnEpoch(t *testing.T) {
	for height := range types.Height(newShortParameters().EpochLength) {
		c := newConsortiumOfProtocol(t, types.Protocol4)
		advanceTo(c.state, height+1)
		lookalike := c.SignTransfers(0, height, chaintest.NewTransfer(0, 1, 1, "inv-1"))
		c.expectBatch(types.StatusSettled, c.SignTransfers(0, height, chaintest.NewTransfer(0, 1, 1, "INV-1")))
		c.UpgradeToProtocol5(c.state)
		c.expectBatch(types.StatusDuplicateReference, lookalike)
	}
}

func TestInvalidEvidenceCommitsNothingFromProtocol5On(t *testing.T) {
	for protocol, expectedOffenseCount := range map[types.ProtocolVersion]int{types.Protocol4: 2, types.Protocol5: 1} {
		c := newConsortiumOfProtocol(t, protocol)
		view := c.state.GetView()
		forged, valid := chaintest.NewEquivocation(view, 0), chaintest.NewEquivocation(view, 3)
		forged.First = chaintest.NewEquivocation(view, 1).First // The victim has signed one of the statements.
		forged.Second.Signers = forged.First.Signers
		validRegistry, _, err := c.state.GetEvidenceRegistry().Apply(view, []types.Evidence{valid})
		requireNoError(t, err)

		replay := restoreSnapshot(t, c.Fixture, c.state).BeginReplay(view.GetHeight())
		result := chaintest.CommitBlock(c.state, chaintest.NewBlock(view, nil, forged, valid))
		requireNoError(t, errors.Join(replayResult(replay, result), replay.Finish()))
		isIgnored := protocol == types.Protocol5
		requireEqual(t, "number of offenses", len(result.Offenses), expectedOffenseCount)
		requireEqual(t, "registry without the forged entry", result.Registry.GetHash() == validRegistry.GetHash(), isIgnored)
		requireEqual(t, "conviction of the victim", result.NextView.Excluded.Contains(1), !isIgnored)
		requireEqual(t, "freeze of the victim's bond", c.state.GetFirms()[1].IsBondFrozen, !isIgnored)
		requireEqual(t, "freeze of the offender's bond", c.state.GetFirms()[3].IsBondFrozen, true)
	}
}
