package client_test

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getResolutions requires the chain's mutex.
func (n *fakeNode) getResolutions(key referenceKey) []types.Position {
	if n.faults.Load().hidesEnds {
		return nil
	}
	return n.resolutions[key]
}

func (n *fakeNode) FindEnds(ctx context.Context, request *connect.Request[zuvarov1.FindEndsRequest]) (*connect.Response[zuvarov1.FindEndsResponse], error) {
	if n.faults.Load().lacksFindEnds {
		return n.UnimplementedLedgerServiceHandler.FindEnds(ctx, request)
	}
	if onFindEnds := n.faults.Load().onFindEnds; onFindEnds != nil {
		onFindEnds(ctx)
	}
	firm, _ := n.getView().Genesis.FindFirm(request.Msg.GetFirm())
	response := new(zuvarov1.FindEndsResponse)
	n.update(func() {
		response.Height = uint64(n.chain.GetHeight())
		for index, reference := range request.Msg.GetReferences() {
			for _, position := range n.getResolutions(referenceKey{firm, reference}) {
				response.Ends = append(response.Ends, &zuvarov1.End{ReferenceIndex: uint32(index), Position: newPosition(position)})
			}
		}
	})
	n.endReferenceCount.Add(int64(len(request.Msg.GetReferences())))
	return connect.NewResponse(response), nil
}

// ReadFeed serves the ends of all firms.
func (n *fakeNode) ReadFeed(ctx context.Context, request *connect.Request[zuvarov1.ReadFeedRequest]) (*connect.Response[zuvarov1.ReadFeedResponse], error) {
	if n.faults.Load().failsFeed {
		return nil, newCallError(zuvarov1.ErrorCode_ERROR_CODE_HISTORY_UNAVAILABLE)
	}
	time.Sleep(fakeBlockInterval)
	response, receipts := new(zuvarov1.ReadFeedResponse), &zuvarov1.GetReceiptsRequest{IsCompact: true}
	n.update(func() {
		response.NextCursor = newPosition(types.Position{Height: n.chain.GetHeight() + 1})
		var ends []types.Position
		for key := range n.resolutions {
			ends = append(ends, n.getResolutions(key)...)
		}
		for _, end := range slices.SortedFunc(slices.Values(ends), types.Position.Compare) {
			if uint64(end.Height) >= request.Msg.GetCursor().GetHeight() {
				receipts.Positions = append(receipts.Positions, newPosition(end))
			}
		}
	})
	proofs, err := n.GetReceipts(ctx, connect.NewRequest(receipts))
	if err != nil {
		return nil, err
	}
	for _, subset := range proofs.Msg.GetSubsets() {
		response.FeedBlocks = append(response.FeedBlocks,
			&zuvarov1.FeedBlock{Block: subset.Block, Indexes: subset.Indexes, Outcomes: subset.Outcomes, Sides: make([]byte, len(subset.Indexes)), Proof: subset.Proof})
	}
	return connect.NewResponse(response), nil
}
