package types

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// StatementType is the protocol step that a statement belongs to.
type StatementType uint8

// The statement types. A timeout is never evidence.
const (
	Proposal StatementType = iota + 1
	Prevote
	Precommit
	Confirm
	Timeout
)

var statementTypeNames = []string{"", "proposal", "prevote", "precommit", "confirm", "timeout"}

// String returns the type's name.
func (t StatementType) String() string { return getEnumName(statementTypeNames, t) }

// MarshalText implements encoding.TextMarshaler.
func (t StatementType) MarshalText() ([]byte, error) { return []byte(t.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (t *StatementType) UnmarshalText(text []byte) error {
	return parseEnumName(statementTypeNames, "statement type", text, t)
}

// Statement is what a consensus signature covers, together with the chain id. Nothing in it differs
// between signers. A timeout has only Type, Height and Round.
type Statement struct {
	Type        StatementType `json:"type"`
	Height      Height        `json:"height"`
	Round       Round         `json:"round"`
	ParentTime  Time          `json:"parent_time"`
	ContextHash Hash          `json:"context_hash"`
	// ValueHash is the payload hash; in a confirm it is the context hash of the next height.
	ValueHash Hash `json:"value_hash"`
}

// Validate checks the statement's structure.
func (s Statement) Validate() error {
	switch {
	case s.Type < Proposal || s.Type > Timeout:
		return fmt.Errorf("unknown statement type %d", s.Type)
	case s.Height < 1 || s.Height > MaxExactInteger || s.ParentTime > MaxExactInteger:
		return fmt.Errorf("statement height %d or parent time %d is out of range", s.Height, s.ParentTime)
	case s.Type == Confirm && s.Round != 0:
		return fmt.Errorf("confirm has round %d, expected 0", s.Round)
	case s.Type == Timeout && s != (Statement{Type: Timeout, Height: s.Height, Round: s.Round}):
		return fmt.Errorf("timeout of height %d has a parent time, context hash or value hash", s.Height)
	}
	return nil
}

// AppendTo appends the canonical encoding.
func (s Statement) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(append(buffer, byte(s.Type)), uint64(s.Height))
	buffer = binary.BigEndian.AppendUint32(buffer, uint32(s.Round))
	if s.Type == Timeout {
		return buffer
	}
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(s.ParentTime))
	return append(append(buffer, s.ContextHash[:]...), s.ValueHash[:]...)
}

// ReadStatement reads a valid statement.
func ReadStatement(reader *Reader) Statement {
	statement := Statement{Type: StatementType(reader.ReadUint8()), Height: ReadHeight(reader), Round: Round(reader.ReadUint32())}
	if statement.Type != Timeout {
		statement.ParentTime, statement.ContextHash, statement.ValueHash = ReadTime(reader), ReadHash(reader), ReadHash(reader)
	}
	if err := statement.Validate(); err != nil {
		reader.Fail("%w", err)
	}
	return statement
}

// GetSigningBytes returns the message that validators of the chain sign.
func (s Statement) GetSigningBytes(chainID Hash) []byte {
	return s.AppendTo(NewSigningBytes("zuvaro/statement/v1", chainID))
}

// NewSigningBytes starts a message to sign: tag || 0x00 || chain id.
func NewSigningBytes(tag string, chainID Hash) []byte {
	return appendSigningPrefix(make([]byte, 0, 160), tag, &chainID)
}

func appendSigningPrefix(buffer []byte, tag string, chainID *Hash) []byte {
	return append(append(append(buffer, tag...), 0), chainID[:]...)
}

// Aggregate is the sum of the signatures of Signers, who are indexes into a validator set.
type Aggregate struct {
	Signers   Bitmap              `json:"signers"`
	Signature crypto.BLSSignature `json:"signature"`
}

// AppendTo appends the canonical encoding.
func (a Aggregate) AppendTo(buffer []byte) []byte {
	return append(codec.AppendBytes(buffer, a.Signers), a.Signature[:]...)
}

// ReadAggregate reads an aggregate. The result does not alias the reader's bytes.
func ReadAggregate(reader *Reader) Aggregate {
	aggregate := Aggregate{Signers: slices.Clone(reader.ReadBytes(MaxBitmapBytes))}
	reader.ReadInto(aggregate.Signature[:])
	return aggregate
}

// Certificate is a quorum's aggregate for a round. It travels beside a header, from which the
// verifier computes the statement.
type Certificate struct {
	Round Round `json:"round"`
	Aggregate
}

// AppendTo appends the canonical encoding.
func (c Certificate) AppendTo(buffer []byte) []byte {
	return c.Aggregate.AppendTo(binary.BigEndian.AppendUint32(buffer, uint32(c.Round)))
}

// ReadCertificate reads a certificate.
func ReadCertificate(reader *Reader) Certificate {
	return Certificate{Round: Round(reader.ReadUint32()), Aggregate: ReadAggregate(reader)}
}

// SignedStatement is a statement with its signers: one for a vote, a quorum for a certificate.
type SignedStatement struct {
	Statement
	Aggregate
}

// GetCertificate returns the round and the aggregate.
func (s SignedStatement) GetCertificate() Certificate {
	return Certificate{Round: s.Round, Aggregate: s.Aggregate}
}

// AppendTo appends the canonical encoding.
func (s SignedStatement) AppendTo(buffer []byte) []byte {
	return s.Aggregate.AppendTo(s.Statement.AppendTo(buffer))
}

// ReadSignedStatement reads a signed statement.
func ReadSignedStatement(reader *Reader) SignedStatement {
	return SignedStatement{Statement: ReadStatement(reader), Aggregate: ReadAggregate(reader)}
}
