package consensus

import (
	"encoding/binary"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Message is a message of the consensus channel. Its first byte on the wire is its kind.
type Message interface {
	Encode() []byte
}

const (
	proposalKind = iota + 1
	voteKind
	certificateKind
	lockKind
	statusKind
	blockRequestKind
	blockResponseKind
	confirmRequestKind
	positionRequestKind
	positionResponseKind
	abstentionKind
	presenceKind
	presenceRequestKind
	complaintKind
	proposalRequestKind
	sumKind
	relayedProposalKind
	silenceReportKind
	clockRequestKind
	clockResponseKind
)

// ProposalMessage is a round's proposal. The signed statement is computed from the manifest's header.
type ProposalMessage struct {
	Round     types.Round
	Signature crypto.BLSSignature
	Manifest  *types.Manifest
	// Polka is set in a re-proposal.
	Polka *types.Certificate
	// IsForwarded says that the sender passes on a new block of the proposer that the payload names.
	IsForwarded bool
	// IsRelayed says that the sender passes on the round's proposal in a large set. It may not have the block yet.
	IsRelayed bool
}

// VoteMessage is its sender's own prevote, precommit, confirm or timeout.
type VoteMessage struct {
	Vote types.SignedStatement
	// IsRetry says that the sender is stuck and expects to be sent what it lacks.
	IsRetry bool
	// IsSum says that Vote is instead a verified aggregate of votes of the sender's group.
	IsSum bool
}

// CertificateMessage is a quorum's signed statement.
type CertificateMessage struct {
	Certificate types.SignedStatement
}

// LockMessage tells the proposer of a round above 0 the sender's lock on entering it.
type LockMessage struct {
	Position  Position
	Admission types.SignedStatement
	Lock      *types.SignedStatement
}

// StatusMessage is the sender's unproven position. A receiver that is ahead sends what the sender lacks.
type StatusMessage struct {
	Position Position
}

// BlockRequest asks for the manifest of an undecided block.
type BlockRequest struct {
	Height      types.Height
	PayloadHash types.Hash
}

// BlockResponse answers a BlockRequest. Its sender serves the block's parts.
type BlockResponse struct {
	Manifest *types.Manifest
}

// ConfirmRequest asks for the confirm certificate of a height, or else for the receiver's confirm.
type ConfirmRequest struct {
	Height types.Height
}

// PositionRequest is the question of the restart fence.
type PositionRequest struct {
	Nonce types.Hash
}

// PositionResponse is the sender's durable position.
type PositionResponse struct {
	Nonce     types.Hash
	Position  Position
	Admission *types.SignedStatement
}

// AbstentionMessage answers a retried vote or a LockMessage: the sender is a validator that is still recovering, so it
// signs nothing at Position, not even a timeout.
type AbstentionMessage struct {
	Position Position
}

// PresenceMessage tells a later proposer, for its schedule report, that the sender takes part in Height.
type PresenceMessage struct {
	Height types.Height
}

// ComplaintMessage is its sender's own complaint, or a quorum's.
type ComplaintMessage struct {
	Complaint types.Complaint
}

// Encode implements Message.
func (m *ComplaintMessage) Encode() []byte { return m.Complaint.AppendTo([]byte{complaintKind}) }

// ProposalRequest asks for the proposal of Position. The sender has no link to its proposer.
type ProposalRequest struct {
	Position Position
}

// Encode implements Message.
func (m *ProposalRequest) Encode() []byte { return m.Position.appendTo([]byte{proposalRequestKind}) }

// PresenceRequest asks for a PresenceMessage of Height that has not arrived.
type PresenceRequest struct {
	Height types.Height
}

// Encode implements Message.
func (m *PresenceRequest) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{presenceRequestKind}, uint64(m.Height))
}

// Encode implements Message.
func (m *PresenceMessage) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{presenceKind}, uint64(m.Height))
}

// Encode implements Message.
func (m *AbstentionMessage) Encode() []byte { return m.Position.appendTo([]byte{abstentionKind}) }

// Encode implements Message.
func (m *ProposalMessage) Encode() []byte {
	buffer := append(binary.BigEndian.AppendUint32([]byte{proposalKind}, uint32(m.Round)), m.Signature[:]...)
	if m.IsRelayed {
		buffer[0] = relayedProposalKind
	}
	return codec.AppendBool(codec.AppendOptional(m.Manifest.AppendTo(buffer), m.Polka), m.IsForwarded)
}

// Encode implements Message.
func (m *VoteMessage) Encode() []byte {
	buffer := codec.AppendBool(m.Vote.AppendTo([]byte{voteKind}), m.IsRetry)
	if m.IsSum {
		buffer[0] = sumKind
	}
	return buffer
}

// Encode implements Message.
func (m *CertificateMessage) Encode() []byte { return m.Certificate.AppendTo([]byte{certificateKind}) }

// Encode implements Message.
func (m *LockMessage) Encode() []byte {
	return codec.AppendOptional(m.Admission.AppendTo(m.Position.appendTo([]byte{lockKind})), m.Lock)
}

// Encode implements Message.
func (m *StatusMessage) Encode() []byte { return m.Position.appendTo([]byte{statusKind}) }

// Encode implements Message.
func (m *BlockRequest) Encode() []byte {
	return append(binary.BigEndian.AppendUint64([]byte{blockRequestKind}, uint64(m.Height)), m.PayloadHash[:]...)
}

// Encode implements Message.
func (m *BlockResponse) Encode() []byte { return m.Manifest.AppendTo([]byte{blockResponseKind}) }

// Encode implements Message.
func (m *ConfirmRequest) Encode() []byte {
	return binary.BigEndian.AppendUint64([]byte{confirmRequestKind}, uint64(m.Height))
}

// Encode implements Message.
func (m *PositionRequest) Encode() []byte { return append([]byte{positionRequestKind}, m.Nonce[:]...) }

// Encode implements Message.
func (m *PositionResponse) Encode() []byte {
	return codec.AppendOptional(m.Position.appendTo(append([]byte{positionResponseKind}, m.Nonce[:]...)), m.Admission)
}

// DecodeMessage decodes a message. The result does not alias data.
func DecodeMessage(data []byte) (Message, error) { return codec.Decode(data, readMessage) }

func readMessage(reader *codec.Reader) Message {
	switch kind := reader.ReadUint8(); kind {
	case proposalKind, relayedProposalKind:
		message := &ProposalMessage{Round: types.Round(reader.ReadUint32()), IsRelayed: kind == relayedProposalKind}
		reader.ReadInto(message.Signature[:])
		message.Manifest, message.Polka = types.ReadManifest(reader), codec.ReadOptional(reader, types.ReadCertificate)
		message.IsForwarded = reader.ReadBool()
		return message
	case voteKind, sumKind:
		return &VoteMessage{Vote: types.ReadSignedStatement(reader), IsRetry: reader.ReadBool(), IsSum: kind == sumKind}
	case certificateKind:
		return &CertificateMessage{Certificate: types.ReadSignedStatement(reader)}
	case lockKind:
		return &LockMessage{
			Position: readPosition(reader), Admission: types.ReadSignedStatement(reader), Lock: codec.ReadOptional(reader, types.ReadSignedStatement),
		}
	case silenceReportKind:
		return &SilenceReport{Height: types.ReadHeight(reader), Index: reader.ReadUint16()}
	case statusKind:
		return &StatusMessage{Position: readPosition(reader)}
	case abstentionKind:
		return &AbstentionMessage{Position: readPosition(reader)}
	case presenceKind:
		return &PresenceMessage{Height: types.ReadHeight(reader)}
	case proposalRequestKind:
		return &ProposalRequest{Position: readPosition(reader)}
	case presenceRequestKind:
		return &PresenceRequest{Height: types.ReadHeight(reader)}
	case complaintKind:
		return &ComplaintMessage{Complaint: types.ReadComplaint(reader)}
	case blockRequestKind:
		return &BlockRequest{Height: types.ReadHeight(reader), PayloadHash: types.ReadHash(reader)}
	case blockResponseKind:
		return &BlockResponse{Manifest: types.ReadManifest(reader)}
	case confirmRequestKind:
		return &ConfirmRequest{Height: types.ReadHeight(reader)}
	case clockRequestKind:
		return &ClockRequest{Nonce: reader.ReadUint64()}
	case clockResponseKind:
		return &ClockResponse{Nonce: reader.ReadUint64(), Time: types.ReadTime(reader)}
	case positionRequestKind:
		return &PositionRequest{Nonce: types.ReadHash(reader)}
	case positionResponseKind:
		return &PositionResponse{
			Nonce: types.ReadHash(reader), Position: readPosition(reader), Admission: codec.ReadOptional(reader, types.ReadSignedStatement),
		}
	default:
		reader.Fail("unknown consensus message kind %d", kind)
		return nil
	}
}

// FindStatement returns the statement in a message of peer that can be evidence. validators is the current set.
func FindStatement(validators *types.ValidatorSet, peer transport.PeerID, message Message) (statement types.SignedStatement, isFound bool) {
	switch message := message.(type) {
	case *VoteMessage:
		// The aggregators have seen the votes of a sum.
		return message.Vote, !message.IsSum && message.Vote.Type != types.Timeout
	case *CertificateMessage:
		statement = message.Certificate
	case *ProposalMessage:
		header := &message.Manifest.Header
		statement.Statement, statement.Signature = header.GetStatement(types.Proposal, message.Round), message.Signature
		isPassedOn := message.IsForwarded || message.IsRelayed
		if message.IsRelayed && message.Polka != nil {
			return statement, false // Only the schedule names the signer.
		}
		if !isPassedOn && header.Context.ValidatorsHash != validators.GetHash() {
			break // Only the evidence layer has the set of another epoch, in which it looks up peer.
		}
		index, isValidator := validators.FindNodeKey(peer)
		if isPassedOn {
			index = int(header.Payload.Proposer)
		}
		if !isValidator || index >= validators.GetCount() {
			return statement, false
		}
		statement.Signers = types.NewBitmap(validators.GetCount(), index)
	default:
		return statement, false
	}
	return statement, statement.Type != types.Timeout
}
