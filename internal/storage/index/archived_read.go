package index

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// archivedReadWait is the longest time for which a read of the archive delays the indexing of a new commit.
const archivedReadWait = 5 * time.Millisecond

// archivedRead is a read of a pruned height in the background. Closing done publishes committed and err.
type archivedRead struct {
	height    types.Height
	done      chan struct{}
	committed *store.Committed
	err       error
}

// heightReader reads the stored heights of one worker.
type heightReader struct {
	history store.FullHistory
	pending *archivedRead
}

// readResults is readCommitted with decoded results.
func (r *heightReader) readResults(height types.Height) (*types.Header, *ledger.Results, error) {
	committed, err := r.readCommitted(height)
	if committed == nil {
		return nil, nil, err
	}
	results, err := ledger.DecodeResults(committed.Block, committed.Results)
	if err != nil {
		return nil, nil, fmt.Errorf("decode results of height %d: %w", height, err)
	}
	return &committed.Header, results, nil
}

// readCommitted returns nil without an error if the archive has not answered yet. A later call continues that read.
func (r *heightReader) readCommitted(height types.Height) (*store.Committed, error) {
	if height > r.history.GetPrunedHeight() {
		return r.history.ReadCommitted(height)
	}
	if r.pending == nil {
		read := &archivedRead{height: height, done: make(chan struct{})}
		r.pending = read
		go func() {
			defer close(read.done)
			read.committed, read.err = r.history.ReadCommitted(height)
		}()
	}
	select {
	case <-r.pending.done:
		read := r.pending
		if r.pending = nil; read.height == height {
			return read.committed, read.err
		}
	case <-time.After(archivedReadWait):
	}
	return nil, nil
}
