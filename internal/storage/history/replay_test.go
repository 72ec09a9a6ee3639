package history

import (
	"bytes"
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const testCallTimeout = 10500 * time.Millisecond

// runWithSlowReplayer calls test with a replayer that needs a second for each of 50 blocks.
func runWithSlowReplayer(t *testing.T, sources []SnapshotSource, test func(t *testing.T, readState func(types.Height) error)) {
	blocks := newTestChain(t)
	for range 50 {
		blocks.commitBlock(t)
	}
	synctest.Test(t, func(t *testing.T) {
		replayer := NewReplayer(New(Config{Store: slowStore{blocks}, Height: 50}), ReplayConfig{
			Genesis: blocks.fixture.Genesis, Scheme: modelscheme.Scheme{}, Snapshots: sources,
			OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(blocks.fixture.AccountsFile)), nil },
		})
		test(t, func(height types.Height) error {
			ctx, cancel := context.WithTimeout(t.Context(), testCallTimeout)
			defer cancel()
			return replayer.ReadState(ctx, height, func(state *chain.State) {
				if actual := state.GetView().GetHeight() - 1; actual != height {
					t.Errorf("the state is of height %d, expected %d", actual, height)
				}
			})
		})
		time.Sleep(2 * snapshotTimeout) // Abandoned work ends.
	})
}

func TestLongReplaysEndBesideEachOtherAndBesideShortOnes(t *testing.T) {
	runWithSlowReplayer(t, nil, func(t *testing.T, readState func(types.Height) error) {
		isPending := map[types.Height]bool{45: true, 25: true}
		for range 9 { // They need 5 and 3 calls.
			for _, height := range []types.Height{45, 25} {
				if isPending[height] {
					isPending[height] = readState(height) != nil
				}
				if err := readState(2); err != nil {
					t.Fatalf("the short replay returned %v", err)
				}
			}
		}
		if isPending[45] || isPending[25] {
			t.Fatalf("the unfinished replays are %v", isPending)
		}
	})
}

// silentSource lists a snapshot of height 20, and never returns it.
type silentSource struct{}

func (silentSource) ListSnapshots(context.Context) ([]types.Height, error) {
	return []types.Height{20}, nil
}

func (silentSource) ReadSnapshot(ctx context.Context, _ types.Context) (*chain.State, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestSilentSnapshotSourceDelaysNeitherItsCallerNorOtherHeights(t *testing.T) {
	runWithSlowReplayer(t, []SnapshotSource{silentSource{}}, func(t *testing.T, readState func(types.Height) error) {
		for range 10 {
			startTime := time.Now()
			if err := readState(30); !errors.Is(err, ErrBehind) || time.Since(startTime) > testCallTimeout {
				t.Fatalf("the replay returned %v after %v", err, time.Since(startTime))
			}
			if err := readState(2); err != nil {
				t.Fatalf("the replay without a snapshot returned %v", err)
			}
		}
	})
}
