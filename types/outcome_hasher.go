package types

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
)

// maxQueuedPreimages fills the lanes of the hash function several times, and keeps the preimages in the first-level cache.
const maxQueuedPreimages = 128

// OutcomeHasher computes many leaves, salts or digests together, which is several times faster than one at a time. The zero
// value is ready, and reuses its memory after Finish.
type OutcomeHasher struct {
	// preimages are the queued ones, and alias buffer.
	buffer    []byte
	preimages [][]byte
	hashes    []Hash
}

// queuePreimage queues what extended has after h.buffer.
func (h *OutcomeHasher) queuePreimage(extended []byte) {
	h.preimages, h.buffer = append(h.preimages, extended[len(h.buffer):]), extended
	if len(h.preimages) == maxQueuedPreimages {
		h.hashQueue()
	}
}

func (h *OutcomeHasher) hashQueue() {
	first := len(h.hashes)
	h.hashes = slices.Grow(h.hashes, len(h.preimages))[:first+len(h.preimages)]
	crypto.HashMessages(h.hashes[first:], h.preimages)
	h.buffer, h.preimages = h.buffer[:0], h.preimages[:0]
}

// Finish returns the hashes that were added since its last call, in order. The next addition overwrites them.
func (h *OutcomeHasher) Finish() []Hash {
	h.hashQueue()
	hashes := h.hashes
	h.hashes = hashes[:0]
	return hashes
}

// AddOutcome adds outcome.GetHash.
func (h *OutcomeHasher) AddOutcome(outcome *Outcome) { h.queuePreimage(outcome.AppendTo(h.buffer)) }

// AddRows adds the leaf of each row of batch, which is no action. It copies the encoded rows. salts holds their
// concatenated salts, and statuses is nil if all have settled.
func (h *OutcomeHasher) AddRows(batch *Batch, statuses []Status, salts []byte) {
	outcome, rows := batch.GetRowOutcome(0), batch.Bytes[batch.getRowsOffset():]
	outcome.Status = StatusSettled
	for row := range batch.Transfers {
		if statuses != nil {
			outcome.Status = statuses[row]
		}
		if batch.Kind == GroupBatch {
			outcome.Firm, outcome.GroupIndex = batch.GetRowFirm(row), uint16(row)
		}
		size, salt := batch.Transfers[row].getEncodedSize(), (*Salt)(salts[row*len(Salt{}):])
		h.queuePreimage(append(outcome.appendHeader(append(h.buffer, salt[:]...)), rows[:size]...))
		rows = rows[size:]
	}
}

// AddSalts adds, for rowCount rows from firstRow, a hash that starts with seed.GetSalt of the row.
func (h *OutcomeHasher) AddSalts(seed RowSaltSeed, firstRow, rowCount int) {
	for row := firstRow; row < firstRow+rowCount; row++ {
		h.queuePreimage(binary.BigEndian.AppendUint32(append(h.buffer, seed[:]...), uint32(row)))
	}
}

// AddRowSaltSeed adds batch.GetRowSaltSeed.
func (h *OutcomeHasher) AddRowSaltSeed(batch *Batch) {
	h.queuePreimage(append(append(append(h.buffer, rowSaltTag...), 0), batch.GetSignatureBytes()...))
}

// AddBatchDigest adds batch.GetDigest.
func (h *OutcomeHasher) AddBatchDigest(batch *Batch) {
	h.queuePreimage(append(append(h.buffer, batch.ID[:]...), batch.getSuffix()...))
}
