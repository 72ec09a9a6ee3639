package verify

import (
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
func ReadCommitProof(reader *codec.Reader) *CommitProof {
	return &CommitProof{Header: types.ReadHeader(reader), Commit: types.ReadCertificate(reader)}
}

// DecodeCommitProof decodes the canonical encoding.
func DecodeCommitProof(data []byte) (*CommitProof, error) { return codec.Decode(data, ReadCommitProof) }

// Confirmation is the part of a receipt that all outcomes of one block share. Its confirm certificate
// says that a quorum stores the block durably and agrees on NextContext, which holds the results root.
type Confirmation struct {
	CommitProof
	NextContext types.Context
	Confirm     types.Aggregate
}

// GetStatements returns the commit certificate and the confirm certificate as signed statements.
func (c *Confirmation) GetStatements() []types.SignedStatement {
	return []types.SignedStatement{
		c.Header.GetCommit(c.Commit),
		{Statement: c.Header.Context.GetConfirmStatement(&c.NextContext), Aggregate: c.Confirm},
	}
}

// AppendTo appends the canonical encoding.
func (c *Confirmation) AppendTo(buffer []byte) []byte {
	return c.Confirm.AppendTo(c.NextContext.AppendTo(c.CommitProof.AppendTo(buffer)))
}

// DecodeConfirmation decodes the canonical encoding.
func DecodeConfirmation(data []byte) (*Confirmation, error) {
	return codec.Decode(data, func(reader *codec.Reader) *Confirmation {
		return &Confirmation{CommitProof: *ReadCommitProof(reader), NextContext: types.ReadContext(reader), Confirm: types.ReadAggregate(reader)}
	})
}

// DecodeEpochProof decodes the canonical encoding of an epoch proof.
func DecodeEpochProof(data []byte) (*types.EpochProof, error) {
	return codec.Decode(data, types.ReadEpochProof)
}
