package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// windowKey is 128 bits of the SHA-256 of a batch body or of (firm, reference); window_rows.go has the form
// of the latter in Protocol2. The lowest bit of its last byte is replaced: 1 for a batch and 0 for a reference.
type windowKey [16]byte

func getBatchKey(id *types.Hash) windowKey {
	key := windowKey(id[:])
	key[len(key)-1] |= 1
	return key
}

// putReferencePreimage writes the 64 bytes that getReferenceKey hashes: the firm and the reference,
// padded with zeros. A reference that does not fit is replaced by the byte 1 and its SHA-256. No
// reference has a control character, so both forms are unambiguous.
func putReferencePreimage(first, second *types.Hash, firm types.FirmID, reference string) {
	*first, *second = types.Hash{}, types.Hash{}
	binary.BigEndian.PutUint16(first[:], uint16(firm))
	if len(reference) > 2*crypto.HashSize-2 {
		first[2], *second = 1, crypto.HashBytes([]byte(reference))
		return
	}
	if count := copy(first[2:], reference); count < len(reference) {
		copy(second[:], reference[count:])
	}
}

// getHashKey returns the first bytes of hash as a key.
func getHashKey(hash *types.Hash) *windowKey { return (*windowKey)(hash[:]) }

func (k *windowKey) markAsReference() { k[len(k)-1] &^= 1 }

func (k *windowKey) isBatchKey() bool { return k[len(k)-1]&1 == 1 }

// getReferenceKey returns the key of a row in Protocol1.
func getReferenceKey(firm types.FirmID, reference string) windowKey {
	var hashes [3]types.Hash
	putReferencePreimage(&hashes[0], &hashes[1], firm, reference)
	crypto.HashPairs(hashes[2:], hashes[:2])
	key := getHashKey(&hashes[2])
	key.markAsReference()
	return *key
}

func (k *windowKey) getTableHash() uint64 { return mixBits(binary.LittleEndian.Uint64(k[:])) }

// entryList is a sequence of entries, each a windowKey and the big-endian index of its outcome. It is
// hashed and stored in this form.
type entryList []byte

const entrySize = len(windowKey{}) + 4

func (l entryList) getCount() int { return len(l) / entrySize }

func (l entryList) getKey(entry int) *windowKey { return (*windowKey)(l[entry*entrySize:]) }

func (l entryList) hasKeyAt(entry int, key *windowKey) bool {
	return entry < l.getCount() && *l.getKey(entry) == *key
}

func (l entryList) getOutcomeIndex(entry int) uint32 {
	return binary.BigEndian.Uint32(l[entry*entrySize+len(windowKey{}):])
}

func (l entryList) appendEntry(key *windowKey, outcomeIndex int) entryList {
	return binary.BigEndian.AppendUint32(append(l, key[:]...), uint32(outcomeIndex))
}

// heightEntries are the keys that one block used. They are immutable.
type heightEntries struct {
	height  types.Height
	entries entryList
	hash    types.Hash
}

// newHeightEntries copies entries.
func newHeightEntries(height types.Height, entries entryList) heightEntries {
	return heightEntries{height: height, entries: slices.Clone(entries), hash: crypto.HashBytes(entries)}
}

func countEntries(heights []heightEntries) (entryCount int) {
	for index := range heights {
		entryCount += heights[index].entries.getCount()
	}
	return entryCount
}
