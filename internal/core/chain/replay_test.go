package chain_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func replayResult(replay *chain.Replay, result *chain.Result) error {
	_, err := replay.ApplyBlock(result.Block, result.Results.Encode(), result.NextView.Context)
	return err
}

// randomReplayer follows a chain by replays of random lengths, each of which precedes one executed block.
type randomReplayer struct {
	fixture    *chaintest.Fixture
	state      *chain.State
	random     *rand.Rand
	replay     *chain.Replay
	lastHeight types.Height
	isFinished bool
}

func newRandomReplayer(fixture *chaintest.Fixture, seed uint64) *randomReplayer {
	return &randomReplayer{fixture: fixture, state: fixture.NewState(), random: rand.New(rand.NewPCG(seed, 7))}
}

// applyResult applies the next block, and reports whether that finished a replay.
func (r *randomReplayer) applyResult(t *testing.T, result *chain.Result) bool {
	t.Helper()
	if r.isFinished {
		requireEqual(t, "context after a replay", chaintest.CommitBlock(r.state, result.Block).NextView.Context, result.NextView.Context)
		r.replay, r.isFinished = nil, false
		return false
	}
	if r.replay == nil {
		r.lastHeight = result.Block.GetHeight() + types.Height(r.random.IntN(1<<r.random.IntN(6)))
		if r.random.IntN(2) == 0 {
			snapshot := bytes.NewReader(encodeSnapshot(t, r.state))
			r.state = chaintest.Must(chain.RestoreReplayBase(r.fixture.Genesis, snapshot, modelscheme.Scheme{}, result.View.Context, r.lastHeight))
		}
		r.replay = r.state.BeginReplay(r.lastHeight)
	}
	requireNoError(t, replayResult(r.replay, result))
	if r.isFinished = result.Block.GetHeight() == r.lastHeight; r.isFinished {
		requireNoError(t, r.replay.Finish())
	}
	return r.isFinished
}

func TestReplayRefusesWrongResults(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	commitTransfer := func(credit types.AccountID, amount types.Amount) *chain.Result {
		return chaintest.CommitBatches(fixture.NewState(), fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, credit, amount, "reference")))
	}
	settled, overdrawn, unknown := commitTransfer(1, 1), commitTransfer(1, types.MaxAmount), commitTransfer(1<<40, 1)
	for name, pair := range map[string][2]*chain.Result{
		"settled as failed": {settled, overdrawn}, "overdrawn as settled": {overdrawn, settled}, "unknown account as settled": {unknown, settled},
	} {
		replay := fixture.NewState().BeginReplay(1)
		if _, err := replay.ApplyBlock(pair[0].Block, pair[1].Results.Encode(), pair[0].NextView.Context); errors.Join(err, replay.Finish()) == nil {
			t.Errorf("%s: the replay succeeded", name)
		}
	}
	if early := fixture.NewState().BeginReplay(2); errors.Join(replayResult(early, settled), early.Finish()) == nil {
		t.Error("the replay ended before its last height")
	}
	if _, err := fixture.NewState().BeginReplay(1).ApplyBlock(settled.Block, settled.Results.Encode(), unknown.NextView.Context); err == nil {
		t.Error("the replay accepted the next context of another block")
	}
}

func TestReplayRefusesABaseThatLacksUnexpiredReferences(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	state := fixture.NewState()
	chaintest.CommitBatches(state, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "reference")))
	snapshot, expiryHeight := bytes.NewReader(encodeSnapshot(t, state)), types.Height(1+fixture.Genesis.Parameters.ReferenceWindow)
	replay := chaintest.Must(chain.RestoreReplayBase(fixture.Genesis, snapshot, modelscheme.Scheme{}, state.GetView().Context, expiryHeight)).BeginReplay(2)
	requireNoError(t, replayResult(replay, chaintest.CommitBatches(state)))
	if replay.Finish() == nil {
		t.Error("the replay ended at height 2 without the reference of height 1")
	}
}
