package index

import (
	"cmp"
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A use is a position, then the low fingerprintBytes of the XXH64 of the reference, then those of the terms.
const fingerprintBytes = 5

type fingerprint [fingerprintBytes]byte

func getFingerprint(hash uint64) fingerprint {
	var data [8]byte
	binary.LittleEndian.PutUint64(data[:], hash)
	return fingerprint(data[:])
}

func appendUse(buffer []byte, position types.Position, query types.ReferenceQuery) []byte {
	spelling, terms := getFingerprint(xxhash.Sum64String(query.Reference)), getFingerprint(query.Terms)
	return append(append(appendPosition(buffer, position), spelling[:]...), terms[:]...)
}

// lookup selects the answer to one query among the uses of its folded reference.
type lookup struct {
	key   []byte
	query types.ReferenceQuery
	// queryIndex differs from the index of the lookup if key is that of an extended spelling.
	queryIndex int
	// These are the lowest positions so far, or zero.
	identicalPosition, lookalikePosition types.Position
	// visitLookalike, if set, gets the position of each other spelling with the terms of query.
	visitLookalike func(types.Position)
}

// newLookups returns one lookup for each query, and then one for each extended spelling.
func newLookups(firm types.FirmID, queries []types.ReferenceQuery) []lookup {
	byteCount := 0
	for _, query := range queries {
		byteCount += referencePrefixBytes + len(query.Reference)
	}
	lookups, keys := make([]lookup, len(queries)), make([]byte, 0, byteCount)
	for index, query := range queries {
		start := len(keys)
		keys = appendReferenceKey(keys, firm, query.Reference)
		lookups[index] = lookup{key: keys[start:], query: query, queryIndex: index}
		if form, isDifferent := lookalike.AppendExtendedForm(nil, query.Reference); isDifferent && query.Terms != 0 {
			lookups = append(lookups, lookup{key: appendFormKey(nil, firm, form), query: query, queryIndex: index})
		}
	}
	return lookups
}

// addUses considers each use in value.
func (l *lookup) addUses(value []byte) error {
	ownSpelling := getFingerprint(xxhash.Sum64String(l.query.Reference))
	reader := codec.NewReader(value)
	for reader.GetRemainingCount() > 0 && reader.GetError() == nil {
		var spelling, terms fingerprint
		position := readPosition(reader)
		reader.ReadInto(spelling[:])
		reader.ReadInto(terms[:])
		if spelling == ownSpelling {
			lowerPosition(&l.identicalPosition, position)
		} else if l.query.Terms != 0 && terms == getFingerprint(l.query.Terms) {
			if lowerPosition(&l.lookalikePosition, position); l.visitLookalike != nil {
				l.visitLookalike(position)
			}
		}
	}
	return reader.GetError()
}

func lowerPosition(lowest *types.Position, position types.Position) {
	if lowest.Height == 0 || position.Compare(*lowest) < 0 {
		*lowest = position
	}
}

// getPosition prefers the identical reference, because Protocol1 executed lookalikes with the same terms.
func (l *lookup) getPosition() types.Position {
	return cmp.Or(l.identicalPosition, l.lookalikePosition)
}
