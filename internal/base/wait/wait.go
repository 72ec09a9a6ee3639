// Package wait has the cancellable sleep of the code that runs outside an event loop.
package wait

import (
	"context"
	"time"
)

// ForDelay waits for delay or the end of ctx, and returns the error of ctx.
func ForDelay(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(delay):
	}
	return ctx.Err()
}
