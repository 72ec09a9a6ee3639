package client

import (
	"fmt"
	"time"
)

type timedError struct {
	err  error
	time time.Time
}

// NewTimeoutError returns an ErrTimeout that names what delays the firm's rows now. It is for a caller whose own deadline precedes Options.Timeout.
func (c *Client) NewTimeoutError(firmName string) error {
	err := fmt.Errorf("%w: %d rows wait in the client", ErrTimeout, c.pendingRowCount.Load())
	if c.stalls.isStalled.Load() {
		err = fmt.Errorf("%w, and no node shows a block above height %d", err, c.chain.getHeight())
	}
	f := c.firms[firmName]
	if f == nil {
		return err
	}
	if failure := f.queue.latestFailure.Load(); failure != nil && time.Since(failure.time) < c.options.Timeout {
		err = addLastError(err, failure.err)
	}
	return f.queue.checks.addLastError(err)
}
