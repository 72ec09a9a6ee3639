package chain_test

import (
	"strconv"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newFailingSlice returns a slice with a full batch of short rows that fail, but use their references.
func newFailingSlice(fixture *chaintest.Fixture, firm types.FirmID, number int) *types.Slice {
	transfers := make([]types.Transfer, types.MaxBatchTransfers)
	for row := range transfers {
		transfers[row] = chaintest.NewTransfer(0, 99, 1, strconv.FormatInt(int64(number*len(transfers)+row), 36))
	}
	return chaintest.NewLegacySlice([]*types.Batch{fixture.SignTransfers(firm, 0, transfers...)})
}

func TestRowsOfAProtocol3BlockAreBoundedInTotalAndForEachFirm(t *testing.T) {
	parameters := types.NewDefaultParameters()
	parameters.MaxBlockBytes = 2 << 20
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3, Parameters: parameters})
	execution := fixture.NewState().BeginBlock()
	// The limits are 43,690 and 21,845 rows: 10 and 5 full batches.
	for firm, fittingCount := range []int{5, 5, 0} {
		for number := range fittingCount {
			requireNoError(t, execution.AddSlice(newFailingSlice(fixture, types.FirmID(firm), number)))
		}
		requireError(t, execution.AddSlice(newFailingSlice(fixture, types.FirmID(firm), fittingCount)), chain.ErrInvalidBlock)
	}

	fixture.Genesis.Version = 1
	execution = fixture.NewState().BeginBlock()
	for number := range 11 {
		requireNoError(t, execution.AddSlice(newFailingSlice(fixture, 0, number)))
	}
}

func TestBudgetFitsThePeakRateAndTheLargestBatch(t *testing.T) {
	parameters := types.NewDefaultParameters()
	if budget := types.NewBlockBudget(&parameters); budget.MaxRows < 300_000 || budget.MaxFirmRows < 150_000 {
		t.Errorf("default limits are %d and %d rows", budget.MaxRows, budget.MaxFirmRows)
	}
	parameters.MaxBlockBytes = types.MaxSliceBytes
	largest := &types.Batch{BatchBody: types.BatchBody{Kind: types.ActionBatch, Signers: []types.Signer{{}}, Action: make([]byte, types.MaxActionBytes)}}
	budget := types.NewBlockBudget(&parameters)
	requireEqual(t, "fit of the first and of a second largest action", [2]bool{budget.TryAdd(largest), budget.TryAdd(largest)}, [2]bool{true, false})
}
