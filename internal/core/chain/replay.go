package chain

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Replay advances a State over stored blocks from their stored results, which the node has either computed
// or checked against a certified context. It skips the participation signature and every Merkle root but the
// last state root, which covers all that the blocks changed. Nothing else may use the State before Finish
// has succeeded.
type Replay struct {
	state      *State
	ledger     *ledger.Replay
	lastHeight types.Height
}

// BeginReplay starts a replay that must end at lastHeight. After any error of it, the state is unusable.
func (s *State) BeginReplay(lastHeight types.Height) *Replay {
	return &Replay{state: s, ledger: s.ledger.BeginReplay(lastHeight), lastHeight: lastHeight}
}

// ApplyBlock applies block, given the encoding of its results and the context that followed it. The
// Result has only Block and View.
func (r *Replay) ApplyBlock(block *types.Block, encodedResults []byte, nextContext types.Context) (*Result, error) {
	r.state.AdoptCommittedProtocol(nextContext)
	execution := r.state.BeginBlock()
	parent := execution.parent
	if err := execution.checkHeader(&block.Header); err != nil {
		return nil, err
	}
	registry, offenses, err := parent.registry.ApplyVerified(parent.view, block.Evidence, r.state.scheme)
	if err != nil {
		return nil, err
	}
	results, err := ledger.DecodeResults(block, encodedResults)
	if err != nil {
		return nil, err
	}
	directory, err := r.ledger.ApplyResults(execution.batches, results, block.Header.Payload.Time)
	if err != nil {
		return nil, err
	}
	next := parent.deriveSuccessor(block, directory, nextContext.ResultsRoot, registry, offenses)
	next.instructions = r.state.ledger.GetInstructions()
	next.completeView(ledger.Roots{})
	if next.view.Context.StateRoot = nextContext.StateRoot; next.view.Context != nextContext {
		return nil, fmt.Errorf("block %d does not lead to its stored next context", block.GetHeight())
	}
	r.ledger.SetDirectory(next.directory)
	r.state.setHead(next)
	return &Result{Block: block, View: parent.view}, nil
}

// Finish computes the state root, and fails unless it is that of the last context given to ApplyBlock.
func (r *Replay) Finish() error {
	current := r.state.head.Load()
	expected := current.view.Context
	if expected.Height != r.lastHeight+1 {
		return fmt.Errorf("replay ended at height %d, expected %d", expected.Height-1, r.lastHeight)
	}
	if err := r.ledger.Finish(); err != nil {
		return err
	}
	if current.completeView(r.state.ledger.GetRoots()); current.view.Context != expected {
		return fmt.Errorf("stored results do not lead to the stored state root of height %d", expected.Height)
	}
	return nil
}
