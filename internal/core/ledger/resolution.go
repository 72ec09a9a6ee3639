package ledger

import (
	"encoding/binary"
	"iter"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// GetResolutions iterates in order over the outcomes that supersede the first outcome of their firm and reference:
// each waiting row that has ended in this block, and the first row of each posted group that has. That row is repeated
// with the Firm of each matching post. The outcomes have no salts.
func (r *Results) GetResolutions() iter.Seq2[int, *types.Outcome] {
	return func(yield func(int, *types.Outcome) bool) {
		for offset := range r.effects {
			source, outcome := offset, &r.effects[offset].Outcome
			switch {
			case outcome.Kind == types.ActionOutcome:
				source -= int(outcome.GroupSize) + int(outcome.GroupIndex)
			case outcome.Kind != types.TransferOutcome:
				continue
			case outcome.GroupIndex > 0 && offset > 0 && r.effects[offset-1].Firm == outcome.Firm && r.effects[offset-1].GetReference() == outcome.GetReference():
				continue
			}
			resolution := r.effects[max(source, 0)]
			if resolution.Firm = outcome.Firm; !yield(resolution.index, &resolution.Outcome) {
				return
			}
		}
	}
}

// IsResolvable reports whether the outcome at index can have a resolution. Besides an interim outcome, that is a post
// with StatusMatched, or with StatusSettled: it settled at once, or was posted in protocol 1.
func (r *Results) IsResolvable(index int) bool {
	if status := r.statuses[index]; (status != types.StatusSettled && status != types.StatusMatched) || r.findEffect(index) != nil {
		return status.IsInterim()
	}
	batch := r.batches[r.findBatch(index)]
	if batch.Kind != types.ActionBatch {
		return false
	}
	switch decoded, _ := action.Decode(batch.Action); decoded.(type) { // An accepted action decodes.
	case *action.PostGroup, *action.PostGroupV1:
		return true
	}
	return false
}

// getResolutionKey returns the key under which the window holds the resolution of the row that waits from first.
func getResolutionKey(first types.Position) (key windowKey) {
	binary.BigEndian.PutUint32(key[:], first.Index)
	binary.LittleEndian.PutUint64(key[4:], uint64(first.Height))
	copy(key[12:], "end\x01") // The last bit marks it as no reference.
	return key
}

// FindResolution returns the position of the final outcome of the row whose StatusWaiting is at first, if that final
// outcome is in the window.
func (l *Ledger) FindResolution(first types.Position) (types.Position, bool) {
	return l.window.findKey(new(getResolutionKey(first)))
}

// visitResolutionKeys passes the keys that the block's resolutions add to the window to addKey. They follow the
// batchEntryCount keys of its batches.
func (e *Execution) visitResolutionKeys(batchEntryCount int, addKey func(key *windowKey, outcomeIndex int)) {
	for entry := range e.resolutions.getCount() {
		if entry == 0 && batchEntryCount == 0 {
			addKey(new(getProtocol2Marker(e.view.GetHeight())), 0)
		}
		addKey(e.resolutions.getKey(entry), int(e.resolutions.getOutcomeIndex(entry)))
	}
}
