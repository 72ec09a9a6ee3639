package ledger

import (
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PreparedBundle is the preparation of one bundle whose slice is not known yet. One call of JoinPreparations takes it over.
type PreparedBundle struct {
	rows  preparedRows
	owner *sharedPreparation
}

// sharedPreparation holds the rows of remainingCount bundles. If one is never consumed, the garbage collector frees it.
type sharedPreparation struct {
	*Preparation
	remainingCount atomic.Int32
}

// PrepareBundles prepares bundles together for a block of protocol, and returns an element for each.
func PrepareBundles(protocol types.ProtocolVersion, bundles []*types.Bundle) []PreparedBundle {
	owner, prepared := &sharedPreparation{Preparation: Prepare(protocol, types.ListBatches(bundles))}, make([]PreparedBundle, len(bundles))
	owner.remainingCount.Store(int32(len(bundles)))
	rows := owner.rows
	for index, bundle := range bundles {
		rowCount := 0
		for _, batch := range bundle.Batches {
			rowCount += len(batch.Transfers)
		}
		prepared[index] = PreparedBundle{rows.takeRows(rowCount), owner}
	}
	owner.batches = nil
	return prepared
}

func (b *PreparedBundle) isFor(protocol types.ProtocolVersion) bool {
	return b.owner != nil && b.owner.protocol == protocol
}

// JoinPreparations returns the equivalent of Prepare for the batches of slice. prepared is empty, or has an element for each of its bundles.
// Those that are zero or for another protocol are computed now.
func JoinPreparations(protocol types.ProtocolVersion, slice *types.Slice, prepared []PreparedBundle) *Preparation {
	var missing []*types.Bundle
	for index := range prepared {
		if !prepared[index].isFor(protocol) {
			missing = append(missing, slice.Bundles[index])
		}
	}
	if len(missing) == len(prepared) {
		return Prepare(protocol, slice.Batches)
	}
	var computed []PreparedBundle
	if len(missing) > 0 {
		computed = PrepareBundles(protocol, missing)
	}
	joined := acquirePreparation(protocol, slice.Batches)
	for _, next := range prepared {
		if !next.isFor(protocol) {
			next = takePrefix(&computed, 1)[0]
		}
		joined.bundles = append(joined.bundles, next)
	}
	return joined
}

// takeRun returns the next rowCount rows, which are valid until the next call.
func (p *Preparation) takeRun(rowCount int) preparedRows {
	if len(p.bundles) == 0 {
		p.takenRowCount += rowCount
		rows := p.rows
		rows.takeRows(p.takenRowCount - rowCount)
		return rows.takeRows(rowCount)
	}
	for p.rows.removeAll(); len(p.rows.keys) < rowCount; {
		rows := &p.bundles[p.takenBundleCount].rows
		if p.rows.appendRows(new(rows.takeRows(min(rowCount-len(p.rows.keys), len(rows.keys))))); len(rows.keys) == 0 {
			p.takenBundleCount++
		}
	}
	return p.rows
}

func (b *PreparedBundle) release() {
	if b.owner.remainingCount.Add(-1) == 0 {
		b.owner.release()
	}
}

func (r *preparedRows) appendRows(other *preparedRows) {
	if len(other.extendedKeys) > 0 {
		r.padExtendedKeys()
	}
	r.keys, r.extendedKeys = append(r.keys, other.keys...), append(r.extendedKeys, other.extendedKeys...)
	if r.salts, r.leaves = append(r.salts, other.salts...), append(r.leaves, other.leaves...); len(r.extendedKeys) > 0 {
		r.padExtendedKeys()
	}
}
