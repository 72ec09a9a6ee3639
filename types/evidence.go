package types

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// EvidenceClass is the rule that a pair of statements breaks.
type EvidenceClass uint8

// The evidence classes. Amnesia and BrokenParentLink name nobody.
const (
	Lunatic EvidenceClass = iota + 1
	Equivocation
	ForwardLunatic
	Amnesia
	BrokenParentLink
)

var evidenceClassNames = []string{"", "lunatic", "equivocation", "forward_lunatic", "amnesia", "broken_parent_link"}

// String returns the class's name.
func (c EvidenceClass) String() string { return getEnumName(evidenceClassNames, c) }

// MarshalText implements encoding.TextMarshaler.
func (c EvidenceClass) MarshalText() ([]byte, error) { return []byte(c.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (c *EvidenceClass) UnmarshalText(text []byte) error {
	return parseEnumName(evidenceClassNames, "evidence class", text, c)
}

// EvidenceStatement is a signed statement with the hash of the validator set that its bitmap indexes.
type EvidenceStatement struct {
	SignedStatement
	ValidatorsHash Hash `json:"validators_hash"`
}

// AppendTo appends the canonical encoding.
func (s EvidenceStatement) AppendTo(buffer []byte) []byte {
	return append(s.SignedStatement.AppendTo(buffer), s.ValidatorsHash[:]...)
}

// ReadEvidenceStatement reads an evidence statement.
func ReadEvidenceStatement(reader *Reader) EvidenceStatement {
	return EvidenceStatement{SignedStatement: ReadSignedStatement(reader), ValidatorsHash: ReadHash(reader)}
}

// Evidence is two signed statements that are claimed to contradict each other.
type Evidence struct {
	First  EvidenceStatement `json:"first"`
	Second EvidenceStatement `json:"second"`
	// Contexts holds the preimages of the two context hashes, if the conflict lies in them. It needs protocol 2.
	Contexts *[2]Context `json:"contexts,omitempty"`
}

// evidenceContextsPrefix precedes Evidence.Contexts. It is no statement type.
const evidenceContextsPrefix = 0x80

// AppendTo appends the canonical encoding.
func (e *Evidence) AppendTo(buffer []byte) []byte {
	if e.Contexts != nil {
		buffer = e.Contexts[1].AppendTo(e.Contexts[0].AppendTo(append(buffer, evidenceContextsPrefix)))
	}
	return e.Second.AppendTo(e.First.AppendTo(buffer))
}

// ReadEvidence reads evidence.
func ReadEvidence(reader *Reader) Evidence {
	var contexts *[2]Context
	if reader.SkipPrefix(evidenceContextsPrefix) {
		contexts = &[2]Context{ReadContext(reader), ReadContext(reader)}
	}
	return Evidence{Contexts: contexts, First: ReadEvidenceStatement(reader), Second: ReadEvidenceStatement(reader)}
}

// EncodeEvidenceList returns the evidence section of a block.
func EncodeEvidenceList(list []Evidence) []byte {
	return codec.AppendList(nil, list, (*Evidence).AppendTo)
}

// ReadEvidenceList reads the evidence section of a block.
func ReadEvidenceList(reader *Reader) []Evidence {
	const minEvidenceSize = 256
	var list []Evidence
	for range reader.ReadCount(MaxBlockEvidence, minEvidenceSize) {
		list = append(list, ReadEvidence(reader))
	}
	return list
}

// Offense is the identity of one misbehavior, independent of the statements that prove it.
type Offense struct {
	// Validator is zero in a fork report.
	Validator crypto.BLSPublicKey `json:"validator"`
	// Height is, for a forward lunatic, the first height of the lower statement's epoch.
	Height Height        `json:"height"`
	Class  EvidenceClass `json:"class"`
}
