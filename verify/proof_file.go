package verify

import "github.com/zuvaro-exchange-union/zuvaro/types"

// ProofFile is a self-contained commit proof or receipt.
type ProofFile struct {
	Envelope
	// EpochProofs lead from the trust anchor to the epoch of the header.
	EpochProofs []*types.EpochProof `json:"epoch_proofs"`
	CommitProof
	// Parent is the commit of the previous height, which attributes a fork at that height. Only a file of CommitKind
	// for which CanHaveParent holds can have it.
	Parent *CommitProof `json:"parent,omitempty"`
	// Receipt is set exactly in a file of ReceiptKind.
	Receipt *Receipt `json:"receipt,omitempty"`
}

// NewCommitFile returns the file that proves commit from the light client's anchor.
func (c *LightClient) NewCommitFile(commit *CommitProof) *ProofFile {
	file := &ProofFile{
		Envelope: NewEnvelope(CommitKind, c.anchor.GetChainID()), EpochProofs: c.GetEpochProofsTo(commit.GetHeight()),
		CommitProof: *commit,
	}
	file.Version = file.GetRequiredVersion()
	return file
}

// CanHaveParent reports whether the header is of protocol 4 or later, and has its parent in its own epoch.
func (f *ProofFile) CanHaveParent(length types.EpochLength) bool {
	return f.Header.Context.Version >= types.ContextVersion4 && !length.IsFirstHeight(f.GetHeight())
}

// NewReceiptFile returns the file that proves outcome from the light client's anchor. The range of
// proof is that one outcome.
func (c *LightClient) NewReceiptFile(confirmation *Confirmation, outcome *types.Outcome, proof RangeProof) *ProofFile {
	return c.NewCommitFile(confirmation.GetLastCommit()).newReceiptFile(confirmation, outcome, proof)
}

// newReceiptFile returns a receipt with the file's epoch proofs, which lead to the epoch of the confirmation's last commit.
func (f *ProofFile) newReceiptFile(confirmation *Confirmation, outcome *types.Outcome, proof RangeProof) *ProofFile {
	file := *f
	file.Kind, file.CommitProof, file.Receipt = ReceiptKind, confirmation.CommitProof, &Receipt{
		NextContext: confirmation.NextContext, Confirm: confirmation.Confirm, Successor: confirmation.Successor, OutcomeCount: proof.OutcomeCount,
		Index: proof.FirstIndex, Outcome: *outcome, Proof: append([]types.Hash{}, proof.Hashes...),
	}
	file.Version = file.GetRequiredVersion()
	return &file
}

// Encode returns the JSON text.
func (f *ProofFile) Encode() []byte { return encodeProof(f) }

// DecodeProofFile decodes a commit proof or a receipt. It verifies nothing.
func DecodeProofFile(data []byte) (*ProofFile, error) {
	file := new(ProofFile)
	if err := DecodeFile(data, file, CommitKind, ReceiptKind); err != nil {
		return nil, err
	}
	if (file.Kind == ReceiptKind) != (file.Receipt != nil) {
		return nil, newInvalidError("a file has the member receipt exactly if its kind is receipt; this one has kind %s", file.Kind)
	}
	if file.Kind == ReceiptKind && file.Parent != nil {
		return nil, newInvalidError("a receipt has the member parent")
	}
	return file, nil
}

// GetConfirmation returns the block's confirmation, or nil for a commit proof.
func (f *ProofFile) GetConfirmation() *Confirmation {
	if f.Receipt == nil {
		return nil
	}
	return &Confirmation{CommitProof: f.CommitProof, NextContext: f.Receipt.NextContext, Confirm: f.Receipt.Confirm, Successor: f.Receipt.Successor}
}

// GetStatements returns the commit certificate and, for a receipt, the certificate of its next context.
func (f *ProofFile) GetStatements() []types.SignedStatement {
	if confirmation := f.GetConfirmation(); confirmation != nil {
		return confirmation.GetStatements()
	}
	return []types.SignedStatement{f.Header.GetCommit(f.Commit)}
}

// Verify checks the whole file, and returns the light client of its branch.
func (f *ProofFile) Verify(anchor *Anchor) (*LightClient, error) {
	selected, err := anchor.selectAnchor(f.ChainID, &f.Header, f.GetConfirmation())
	if err != nil {
		return nil, err
	}
	return f.verifyFromSelectedAnchor(selected)
}

func (f *ProofFile) verifyFromSelectedAnchor(anchor *Anchor) (*LightClient, error) {
	client, err := anchor.FollowEpochProofs(f.EpochProofs)
	if err != nil {
		return nil, err
	}
	if f.Receipt == nil {
		err = f.verifyCommits(client)
	} else {
		err = f.verifyReceipt(client)
	}
	if err != nil {
		return nil, err
	}
	return client, nil
}

func (f *ProofFile) verifyCommits(client *LightClient) error {
	if err := client.VerifyCommit(&f.Header, f.Commit); err != nil || f.Parent == nil {
		return err
	}
	if !f.CanHaveParent(client.anchor.GetEpochLength()) {
		return newInvalidError("the commit proof of height %d has the member parent, but precedes protocol 4 or starts an epoch", f.GetHeight())
	}
	if f.Parent.GetHeight()+1 != f.GetHeight() || f.Parent.Header.GetHash() != f.Header.Context.ParentHash {
		return newInvalidError("the member parent is not the parent of the header of height %d", f.GetHeight())
	}
	return client.VerifyCommit(&f.Parent.Header, f.Parent.Commit)
}

func (f *ProofFile) verifyReceipt(client *LightClient) error {
	confirmation, receipt := f.GetConfirmation(), f.Receipt
	if err := client.VerifyConfirmation(confirmation); err != nil {
		return err
	}
	_, err := confirmation.VerifyOutcomes([]types.Outcome{receipt.Outcome},
		RangeProof{FirstIndex: receipt.Index, OutcomeCount: receipt.OutcomeCount, Hashes: receipt.Proof})
	return err
}
