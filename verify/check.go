package verify

import "fmt"

// CheckProofs is the verifier's entry point. Given one file, it checks a receipt, a commit proof or
// evidence. Given two receipts or commit proofs, it builds and checks the evidence between them.
func CheckProofs(anchor *Anchor, files ...[]byte) Verdict {
	switch len(files) {
	case 1:
		return checkFile(anchor, files[0])
	case 2:
		_, verdict := CompareProofFiles(anchor, files[0], files[1])
		return verdict
	default:
		return NewErrorVerdict(newInvalidError("got %d files, expected 1 or 2", len(files)))
	}
}

// CompareProofFiles is CompareProofs for the JSON text of two commit proofs or receipts.
func CompareProofFiles(anchor *Anchor, firstData, secondData []byte) (*EvidenceFile, Verdict) {
	first, err := DecodeProofFile(firstData)
	if err != nil {
		return nil, NewErrorVerdict(fmt.Errorf("first proof: %w", err))
	}
	second, err := DecodeProofFile(secondData)
	if err != nil {
		return nil, NewErrorVerdict(fmt.Errorf("second proof: %w", err))
	}
	return CompareProofs(anchor, first, second)
}

func checkFile(anchor *Anchor, data []byte) Verdict {
	if envelope, err := DecodeEnvelope(data); err == nil && envelope.Kind == EvidenceKind {
		file, err := DecodeEvidenceFile(data)
		if err != nil {
			return NewErrorVerdict(err)
		}
		return file.Check(anchor)
	}
	file, err := DecodeProofFile(data)
	if err != nil {
		return NewErrorVerdict(err)
	}
	return checkProofFile(anchor, file)
}

func checkProofFile(anchor *Anchor, file *ProofFile) Verdict {
	client, err := file.Verify(anchor)
	if err != nil {
		return NewErrorVerdict(err)
	}
	validators, err := client.GetValidators(file.GetHeight())
	if err != nil {
		return NewErrorVerdict(err)
	}
	verdict := Verdict{
		Result: Valid, Height: file.GetHeight(), TotalPower: validators.GetTotalPower(),
		Block: &VerifiedBlock{Hash: file.Header.GetHash(), Time: file.Header.Payload.Time, CommitPower: validators.SumPower(file.Commit.Signers)},
	}
	if receipt := file.Receipt; receipt != nil {
		verdict.Block.ConfirmPower = validators.SumPower(receipt.Confirm.Signers)
		verdict.Outcome = &VerifiedOutcome{Outcome: receipt.Outcome, Index: receipt.Index, FirmName: anchor.GetFirmName(receipt.Outcome.Firm)}
	}
	return verdict
}
