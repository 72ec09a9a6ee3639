package wait

import (
	"context"
	"sync"
)

// ForGroup waits until the counter of group is zero, or returns the cause of the end of ctx. In that
// case a goroutine remains until the counter is zero.
func ForGroup(ctx context.Context, group *sync.WaitGroup) error {
	done := make(chan struct{})
	go func() {
		defer close(done)
		group.Wait()
	}()
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
