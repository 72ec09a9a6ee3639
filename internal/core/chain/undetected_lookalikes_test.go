package chain_test

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestProposerThatStartsFromASnapshotOmitsALookalikeOfAStroke(t *testing.T) {
	c := newConsortium(t)
	plain, stroked := c.signPayments(types.TransferBatch, 10, "lo-1"), c.signPayments(types.TransferBatch, 10, "lø-2")
	c.expectStatuses("settled settled", c.signPayments(types.TransferBatch, 10, "lø-1", "lo-2"))
	requireError(t, c.state.CheckBatch(plain), chain.ErrUndetectedLookalike)
	restored := restoreSnapshot(t, c.Fixture, c.state)
	requireError(t, restored.CheckBatch(stroked), chain.ErrUndetectedLookalike)
	var violation error
	if restored.CheckBatch(plain) == nil {
		violation = errors.New(`the restored state admits "lo-1" after "lø-1"`)
	}
	knownissue.ExpectFailure(t, "lookalike-table-gaps", violation)
}

func BenchmarkCheckBatch(b *testing.B) {
	fixture := newLargeFixture(10_000)
	state := fixture.NewState()
	batch := newZipfBlock(fixture, state, rand.New(rand.NewPCG(3, 3)), 50).Slices[0].Batches[0]
	for b.Loop() {
		if err := state.CheckBatch(batch); err != nil {
			b.Fatal(err)
		}
	}
}
