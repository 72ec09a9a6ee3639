package verify

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Branch is the verified certificates that lead from the trust anchor to one block: the commit of
// each cutoff header that its light client followed, and then those of the block itself, which its parent's commit may precede.
type Branch struct {
	client      *LightClient
	cutoffs     []*verifiedStatement
	finalHeight types.Height
	finals      []*verifiedStatement
}

// NewBranch returns the branch of a block whose certificates the caller has verified under the light
// client: its commit certificate and, optionally, its confirm certificate.
func (c *LightClient) NewBranch(context *types.Context, certificates ...types.SignedStatement) (*Branch, error) {
	branch := &Branch{client: c, finalHeight: context.Height}
	c.mutex.RLock()
	for index, proof := range c.proofs {
		branch.cutoffs = append(branch.cutoffs, &verifiedStatement{
			SignedStatement: proof.Header.GetCommit(proof.Commit), validators: c.steps[index].validators, isOwnEpoch: true, isCutoffCommit: true,
			context: &proof.Header.Context,
		})
	}
	c.mutex.RUnlock()
	for _, certificate := range certificates {
		statement, err := c.newVerifiedCertificate(context, certificate)
		if err != nil {
			return nil, err
		}
		branch.finals = append(branch.finals, statement)
	}
	return branch, nil
}

// NewConfirmedBranch is NewBranch for both certificates of a verified confirmation.
func (c *LightClient) NewConfirmedBranch(confirmation *Confirmation) (*Branch, error) {
	statements := confirmation.GetStatements()
	branch, err := c.NewBranch(&confirmation.Header.Context, statements[0])
	if err != nil {
		return nil, err
	}
	second, err := c.newVerifiedCertificate(&confirmation.GetLastCommit().Header.Context, statements[1])
	if err != nil {
		return nil, err
	}
	branch.finals = append(branch.finals, second)
	return branch, nil
}

func (c *LightClient) newVerifiedCertificate(context *types.Context, certificate types.SignedStatement) (*verifiedStatement, error) {
	validators, err := c.GetValidators(context.Height)
	if err != nil {
		return nil, err
	}
	return &verifiedStatement{SignedStatement: certificate, validators: newStoredSet(validators), isOwnEpoch: true, context: context}, nil
}

// VerifyBranch checks the whole file and returns its branch.
func (f *ProofFile) VerifyBranch(anchor *Anchor) (*Branch, error) {
	client, err := f.Verify(anchor)
	if err != nil {
		return nil, err
	}
	if confirmation := f.GetConfirmation(); confirmation != nil {
		return client.NewConfirmedBranch(confirmation)
	}
	branch, err := client.NewBranch(&f.Header.Context, f.GetStatements()...)
	if err != nil || f.Parent == nil {
		return branch, err
	}
	parent, err := client.newVerifiedCertificate(&f.Parent.Header.Context, f.Parent.Header.GetCommit(f.Parent.Commit))
	if err != nil {
		return nil, err
	}
	branch.finals = slices.Insert(branch.finals, 0, parent)
	return branch, nil
}

// GetHeight returns the height of the branch's block.
func (b *Branch) GetHeight() types.Height { return b.finalHeight }

// GetCertificates returns the branch's cutoff commits in ascending order, and then those of its block.
func (b *Branch) GetCertificates() []types.EvidenceStatement {
	var certificates []types.EvidenceStatement
	for _, statements := range [][]*verifiedStatement{b.cutoffs, b.finals} {
		for _, statement := range statements {
			certificates = append(certificates, statement.getEvidenceStatement())
		}
	}
	return certificates
}

func (b *Branch) newSide(statement *verifiedStatement) EvidenceSide {
	return EvidenceSide{EpochProofs: b.client.GetEpochProofsTo(statement.Height), Statement: statement.getEvidenceStatement()}
}

func (s *verifiedStatement) getEvidenceStatement() types.EvidenceStatement {
	return types.EvidenceStatement{SignedStatement: s.SignedStatement, ValidatorsHash: s.validators.hash}
}

// BranchFile is a file that proves one block: a *ProofFile or an *AccountFile.
type BranchFile interface {
	VerifyBranch(anchor *Anchor) (*Branch, error)
	GetHeight() types.Height
	// GetConfirmation returns nil for a commit proof.
	GetConfirmation() *Confirmation
}

// DecodeBranchFile decodes a commit proof, a receipt or an account proof. It verifies nothing.
func DecodeBranchFile(data []byte) (BranchFile, error) {
	if envelope, err := DecodeEnvelope(data); err == nil && envelope.Kind == AccountKind {
		return DecodeAccountFile(data)
	}
	return DecodeProofFile(data)
}

// verifiedProof is the branch of a file, with the file if it is a receipt.
type verifiedProof struct {
	*Branch
	receiptFile *ProofFile
}

// CompareProofs verifies two commit proofs, receipts or account proofs, and returns the strongest evidence between
// them. The file is nil unless their certificates contradict each other; a double payment alone has none.
func CompareProofs(anchor *Anchor, firstFile, secondFile BranchFile) (*EvidenceFile, Verdict) {
	var proofs [2]verifiedProof
	for index, file := range []BranchFile{firstFile, secondFile} {
		var err error
		if proofs[index].Branch, err = file.VerifyBranch(anchor); err != nil {
			return nil, NewErrorVerdict(fmt.Errorf("%s proof: %w", []string{"first", "second"}[index], err))
		}
		if proofFile, isProofFile := file.(*ProofFile); isProofFile && proofFile.Receipt != nil {
			proofs[index].receiptFile = proofFile
		}
	}
	first, second := &proofs[0], &proofs[1]
	file, verdict := compareBranchesOfAnchor(anchor, first.Branch, second.Branch, nil)
	compareOutcomes(anchor, first, second, &verdict)
	verdict.Basis = anchor.getBasis(anchor.isInHistory(first.Branch) && anchor.isInHistory(second.Branch))
	return file, verdict
}

// CompareBranches is CompareProofs for the certificates of two verified branches of one anchor. It compares each cutoff
// commit with the other branch's for that epoch, and each block's certificates with the whole other branch.
func CompareBranches(first, second *Branch) (*EvidenceFile, Verdict) {
	return compareBranchesOfAnchor(first.client.anchor, first, second, nil)
}

// CompareBranchesWhere is CompareBranches among the pairs for which isEligible holds. That gets each file without its envelope.
func CompareBranchesWhere(first, second *Branch, isEligible func(*EvidenceFile) bool) (*EvidenceFile, Verdict) {
	return compareBranchesOfAnchor(first.client.anchor, first, second, isEligible)
}

// HasValidatorsOf reports whether the branch derives the validator sets of both statements of file. If the branch is the chain's,
// a block can commit only such evidence.
func (b *Branch) HasValidatorsOf(file *EvidenceFile) bool {
	_, hasFirst := b.client.FindValidators(file.First.Statement.ValidatorsHash)
	_, hasSecond := b.client.FindValidators(file.Second.Statement.ValidatorsHash)
	return hasFirst && hasSecond
}

func compareBranchesOfAnchor(anchor *Anchor, first, second *Branch, isEligible func(*EvidenceFile) bool) (*EvidenceFile, Verdict) {
	cutoffPairs := pairCutoffs(first.cutoffs, second.cutoffs)
	search := strongestSearch{length: anchor.GetEpochLength(), lastCommonHeight: findLastCommonHeight(cutoffPairs, anchor.GetEpochLength()), isEligible: isEligible}
	for _, pair := range cutoffPairs {
		search.considerPair(first, pair[0], second, pair[1])
	}
	for _, final := range first.finals {
		for _, others := range [][]*verifiedStatement{second.cutoffs, second.finals} {
			for _, other := range others {
				search.considerPair(first, final, second, other)
			}
		}
	}
	for _, final := range second.finals {
		for _, cutoff := range first.cutoffs {
			search.considerPair(first, cutoff, second, final)
		}
	}
	if search.file == nil {
		return nil, Verdict{Result: NoConflict, Reason: fmt.Sprintf(
			"the proofs of heights %d and %d are valid, and none of their certificates contradict each other", first.finalHeight, second.finalHeight)}
	}
	search.file.Envelope = NewEnvelope(EvidenceKind, anchor.GetChainID())
	search.file.Version = search.file.GetRequiredVersion()
	return search.file, search.best.newVerdict(anchor)
}

// pairCutoffs pairs each cutoff with the first one of the other list that is not lower, which covers its epoch. The
// pairs ascend by their lower height, and have the element of first at index 0.
func pairCutoffs(first, second []*verifiedStatement) (pairs [][2]*verifiedStatement) {
	for len(first) > 0 && len(second) > 0 {
		left, right := first[0], second[0]
		if pairs = append(pairs, [2]*verifiedStatement{left, right}); left.Height <= right.Height {
			first = first[1:]
		}
		if right.Height <= left.Height {
			second = second[1:]
		}
	}
	return pairs
}

// findLastCommonHeight returns the end of the epoch of the first cutoff that the other branch contradicts. Up to
// there both branches derive the same validator sets.
func findLastCommonHeight(cutoffPairs [][2]*verifiedStatement, length types.EpochLength) types.Height {
	for _, pair := range cutoffPairs {
		left, right := pair[0], pair[1]
		if (left.Height == right.Height && left.ContextHash != right.ContextHash) || isHandoverDenied(left, right, length) || isHandoverDenied(right, left, length) {
			return length.GetLastHeight(length.GetEpoch(min(left.Height, right.Height)))
		}
	}
	return types.MaxExactInteger
}

type strongestSearch struct {
	length           types.EpochLength
	lastCommonHeight types.Height
	// isEligible may be nil.
	isEligible func(*EvidenceFile) bool
	best       judgment
	file       *EvidenceFile
}

func (s *strongestSearch) considerPair(lowerBranch *Branch, lower *verifiedStatement, higherBranch *Branch, higher *verifiedStatement) {
	if lower.Height > higher.Height {
		lowerBranch, lower, higherBranch, higher = higherBranch, higher, lowerBranch, lower
	}
	// No later pair is stronger, and after a fork of the sets every pair of cutoffs conflicts.
	if s.best.result == CulpritsNamed && s.best.first.Height <= s.lastCommonHeight && lower.Height > s.lastCommonHeight {
		return
	}
	pair := judgePair(lower, higher, s.length)
	if pair.result == NoConflict || (s.file != nil && compareStrength(pair, s.best, s.lastCommonHeight) <= 0) {
		return
	}
	file := &EvidenceFile{First: lowerBranch.newSide(lower), Second: higherBranch.newSide(higher)}
	if pair.isHandoverDenied {
		file.FirstContext, file.SecondContext = lower.context, higher.context
	} else if pair.conflict.Class == types.BrokenParentLink {
		file.SecondContext = higher.context
	}
	if s.isEligible == nil || s.isEligible(file) {
		s.best, s.file = pair, file
	}
}

// compareStrength prefers named culprits, then a set that both branches share (a forged set's powers
// mean nothing), then the greater share of the power, then the lower height.
func compareStrength(left, right judgment, lastCommonHeight types.Height) int {
	getTier := func(pair judgment) int {
		switch {
		case pair.result != CulpritsNamed:
			return 0
		case pair.first.Height > lastCommonHeight:
			return 1
		}
		return 2
	}
	leftHigh, leftLow := bits.Mul64(uint64(left.culpritPower), uint64(right.totalPower))
	rightHigh, rightLow := bits.Mul64(uint64(right.culpritPower), uint64(left.totalPower))
	return cmp.Or(cmp.Compare(getTier(left), getTier(right)), cmp.Compare(leftHigh, rightHigh), cmp.Compare(leftLow, rightLow),
		cmp.Compare(right.conflict.Height, left.conflict.Height))
}
