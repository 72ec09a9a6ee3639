package evidencenet

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// maxUnknownSets bounds the validator sets that one list of epoch proofs makes the node derive beyond those of its
	// own chain. Each can take megabytes, for a few kilobytes of input.
	maxUnknownSets = 8
	// maxArchivedHeights bounds the pruned heights that the votes of one submission make the node read from its archive.
	maxArchivedHeights = 64
)

// fileComparison compares the proof files of one submission with each other and with the node's chain. It runs off the loop.
type fileComparison struct {
	*Service
	section  *evidence.Section
	open     *openSubmission
	branches []*verify.Branch
	// submittedCount is the number of the first proofs, which the files hold by themselves. Those against the own chain follow.
	submittedCount int
}

// CompareCommit compares an unverified commit, which a peer has served, with the node's chain as a submitted proof is.
// Its validator set must be that of the node's own epoch.
func (s *Service) CompareCommit(commit *verify.CommitProof) {
	open := &openSubmission{done: make(chan struct{})}
	s.config.Loop.Post(func() {
		s.config.Loop.RunInBackground(func() {
			if s.config.LightClient.VerifyCommit(&commit.Header, commit.Commit) != nil {
				return
			}
			if branch, err := s.config.LightClient.NewBranch(&commit.Header.Context, commit.Header.GetCommit(commit.Commit)); err == nil {
				// A peer gets no answer, so a height that the node lacks is no error.
				_, _ = (&fileComparison{Service: s, section: s.getSection(), open: open}).compareWithOwnChain(branch)
				certificates := branch.GetCertificates()
				open.certificates = certificates[len(certificates)-1:]
			}
		}, func() {
			if len(open.certificates) > 0 {
				_ = s.startSubmission(open) // Only votes can exceed the room of the table.
			}
		})
	})
}

// compareFile adds to the submission the evidence and the certificates of a proof or evidence file. It fails
// with ErrNotCompared if the file shows no fork, and the node can neither compare all of it nor keep it.
func (c *fileComparison) compareFile(data []byte) error {
	if envelope, err := verify.DecodeEnvelope(data); err == nil && envelope.Kind == verify.EvidenceKind {
		file, err := verify.DecodeEvidenceFile(data)
		if err != nil {
			return err
		}
		return c.compareEvidenceFile(file)
	}
	file, err := decodeProvenBlock(data)
	if err != nil {
		return err
	}
	if count := c.countFollowedProofs(file.EpochProofs); count < len(file.EpochProofs) {
		return c.compareExcessiveProofs(file.Envelope, file.EpochProofs[:count])
	}
	branch, err := file.VerifyBranch(c.anchor)
	if err != nil {
		if file.ChainID == c.anchor.GetChainID() {
			c.salvageCertificates(file)
		}
		return err
	}
	isFork, err := c.addBranch(branch)
	if certificates := branch.GetCertificates(); err == nil {
		err = c.checkSetIsFixed(file.EpochProofs, &certificates[len(certificates)-1])
	}
	if err == nil {
		c.countDeferred(c.open, c.section, branch.GetHeight())
	} else if !isFork {
		return err
	}
	return nil
}

// provenBlockFile is a commit proof, a receipt or an account proof.
type provenBlockFile struct {
	verify.BranchFile
	verify.Envelope
	EpochProofs  []*types.EpochProof
	certificates []types.SignedStatement
}

func decodeProvenBlock(data []byte) (*provenBlockFile, error) {
	decoded, err := verify.DecodeBranchFile(data)
	if err != nil {
		return nil, err
	}
	if file, isAccount := decoded.(*verify.AccountFile); isAccount {
		return &provenBlockFile{file, file.Envelope, file.EpochProofs, file.GetConfirmation().GetStatements()}, nil
	}
	file := decoded.(*verify.ProofFile)
	return &provenBlockFile{file, file.Envelope, file.EpochProofs, file.GetStatements()}, nil
}

func (c *fileComparison) compareEvidenceFile(file *verify.EvidenceFile) error {
	sides := []*verify.EvidenceSide{&file.First, &file.Second}
	for _, side := range sides {
		if count := c.countFollowedProofs(side.EpochProofs); count < len(side.EpochProofs) {
			return c.compareExcessiveProofs(file.Envelope, side.EpochProofs[:count])
		}
	}
	verdict := file.Check(c.anchor)
	if verdict.GetExitCode() != 0 {
		return fmt.Errorf("verdict is %s: %s", verdict.Result, verdict.Reason)
	}
	if conflict, _ := verify.ClassifyStatements(file.First.Statement.Statement, file.Second.Statement.Statement); conflict.IsAttributable() && len(verdict.Culprits) > 0 {
		// A block needs no contexts for this pair, and their signer may have chosen values that it cannot encode.
		file.FirstContext, file.SecondContext = nil, nil
		file.Version = file.GetRequiredVersion()
	}
	isFork := verdict.IsFork
	var unfixedErr error
	for _, side := range sides {
		// A forged set's keys may have no bond, but the cutoff that introduces the set has real signers.
		if slices.ContainsFunc(side.EpochProofs, c.isUnknownProof) {
			hasForeignCutoff, err := c.compareCutoffs(file.Envelope, side.EpochProofs)
			if err != nil {
				return err
			}
			isFork = isFork || hasForeignCutoff
		}
		if err := c.checkSetIsFixed(side.EpochProofs, &side.Statement); err != nil {
			unfixedErr = err
		}
	}
	if unfixedErr != nil && !isFork {
		return unfixedErr
	}
	c.addSubmittedProof(newVerifiedFile(file, verdict))
	c.open.certificates = append(c.open.certificates, file.First.Statement, file.Second.Statement)
	return nil
}

// checkSetIsFixed fails if statement, which proofs lead to, names a validator set that the node has yet to reach.
func (c *fileComparison) checkSetIsFixed(proofs []*types.EpochProof, statement *types.EvidenceStatement) error {
	nextHeight := c.section.GetView().GetHeight()
	if len(proofs) == 0 || proofs[len(proofs)-1].Header.Context.Height < nextHeight || c.section.FindValidators(statement.ValidatorsHash) != nil {
		return nil
	}
	return newUnfixedSetError(c.section, statement.Height)
}

func newUnfixedSetError(section *evidence.Section, height types.Height) error {
	return fmt.Errorf("%w: it had not reached the validator set of height %d; its tip is %d", ErrNotCompared, height, section.GetView().GetHeight()-1)
}

// isUnknownProof reports whether the header of proof is not that of one of the node's own cutoffs.
func (c *fileComparison) isUnknownProof(proof *types.EpochProof) bool {
	own, epoch := c.config.LightClient.GetEpochProofs(), c.anchor.GetEpochLength().GetEpoch(proof.Header.Context.Height)
	return epoch >= types.Epoch(len(own)) || own[epoch].Header != proof.Header
}

// countFollowedProofs returns the length of the longest prefix of proofs with at most maxUnknownSets unknown sets.
func (c *fileComparison) countFollowedProofs(proofs []*types.EpochProof) int {
	setCount := 0
	for index, proof := range proofs {
		if (proof.NextValidators != nil || proof.ValidatorChanges != nil) && c.isUnknownProof(proof) {
			if setCount++; setCount > maxUnknownSets {
				return index
			}
		}
	}
	return len(proofs)
}

// compareExcessiveProofs compares the prefix of a file's epoch proofs that the node follows. The first cutoff that
// contradicts its own is among them, if there is any.
func (c *fileComparison) compareExcessiveProofs(envelope verify.Envelope, prefix []*types.EpochProof) error {
	if isFork, err := c.compareCutoffs(envelope, prefix); isFork || err != nil {
		return err
	}
	return fmt.Errorf("%w: its tip is %d, and the file has more than %d later changes of the validator set",
		ErrNotCompared, c.section.GetView().GetHeight()-1, maxUnknownSets)
}

// compareCutoffs compares the branch that ends at the last of proofs.
func (c *fileComparison) compareCutoffs(envelope verify.Envelope, proofs []*types.EpochProof) (isFork bool, err error) {
	branch, err := verify.NewCutoffFile(envelope, proofs).VerifyBranch(c.anchor)
	if err != nil {
		return false, err
	}
	isFork, _ = c.addBranch(branch) // The node has all its cutoffs, whichever blocks it lacks.
	return isFork, nil
}

// salvageCertificates takes as unverified votes the certificates of an invalid file that can still be
// evidence: a cutoff header that names a set with a rogue key is signed by a real quorum.
func (c *fileComparison) salvageCertificates(file *provenBlockFile) {
	if index := slices.IndexFunc(file.EpochProofs, c.isUnknownProof); index >= 0 {
		proof := file.EpochProofs[index]
		c.open.votes = append(c.open.votes, proof.Header.GetCommit(proof.Commit))
	}
	c.open.votes = append(c.open.votes, file.certificates...)
}

// addBranch compares branch with the earlier ones and with the node's chain.
func (c *fileComparison) addBranch(branch *verify.Branch) (isFork bool, err error) {
	for _, earlier := range c.branches {
		if proof := c.compareBranches(earlier, branch); proof != nil {
			c.addSubmittedProof(proof)
			isFork = true
		}
	}
	c.branches, c.open.certificates = append(c.branches, branch), append(c.open.certificates, branch.GetCertificates()...)
	isForeign, err := c.compareWithOwnChain(branch)
	return isFork || isForeign, err
}

// compareWithOwnChain compares branch with the node's cutoffs, and with its commit of the same height or of its tip. It
// fails with ErrNotCompared if it finds no fork and cannot read a commit that it needs.
func (c *fileComparison) compareWithOwnChain(branch *verify.Branch) (isFork bool, err error) {
	var strongest *verifiedFile
	compare := func(context *types.Context, certificates []types.SignedStatement) {
		if own, err := c.config.LightClient.NewBranch(context, certificates...); err == nil {
			if proof := c.compareBranches(own, branch); proof != nil && (strongest == nil || c.isConclusive(proof)) {
				strongest = proof
			}
		}
	}
	tip := c.section.GetView().GetHeight() - 1
	firstHeight, hasConfirm := min(branch.GetHeight(), tip), false
	// The next commit contradicts false results if there is no confirm certificate, and shares the set of a successor's commit.
	for height := max(firstHeight, 1); height <= min(firstHeight+1, tip) && err == nil; height++ {
		if height > firstHeight && (c.isConclusive(strongest) || (strongest == nil && hasConfirm)) {
			break
		}
		context, certificates, readErr := c.readVerifiedCertificates(c.config.Store, height)
		if readErr != nil {
			// The archive can be slow, and is not needed if a cutoff decides.
			if compare(&types.Context{}, nil); c.isConclusive(strongest) {
				break
			}
			context, certificates, err = c.readVerifiedCertificates(c.config.Store.GetFullHistory(), height)
		}
		if hasConfirm = len(certificates) > 1; err == nil {
			compare(context, certificates)
		}
	}
	if tip == 0 {
		compare(&types.Context{}, nil)
	}
	if strongest == nil {
		return false, err
	}
	c.open.proofs = append(c.open.proofs, strongest)
	return true, nil
}

// compareBranches returns the strongest evidence between two branches, or nil.
func (c *fileComparison) compareBranches(first, second *verify.Branch) *verifiedFile {
	file, verdict := verify.CompareBranches(first, second)
	if file == nil || c.checkFile(file) != nil {
		return nil
	}
	return newVerifiedFile(file, verdict)
}

func (c *fileComparison) addSubmittedProof(proof *verifiedFile) {
	c.open.proofs, c.submittedCount = slices.Insert(c.open.proofs, c.submittedCount, proof), c.submittedCount+1
}

// readVerifiedCertificates returns the node's own certificates of height that verify, or ErrNotCompared. Earlier releases
// stored the participation data of backfilled blocks unchecked. It is safe for concurrent use.
func (s *Service) readVerifiedCertificates(history commitReader, height types.Height) (*types.Context, []types.SignedStatement, error) {
	commit, certificates, err := readCertificates(history, height)
	var validators *types.ValidatorSet
	if err == nil {
		validators, err = s.config.LightClient.GetContextValidators(&commit.Header.Context)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%w: it lacks its commit of height %d: %w", ErrNotCompared, height, err)
	}
	return &commit.Header.Context, slices.DeleteFunc(certificates, func(certificate types.SignedStatement) bool {
		return certificate.VerifyQuorum(s.anchor.GetScheme(), s.anchor.GetChainID(), validators) != nil
	}), nil
}

// readPrunedCertificates adds to open the node's archived certificates of the unexpired heights of its votes. The statement
// log lacks those of a height that the node obtained by backfill.
func (s *Service) readPrunedCertificates(section *evidence.Section, open *openSubmission) {
	stored, archived := s.config.Store.GetRanges(), s.config.Store.GetFullHistory().GetRanges()
	errs := map[types.Height]error{}
	var firstErr error
	for _, vote := range open.votes {
		if stored.Contains(vote.Height) || !archived.Contains(vote.Height) || isExpired(section, vote.Height) {
			continue
		}
		err, isRead := errs[vote.Height]
		if !isRead {
			if err = firstErr; err == nil && len(errs) >= maxArchivedHeights {
				err = fmt.Errorf("%w: the votes of one call may have %d pruned heights", ErrNotCompared, maxArchivedHeights)
			} else if err == nil {
				err = s.addArchivedCertificates(open, vote.Height)
			}
			errs[vote.Height], firstErr = err, err
		}
		if err != nil {
			open.refuseItems(1, fmt.Errorf("vote of height %d: %w", vote.Height, err))
		}
	}
}

func (s *Service) addArchivedCertificates(open *openSubmission, height types.Height) error {
	context, certificates, err := s.readVerifiedCertificates(s.config.Store.GetFullHistory(), height)
	for _, certificate := range certificates {
		open.ownCertificates = append(open.ownCertificates, types.EvidenceStatement{SignedStatement: certificate, ValidatorsHash: context.ValidatorsHash})
	}
	return err
}
