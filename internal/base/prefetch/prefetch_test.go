package prefetch

import (
	"context"
	"errors"
	"slices"
	"testing"
)

func TestReadsOverlapAndArriveInOrderUpToTheFirstError(t *testing.T) {
	errRead, thirdDone := errors.New("read failed"), make(chan struct{})
	var values []int
	var lastErr error
	for value, err := range ReadInOrder(t.Context(), 10, 3, func(_ context.Context, index int) (int, error) {
		switch index {
		case 0:
			<-thirdDone
		case 2:
			close(thirdDone)
		case 5:
			return index, errRead
		}
		return index, nil
	}) {
		values, lastErr = append(values, value), err
	}
	if !slices.Equal(values, []int{0, 1, 2, 3, 4, 5}) || !errors.Is(lastErr, errRead) {
		t.Errorf("values = %v with error %v, expected 0 to 5 with %v", values, lastErr, errRead)
	}
}

func TestCanceledContextEndsTheWaitForABlockedRead(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var errs []error
	for _, err := range ReadInOrder(ctx, 2, 1, func(context.Context, int) (int, error) {
		cancel()
		<-t.Context().Done()
		return 0, nil
	}) {
		errs = append(errs, err)
	}
	if len(errs) != 1 || !errors.Is(errs[0], context.Canceled) {
		t.Errorf("errors = %v, expected only %v", errs, context.Canceled)
	}
}
