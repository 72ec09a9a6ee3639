package assembly

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOneFirmGetsHalfOfTheSignaturesOfABlock(t *testing.T) {
	fixture, view := chaintest.NewFixture(chaintest.Options{}), &schedule.View{Parameters: types.NewDefaultParameters()}
	current, batch := &draft{view: view, budget: types.NewBlockBudget(&view.Parameters)}, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))
	var addedCount uint64
	for current.tryAdd(batch) {
		addedCount++
	}
	if expected := view.Parameters.MaxBlockSignatures / 2; addedCount != expected {
		t.Errorf("the firm added %d batches, expected %d", addedCount, expected)
	}
	if !current.tryAdd(fixture.SignTransfers(1, 0, chaintest.NewTransfer(1, 2, 1, "a"))) {
		t.Error("another firm's batch was refused")
	}
}
