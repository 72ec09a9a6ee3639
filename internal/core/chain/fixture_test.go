package chain_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func requireEqual[T comparable](t testing.TB, description string, actual, expected T) {
	if actual != expected {
		t.Helper()
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}

// newShortParameters has epochs of 6 heights (cutoffs 4, 10, ...), a window of 4 and an evidence age of 12.
func newShortParameters() types.Parameters {
	parameters := types.NewDefaultParameters()
	parameters.EpochLength, parameters.ReferenceWindow, parameters.EvidenceMaxAgeHeights, parameters.EvidenceMaxAgeMs = 6, 4, 12, 12_000
	return parameters
}

func newShortChain() (*chaintest.Fixture, *chain.State) {
	fixture := chaintest.NewFixture(chaintest.Options{Parameters: newShortParameters()})
	return fixture, fixture.NewState()
}

// advanceTo commits empty blocks until height is the next to decide.
func advanceTo(state *chain.State, height types.Height) {
	for state.GetView().GetHeight() < height {
		chaintest.CommitBatches(state)
	}
}

func commitEvidence(state *chain.State, evidence ...types.Evidence) *chain.Result {
	return chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), nil, evidence...))
}

func encodeSnapshot(t testing.TB, state *chain.State) []byte {
	t.Helper()
	var buffer bytes.Buffer
	byteCount, err := state.CaptureSnapshot().WriteTo(&buffer)
	requireNoError(t, err)
	requireEqual(t, "reported snapshot size", int(byteCount), buffer.Len())
	return buffer.Bytes()
}

// restoreSnapshot returns a copy of state that is rebuilt from its snapshot.
func restoreSnapshot(t testing.TB, fixture *chaintest.Fixture, state *chain.State) *chain.State {
	t.Helper()
	restored, err := chain.ReadSnapshot(fixture.Genesis, bytes.NewReader(encodeSnapshot(t, state)), modelscheme.Scheme{})
	requireNoError(t, err)
	requireEqual(t, "restored context", restored.GetView().Context, state.GetView().Context)
	return restored
}
