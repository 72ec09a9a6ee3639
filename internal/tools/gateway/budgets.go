package gateway

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
)

const (
	// A message of up to maxSmallMessageBytes is parsed, and a report of up to maxSmallReportEntries is built, without a wait for another.
	maxSmallMessageBytes  = 128 << 10
	maxSmallReportEntries = 1000
	// maxParsedBytes bounds the larger messages that are being received and parsed at once.
	maxParsedBytes = 4 * iso20022.MaxMessageBytes
	// parseCostFactor charges a message for its elements: an eighth of the largest message can have the most that are allowed.
	parseCostFactor = 8
	// maxOpenTransactions bounds those of the messages that wait for the ledger, at about 3 kB each. A message of up to
	// maxUnchargedTransactions takes no more than its connection, and waits for no other.
	maxOpenTransactions, maxUnchargedTransactions = 50_000, 16
	// maxLargeReports bounds the larger reports that are being built or sent.
	maxLargeReports = 3
	// maxFeedReads bounds the pages of notifications that are being read and encoded. More would also take the payments' connections.
	maxFeedReads = 8
	// uploadIdleTimeout ends a larger message whose sender is silent.
	uploadIdleTimeout = 10 * time.Second
	// maxAnonymousAnswers bounds the unsent answers of one connection to requests without a token, and anonymousAnswerTimeout their age.
	maxAnonymousAnswers    = 16
	anonymousAnswerTimeout = 5 * time.Second
)

// exchange is a request, with what it holds until its answer is sent.
type exchange struct {
	*http.Request
	writer          http.ResponseWriter
	holdsReportSlot bool
}

// reserveReport lets the request hold entryCount entries in memory.
func (g *gateway) reserveReport(request *exchange, entryCount int) error {
	if entryCount <= maxSmallReportEntries || request.holdsReportSlot {
		return nil
	}
	if err := g.reportSlots.Acquire(request.Context(), 1); err != nil {
		return fmt.Errorf("the gateway is busy with other reports of more than %d entries: %w", maxSmallReportEntries, err)
	}
	request.holdsReportSlot = true
	return nil
}

// reserveTransactions lets a request hold count transactions, with their rows and results, until it calls release.
func (g *gateway) reserveTransactions(ctx context.Context, count int) (release func(), _ error) {
	if count <= maxUnchargedTransactions {
		return func() {}, nil
	}
	if err := g.transactionBudget.Acquire(ctx, int64(count)); err != nil {
		return nil, fmt.Errorf("the gateway waits for the results of up to %d transactions of other messages: %w", maxOpenTransactions, err)
	}
	return func() { g.transactionBudget.Release(int64(count)) }, nil
}

// idleTimeoutReader fails a read that takes longer than uploadIdleTimeout, or ends after deadline.
type idleTimeoutReader struct {
	io.Reader
	controller *http.ResponseController
	deadline   time.Time
}

func (r idleTimeoutReader) Read(buffer []byte) (int, error) {
	// Only a writer without a connection has no deadline.
	_ = r.controller.SetReadDeadline(time.Now().Add(min(uploadIdleTimeout, time.Until(r.deadline))))
	return r.Reader.Read(buffer)
}

// receiveMessage returns the body of request. The caller must call release once it has parsed that.
func (g *gateway) receiveMessage(request *exchange) (data []byte, release func(), err error) {
	if request.ContentLength > iso20022.MaxMessageBytes {
		return nil, nil, newTooLargeError(iso20022.MaxMessageBytes)
	}
	if data, err = io.ReadAll(io.LimitReader(request.Body, maxSmallMessageBytes+1)); err != nil {
		return nil, nil, newBadRequestError("read the body: %w", err)
	} else if len(data) <= maxSmallMessageBytes {
		return data, func() {}, nil
	}
	cost := int64(iso20022.MaxMessageBytes)
	if request.ContentLength >= 0 {
		cost = min(cost, parseCostFactor*request.ContentLength)
	}
	if err := g.parseBudget.Acquire(request.Context(), cost); err != nil {
		return nil, nil, fmt.Errorf("the gateway is busy with other messages of more than %d bytes: %w", maxSmallMessageBytes, err)
	}
	release = func() { g.parseBudget.Release(cost) }
	deadline, _ := request.Context().Deadline()
	rest := idleTimeoutReader{request.Body, http.NewResponseController(request.writer), deadline.Add(TransferTimeout)}
	if data, err = readBody(io.MultiReader(bytes.NewReader(data), rest), iso20022.MaxMessageBytes); err != nil {
		release()
		return nil, nil, err
	}
	_ = rest.controller.SetReadDeadline(time.Time{}) // Otherwise it would cancel the request while that waits for its block.
	return data, release, nil
}

type anonymousAnswerCountKey struct{}

// NewConnectionContext is the ConnContext of the gateway's server.
func NewConnectionContext(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, anonymousAnswerCountKey{}, new(atomic.Int32))
}

// limitAnonymousRequests resets the stream of a request without a token, if its connection has not taken the earlier answers to such requests.
func (g *gateway) limitAnonymousRequests(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		count, isCounted := request.Context().Value(anonymousAnswerCountKey{}).(*atomic.Int32)
		if isCounted && !g.Tokens.isAccepted(request.Header.Get("Authorization")) {
			defer count.Add(-1)
			if count.Add(1) > maxAnonymousAnswers {
				panic(http.ErrAbortHandler)
			}
			// A failure of either call means that the caller is gone.
			controller := http.NewResponseController(writer)
			_ = controller.SetWriteDeadline(time.Now().Add(anonymousAnswerTimeout))
			defer func() { _ = controller.Flush() }()
		}
		handler.ServeHTTP(writer, request)
	})
}
