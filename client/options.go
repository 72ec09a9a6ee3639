package client

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Options tune a client. A zero field selects its default.
type Options struct {
	// MaxBatch bounds the transfers under one signature (default and limit: types.MaxBatchTransfers).
	// A group always has a batch of its own.
	MaxBatch int
	// Linger is how long a transfer waits for others to share its signature (default 5 ms).
	Linger time.Duration
	// MaxLinger replaces Linger under sustained load, at times when the next block is known to be far
	// off (default: a fifth of the block interval). Between continents a firm with 160 waiting rows waits less, and a backlog may lengthen the wait.
	MaxLinger time.Duration
	// MaxPending bounds the rows without a result; Submit blocks beyond it (default 524,288).
	MaxPending int
	// Timeout bounds a read, and the wait for a row's result, which is then StatusUnknown (default:
	// one reference window plus one minute). For a repeat, it starts again while the receipts ahead of it arrive, and for the lookup of its end.
	Timeout time.Duration
	// HedgeDelay is the least silence after which a request also goes to another node (default 100 ms).
	// The client raises it to four times the mean response time.
	HedgeDelay time.Duration
	// CrossCheckInterval is the time between comparisons of the latest verified block with another
	// node's, while rows are pending (default 2 s).
	CrossCheckInterval time.Duration
	// EarlierReceipts are verified receipts of earlier runs. Like the blocks in the state directory, they keep the client
	// from signing on another branch after a fork.
	EarlierReceipts []*verify.ProofFile
	// Logger receives the warning that the config's endpoints cannot replace a firm's own nodes, and
	// those about the state directory (default slog.Default()).
	Logger *slog.Logger
}

// applyDefaults fills the zero fields and checks the ranges.
func (o *Options) applyDefaults(parameters *types.Parameters) error {
	interval := parameters.GetBlockInterval()
	o.MaxBatch = cmp.Or(o.MaxBatch, types.MaxBatchTransfers)
	o.Linger = cmp.Or(o.Linger, 5*time.Millisecond)
	o.MaxLinger = cmp.Or(o.MaxLinger, max(o.Linger, interval/5))
	o.MaxPending = cmp.Or(o.MaxPending, 1<<19)
	o.Timeout = cmp.Or(o.Timeout, time.Duration(parameters.ReferenceWindow)*interval+time.Minute)
	o.HedgeDelay = cmp.Or(o.HedgeDelay, 100*time.Millisecond)
	o.CrossCheckInterval = cmp.Or(o.CrossCheckInterval, 2*time.Second)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	switch {
	case o.MaxBatch < 1 || o.MaxBatch > types.MaxBatchTransfers:
		return fmt.Errorf("option MaxBatch is %d, expected 1 to %d", o.MaxBatch, types.MaxBatchTransfers)
	case o.MaxPending < types.MaxGroupTransfers:
		return fmt.Errorf("option MaxPending is %d, expected at least %d", o.MaxPending, types.MaxGroupTransfers)
	case o.MaxLinger < o.Linger:
		return fmt.Errorf("option MaxLinger is %s, expected at least Linger (%s)", o.MaxLinger, o.Linger)
	case min(o.Linger, o.Timeout, o.HedgeDelay, o.CrossCheckInterval) < 0:
		return fmt.Errorf("a duration among options %+v is negative", *o)
	}
	return nil
}
