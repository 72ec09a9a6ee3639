package client

import (
	"iter"
	"time"
)

// getListTime returns the time allowed to a node for sending elementCount elements of a list.
func getListTime(elementCount int) time.Duration {
	return time.Duration(elementCount) * accountReadTime
}

// iteratePages yields the elements of successive results of readPage, which advances its cursor. An error is the last item.
func iteratePages[T, C any](readPage func(cursor *C) (page []T, hasMore bool, err error)) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		for cursor, hasMore := new(C), true; hasMore; {
			var page []T
			var err error
			if page, hasMore, err = readPage(cursor); err != nil {
				yield(*new(T), err)
				return
			}
			for _, element := range page {
				if !yield(element, nil) {
					return
				}
			}
		}
	}
}

// parseMessages returns the result of parse for each of messages, or its first error.
func parseMessages[M, T any](messages []M, parse func(M) (T, error)) (values []T, err error) {
	values = make([]T, len(messages))
	for index, message := range messages {
		if values[index], err = parse(message); err != nil {
			return nil, err
		}
	}
	return values, nil
}
