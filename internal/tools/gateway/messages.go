package gateway

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func readBody(request *http.Request, maxBytes int64) (data []byte, err error) {
	if request.ContentLength <= maxBytes {
		if data, err = io.ReadAll(io.LimitReader(request.Body, maxBytes+1)); err != nil {
			return nil, newBadRequestError("read the body: %w", err)
		}
	}
	if max(request.ContentLength, int64(len(data))) > maxBytes {
		return nil, &requestError{http.StatusRequestEntityTooLarge, fmt.Errorf("the body exceeds the limit of %d bytes", maxBytes)}
	}
	return data, nil
}

func (g *gateway) readMessage(request *http.Request) (*iso20022.Message, error) {
	byteCount := request.ContentLength
	if byteCount < 0 {
		byteCount = iso20022.MaxMessageBytes
	}
	if byteCount <= iso20022.MaxMessageBytes {
		if err := g.parseBudget.Acquire(request.Context(), byteCount); err != nil {
			return nil, fmt.Errorf("the gateway is busy with other messages: %w", err)
		}
		defer g.parseBudget.Release(byteCount)
	}
	data, err := readBody(request, iso20022.MaxMessageBytes)
	if err != nil {
		return nil, err
	}
	message, err := iso20022.ReadMessage(data, time.Now())
	if err != nil {
		return nil, newBadRequestError("%w", err)
	}
	return message, nil
}

// handleMessage answers a refused message with an HTTP error instead of a pacs.002, because RJCT would be a claim about its UETR.
func (g *gateway) handleMessage(request *http.Request) (response, error) {
	message, err := g.readMessage(request)
	if err != nil {
		return response{}, err
	}
	ctx, answer := request.Context(), response{contentType: xmlType}
	switch message.Purpose {
	case iso20022.StatusPurpose:
		answer.body = message.EncodeStatusReport(g.findResults(ctx, listReferences(message)), time.Now())
	case iso20022.CancellationPurpose:
		answer.body = message.EncodeResolution(g.cancelPayments(ctx, listReferences(message)), time.Now())
	case iso20022.PaymentPurpose:
		transfers, err := g.prepareTransfers(ctx, func(directory *iso20022.Directory) ([]types.Transfer, error) {
			return message.ListTransfers(directory, g.getDefaultDeadline())
		})
		if err != nil {
			return response{}, err
		}
		results := g.settleTransfers(ctx, transfers)
		for index := range results {
			results[index] = iso20022.RecognizeRepeat(&transfers[index], results[index])
			g.metrics.recordResult(&results[index])
		}
		answer.body = message.EncodeStatusReport(results, time.Now())
	}
	return answer, nil
}

func listReferences(message *iso20022.Message) []string {
	references := make([]string, len(message.Transactions))
	for index := range references {
		references[index] = message.Transactions[index].Reference
	}
	return references
}
