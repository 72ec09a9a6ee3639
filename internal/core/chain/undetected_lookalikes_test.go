package chain_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestProposerInProtocol2OmitsALookalikeOfAStroke(t *testing.T) {
	c := newProtocol2Consortium(t)
	plain, stroked := c.signPayments(types.TransferBatch, 10, "lo-1"), c.signPayments(types.TransferBatch, 10, "lø-2")
	c.expectStatuses("settled settled", c.signPayments(types.TransferBatch, 10, "lø-1", "lo-2"))
	requireError(t, c.state.CheckBatch(plain), chain.ErrUndetectedLookalike)
	requireError(t, restoreSnapshot(t, c.Fixture, c.state).CheckBatch(stroked), chain.ErrUndetectedLookalike)
}

func TestRepeatedCheckOfABatchComputesNoExtendedSpelling(t *testing.T) {
	findViolation := func(c *consortium) error {
		references := make([]string, 100)
		for index := range references {
			references[index] = fmt.Sprint("ł\ufdfa", index)
		}
		batch := c.signPayments(types.TransferBatch, 10, references...)
		// Each extended spelling is an allocation.
		if count := testing.AllocsPerRun(10, func() { requireNoError(t, c.state.CheckBatch(batch)) }); int(count) >= len(references) {
			return fmt.Errorf("each check of %d rows has %v allocations", len(references), count)
		}
		return nil
	}
	requireNoError(t, findViolation(newConsortium(t)))
	requireNoError(t, findViolation(newProtocol2Consortium(t)))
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
