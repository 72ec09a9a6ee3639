package ledger

import (
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Preparation is the part of the execution of some batches that depends on no state: folding, keys, salts and leaves.
// Any number of them can be computed in parallel, so that only accounts and the window remain for the serial part.
// Each array has one element for each row of the batches that are no actions.
type Preparation struct {
	protocol types.ProtocolVersion
	batches  []*types.Batch
	// rows has all rows, or if there are bundles, the run that was last copied from those.
	rows                            preparedRows
	bundles                         []PreparedBundle
	takenRowCount, takenBundleCount int
	// hasher and hashes are scratch space.
	hasher types.OutcomeHasher
	hashes []types.Hash
}

// preparedRows describes consecutive rows.
type preparedRows struct {
	keys []windowKey
	// extendedKeys is empty if no row has an extended spelling, and otherwise zero for each row without one.
	extendedKeys []windowKey
	// leaves are those of the rows if they settle. Both are empty before types.Protocol4.
	salts  []byte
	leaves []types.Hash
}

// takeRows removes the first count rows from r, and returns them.
func (r *preparedRows) takeRows(count int) preparedRows {
	return preparedRows{takePrefix(&r.keys, count), takePrefix(&r.extendedKeys, count), takePrefix(&r.salts, count*saltSize), takePrefix(&r.leaves, count)}
}

func takePrefix[T any](elements *[]T, count int) (prefix []T) {
	if len(*elements) > 0 {
		prefix, *elements = (*elements)[:count], (*elements)[count:]
	}
	return prefix
}

func (r *preparedRows) removeAll() {
	*r = preparedRows{keys: r.keys[:0], extendedKeys: r.extendedKeys[:0], salts: r.salts[:0], leaves: r.leaves[:0]}
}

func (r *preparedRows) padExtendedKeys() {
	r.extendedKeys = append(r.extendedKeys, make([]windowKey, len(r.keys)-len(r.extendedKeys))...)
}

// findExtendedKey returns the key of the extended spelling of row, or nil.
func (r *preparedRows) findExtendedKey(row int) *windowKey {
	if len(r.extendedKeys) == 0 || r.extendedKeys[row] == (windowKey{}) {
		return nil
	}
	return &r.extendedKeys[row]
}

var idlePreparations = sync.Pool{New: func() any { return new(Preparation) }}

// Prepare returns the preparation of batches for a block of protocol. One call of Execution.ExecutePrepared consumes it.
func Prepare(protocol types.ProtocolVersion, batches []*types.Batch) *Preparation {
	p := prepareKeys(protocol, batches)
	if protocol < types.Protocol4 {
		return p
	}
	p.rows.salts, p.rows.leaves = slices.Grow(p.rows.salts, len(p.rows.keys)*saltSize), slices.Grow(p.rows.leaves, len(p.rows.keys))
	for len(batches) > 0 {
		batchCount, _ := measureRun(batches)
		p.hashSettledLeaves(takePrefix(&batches, batchCount))
	}
	return p
}

// prepareKeys is Prepare without salts and leaves.
func prepareKeys(protocol types.ProtocolVersion, batches []*types.Batch) *Preparation {
	p := acquirePreparation(protocol, batches)
	for len(batches) > 0 {
		batchCount, rowCount := measureRun(batches)
		p.addKeys(batches[:batchCount], rowCount)
		batches = batches[batchCount:]
	}
	if len(p.rows.extendedKeys) > 0 {
		p.rows.padExtendedKeys()
	}
	return p
}

// acquirePreparation returns one without rows.
func acquirePreparation(protocol types.ProtocolVersion, batches []*types.Batch) *Preparation {
	p := idlePreparations.Get().(*Preparation)
	p.protocol, p.batches, p.takenRowCount, p.takenBundleCount = protocol, batches, 0, 0
	p.rows.removeAll()
	return p
}

func (p *Preparation) release() {
	for index := range p.bundles {
		p.bundles[index].release()
	}
	p.batches, p.bundles = nil, slices.Delete(p.bundles, 0, len(p.bundles))
	idlePreparations.Put(p)
}

// measureRun returns the first batches whose hashes and cache misses are taken together. An action ends a run,
// because it can open accounts and move the overlay's slots.
func measureRun(batches []*types.Batch) (batchCount, rowCount int) {
	for hasAction := false; batchCount < len(batches) && rowCount < prefetchRowCount && !hasAction; batchCount++ {
		rowCount, hasAction = rowCount+len(batches[batchCount].Transfers), batches[batchCount].Kind == types.ActionBatch
	}
	return batchCount, rowCount
}

// addKeys appends getRowKey and findExtendedKey of each of the rowCount rows of batches.
func (p *Preparation) addKeys(batches []*types.Batch, rowCount int) {
	p.hashes = slices.Grow(p.hashes[:0], 3*rowCount)[:3*rowCount]
	preimages, digests := p.hashes[:2*rowCount], p.hashes[2*rowCount:]
	next := 0
	for _, batch := range batches {
		for row := range batch.Transfers {
			if firm, reference := batch.GetRowFirm(row), batch.Transfers[row].Reference; p.protocol == types.Protocol1 {
				putReferencePreimage(&preimages[next], &preimages[next+1], firm, reference)
			} else {
				putFoldedPreimage(&preimages[next], &preimages[next+1], firm, reference)
			}
			next += 2
		}
	}
	crypto.HashPairs(digests, preimages)
	for _, batch := range batches {
		for row := range batch.Transfers {
			p.addKey(getHashKey(&digests[row]), batch, row)
		}
		digests = digests[len(batch.Transfers):]
	}
}

// addKey completes and appends key, which is the hash of the row's preimage.
func (p *Preparation) addKey(key *windowKey, batch *types.Batch, row int) {
	rows, firm, query := &p.rows, batch.GetRowFirm(row), batch.Transfers[row].GetReferenceQuery()
	if p.protocol == types.Protocol1 {
		key.markAsReference()
	} else {
		key.completeRowKey(firm, query)
	}
	if !batch.HasOnlyPlainRows() {
		if extendedKey := findExtendedKey(p.protocol, firm, query); extendedKey != nil {
			rows.padExtendedKeys()
			rows.extendedKeys = append(rows.extendedKeys, *extendedKey)
		}
	}
	rows.keys = append(rows.keys, *key)
}

// hashSettledLeaves appends the salts and the leaves of the rows of batches.
func (p *Preparation) hashSettledLeaves(batches []*types.Batch) {
	for _, batch := range batches {
		p.hasher.AddRowSaltSeed(batch)
	}
	p.hashes = append(p.hashes[:0], p.hasher.Finish()...)
	for index, batch := range batches {
		p.hasher.AddSalts(types.RowSaltSeed(p.hashes[index]), 0, len(batch.Transfers))
	}
	first := len(p.rows.salts)
	p.rows.salts = appendSalts(p.rows.salts, p.hasher.Finish())
	salts := p.rows.salts[first:]
	for _, batch := range batches {
		if batch.Kind != types.ActionBatch {
			p.hasher.AddRows(batch, nil, takePrefix(&salts, len(batch.Transfers)*saltSize))
		}
	}
	p.rows.leaves = append(p.rows.leaves, p.hasher.Finish()...)
}
