package api

import (
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proveSubsets answers a compact GetReceiptsRequest.
func (s *service) proveSubsets(ctx context.Context, caller *caller, indexesByHeight map[types.Height][]uint32) (*connect.Response[zuvarov1.GetReceiptsResponse], error) {
	response := new(zuvarov1.GetReceiptsResponse)
	for _, height := range slices.Sorted(maps.Keys(indexesByHeight)) {
		subset := &zuvarov1.OutcomeSubset{Indexes: slices.Compact(slices.Sorted(slices.Values(indexesByHeight[height])))}
		block, confirmed, err := s.readConfirmedBlock(ctx, height, subset.Indexes...)
		if err == nil {
			err = checkOutcomeIndex(block, subset.Indexes[len(subset.Indexes)-1])
		}
		if err != nil {
			return nil, err
		}
		indexes := make([]int, len(subset.Indexes))
		for offset, index := range subset.Indexes {
			indexes[offset] = int(index)
		}
		outcomes, proof := block.Results.ProveOutcomes(indexes)
		for offset := range outcomes {
			if !s.canReadOutcome(caller, &outcomes[offset]) {
				return nil, newNoPartyError(block, subset.Indexes[offset])
			}
		}
		subset.Block, subset.Outcomes, subset.Proof = confirmed.toMessage(), encodeOutcomes(outcomes), concatenateHashes(proof)
		response.Subsets = append(response.Subsets, subset)
	}
	return connect.NewResponse(response), nil
}

func checkOutcomeIndex(block *history.Block, index uint32) error {
	if count := block.Results.GetOutcomeCount(); int(index) >= count {
		return newError(codeNotFound, "height %d has %d outcomes, so none has index %d", block.GetHeight(), count, index)
	}
	return nil
}

func newNoPartyError(block *history.Block, index uint32) error {
	return newError(codePermissionDenied, "the caller is not party to the outcome at height %d, index %d", block.GetHeight(), index)
}

// encodeOutcomes returns the encodings of outcomes, which share few buffers.
func encodeOutcomes(outcomes []types.Outcome) [][]byte {
	encoded, buffer := make([][]byte, len(outcomes)), make([]byte, 0, len(outcomes)*feedOutcomeBytes/2)
	for offset := range outcomes {
		start := len(buffer)
		buffer = outcomes[offset].AppendTo(buffer)
		encoded[offset] = buffer[start:]
	}
	return encoded
}
