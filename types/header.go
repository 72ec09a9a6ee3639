package types

import (
	"encoding/binary"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// Context is the part of a header that the committed prefix determines.
type Context struct {
	// Version selects the encoding of the context, and of the state that StateRoot covers.
	Version ContextVersion `json:"version,omitzero"`
	// ValidatorsEpoch states that no cutoff below this height changed the validator set from that epoch on. It is the
	// epoch in which the set took effect, or the first whose cutoff has a version 2 context. Version 1 has no such field.
	ValidatorsEpoch Epoch  `json:"validators_epoch,omitzero"`
	Height          Height `json:"height"`
	// ParentHash is the parent's block hash; at height 1 it is the chain id.
	ParentHash Hash `json:"parent_hash"`
	// ParentTime is the parent's block time; at height 1 it is the genesis time.
	ParentTime Time `json:"parent_time"`
	// StateRoot and ResultsRoot describe the state after the parent and the parent's outcomes.
	StateRoot   Hash `json:"state_root"`
	ResultsRoot Hash `json:"results_root"`
	// HistoryRoot accumulates the hashes of all earlier blocks.
	HistoryRoot    Hash `json:"history_root"`
	ValidatorsHash Hash `json:"validators_hash"`
	// NextValidatorsHash is zero below the epoch's cutoff height.
	NextValidatorsHash Hash `json:"next_validators_hash"`
	ParametersHash     Hash `json:"parameters_hash"`
}

// AppendTo appends the canonical encoding. That of version 1 starts with the top byte of the height, which is 0.
func (c *Context) AppendTo(buffer []byte) []byte {
	if c.Version != ContextVersion1 {
		buffer = binary.BigEndian.AppendUint64(append(buffer, byte(c.Version)), uint64(c.ValidatorsEpoch))
	}
	buffer = append(binary.BigEndian.AppendUint64(buffer, uint64(c.Height)), c.ParentHash[:]...)
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(c.ParentTime))
	return appendHashes(buffer, c.StateRoot, c.ResultsRoot, c.HistoryRoot, c.ValidatorsHash, c.NextValidatorsHash, c.ParametersHash)
}

// Validate checks that ReadContext returns the context from its encoding. One that was decoded from JSON may fail.
func (c *Context) Validate() error {
	decoded, err := codec.Decode(c.AppendTo(nil), ReadContext)
	if err == nil && decoded != *c {
		return fmt.Errorf("%w: context of height %d has a field that its version does not encode", ErrMalformed, c.Height)
	}
	return err
}

// ReadContext reads a context.
func ReadContext(reader *Reader) Context {
	version, validatorsEpoch := ContextVersion1, Epoch(0)
	if reader.SkipPrefix(byte(ContextVersion2)) {
		version, validatorsEpoch = ContextVersion2, Epoch(reader.ReadUint64())
	} else if reader.SkipPrefix(byte(ContextVersion4)) {
		version, validatorsEpoch = ContextVersion4, Epoch(reader.ReadUint64())
	}
	return Context{
		Version: version, ValidatorsEpoch: validatorsEpoch, Height: ReadHeight(reader), ParentHash: ReadHash(reader), ParentTime: ReadTime(reader),
		StateRoot: ReadHash(reader), ResultsRoot: ReadHash(reader), HistoryRoot: ReadHash(reader),
		ValidatorsHash: ReadHash(reader), NextValidatorsHash: ReadHash(reader), ParametersHash: ReadHash(reader),
	}
}

// GetHash returns the context hash.
func (c *Context) GetHash() Hash {
	tag := "zuvaro/context/v2"
	if c.Version == ContextVersion1 {
		tag = "zuvaro/context/v1"
	}
	return crypto.HashTagged(tag, c.AppendTo(make([]byte, 0, 256)))
}

// IsHandover reports whether the context fixes another validator set for the next epoch than its own.
func (c *Context) IsHandover() bool {
	return !c.NextValidatorsHash.IsZero() && c.NextValidatorsHash != c.ValidatorsHash
}

// ClaimsValidatorsSince reports whether the context states that its validator set has been in force since epoch or earlier.
func (c *Context) ClaimsValidatorsSince(epoch Epoch) bool {
	return c.Version != ContextVersion1 && c.ValidatorsEpoch <= epoch
}

// GetMinValidatorsEpoch returns the lowest ValidatorsEpoch that a later cutoff of the context's chain can have.
// Every cutoff of version 1 counts as a handover, because signers of that version kept no record of handovers.
func (c *Context) GetMinValidatorsEpoch(length EpochLength) Epoch {
	switch {
	case c.Version == ContextVersion1:
		return length.CountCutoffs(c.Height)
	case c.IsHandover():
		return length.GetEpoch(c.Height) + 1
	}
	return c.ValidatorsEpoch
}

// DeriveValidatorsEpoch returns the ValidatorsEpoch of the version 2 context that follows this one.
func (c *Context) DeriveValidatorsEpoch(length EpochLength) Epoch {
	if c.Version == ContextVersion1 || length.IsFirstHeight(c.Height+1) {
		return c.GetMinValidatorsEpoch(length)
	}
	return c.ValidatorsEpoch
}

// Payload is the part of a header that the proposer chooses.
type Payload struct {
	Time Time `json:"time"`
	// Proposer is the index of the validator that built the block.
	Proposer uint16 `json:"proposer"`
	// TransactionRoot is HashSliceList of the block's slice hashes.
	TransactionRoot Hash `json:"transaction_root"`
	// EvidenceRoot is the SHA-256 of EncodeEvidenceList, or zero for a block without evidence.
	EvidenceRoot Hash `json:"evidence_root"`
	// ParticipationHash is HashParticipation of the block's participation data.
	ParticipationHash Hash `json:"participation_hash"`
}

// AppendTo appends the canonical encoding.
func (p *Payload) AppendTo(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, uint64(p.Time)), p.Proposer)
	return appendHashes(buffer, p.TransactionRoot, p.EvidenceRoot, p.ParticipationHash)
}

// ReadPayload reads a payload.
func ReadPayload(reader *Reader) Payload {
	return Payload{
		Time: ReadTime(reader), Proposer: reader.ReadUint16(),
		TransactionRoot: ReadHash(reader), EvidenceRoot: ReadHash(reader), ParticipationHash: ReadHash(reader),
	}
}

// GetHash returns the payload hash.
func (p *Payload) GetHash() Hash {
	return crypto.HashTagged("zuvaro/payload/v1", p.AppendTo(make([]byte, 0, 106)))
}

// Header is a block's context and payload.
type Header struct {
	Context Context `json:"context"`
	Payload Payload `json:"payload"`
}

// AppendTo appends the canonical encoding.
func (h *Header) AppendTo(buffer []byte) []byte {
	return h.Payload.AppendTo(h.Context.AppendTo(buffer))
}

// ReadHeader reads a header.
func ReadHeader(reader *Reader) Header {
	return Header{Context: ReadContext(reader), Payload: ReadPayload(reader)}
}

// GetHash returns the block hash.
func (h *Header) GetHash() Hash { return HashBlock(h.Context.GetHash(), h.Payload.GetHash()) }

// HashBlock returns the hash of the block with the given context hash and payload hash.
func HashBlock(contextHash, payloadHash Hash) Hash {
	return crypto.HashTagged("zuvaro/block/v1", appendHashes(make([]byte, 0, 64), contextHash, payloadHash))
}

// GetStatement returns the proposal, prevote or precommit for this header in round.
func (h *Header) GetStatement(statementType StatementType, round Round) Statement {
	return Statement{
		Type: statementType, Height: h.Context.Height, Round: round, ParentTime: h.Context.ParentTime,
		ContextHash: h.Context.GetHash(), ValueHash: h.Payload.GetHash(),
	}
}

// GetCommit returns the signed precommit that certificate claims for this header.
func (h *Header) GetCommit(certificate Certificate) SignedStatement {
	return SignedStatement{Statement: h.GetStatement(Precommit, certificate.Round), Aggregate: certificate.Aggregate}
}

// GetConfirmStatement returns the confirm which attests that next follows this context.
func (c *Context) GetConfirmStatement(next *Context) Statement {
	return Statement{Type: Confirm, Height: c.Height, ParentTime: c.ParentTime, ContextHash: c.GetHash(), ValueHash: next.GetHash()}
}

func appendHashes(buffer []byte, hashes ...Hash) []byte {
	for index := range hashes {
		buffer = append(buffer, hashes[index][:]...)
	}
	return buffer
}
