package gateway

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
)

// resolveInterval is the pause between two lookups of transactions that had no result.
const resolveInterval = time.Second

func newTooLargeError(maxBytes int64) error {
	return &requestError{http.StatusRequestEntityTooLarge, fmt.Errorf("the body exceeds the limit of %d bytes", maxBytes)}
}

func readBody(body io.Reader, maxBytes int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, maxBytes+1))
	if err != nil {
		return nil, newBadRequestError("read the body: %w", err)
	}
	if int64(len(data)) > maxBytes {
		return nil, newTooLargeError(maxBytes)
	}
	return data, nil
}

// readMessage keeps the budget for parsing until the message has that for its transactions, which the caller must release.
func (g *gateway) readMessage(request *exchange) (message *iso20022.Message, release func(), err error) {
	data, releaseBytes, err := g.receiveMessage(request)
	if err != nil {
		return nil, nil, err
	}
	defer releaseBytes()
	if message, err = iso20022.ReadMessage(data, time.Now()); err != nil {
		return nil, nil, newBadRequestError("%w", err)
	}
	release, err = g.reserveTransactions(request.Context(), len(message.Transactions))
	return message, release, err
}

// handleMessage answers a refused message with an HTTP error instead of a pacs.002, because RJCT would be a claim about its UETR.
func (g *gateway) handleMessage(request *exchange) (response, error) {
	message, release, err := g.readMessage(request)
	if err != nil {
		return response{}, err
	}
	defer release()
	ctx, answer := request.Context(), response{contentType: xmlType}
	switch message.Purpose {
	case iso20022.StatusPurpose, iso20022.CancellationPurpose:
		directory, err := g.getDirectory(ctx, time.Time{})
		if err != nil {
			return response{}, err
		}
		payments := g.recorder.FindPayments(ctx, message, g.Firm, directory)
		if message.Purpose == iso20022.StatusPurpose {
			answer.body = message.EncodeStatusReport(payments, time.Now())
		} else {
			answer.body = message.EncodeResolution(g.cancelPayments(ctx, payments), time.Now())
		}
	case iso20022.PaymentPurpose:
		finishMessage := g.recorder.TrackMessage(message)
		results, err := g.settleMessage(ctx, message)
		if finishMessage(results, isBadRequest(err)) && g.unresolvedMessageCount.Add(1) == 1 {
			go g.resolveTransactions(context.WithoutCancel(ctx))
		}
		if err != nil {
			g.metrics.recordFailure(err, len(message.Transactions))
			return response{}, err
		}
		for index := range results {
			g.metrics.recordResult(&results[index])
		}
		answer.body = message.EncodeStatusReport(results, time.Now())
	}
	return answer, nil
}

// resolveTransactions runs until no transaction of an answered message lacks a result, and then resets unresolvedMessageCount.
func (g *gateway) resolveTransactions(ctx context.Context) {
	for g.Client.GetCloseCause() == nil {
		time.Sleep(resolveInterval)
		messageCount := g.unresolvedMessageCount.Load()
		passCtx, cancel := context.WithTimeout(ctx, g.Timeout)
		hasUnresolved := g.recorder.ResolveTransactions(passCtx, g.Firm, func() (*iso20022.Directory, error) {
			return g.getDirectory(passCtx, time.Now().Add(-maxDirectoryAge))
		})
		if cancel(); !hasUnresolved && g.unresolvedMessageCount.CompareAndSwap(messageCount, 0) {
			return
		}
	}
}
