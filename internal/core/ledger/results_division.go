package ledger

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The division of results says which outcomes are expired rows, effects of an action, or of the closing step. From types.Protocol5 on,
// the salts and so the root depend on it. For an earlier block it is derived from what the root does cover.

// getSaltDomain returns the upper half of the block that is encrypted for the salt of the outcome at index. batchIndex is findBatch(index).
// Another division has the same root only with a salt key that gives the same salts for other blocks, which takes a search of all AES keys.
func (r *Results) getSaltDomain(batchIndex, index int) uint64 {
	switch {
	case !r.isDivisionSalted:
		return 0
	case index >= r.getClosingIndex():
		return math.MaxUint64
	}
	return uint64(batchIndex + 2)
}

func (r *Results) hasEffects() bool { return len(r.effects)+len(r.closing) > 0 }

// DecodePeerResults is DecodeResults for data that a peer may have supplied, which can list an expired post as an expired PendingGroup
// or the reverse. directory, which is that before nextHeight, decides this: from types.Protocol4 on, it keeps each PendingGroup with
// its end for good. The caller checks the root, and stores the result of Encode.
func DecodePeerResults(directory *Directory, nextHeight types.Height, block *types.Block, data []byte) (*Results, error) {
	results, err := DecodeResults(block, data)
	if err != nil || !results.isOfProtocol4 || len(results.batches) > 0 || !results.hasEffects() || directory.Protocol < types.Protocol4 {
		return results, err
	}
	expiredRowCount := 0
	for index := range directory.Firms {
		for _, group := range directory.Firms[index].Groups {
			if group.state == GroupPending && nextHeight <= block.GetHeight() {
				return results, nil // It may expire in block.
			}
			if group.state == GroupExpired && group.End.Height == block.GetHeight() {
				expiredRowCount += len(group.Rows)
			}
		}
	}
	results.setClosingIndex(min(expiredRowCount, len(results.statuses)))
	return results, nil
}

// deriveDivision corrects the start of the closing step. The rows and actions of the block fix every other boundary.
func (r *Results) deriveDivision() {
	last := len(r.batches) - 1
	switch {
	case r.isDivisionSalted || (last >= 0 && r.batches[last].Kind != types.ActionBatch):
	case !r.isOfProtocol4:
		r.setClosingIndex(len(r.statuses))
	case last < 0:
		r.setClosingIndex(r.findExpiredGroupsEnd())
	default:
		r.setClosingIndex(r.findEffectsEnd(r.batches[last].Action, int(r.firstIndexes[last])))
	}
}

// findEffectsEnd returns the index after the last effect of the last action, which has payload and its outcome at actionIndex.
func (r *Results) findEffectsEnd(payload []byte, actionIndex int) int {
	end := actionIndex + 1
	if end < len(r.statuses) && r.statuses[actionIndex] == types.StatusSettled {
		switch decoded, _ := action.Decode(payload); decoded.(type) { // A settled action decodes.
		case *action.PostGroup, *action.ApproveGroup:
			return min(end+int(r.findEffect(end).GroupSize), len(r.statuses))
		}
	}
	for end < len(r.statuses) && isCausedByAction(r.findEffect(end)) {
		end++
	}
	return end
}

// isCausedByAction reports whether no closing step has such an effect. That holds for all effects of actions but a settled posted group.
func isCausedByAction(effect *types.Outcome) bool {
	isMovement := effect.GroupSize == 0 && (effect.Kind == types.CreditOutcome || effect.Kind == types.DebitOutcome)
	return isMovement || effect.Status == types.StatusPending || effect.Status == types.StatusWithdrawn || effect.Status == types.StatusSuperseded
}

// findExpiredGroupsEnd returns the highest index, up to the stated start of the closing step, before which a block without batches
// has only whole groups that can be expired PendingGroups. Only the state tells those from posts that the closing step has expired.
func (r *Results) findExpiredGroupsEnd() (end int) {
	for index := range r.getClosingIndex() {
		row, first := r.findEffect(index), r.findEffect(end)
		if row.Kind != types.TransferOutcome || row.Status != types.StatusExpired || row.GroupSize == 0 || !row.Transfer.Options.IsZero() ||
			row.Firm != first.Firm || row.Transfer.Reference != first.Transfer.Reference {
			break
		}
		isOfTrade := index+1 < len(r.statuses) && r.findEffect(index+1).Kind == types.ReferenceOutcome
		if row.GroupIndex+1 == row.GroupSize && !isOfTrade {
			end = index + 1
		}
	}
	return end
}

// setClosingIndex moves the start of the closing step to index. Every outcome between the two is an effect.
func (r *Results) setClosingIndex(index int) {
	statedIndex := r.getClosingIndex()
	if index == statedIndex {
		return
	}
	first := min(index, statedIndex)
	outcomes := make([]types.Outcome, len(r.statuses)-first)
	for offset := range outcomes {
		outcomes[offset] = *r.findEffect(first + offset)
		delete(r.effects, first+offset)
	}
	r.statuses, r.closing = r.statuses[:first], nil
	for offset, outcome := range outcomes {
		r.isClosing = first+offset >= index
		r.appendEffect(outcome)
	}
}
