package api

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// proveSubsets answers a compact GetReceiptsRequest.
func (s *service) proveSubsets(ctx context.Context, caller *caller, indexesByHeight map[types.Height][]uint32, includesPayloads bool,
) (*connect.Response[zuvarov1.GetReceiptsResponse], error) {
	response := new(zuvarov1.GetReceiptsResponse)
	for _, height := range slices.Sorted(maps.Keys(indexesByHeight)) {
		indexes := slices.Compact(slices.Sorted(slices.Values(indexesByHeight[height])))
		block, confirmed, err := s.readConfirmedBlock(ctx, height, indexes...)
		if err == nil {
			err = checkOutcomeIndex(block, indexes[len(indexes)-1])
		}
		if err != nil {
			return nil, err
		}
		subset, outcomes := proveSubset(block, confirmed, indexes)
		subset.Payloads = map[uint32][]byte{}
		for offset, index := range indexes {
			if err := s.checkOutcomeAccess(ctx, caller, block, index, &outcomes[offset]); err != nil {
				return nil, err
			}
			if includesPayloads && outcomes[offset].Kind == types.ActionOutcome {
				payload := findPayload(block, index)
				if err := getCall(ctx).chargeMemory(len(payload)); err != nil {
					return nil, err
				}
				subset.Payloads[index] = bytes.Clone(payload) // It must not keep the block in memory.
			}
		}
		response.Subsets = append(response.Subsets, subset)
	}
	return connect.NewResponse(response), nil
}

// proveSubset returns the outcomes of block at indexes, which ascend, and their message.
func proveSubset(block *history.Block, confirmed *receiptBlock, indexes []uint32) (*zuvarov1.OutcomeSubset, []types.Outcome) {
	leaves := make([]int, len(indexes))
	for offset, index := range indexes {
		leaves[offset] = int(index)
	}
	outcomes, proof := block.Results.ProveOutcomes(leaves)
	return &zuvarov1.OutcomeSubset{Block: confirmed.toMessage(), Indexes: indexes, Outcomes: encodeOutcomes(outcomes), Proof: concatenateHashes(proof)}, outcomes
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
