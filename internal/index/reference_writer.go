package index

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// referenceWriter sorts the reference keys of a height, so that memtable inserts reuse their skiplist
// position. Its buffers hold no pointers and serve every height.
type referenceWriter struct {
	keyBytes []byte
	keys     []referenceKey
}

// referenceKey locates the key of the outcome at index in keyBytes.
type referenceKey struct {
	// prefix is the 8 bytes after the table byte, padded with zeros. It decides most comparisons.
	prefix            uint64
	start, end, index uint32
}

func (w *referenceWriter) getBytes(key referenceKey) []byte { return w.keyBytes[key.start:key.end] }

// addReferences adds the references that the selected firms use in outcomes.
func (w *referenceWriter) addReferences(batch *pebble.Batch, height types.Height, outcomes iter.Seq2[int, *types.Outcome], isSelected func(types.FirmID) bool) error {
	w.keyBytes, w.keys = w.keyBytes[:0], w.keys[:0]
	for index, outcome := range outcomes {
		if isSelected(outcome.Firm) && outcome.Status.UsesReference() && outcome.GetReference() != "" {
			start := len(w.keyBytes)
			w.keyBytes = appendReferenceKey(w.keyBytes, outcome.Firm, outcome.GetReference())
			var prefix [8]byte
			copy(prefix[:], w.keyBytes[start+1:])
			w.keys = append(w.keys, referenceKey{prefix: binary.BigEndian.Uint64(prefix[:]), start: uint32(start), end: uint32(len(w.keyBytes)), index: uint32(index)})
		}
	}
	slices.SortFunc(w.keys, func(left, right referenceKey) int {
		if left.prefix != right.prefix {
			return cmp.Compare(left.prefix, right.prefix)
		}
		return bytes.Compare(w.getBytes(left), w.getBytes(right))
	})
	var value []byte
	for _, key := range w.keys {
		value = appendPosition(value[:0], types.Position{Height: height, Index: key.index})
		if err := batch.Merge(w.getBytes(key), value, nil); err != nil {
			return err
		}
	}
	return nil
}
