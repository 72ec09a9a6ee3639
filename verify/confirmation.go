package verify

import (
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// CommitProof is a header with its commit certificate.
type CommitProof struct {
	Header types.Header      `json:"header"`
	Commit types.Certificate `json:"commit"`
}

// GetHeight returns the header's height.
func (p *CommitProof) GetHeight() types.Height { return p.Header.Context.Height }

// AppendTo appends the canonical encoding.
func (p *CommitProof) AppendTo(buffer []byte) []byte {
	return p.Commit.AppendTo(p.Header.AppendTo(buffer))
}

// ReadCommitProof reads a commit proof.
func ReadCommitProof(reader *types.Reader) *CommitProof {
	return &CommitProof{Header: types.ReadHeader(reader), Commit: types.ReadCertificate(reader)}
}

// DecodeCommitProof decodes the canonical encoding.
func DecodeCommitProof(data []byte) (*CommitProof, error) { return codec.Decode(data, ReadCommitProof) }

// Successor is the commit of the height after a block, without the context, which is the block's next context.
type Successor struct {
	Payload types.Payload     `json:"payload"`
	Commit  types.Certificate `json:"commit"`
}

// Confirmation is the part of a receipt that all outcomes of one block share. Its confirm certificate
// says that a quorum stores the block durably and agrees on NextContext, which holds the results root.
type Confirmation struct {
	CommitProof
	NextContext types.Context
	Confirm     types.Aggregate
	// Successor is set instead of Confirm if that certificate can no longer be collected. It says the same,
	// because a validator precommits only with its own context, and after it has synced the parent.
	Successor *Successor
}

// GetLastCommit returns the successor's commit proof if there is one, and otherwise the block's. A light client
// needs the validators up to its height.
func (c *Confirmation) GetLastCommit() *CommitProof {
	if c.Successor == nil {
		return &c.CommitProof
	}
	return &CommitProof{Header: types.Header{Context: c.NextContext, Payload: c.Successor.Payload}, Commit: c.Successor.Commit}
}

// GetStatements returns the commit certificate, and the confirm certificate or the successor's commit certificate.
func (c *Confirmation) GetStatements() []types.SignedStatement {
	second := types.SignedStatement{Statement: c.Header.Context.GetConfirmStatement(&c.NextContext), Aggregate: c.Confirm}
	if c.Successor != nil {
		second = c.GetLastCommit().Header.GetCommit(c.Successor.Commit)
	}
	return []types.SignedStatement{c.Header.GetCommit(c.Commit), second}
}

// checkMembers returns ErrInvalid unless exactly one of Confirm and Successor is set.
func (c *Confirmation) checkMembers() error {
	if hasConfirm := c.Confirm.Signers != nil || c.Confirm.Signature != (crypto.BLSSignature{}); hasConfirm == (c.Successor != nil) {
		return newInvalidError("the proof of height %d needs exactly one of the members confirm and successor", c.GetHeight())
	}
	return nil
}

// successorMarker stands where a confirm certificate has the length of its bitmap, which is never 0.
const successorMarker = 0

// AppendTo appends the canonical encoding.
func (c *Confirmation) AppendTo(buffer []byte) []byte {
	buffer = c.NextContext.AppendTo(c.CommitProof.AppendTo(buffer))
	if c.Successor != nil {
		return c.Successor.Commit.AppendTo(c.Successor.Payload.AppendTo(append(buffer, successorMarker)))
	}
	return c.Confirm.AppendTo(buffer)
}

// DecodeConfirmation decodes the canonical encoding.
func DecodeConfirmation(data []byte) (*Confirmation, error) {
	return codec.Decode(data, func(reader *codec.Reader) *Confirmation {
		confirmation := &Confirmation{CommitProof: *ReadCommitProof(reader), NextContext: types.ReadContext(reader)}
		if reader.SkipPrefix(successorMarker) {
			confirmation.Successor = &Successor{Payload: types.ReadPayload(reader), Commit: types.ReadCertificate(reader)}
		} else {
			confirmation.Confirm = types.ReadAggregate(reader)
		}
		return confirmation
	})
}

// DecodeEpochProof decodes the canonical encoding of an epoch proof.
func DecodeEpochProof(data []byte) (*types.EpochProof, error) {
	return codec.Decode(data, types.ReadEpochProof)
}
