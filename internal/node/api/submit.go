package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxResultMessageBytes bounds a message with several results. The encoding of all results of a call at once can
// exceed the caller's share of memory.
const maxResultMessageBytes = 1 << 20

// SubmitBatches implements zuvarov1connect.LedgerServiceHandler.
func (s *service) SubmitBatches(ctx context.Context, request *connect.Request[zuvarov1.SubmitBatchesRequest],
	stream *connect.ServerStream[zuvarov1.SubmitBatchesResponse],
) (err error) {
	defer func() { err = s.convertError(err) }()
	if len(request.Msg.Batches) == 0 {
		return newError(codeInvalidRequest, "batches is empty")
	}
	if err := checkCount("batches", len(request.Msg.Batches), zuvarov1.MaxSubmitBatches); err != nil {
		return err
	}
	isSent, isFirstMessage := map[types.Height]bool{}, true
	return s.runSubmission(ctx, s.identifySubmitter(ctx, request.Header()), request.Msg,
		func(call *submission, batches []*submittedBatch) error {
			response, byteCount := call.newResponse(), 0
			if isFirstMessage {
				isFirstMessage, response.ProcessingTimeMs = false, uint32(time.Since(getCall(ctx).receiveTime).Milliseconds())
			}
			for _, batch := range batches {
				result := s.convertResult(batch)
				resultBytes := proto.Size(result)
				if byteCount > 0 && byteCount+resultBytes > maxResultMessageBytes {
					if err := sendResults(ctx, stream, response); err != nil {
						return err
					}
					response, byteCount = call.newResponse(), 0
				}
				response.Results, byteCount = append(response.Results, result), byteCount+resultBytes
				for _, height := range batch.receiptHeights {
					if !isSent[height] {
						block := call.blocks[height].toMessage()
						isSent[height], response.Blocks, byteCount = true, append(response.Blocks, block), byteCount+proto.Size(block)
					}
				}
			}
			return sendResults(ctx, stream, response)
		})
}

func sendResults(ctx context.Context, stream *connect.ServerStream[zuvarov1.SubmitBatchesResponse], response *zuvarov1.SubmitBatchesResponse) error {
	if err := getCall(ctx).chargeResponse(response); err != nil {
		return err
	}
	if err := stream.Send(response); err != nil {
		return connect.NewError(connect.CodeCanceled, err)
	}
	return nil
}

// identifySubmitter ignores a credential that the node does not accept, so that a wrong clock or a rotated key
// never stops a payment.
func (s *service) identifySubmitter(ctx context.Context, header http.Header) *caller {
	if identified, err := s.identifyCaller(ctx, header); err == nil {
		return identified
	}
	return new(caller)
}

func (s *service) convertResult(batch *submittedBatch) *zuvarov1.BatchResult {
	result := &zuvarov1.BatchResult{BatchIndex: uint32(batch.requestIndex), Outcomes: batch.outcomes}
	if batch.err != nil {
		result.Error = s.describeError(batch.err)
	}
	for _, use := range batch.firstUses {
		first := &zuvarov1.FirstOutcome{RowIndex: uint32(use.row), Position: convertPosition(use.position)}
		if use.outcome != nil {
			first.Proof = use.outcome.toMessage()
		}
		result.FirstOutcomes = append(result.FirstOutcomes, first)
	}
	return result
}

// hasResultInEveryRow reports whether each row of a refused batch was compared with the first use of its reference.
// Without that comparison, a paid row would read as a rejected duplicate.
func (b *submittedBatch) hasResultInEveryRow() bool {
	return b.Batch != nil && len(b.firstUses) == b.GetRowCount() && !slices.ContainsFunc(b.firstUses, func(use firstUse) bool { return !use.isCompared })
}

// SubmitBatch implements zuvarov1connect.LedgerServiceHandler.
func (s *service) SubmitBatch(ctx context.Context, request *connect.Request[zuvarov1.SubmitBatchRequest],
) (*connect.Response[zuvarov1.SubmitBatchResponse], error) {
	includeFiles := request.Msg.IncludeReceiptFiles
	if includeFiles {
		// A batch that does not decode gets its error from runSubmission.
		if batch, err := types.DecodeBatch(request.Msg.Batch); err == nil {
			if err := checkCount("a batch with include_receipt_files", batch.GetRowCount(), zuvarov1.MaxReceiptFileRows); err != nil {
				return nil, err
			}
		}
	}
	response := new(zuvarov1.SubmitBatchResponse)
	message := &zuvarov1.SubmitBatchesRequest{
		Batches: [][]byte{request.Msg.Batch}, TimeoutMs: request.Msg.TimeoutMs, CheckedRule: request.Msg.CheckedRule,
	}
	err := s.runSubmission(ctx, s.identifySubmitter(ctx, request.Header()), message,
		func(call *submission, batches []*submittedBatch) (err error) {
			for _, batch := range batches {
				if batch.err != nil && !batch.hasResultInEveryRow() {
					return batch.err
				}
				response.Result = s.convertResult(batch)
				for _, height := range batch.receiptHeights {
					response.Blocks = append(response.Blocks, call.blocks[height].toMessage())
				}
				response.Rows, err = s.describeRows(ctx, batch, call.blocks, includeFiles)
			}
			return err
		})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(response), nil
}
