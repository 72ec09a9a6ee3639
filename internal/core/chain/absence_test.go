package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newBlockWithParticipation returns the block after parent, in which keys confirm parent.
func newBlockWithParticipation(parent *chain.Result, keys ...modelscheme.Key) *types.Block {
	context := parent.NextView.Context
	confirm := chaintest.SignStatement(parent.View, parent.View.Context.GetConfirmStatement(&context), keys...)
	return types.NewBlock(context, context.ParentTime+1, 0, nil, nil, &confirm.Aggregate)
}

func newReport(missing ...int) *types.ScheduleReport {
	return &types.ScheduleReport{Missing: types.NewBitmap(4, missing...)}
}

// commitReport commits a block of proposer that has passed through its encoding.
func commitReport(state *chain.State, proposer uint16, missing ...int) *chain.Result {
	context := state.GetView().Context
	block := types.NewBlock(context, context.ParentTime+1, proposer, nil, nil, nil).WithReport(newReport(missing...))
	return chaintest.CommitBlock(state, chaintest.Must(types.DecodeBlock(block.AppendTo(nil))))
}

func TestAbsenceNeedsReportsOfSeveralFirmsAndEndsWithAConfirm(t *testing.T) {
	fixture, state := newShortChain()
	result := chaintest.CommitBlock(state, newBlockWithParticipation(chaintest.CommitBatches(state), 0, 1, 3))
	requireEqual(t, "absent count after an omission", result.NextView.Absent.GetCount(), 0)
	requireEqual(t, "absent count after one report", commitReport(state, 0, 2).NextView.Absent.GetCount(), 0)
	state = restoreSnapshot(t, fixture, state)
	requireEqual(t, "absent bitmap after two reports", string(commitReport(state, 1, 2).NextView.Absent), "\x04")
	advanceTo(state, 7)
	requireEqual(t, "absent bitmap in a new epoch with the same set", string(state.GetView().Absent), "\x04")
	result = chaintest.CommitBlock(state, newBlockWithParticipation(chaintest.CommitBatches(state), 0, 1, 2))
	requireEqual(t, "absent count after a confirm", result.NextView.Absent.GetCount(), 0)
}

func TestNewValidatorSetStartsWithoutReports(t *testing.T) {
	_, state := newShortChain()
	commitEvidence(state, chaintest.NewEquivocation(state.GetView(), 1))
	commitReport(state, 0, 3)
	commitReport(state, 2, 3)
	advanceTo(state, 7)
	requireEqual(t, "validator count", state.GetView().Validators.GetCount(), 3)
	requireEqual(t, "count of reports and absent validators", len(state.GetView().Reports)+state.GetView().Absent.GetCount(), 0)
}

func TestBlockWithMalformedScheduleDataIsInvalid(t *testing.T) {
	_, state := newShortChain()
	advanceTo(state, 6)
	last := chaintest.CommitBatches(state)
	for _, block := range []*types.Block{
		newBlockWithParticipation(last, 1, 2, 3), // It is the first of its epoch.
		chaintest.NewBlock(state.GetView(), nil).WithReport(newReport(4)),
		chaintest.NewBlock(state.GetView(), nil).WithReport(&types.ScheduleReport{}),
	} {
		_, err := state.ExecuteBlock(block)
		requireError(t, err, chain.ErrInvalidBlock)
	}
}

func TestStateRootCoversReportsThatMakeNobodyAbsent(t *testing.T) {
	fixture, state := newShortChain()
	first, second := commitReport(state, 0, 2).NextView, commitReport(fixture.NewState(), 0, 3).NextView
	requireEqual(t, "equality of the state roots", first.Context.StateRoot == second.Context.StateRoot, false)
}

func TestPayloadCoversTheReport(t *testing.T) {
	_, state := newShortChain()
	block := chaintest.NewBlock(state.GetView(), nil).WithReport(newReport(1))
	for _, block.Report = range []*types.ScheduleReport{nil, newReport(2)} {
		_, err := types.DecodeBlock(block.AppendTo(nil))
		requireError(t, err, types.ErrMalformed)
	}
}

func TestVersion1AbsenceFollowsParticipationWithinAnEpoch(t *testing.T) {
	fixture, _ := newShortChain()
	fixture.Genesis.Version = 1
	state := fixture.NewState()
	result := chaintest.CommitBlock(state, newBlockWithParticipation(chaintest.CommitBatches(state), 0, 1, 3))
	requireEqual(t, "absent bitmap", string(result.NextView.Absent), "\x04")
	_, err := state.ExecuteBlock(chaintest.NewBlock(state.GetView(), nil).WithReport(newReport()))
	requireError(t, err, chain.ErrInvalidBlock)
	result = chaintest.CommitBatches(state)
	requireEqual(t, "absent bitmap after a block without participation", string(result.NextView.Absent), "\x04")
	result = chaintest.CommitBlock(state, newBlockWithParticipation(result, 0, 1, 2, 3))
	requireEqual(t, "absent count", result.NextView.Absent.GetCount(), 0)
	result = chaintest.CommitBlock(state, newBlockWithParticipation(result, 1, 2, 3))
	result = chaintest.CommitBlock(state, newBlockWithParticipation(result, 1, 2, 3))
	requireEqual(t, "absent count in a new epoch", result.NextView.Absent.GetCount(), 0)
}
