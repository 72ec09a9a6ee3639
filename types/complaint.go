package types

import (
	"encoding/binary"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

// MaxBlockComplaints bounds the complaints of one block, each of which costs a pairing check.
const MaxBlockComplaints = 4

// Complaint says that its signers got no timely, acceptable block from a proposer of Firm at Height. A quorum's
// complaint affects only the proposer schedule, and is never evidence.
type Complaint struct {
	Height Height
	Firm   string
	Aggregate
}

// GetSigningBytes returns the message that the members of validators sign.
func (c *Complaint) GetSigningBytes(chainID Hash, validators *ValidatorSet) []byte {
	buffer := appendHashes(NewSigningBytes("zuvaro/complaint/v1", chainID), validators.GetHash())
	return codec.AppendBytes(binary.BigEndian.AppendUint64(buffer, uint64(c.Height)), c.Firm)
}

// VerifyQuorum checks that a quorum of validators signed the complaint.
func (c *Complaint) VerifyQuorum(scheme Scheme, chainID Hash, validators *ValidatorSet) error {
	if !c.Signers.Fits(validators.GetCount()) || !validators.IsQuorum(validators.SumPower(c.Signers)) {
		return fmt.Errorf("complaint of height %d: %w", c.Height, ErrNoQuorum)
	}
	if !scheme.Verify(SignatureCheck{Validators: validators, Message: c.GetSigningBytes(chainID, validators), Aggregate: c.Aggregate}) {
		return fmt.Errorf("complaint of height %d: %w", c.Height, ErrInvalidSignature)
	}
	return nil
}

// AppendTo appends the canonical encoding.
func (c *Complaint) AppendTo(buffer []byte) []byte {
	return c.Aggregate.AppendTo(codec.AppendBytes(binary.BigEndian.AppendUint64(buffer, uint64(c.Height)), c.Firm))
}

// ReadComplaint reads a complaint. The result does not alias the reader's bytes.
func ReadComplaint(reader *Reader) Complaint {
	return Complaint{Height: ReadHeight(reader), Firm: string(reader.ReadBytes(MaxNameLength)), Aggregate: ReadAggregate(reader)}
}
