package verify

import "github.com/zuvaro-exchange-union/zuvaro/types"

// NewCutoffFile returns the unverified commit proof of the header of the last of proofs, which is not empty. With it the
// epoch proofs of any file can be compared with another branch.
func NewCutoffFile(envelope Envelope, proofs []*types.EpochProof) *ProofFile {
	last := proofs[len(proofs)-1]
	envelope.Kind = CommitKind
	return &ProofFile{Envelope: envelope, EpochProofs: proofs, CommitProof: CommitProof{Header: last.Header, Commit: last.Commit}}
}
