package gateway

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/iso20022"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxConcurrentLookups bounds the lookups of one status request.
const maxConcurrentLookups = 16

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
	ctx, results := request.Context(), make([]client.Result, len(message.Transactions))
	if message.IsStatusRequest {
		var lookups errgroup.Group
		lookups.SetLimit(maxConcurrentLookups)
		for index := range results {
			lookups.Go(func() error {
				results[index] = g.findResult(ctx, message.Transactions[index].Reference)
				return nil
			})
		}
		_ = lookups.Wait() // A failed lookup is an unknown result.
	} else {
		transfers, err := g.prepareTransfers(ctx, func(assets []types.Asset) ([]types.Transfer, error) { return message.ListTransfers(g.Agents, assets) })
		if err != nil {
			return response{}, err
		}
		results = g.settleTransfers(ctx, transfers)
	}
	return response{contentType: xmlType, body: message.EncodeStatusReport(results, time.Now())}, nil
}
