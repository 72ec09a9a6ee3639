// Package prefetch overlaps slow reads whose results are needed in order.
package prefetch

import (
	"context"
	"iter"
)

type result[T any] struct {
	value T
	err   error
}

// ReadInOrder iterates over read(0) to read(count-1), of which up to depth >= 1 run ahead of the caller. An error,
// also that of ctx, is the last item. The end of the iteration cancels the context of the remaining reads, and does not wait for them.
func ReadInOrder[T any](ctx context.Context, count, depth int, read func(ctx context.Context, index int) (T, error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		pending := make([]chan result[T], depth)
		startRead := func(index int) {
			done := make(chan result[T], 1)
			pending[index%depth] = done
			go func() {
				value, err := read(ctx, index)
				done <- result[T]{value, err}
			}()
		}
		for index := range min(depth, count) {
			startRead(index)
		}
		for index := range count {
			var next result[T]
			select {
			case next = <-pending[index%depth]:
			case <-ctx.Done():
				next.err = ctx.Err()
			}
			if next.err == nil && index+depth < count {
				startRead(index + depth)
			}
			if !yield(next.value, next.err) || next.err != nil {
				return
			}
		}
	}
}
