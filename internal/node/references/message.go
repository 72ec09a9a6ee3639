package references

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	messageVersion = 1
	// maxRequestQueries keeps a request below 300 KiB.
	maxRequestQueries = 4096
	// headerSize covers the version, the kind and the id of the request.
	headerSize = 10
	// unconfirmedBit is set in the index of a query whose use is unconfirmed.
	unconfirmedBit = 1 << 15
)

type messageKind uint8

const (
	requestKind messageKind = iota + 1
	answerKind
	// declineKind has no body. The peer lacks a complete index or is busy.
	declineKind
	_ // Release 0.4.0 asks for attestations of single batches with this kind.
	attestationRequestKind
)

func encodeHeader(kind messageKind, id uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{messageVersion, byte(kind)}, id)
}

// request asks for the uses up to height, so that all honest nodes name the same positions.
type request struct {
	firm    types.FirmID
	height  types.Height
	queries []types.ReferenceQuery
}

func (r *request) appendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(buffer, uint16(r.firm)), uint64(r.height))
	return codec.AppendList(buffer, r.queries, func(query *types.ReferenceQuery, buffer []byte) []byte {
		return binary.BigEndian.AppendUint64(codec.AppendBytes(buffer, query.Reference), query.Terms)
	})
}

func readRequest(reader *codec.Reader) *request {
	r := &request{firm: types.FirmID(reader.ReadUint16()), height: types.ReadHeight(reader)}
	r.queries = codec.ReadList(reader, maxRequestQueries, func(reader *codec.Reader) types.ReferenceQuery {
		query := types.ReferenceQuery{Reference: reader.ReadString(types.MaxReferenceLength), Terms: reader.ReadUint64()}
		if err := types.ValidateReference(query.Reference); err != nil {
			reader.Fail("%w", err)
		}
		return query
	})
	return r
}

// isUpTo reports whether u is a use on a predecessor, or at most at height.
func (u Use) isUpTo(height types.Height) bool {
	return u.IsOnPredecessor || (u.Height != 0 && u.Height <= height)
}

// appendAnswer appends each of uses that is on a predecessor or at most at the height of r, after the index of its query.
// Height 0 stands for a predecessor.
func (r *request) appendAnswer(buffer []byte, uses []Use) []byte {
	for index, use := range uses {
		if use.Height > r.height {
			use.Position, use.IsUnconfirmed = types.Position{}, false
		}
		if use.isUpTo(r.height) {
			if use.IsUnconfirmed {
				index |= unconfirmedBit
			}
			buffer = binary.BigEndian.AppendUint16(buffer, uint16(index))
			buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(use.Height)), use.Index)
		}
	}
	return buffer
}

func (r *request) readAnswer(reader *codec.Reader) []Use {
	uses := make([]Use, len(r.queries))
	for next := 0; reader.GetRemainingCount() > 0 && reader.GetError() == nil; {
		index, position := int(reader.ReadUint16()), types.Position{Height: types.ReadHeight(reader), Index: reader.ReadUint32()}
		isUnconfirmed := index&unconfirmedBit != 0
		if index &^= unconfirmedBit; index < next || index >= len(uses) || position.Height > r.height {
			reader.Fail("query %d has a use at height %d, expected a query from %d to %d and a height up to %d", index, position.Height, next, len(uses)-1, r.height)
			break
		}
		uses[index], next = Use{Position: position, IsUnconfirmed: isUnconfirmed, IsOnPredecessor: position.Height == 0}, index+1
	}
	return uses
}
