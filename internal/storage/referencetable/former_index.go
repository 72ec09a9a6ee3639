package referencetable

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// FormerIndex is the read-only index of a release up to 0.4.0. It answers for a firm until the firm's legacy log has overtaken it.
// It must be safe for concurrent use.
type FormerIndex interface {
	// GetCoverage returns the height up to which it has all uses of firm. It is 0 after a failure or Remove.
	GetCoverage(firm types.FirmID) types.Height
	// FindReferences returns the position of the first outcome that answers each of queries, or a zero position.
	FindReferences(ctx context.Context, firm types.FirmID, queries []types.ReferenceQuery) ([]types.Position, error)
	// FindResolution returns the position of the end of the group with reference, or a zero position.
	FindResolution(firm types.FirmID, reference string) (types.Position, error)
	// Close and Remove, which also deletes its files, are idempotent.
	Close() error
	Remove() error
}

func (t *Tables) getFormerHeight(firm types.FirmID) types.Height {
	if t.config.FormerIndex == nil {
		return 0
	}
	return t.config.FormerIndex.GetCoverage(firm)
}

// updateBridge keeps a bridge exactly while the former index and the bridge reach further than the legacy log.
func (t *Tables) updateBridge(logs *firmLogs, tip *chainTip) {
	if logs.legacy == nil {
		return
	}
	formerHeight, legacy := t.getFormerHeight(logs.legacy.id.Firm), logs.legacy.getState()
	if bridge := logs.bridge; bridge == nil {
		if formerHeight > legacy.head.height || (formerHeight > 0 && legacy.gap != nil) {
			logs.bridge = t.newLog(logs.legacy.id, min(formerHeight, tip.getLastHeight(logs.legacy)))
		}
	} else if head := bridge.getState().head; formerHeight == 0 || (legacy.isComplete() && legacy.head.height >= head.height) {
		logs.bridge = nil
		bridge.writeMutex.Lock()
		defer bridge.writeMutex.Unlock()
		for segment := range bridge.head.Length/t.files.segmentSize + 1 {
			t.files.discardFile(getSegmentName(bridge.name, segment), 0)
		}
		bridge.clearState()
		bridge.changeState(func() { bridge.head.height = closedHeight })
	}
}

// closedHeight is the height of a head that no block extends.
const closedHeight = ^types.Height(0) - 1

// isFormerIndexObsolete reports whether no firm needs the former index, and no earlier release can use the data directory.
func (t *Tables) isFormerIndexObsolete() bool {
	tip, logs := t.getTip(), t.logs.Load()
	if t.config.FormerIndex == nil || tip.digests.FirstHeight == 0 || logs.scope == nil {
		return false
	}
	for firm, entry := range logs.firms {
		if !entry.isIndexed || !tip.hasLegacyLog(types.FirmID(firm)) {
			continue
		}
		if entry.legacy == nil || entry.bridge != nil {
			return false
		}
		if state := entry.legacy.getState(); !state.isComplete() || !tip.isAtLegacyEnd(state.head) {
			return false
		}
	}
	return true
}
