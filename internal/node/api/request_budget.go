package api

import (
	"io"
	"net/http"
	"sync/atomic"
)

const (
	// maxInFlightBytes bounds the request bytes of all open calls of one service. A block of the
	// default maximum size is a quarter of it.
	maxInFlightBytes = 64 << 20
	// callOverheadBytes is charged for each open call, which limits them to 16,384.
	callOverheadBytes = 4 << 10
)

// requestBudget bounds the memory that open calls hold. A call is charged for the bytes that it has
// really sent, so a declared Content-Length reserves nothing.
type requestBudget struct {
	limit        int64
	usedBytes    atomic.Int64
	convertError func(error) error
}

// wrapHandler charges the calls of handler to the budget until they return.
func (b *requestBudget) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body := &chargedBody{ReadCloser: request.Body, budget: b, chargedBytes: callOverheadBytes}
		b.usedBytes.Add(callOverheadBytes)
		defer func() { b.usedBytes.Add(-body.chargedBytes) }()
		request.Body = body
		handler.ServeHTTP(writer, request)
	})
}

type chargedBody struct {
	io.ReadCloser
	budget       *requestBudget
	chargedBytes int64
}

func (b *chargedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	b.chargedBytes += int64(count)
	if b.budget.usedBytes.Add(int64(count)) > b.budget.limit {
		return 0, b.budget.convertError(newError(codeOverloaded, "open calls exceed the request budget of %d bytes", b.budget.limit))
	}
	return count, err
}
