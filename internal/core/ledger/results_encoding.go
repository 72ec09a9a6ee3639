package ledger

import (
	"encoding/binary"
	"fmt"
	"iter"
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	resultsVersion = 1
	// expiryResultsVersion has the rows of expired groups after the salt key. Only results with such rows use it.
	expiryResultsVersion = 2
	// subtreeResultsVersion has the subtree roots of the results tree, followed by results of an earlier version. Only large
	// blocks of types.Protocol4 use it.
	subtreeResultsVersion = 3
	// closingResultsVersion is expiryResultsVersion with the outcomes of the closing step after the effects. Only results with such
	// outcomes use it.
	closingResultsVersion = 4
	// saltedDivisionPrefix precedes version 1, 2 or 4 in results of types.Protocol5 that have effects.
	saltedDivisionPrefix = 5
)

// Encode returns what DecodeResults needs besides the block: the salt key, the effects,
// and each status other than settled with the number of settled outcomes before it.
func (r *Results) Encode() []byte {
	buffer := r.appendSubtreeRoots(nil)
	if r.isDivisionSalted && r.hasEffects() {
		buffer = append(buffer, saltedDivisionPrefix)
	}
	versionOffset := len(buffer)
	buffer = append(append(buffer, resultsVersion), r.saltKey[:]...)
	if count := r.getExpiredRowCount(); count > 0 || len(r.closing) > 0 {
		buffer[versionOffset] = expiryResultsVersion
		buffer = r.appendEffectList(buffer, 0, count)
	}
	for batchIndex, batch := range r.batches {
		if batch.Kind != types.ActionBatch {
			continue
		}
		first, count := r.GetRangeAt(batchIndex)
		buffer = r.appendEffectList(buffer, first+1, count-1)
	}
	if first, count := r.GetClosingRange(); count > 0 {
		buffer[versionOffset] = closingResultsVersion
		buffer = r.appendEffectList(buffer, first, count)
	}
	next := 0
	for index, status := range r.statuses {
		if status != types.StatusSettled {
			buffer, next = append(binary.AppendUvarint(buffer, uint64(index-next)), byte(status)), index+1
		}
	}
	return buffer
}

func (r *Results) appendEffectList(buffer []byte, first, count int) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(count))
	for index := first; index < first+count; index++ {
		effect := r.findEffect(index)
		buffer = binary.AppendUvarint(append(buffer, byte(effect.Kind)), uint64(effect.GroupSize))
		buffer = binary.BigEndian.AppendUint16(binary.AppendUvarint(buffer, uint64(effect.GroupIndex)), uint16(effect.Firm))
		if effect.Action != nil {
			buffer = append(codec.AppendBytes(buffer, effect.Action.Reference), effect.Action.Hash[:]...)
		} else {
			buffer = effect.Transfer.AppendTo(buffer)
		}
	}
	return buffer
}

// DecodeResults rebuilds the results of block from what Encode returned. Data from a peer is
// authentic only if GetRoot equals the ResultsRoot of the next context.
func DecodeResults(block *types.Block, data []byte) (*Results, error) {
	return decodeResults(&block.Header.Context, data, func(yield func(*types.Batch) bool) {
		for _, slice := range block.Slices {
			for _, batch := range slice.Batches {
				if !yield(batch) {
					return
				}
			}
		}
	})
}

func decodeResults(context *types.Context, data []byte, batches iter.Seq[*types.Batch]) (*Results, error) {
	results, err := codec.Decode(data, func(reader *codec.Reader) *Results {
		subtreeCount := len(readSubtreeRoots(reader))
		isDivisionSalted := reader.SkipPrefix(saltedDivisionPrefix)
		hasClosing := reader.SkipPrefix(closingResultsVersion)
		hasExpiredRows := hasClosing || reader.SkipPrefix(expiryResultsVersion)
		if !hasExpiredRows {
			reader.ExpectVersion("results", resultsVersion)
		}
		var key saltKey
		reader.ReadInto(key[:])
		results := newResults(key, context)
		if hasExpiredRows {
			results.readEffects(reader, toInteger(!hasClosing), MaxBlockExpiries*types.MaxGroupTransfers)
		}
		for batch := range batches {
			fillStatuses(results.appendBatch(batch), types.StatusSettled)
			if batch.Kind == types.ActionBatch {
				results.readEffects(reader, 0, types.MaxLegs)
			}
		}
		if results.isClosing = hasClosing; hasClosing {
			results.readEffects(reader, 1, math.MaxInt32)
		}
		if subtreeCount > 0 && (!results.hasSubtreeRoots() || subtreeCount != crypto.CountSubtrees(len(results.statuses))) {
			reader.Fail("results have %d subtree roots for %d outcomes", subtreeCount, len(results.statuses))
		}
		if results.isDivisionSalted = isDivisionSalted; isDivisionSalted && !results.hasEffects() {
			reader.Fail("results have the prefix %d, and no effect", saltedDivisionPrefix)
		}
		results.readStatuses(reader)
		return results
	})
	if err != nil {
		return nil, fmt.Errorf("decode results of height %d: %w", context.Height, err)
	}
	results.deriveDivision()
	return results, nil
}

// readEffects reads a list of minCount to maxCount outcomes.
func (r *Results) readEffects(reader *codec.Reader, minCount, maxCount int) {
	count := reader.ReadCount(maxCount, 1)
	if count < minCount {
		reader.Fail("the version of the results requires %d or more outcomes outside the batches, and they have %d", minCount, count)
	}
	for ; count > 0 && reader.GetError() == nil; count-- {
		r.appendEffect(readEffect(reader))
	}
}

func readEffect(reader *codec.Reader) types.Outcome {
	effect := types.Outcome{
		Kind:      types.OutcomeKind(reader.ReadUint8()),
		GroupSize: uint16(reader.ReadCount(types.MaxLegs, 0)), GroupIndex: uint16(reader.ReadCount(types.MaxLegs-1, 0)),
		Firm: types.FirmID(reader.ReadUint16()), Status: types.StatusSettled,
	}
	switch effect.Kind {
	case types.TransferOutcome, types.CreditOutcome, types.DebitOutcome:
		effect.Transfer = types.ReadTransfer(reader)
	case types.ReferenceOutcome:
		effect.Action = &types.ActionSummary{Reference: reader.ReadString(types.MaxReferenceLength), Hash: types.ReadHash(reader)}
	default:
		reader.Fail("effect has kind %d", uint8(effect.Kind))
	}
	return effect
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
		if effect := r.findEffect(next); effect != nil {
			effect.Status = status
		}
	}
}
