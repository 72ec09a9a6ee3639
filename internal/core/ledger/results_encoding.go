package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wire"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Results have version 2 exactly if they have closing outcomes.
const resultsVersion1, resultsVersion2 = 1, 2

// The bounds of the effects of one action and of the closing outcomes. A group has a notice for at most each of its accounts.
const (
	maxActionEffects  = 3 * types.MaxGroupTransfers
	maxClosingEffects = 3 * (MaxExpiredRows + 2*MaxRetriedRows + maxFirms*types.MaxGroupTransfers)
)

// Encode returns what DecodeResults needs besides the block: the salt key, the effects of each action, the closing
// outcomes, and each status other than settled with the number of settled outcomes before it.
func (r *Results) Encode() []byte {
	buffer, effects := append([]byte{resultsVersion1}, r.saltKey[:]...), r.effects
	for batchIndex, batch := range r.batches {
		if batch.Kind == types.ActionBatch {
			_, count := r.GetRangeAt(batchIndex)
			buffer, effects = codec.AppendList(buffer, effects[:count-1], (*effect).appendTo), effects[count-1:]
		}
	}
	if len(effects) > 0 {
		buffer[0] = resultsVersion2
		buffer = codec.AppendList(buffer, effects, (*effect).appendTo)
	}
	next := 0
	for index, status := range r.statuses {
		if status != types.StatusSettled {
			buffer, next = append(binary.AppendUvarint(buffer, uint64(index-next)), byte(status)), index+1
		}
	}
	return buffer
}

// DecodeResults rebuilds the results of block from what Encode returned. Data from a peer is
// authentic only if GetRoot equals the ResultsRoot of the next context.
func DecodeResults(block *types.Block, data []byte) (*Results, error) {
	results, err := codec.Decode(data, func(reader *codec.Reader) *Results {
		hasClosing := reader.SkipPrefix(resultsVersion2)
		if !hasClosing {
			reader.ExpectVersion("results", resultsVersion1)
		}
		var key saltKey
		reader.ReadInto(key[:])
		results := newResults(key)
		for _, slice := range block.Slices {
			for _, batch := range slice.Batches {
				fillStatuses(results.appendBatch(batch), types.StatusSettled)
				if batch.Kind == types.ActionBatch {
					results.readEffects(reader, maxActionEffects)
				}
			}
		}
		if results.beginClosing(); hasClosing {
			if results.readEffects(reader, maxClosingEffects); results.closingCount == 0 {
				reader.Fail("results of version %d have no closing outcome", resultsVersion2)
			}
		}
		results.readStatuses(reader)
		return results
	})
	if err != nil {
		return nil, fmt.Errorf("decode results of height %d: %w", block.GetHeight(), err)
	}
	return results, nil
}

// appendTo appends all but the status.
func (e *effect) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(e.Kind), e.GroupSize, e.GroupIndex), uint16(e.Firm))
	if e.Action != nil {
		return codec.AppendBytes(append(buffer, e.Action.Hash[:]...), e.Action.Reference)
	}
	return e.Transfer.AppendTo(buffer)
}

func (r *Results) readEffects(reader *codec.Reader, maxCount int) {
	for count := reader.ReadCount(maxCount, 1); count > 0 && reader.GetError() == nil; count-- {
		outcome := types.Outcome{
			Kind: types.OutcomeKind(reader.ReadUint8()), GroupSize: reader.ReadUint8(), GroupIndex: reader.ReadUint8(),
			Firm: types.FirmID(reader.ReadUint16()), Status: types.StatusSettled,
		}
		if outcome.Kind == types.ActionOutcome {
			outcome.Action = &types.ActionSummary{Hash: wire.ReadHash(reader), Reference: reader.ReadString(types.MaxReferenceLength)}
		} else {
			outcome.Transfer = wire.ReadTransfer(reader)
		}
		if err := outcome.Validate(); err != nil {
			reader.Fail("effect: %w", err)
		}
		r.appendEffect(outcome)
	}
}

func (r *Results) readStatuses(reader *codec.Reader) {
	for next := 0; reader.GetRemainingCount() > 0; next++ {
		settledCount, status := reader.ReadUvarint(), types.Status(reader.ReadUint8())
		if settledCount >= uint64(len(r.statuses)-next) || !status.IsValid() || status == types.StatusSettled {
			reader.Fail("status %d follows %d settled outcomes from index %d of %d", uint8(status), settledCount, next, len(r.statuses))
			return
		}
		next += int(settledCount)
		r.statuses[next] = status
		if outcome := r.findEffect(next); outcome != nil {
			outcome.Status = status
		}
	}
}
