package referencelog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrInvalid means that bytes are no part of a reference log at their offset.
var ErrInvalid = errors.New("invalid page of a reference log")

// Fragment has consecutive entries of one height within one page.
type Fragment struct {
	Height types.Height
	// End is the digest of the log up to the end of the fragment.
	End     Digest
	entries []byte
}

// AppendEntries appends the decoded entries.
func (f Fragment) AppendEntries(entries []Entry) []Entry {
	var nextIndex uint32
	for data := f.entries; len(data) >= EntrySize; {
		word := binary.BigEndian.Uint64(data)
		entry := Entry{
			Fingerprint: word >> (64 - FingerprintBits), Index: nextIndex,
			Spelling: uint16(word>>4) & tagMask, Terms: (uint16(word)<<8 | uint16(data[8])) & tagMask,
		}
		if data = data[EntrySize:]; word&explicitIndexBit != 0 {
			value, size := binary.Uvarint(data)
			entry.Index, data = uint32(value>>1)|uint32(value)<<31, data[max(size, 0):]
		}
		entries, nextIndex = append(entries, entry), entry.GetIndex()+1
	}
	return entries
}

// CheckPages checks that data, at the offset start of a page, is consistent in itself, and returns the digests at its two ends.
// It is authentic if after is. data ends with a page or a fragment.
func CheckPages(id ID, start int64, data []byte) (before, after Digest, err error) {
	return VisitFragments(id, start, data, func(Fragment) {})
}

// VisitFragments is CheckPages with a call of visit for each fragment, before the fragment is known to be intact.
func VisitFragments(id ID, start int64, data []byte, visit func(Fragment)) (before, after Digest, err error) {
	if start < 0 || start%PageSize != 0 || len(data) < crypto.HashSize {
		return before, after, fmt.Errorf("%w: %d bytes at offset %d of log %s", ErrInvalid, len(data), start, id)
	}
	before = Digest{Length: start, Hash: types.Hash(data)}
	after = before
	for page := range slices.Chunk(data, PageSize) {
		pageStart, isValid := after.Length, false
		if after, isValid = after.addPage(id, page, visit); !isValid {
			return Digest{}, Digest{}, fmt.Errorf("%w: at offset %d of log %s", ErrInvalid, pageStart, id)
		}
	}
	return before, after, nil
}

func (d Digest) addPage(id ID, page []byte, visit func(Fragment)) (_ Digest, isValid bool) {
	end := d.Length + int64(len(page))
	body, hasHash := bytes.CutPrefix(page[:min(len(page), bodyEnd)], d.Hash[:])
	if d.Length += crypto.HashSize; !hasHash {
		return d, false
	}
	for isFirst := true; isFirst || (len(body) >= lengthSize && binary.BigEndian.Uint16(body) != 0); isFirst = false {
		if len(body) < lengthSize {
			return d, false
		}
		size := int(binary.BigEndian.Uint16(body))
		if size <= lengthSize || size > len(body) {
			return d, false
		}
		height, heightSize := binary.Uvarint(body[lengthSize:size])
		if heightSize <= 0 {
			return d, false
		}
		d = d.addFragment(id, body[:size])
		visit(Fragment{Height: types.Height(height), End: d, entries: body[lengthSize+heightSize : size]})
		body = body[size:]
	}
	if len(page) < PageSize {
		return d, d.Length == end
	}
	isPadded := len(body) < minFragmentSpace && len(bytes.TrimLeft(body, "\x00")) == 0
	return Digest{Length: end, Hash: d.Hash}, isPadded && types.Hash(page[bodyEnd:]) == d.Hash
}
