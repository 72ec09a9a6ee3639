package chain_test

import (
	"math/rand/v2"
	"testing"
)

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
