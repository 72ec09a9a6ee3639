package verify

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// CheckProofs is the verifier's entry point. Given one file, it checks a receipt, a commit proof, an
// account proof or evidence. Given two of the first three kinds, it builds and checks the evidence between them.
func CheckProofs(anchor *Anchor, files ...[]byte) Verdict {
	switch len(files) {
	case 1:
		return checkFile(anchor, files[0]).verdict
	case 2:
		_, verdict := CompareProofFiles(anchor, files[0], files[1])
		return verdict
	default:
		return NewErrorVerdict(newInvalidError("got %d files, expected 1 or 2", len(files)))
	}
}

// CompareProofFiles is CompareProofs for the JSON text of two files.
func CompareProofFiles(anchor *Anchor, firstData, secondData []byte) (*EvidenceFile, Verdict) {
	first, err := DecodeBranchFile(firstData)
	if err != nil {
		return nil, NewErrorVerdict(fmt.Errorf("first proof: %w", err))
	}
	second, err := DecodeBranchFile(secondData)
	if err != nil {
		return nil, NewErrorVerdict(fmt.Errorf("second proof: %w", err))
	}
	return CompareProofs(anchor, first, second)
}

// checkedFile is the verdict for one file, with what an Audit compares.
type checkedFile struct {
	verdict Verdict
	// branch is set for a commit proof, a receipt or an account proof that verifies, and proofFile for the first two.
	branch    *Branch
	proofFile *ProofFile
	// evidenceCertificates are the statements of an evidence file with a class that are commit or confirm certificates.
	evidenceCertificates []*verifiedStatement
}

func checkFile(anchor *Anchor, data []byte) checkedFile {
	checked, err := decodeAndCheckFile(anchor, data)
	if err != nil {
		return checkedFile{verdict: NewErrorVerdict(err)}
	}
	if checked.verdict.Result != Invalid && checked.verdict.Result != Untrusted {
		checked.verdict.Basis = anchor.getBasis(checked.branch != nil && anchor.isInHistory(checked.branch))
	}
	return checked
}

func decodeAndCheckFile(anchor *Anchor, data []byte) (checkedFile, error) {
	envelope, err := DecodeEnvelope(data)
	if err == nil && envelope.Kind == AccountKind {
		file, err := DecodeAccountFile(data)
		if err != nil {
			return checkedFile{}, err
		}
		verdict, branch := file.checkBranch(anchor)
		return checkedFile{verdict: verdict, branch: branch}, nil
	}
	if err == nil && envelope.Kind == EvidenceKind {
		file, err := DecodeEvidenceFile(data)
		if err != nil {
			return checkedFile{}, err
		}
		pair, err := file.judgeStatements(anchor)
		if err != nil {
			return checkedFile{}, err
		}
		checked := checkedFile{verdict: pair.newVerdict(anchor)}
		for _, statement := range []*verifiedStatement{pair.first, pair.second} {
			if pair.result != NoConflict && statement.isFinalityCertificate() {
				checked.evidenceCertificates = append(checked.evidenceCertificates, statement)
			}
		}
		return checked, nil
	}
	file, err := DecodeProofFile(data)
	if err != nil {
		return checkedFile{}, err
	}
	branch, err := file.VerifyBranch(anchor)
	if err != nil {
		return checkedFile{}, err
	}
	return checkedFile{verdict: branch.client.describeProofFile(file), branch: branch, proofFile: file}, nil
}

func (c *LightClient) describeProofFile(file *ProofFile) Verdict {
	receipt := file.Receipt
	if receipt == nil {
		return c.describeBlock(&file.CommitProof, nil)
	}
	verdict := c.describeConfirmation(file.GetConfirmation())
	if verdict.Result == Valid {
		verdict.Outcome = &VerifiedOutcome{Outcome: receipt.Outcome, Index: receipt.Index, FirmName: c.anchor.GetFirmName(receipt.Outcome.Firm)}
		verdict.Outcome.Status = receipt.Outcome.GetReportedStatus()
		if creditFirm := receipt.Outcome.Transfer.Options.GetFields().CreditFirm; creditFirm != nil {
			verdict.Outcome.CreditFirmName = c.anchor.GetFirmName(*creditFirm)
		}
	}
	return verdict
}

func (c *LightClient) describeConfirmation(confirmation *Confirmation) Verdict {
	verdict := c.describeBlock(&confirmation.CommitProof, confirmation.Confirm.Signers)
	if verdict.Result == Valid && confirmation.Successor != nil {
		verdict.Block.SuccessorHeight = confirmation.NextContext.Height
	}
	return verdict
}

// describeBlock returns the verdict of a verified block. confirmSigners is nil for a commit proof. No
// honest validator signs a time above 2^53-1, so such a block is invalid by itself; it is still evidence in a pair.
func (c *LightClient) describeBlock(commit *CommitProof, confirmSigners types.Bitmap) Verdict {
	if blockTime := commit.Header.Payload.Time; blockTime > types.MaxExactInteger {
		return NewErrorVerdict(newInvalidError("block time %d exceeds 2^53-1", blockTime))
	}
	validators, err := c.GetValidators(commit.GetHeight())
	if err != nil {
		return NewErrorVerdict(err)
	}
	return Verdict{Result: Valid, Height: commit.GetHeight(), TotalPower: validators.GetTotalPower(), Block: &VerifiedBlock{
		Hash: commit.Header.GetHash(), Time: commit.Header.Payload.Time,
		CommitPower: validators.SumPower(commit.Commit.Signers), ConfirmPower: validators.SumPower(confirmSigners),
	}}
}
