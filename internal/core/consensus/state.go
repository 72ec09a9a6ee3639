package consensus

import (
	"cmp"
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A record is written in the lowest version that has its fields: Jumps needs 2, and MinValidatorsEpoch 3.
const (
	votingStateVersion1 = 1
	votingStateVersion2 = 2
	votingStateVersion3 = 3
)

// MaxJumps bounds VotingState.Jumps.
const MaxJumps = 16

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
	// Jumps lists the latest points at which the signer skipped heights, in ascending order.
	Jumps []Jump
	// MinValidatorsEpoch is GetMinValidatorsEpoch of the context. It is nil for version 1, where the height determines it.
	MinValidatorsEpoch *types.Epoch
}

// WithMinValidatorsEpoch sets MinValidatorsEpoch for context, and returns the record.
func (s *VotingState) WithMinValidatorsEpoch(context *types.Context, length types.EpochLength) *VotingState {
	if context.Version != types.ContextVersion1 {
		s.MinValidatorsEpoch = new(context.GetMinValidatorsEpoch(length))
	}
	return s
}

// Jump is the last context that a signer held before it moved to one that is not its child, as after a state
// sync. Everything that it had signed until then has at most this height and this parent time.
type Jump struct {
	Height      types.Height
	ContextHash types.Hash
	ParentTime  types.Time
}

func (j *Jump) appendTo(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(j.Height)), j.ContextHash[:]...)
	return binary.BigEndian.AppendUint64(buffer, uint64(j.ParentTime))
}

func readJump(reader *codec.Reader) Jump {
	return Jump{Height: types.ReadHeight(reader), ContextHash: types.ReadHash(reader), ParentTime: types.ReadTime(reader)}
}

// NewVotingState returns the record that is created together with a key.
func NewVotingState() *VotingState { return &VotingState{Position: Position{Height: 1}} }

// Encode returns the stored form.
func (s *VotingState) Encode() []byte {
	buffer := append(s.Position.appendTo([]byte{votingStateVersion1}), s.ContextHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.ParentTime))
	buffer = codec.AppendOptional(codec.AppendOptional(buffer, s.Admission), s.Lock)
	if len(s.Jumps) > 0 || s.MinValidatorsEpoch != nil {
		buffer = codec.AppendList(buffer, s.Jumps, (*Jump).appendTo)
		buffer[0] = votingStateVersion2
	}
	if s.MinValidatorsEpoch != nil {
		buffer = binary.BigEndian.AppendUint64(buffer, uint64(*s.MinValidatorsEpoch))
		buffer[0] = votingStateVersion3
	}
	return buffer
}

// DecodeVotingState decodes the stored form.
func DecodeVotingState(data []byte) (*VotingState, error) {
	return codec.Decode(data, func(reader *codec.Reader) *VotingState {
		hasEpoch := reader.SkipPrefix(votingStateVersion3)
		hasJumps := hasEpoch || reader.SkipPrefix(votingStateVersion2)
		if !hasJumps {
			reader.ExpectVersion("signer record", votingStateVersion1)
		}
		state := &VotingState{
			Position: readPosition(reader), ContextHash: types.ReadHash(reader), ParentTime: types.ReadTime(reader),
			Admission: codec.ReadOptional(reader, types.ReadSignedStatement), Lock: codec.ReadOptional(reader, types.ReadSignedStatement),
		}
		if hasJumps {
			state.Jumps = codec.ReadList(reader, MaxJumps, readJump)
		}
		if hasJumps && !hasEpoch && len(state.Jumps) == 0 {
			reader.Fail("signer record of version %d has no jump", votingStateVersion2)
		}
		if hasEpoch {
			state.MinValidatorsEpoch = new(types.Epoch(reader.ReadUint64()))
		}
		return state
	})
}
