package ledger

import (
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// lookupRunLength is the number of queries whose hashes and cache misses are taken together. An execution waits for at most one run.
const lookupRunLength = 64

// lookupBuffers would escape to the heap through the hash function.
type lookupBuffers struct {
	preimages [2 * lookupRunLength]types.Hash
	digests   [lookupRunLength]types.Hash
}

var idleLookupBuffers = sync.Pool{New: func() any { return new(lookupBuffers) }}

// FindBatches is FindBatch for each of batches, and faster. A position has height 0 if there is none.
func (l *Ledger) FindBatches(batches []*types.Batch) []types.Position {
	positions, w := make([]types.Position, len(batches)), &l.window
	var tableHashes [lookupRunLength]uint64
	for first := 0; first < len(batches); first += lookupRunLength {
		run := batches[first:min(first+lookupRunLength, len(batches))]
		for offset, batch := range run {
			tableHashes[offset] = getHashKey(&batch.ID).getTableHash()
		}
		w.mutex.Lock()
		if len(run) > 1 {
			w.table.prefetchBuckets(tableHashes[:len(run)], w.sequences[0])
		}
		for offset, batch := range run {
			positions[first+offset], _ = w.findLockedKey(new(getBatchKey(&batch.ID)))
		}
		w.mutex.Unlock()
	}
	return positions
}

// FindReferences sets each of positions, which are zero, to that of the outcome that answers its query, if it is in the window.
func (l *Ledger) FindReferences(positions []types.Position, firm types.FirmID, queries []types.ReferenceQuery) {
	for len(queries) > 0 {
		count := min(len(queries), lookupRunLength)
		l.window.findRows(takePrefix(&positions, count), l.directory.Protocol, firm, takePrefix(&queries, count))
	}
}

// hashQueries computes the keys of at most lookupRunLength queries. Those of an invalid reference are arbitrary.
func (b *lookupBuffers) hashQueries(firm types.FirmID, queries []types.ReferenceQuery) {
	for index, query := range queries {
		putFoldedPreimage(&b.preimages[2*index], &b.preimages[2*index+1], firm, query.Reference[:min(len(query.Reference), types.MaxReferenceLength)])
	}
	crypto.HashPairs(b.digests[:], b.preimages[:2*len(queries)])
	for index, query := range queries {
		getHashKey(&b.digests[index]).completeRowKey(firm, query)
	}
}

// ListQueryEntries is AppendQueryEntries for each of queries, with its index as the outcome index, and several times faster.
func ListQueryEntries(firm types.FirmID, queries []types.ReferenceQuery) []referencelog.Entry {
	buffers, entries := idleLookupBuffers.Get().(*lookupBuffers), make([]referencelog.Entry, 0, len(queries))
	defer idleLookupBuffers.Put(buffers)
	for index, query := range queries {
		if index%lookupRunLength == 0 {
			buffers.hashQueries(firm, queries[index:min(index+lookupRunLength, len(queries))])
		}
		if len(query.Reference) > types.MaxReferenceLength || lookalike.MayHaveExtendedSpelling(query.Reference) {
			entries = AppendQueryEntries(entries, firm, query, index)
		} else {
			entries = append(entries, getHashKey(&buffers.digests[index%lookupRunLength]).getLogEntry(uint32(index)))
		}
	}
	return entries
}

func (w *referenceWindow) findRows(positions []types.Position, protocol types.ProtocolVersion, firm types.FirmID, queries []types.ReferenceQuery) {
	buffers := idleLookupBuffers.Get().(*lookupBuffers)
	defer idleLookupBuffers.Put(buffers)
	buffers.hashQueries(firm, queries)
	var extendedKeys [lookupRunLength]*windowKey
	var tableHashes [lookupRunLength]uint64
	var isPending [lookupRunLength]bool
	hasProtocol1Keys := w.hasProtocol1Keys()
	for index, query := range queries {
		if isPending[index] = types.ValidateReference(query.Reference) == nil; !isPending[index] {
			continue
		}
		if hasProtocol1Keys {
			positions[index], _ = w.findKey(new(getReferenceKey(firm, query.Reference)))
			isPending[index] = positions[index].Height == 0
		}
		if tableHashes[index] = getHashKey(&buffers.digests[index]).getTableHash(); query.Terms != 0 {
			extendedKeys[index] = findExtendedKey(protocol, firm, query)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.table.prefetchBuckets(tableHashes[:len(queries)], w.sequences[0])
	for index, query := range queries {
		if isPending[index] {
			positions[index] = w.findRow(query.Terms != 0, getHashKey(&buffers.digests[index]), extendedKeys[index])
		}
	}
}

// findRow returns the position of the committed outcome that answers the query with keys, of which some may be nil, or zero.
// The table must be locked.
func (w *referenceWindow) findRow(hasTerms bool, keys ...*windowKey) (position types.Position) {
	closestRelation := identicalReference
	if hasTerms {
		closestRelation = lookalikeWithSameTerms
	}
	for _, key := range keys {
		if key == nil {
			continue
		}
		for sequence := range w.table.findSequences(key, w.sequences[0]) {
			stored, storedPosition := w.getEntry(sequence)
			if stored == nil {
				continue
			}
			// Like the index, it selects the lowest position of the closest relation, so that all nodes name the same one.
			if relation := key.getRelation(stored); relation > closestRelation || (relation == closestRelation && (position.Height == 0 || storedPosition.Compare(position) < 0)) {
				position, closestRelation = storedPosition, relation
			}
		}
	}
	return position
}
