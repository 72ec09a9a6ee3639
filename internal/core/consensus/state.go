package consensus

import (
	"cmp"
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const votingStateVersion = 1

// Position is a height and a round.
type Position struct {
	Height types.Height
	Round  types.Round
}

// Compare orders positions as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Round, other.Round))
}

// IsFencedBy reports whether a validator whose restart fence found fence may have signed at p before.
func (p Position) IsFencedBy(fence Position) bool {
	return p.Compare(Position{fence.Height, fence.Round + 1}) <= 0 || p == Position{fence.Height + 1, 0}
}

func (p Position) appendTo(buffer []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(buffer, uint64(p.Height)), uint32(p.Round))
}

func readPosition(reader *codec.Reader) Position {
	return Position{Height: types.ReadHeight(reader), Round: types.Round(reader.ReadUint32())}
}

// VotingState is the signer record. It is stored as one atomic record, so a position is never on disk
// without its admitting certificate. It also persists the restart fence: the next start's fence is at
// or above the stored position.
type VotingState struct {
	Position Position
	// ContextHash and ParentTime are those of Position.Height. They are zero in a new record.
	ContextHash types.Hash
	ParentTime  types.Time
	// Admission is the parent's commit certificate in round 0, and later the previous round's timeout
	// certificate or this round's polka. It is nil at height 1, round 0.
	Admission *types.SignedStatement
	// Lock is the polka of the locked block, or nil.
	Lock *types.SignedStatement
}

// NewVotingState returns the record that is created together with a key.
func NewVotingState() *VotingState { return &VotingState{Position: Position{Height: 1}} }

// Encode returns the stored form.
func (s *VotingState) Encode() []byte {
	buffer := append(s.Position.appendTo([]byte{votingStateVersion}), s.ContextHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.ParentTime))
	return codec.AppendOptional(codec.AppendOptional(buffer, s.Admission), s.Lock)
}

// DecodeVotingState decodes the stored form.
func DecodeVotingState(data []byte) (*VotingState, error) {
	return codec.Decode(data, func(reader *codec.Reader) *VotingState {
		reader.ExpectVersion("signer record", votingStateVersion)
		return &VotingState{
			Position: readPosition(reader), ContextHash: types.ReadHash(reader), ParentTime: types.ReadTime(reader),
			Admission: codec.ReadOptional(reader, types.ReadSignedStatement), Lock: codec.ReadOptional(reader, types.ReadSignedStatement),
		}
	})
}
