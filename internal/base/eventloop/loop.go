// Package eventloop gives deterministic components their clocks and their concurrency.
package eventloop

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Loop runs tasks one at a time. Its methods are thread-safe and never block. The node implements it
// with Runner; the simulator implements it with a seeded event queue.
type Loop interface {
	// GetMonotonicTime returns the time since an arbitrary origin that all loops of a node share.
	GetMonotonicTime() time.Duration
	// GetWallTime returns the wall clock, which can jump.
	GetWallTime() types.Time
	// Post queues task. Tasks run in the order of posting.
	Post(task func())
	// TryPost is Post for work that peers cause. It returns false, dropping task, if the queue is full.
	TryPost(task func()) bool
	// PostAfter queues task after delay. After cancel is called on the loop, task does not run.
	PostAfter(delay time.Duration, task func()) (cancel func())
	// RunInBackground runs work off the loop, and then done, unless it is nil, on the loop.
	RunInBackground(work, done func())
}
