package verify

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// AccountKind is the kind of an AccountFile.
const AccountKind Kind = "account"

// AccountFile is a self-contained proof of an account's state after the block of its header.
type AccountFile struct {
	Envelope
	// EpochProofs lead from the trust anchor to the epoch of the header.
	EpochProofs []*types.EpochProof `json:"epoch_proofs"`
	CommitProof
	NextContext types.Context      `json:"next_context"`
	Confirm     types.Aggregate    `json:"confirm,omitzero"`
	Successor   *Successor         `json:"successor,omitempty"`
	Proof       types.AccountProof `json:"account_proof"`
}

// NewAccountFile returns the file that proves an account from the light client's anchor. proof leads
// to the state root of confirmation.NextContext.
func (c *LightClient) NewAccountFile(confirmation *Confirmation, proof *types.AccountProof) *AccountFile {
	file := &AccountFile{
		Envelope: NewEnvelope(AccountKind, c.anchor.GetChainID()), EpochProofs: c.GetEpochProofsTo(confirmation.GetLastCommit().GetHeight()),
		CommitProof: confirmation.CommitProof, NextContext: confirmation.NextContext, Confirm: confirmation.Confirm, Successor: confirmation.Successor, Proof: *proof,
	}
	file.Proof.Path = append([]types.Hash{}, proof.Path...)
	file.Version = file.GetRequiredVersion()
	return file
}

// DecodeAccountFile decodes an account proof. It verifies nothing.
func DecodeAccountFile(data []byte) (*AccountFile, error) {
	file := new(AccountFile)
	if err := DecodeFile(data, file, AccountKind); err != nil {
		return nil, err
	}
	return file, nil
}

// Encode returns the JSON text.
func (f *AccountFile) Encode() []byte { return encodeProof(f) }

// GetConfirmation returns both certificates of the block.
func (f *AccountFile) GetConfirmation() *Confirmation {
	return &Confirmation{CommitProof: f.CommitProof, NextContext: f.NextContext, Confirm: f.Confirm, Successor: f.Successor}
}

// VerifyAccount checks the proof against NextContext, and not the certificates.
func (f *AccountFile) VerifyAccount() error {
	if err := VerifyAccount(&f.NextContext, &f.Proof); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	return nil
}

// Check verifies the whole file from anchor.
func (f *AccountFile) Check(anchor *Anchor) Verdict {
	verdict, _ := f.checkBranch(anchor)
	return verdict
}

// VerifyBranch checks the whole file and returns its branch.
func (f *AccountFile) VerifyBranch(anchor *Anchor) (*Branch, error) {
	anchor, err := anchor.selectAnchor(f.ChainID, &f.Header, f.GetConfirmation())
	if err != nil {
		return nil, err
	}
	client, err := anchor.FollowEpochProofs(f.EpochProofs)
	if err == nil {
		err = client.VerifyConfirmation(f.GetConfirmation())
	}
	if err == nil {
		err = f.VerifyAccount()
	}
	if err != nil {
		return nil, err
	}
	return client.NewConfirmedBranch(f.GetConfirmation())
}

// checkBranch is Check that also returns the file's branch, if the file verifies.
func (f *AccountFile) checkBranch(anchor *Anchor) (Verdict, *Branch) {
	branch, err := f.VerifyBranch(anchor)
	if err != nil {
		return NewErrorVerdict(err), nil
	}
	verdict := branch.client.describeConfirmation(f.GetConfirmation())
	if verdict.Result == Valid {
		verdict.Account = &VerifiedAccount{Account: f.Proof.Account, FirmName: anchor.GetFirmName(f.Proof.Account.Firm)}
	}
	return verdict, branch
}

// VerifiedAccount describes the account of a valid account proof.
type VerifiedAccount struct {
	types.Account
	// FirmName is empty for a firm that the trust anchor does not list.
	FirmName string `json:"firm_name,omitempty"`
}
