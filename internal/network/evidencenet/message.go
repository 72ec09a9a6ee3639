package evidencenet

import (
	"encoding/binary"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	messageVersion = 1
	// maxMessageItems bounds each list of a message. With 4,096 validators a message stays under 256 KiB.
	maxMessageItems = 128
	// maxResyncAge is the highest ResyncAge. It asks for all forwarded votes that the receiver keeps.
	maxResyncAge = time.Hour
)

// Message is the one message type of the evidence channel. Any of its parts may be empty.
type Message struct {
	// Announced are identities that the sender holds, and Requested those that it lacks.
	Announced, Requested []evidence.Summary
	// Evidence is verified evidence: the reply to a request, or a push to a proposer.
	Evidence []types.Evidence
	// Preview is the evidence section of the block that the sender is about to propose in round 0.
	Preview []types.Evidence
	// Forwarded are verified statements that differ from what their height certified.
	Forwarded []types.EvidenceStatement
	// ResyncAge, unless it is zero, asks for the receiver's pending identities and for the statements
	// that it forwarded within that time.
	ResyncAge time.Duration
}

// Encode returns the wire encoding. No list may be longer than maxMessageItems, or Preview than maxPreviewEntries.
func (m *Message) Encode() []byte {
	buffer := codec.AppendList([]byte{messageVersion}, m.Announced, (*evidence.Summary).AppendTo)
	buffer = codec.AppendList(buffer, m.Requested, (*evidence.Summary).AppendTo)
	buffer = codec.AppendList(buffer, m.Evidence, (*types.Evidence).AppendTo)
	buffer = codec.AppendList(buffer, m.Preview, (*types.Evidence).AppendTo)
	buffer = codec.AppendList(buffer, m.Forwarded, (*types.EvidenceStatement).AppendTo)
	return binary.AppendUvarint(buffer, uint64(m.ResyncAge.Milliseconds()))
}

// DecodeMessage decodes a message that aliases payload.
func DecodeMessage(payload []byte) (*Message, error) {
	return codec.Decode(payload, func(reader *codec.Reader) *Message {
		reader.ExpectVersion("evidence message", messageVersion)
		message := &Message{
			Announced: codec.ReadList(reader, maxMessageItems, evidence.ReadSummary),
			Requested: codec.ReadList(reader, maxMessageItems, evidence.ReadSummary),
			Evidence:  codec.ReadList(reader, maxMessageItems, types.ReadEvidence),
			Preview:   codec.ReadList(reader, maxPreviewEntries, types.ReadEvidence),
			Forwarded: codec.ReadList(reader, maxMessageItems, types.ReadEvidenceStatement),
		}
		ageMs := reader.ReadUvarint()
		if ageMs > uint64(maxResyncAge.Milliseconds()) {
			reader.Fail("resync age %d ms exceeds %s", ageMs, maxResyncAge)
		}
		message.ResyncAge = time.Duration(ageMs) * time.Millisecond
		return message
	})
}
