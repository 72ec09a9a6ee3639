// Package types defines Zuvaro's signed and hashed structures, each with one canonical encoding.
//
// AppendTo writes a structure, ReadX reads one from a stream, and DecodeX reads one from exactly
// the given bytes. Decoders check structure and limits, never signatures.
package types

import (
	"cmp"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Hash is a SHA-256 digest.
type Hash = crypto.Hash

// Height numbers blocks from 1.
type Height uint64

// Round numbers the attempts to decide one height, from 0.
type Round uint32

// Epoch numbers the periods of one validator set, from 0.
type Epoch uint64

// Power is voting power.
type Power uint64

// Time is milliseconds since the Unix epoch.
type Time uint64

// FirmID is a firm's index in the order of admission, genesis firms first. It is never reused.
type FirmID uint16

// AccountID identifies an account.
type AccountID uint64

// Amount is a quantity in an asset's minor units.
type Amount uint64

// Limits of the formats.
const (
	// MaxExactInteger bounds heights and times, so that JSON numbers hold them exactly.
	MaxExactInteger = 1<<53 - 1
	// MaxAmount bounds amounts, balances and the supply of an asset.
	MaxAmount Amount = 1<<63 - 1
	// MaxTotalPower bounds the power of a validator set, so that three times it is an exact JSON number.
	MaxTotalPower Power = 1 << 50
	// MaxValidators bounds a validator set.
	MaxValidators = 4096
	// MaxNameLength bounds the names of chains, firms and validators, in bytes.
	MaxNameLength = 64
	// MaxAddressLength bounds a validator's host:port, in bytes.
	MaxAddressLength = 255
	// MaxReferenceLength bounds a reference, in bytes.
	MaxReferenceLength = 64
	// MaxBatchTransfers bounds the rows of one batch.
	MaxBatchTransfers = 4096
	// MaxGroupTransfers bounds the rows of one atomic group.
	MaxGroupTransfers = 16
	// MaxBatchSigners bounds the signatures of one batch.
	MaxBatchSigners = 255
	// MaxActionBytes bounds the payload of an action batch.
	MaxActionBytes = 256 << 10
	// MinBatchBytes is below the size of any encoded batch: it is that of a signer and its signature.
	MinBatchBytes = signerSize + signatureSize
	// MaxBatchBytes bounds an encoded batch; MaxBatchTransfers rows of the largest size fit.
	MaxBatchBytes = 512 << 10
	// MaxSliceBytes bounds an encoded slice.
	MaxSliceBytes = 1 << 20
	// MaxBlockSlices bounds the slices of one block.
	MaxBlockSlices = 1024
	// MaxBlockEvidence bounds the evidence entries of one block.
	MaxBlockEvidence = 8192
)

// ErrMalformed is the cause of every decoding error.
var ErrMalformed = codec.ErrMalformed

// Position is the location of an outcome in the total order.
type Position struct {
	Height Height `json:"height"`
	Index  uint32 `json:"index"`
}

// Compare orders positions as cmp.Compare does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Height, other.Height), cmp.Compare(p.Index, other.Index))
}

// NewTime converts a wall-clock time, clamped to the representable range.
func NewTime(wallTime time.Time) Time {
	return Time(min(max(wallTime.UnixMilli(), 0), MaxExactInteger))
}

// ToTime converts to a UTC time.Time.
func (t Time) ToTime() time.Time { return time.UnixMilli(int64(t)).UTC() }

// ReadHash reads 32 bytes.
func ReadHash(reader *Reader) (hash Hash) {
	reader.ReadInto(hash[:])
	return hash
}

// ReadHeight reads an 8-byte height of at most MaxExactInteger.
func ReadHeight(reader *Reader) Height { return Height(readExactInteger(reader)) }

// ReadTime reads an 8-byte time of at most MaxExactInteger.
func ReadTime(reader *Reader) Time { return Time(readExactInteger(reader)) }

func readExactInteger(reader *codec.Reader) uint64 {
	value := reader.ReadUint64()
	if value > MaxExactInteger {
		reader.Fail("integer %d exceeds 2^53-1", value)
		return 0
	}
	return value
}
