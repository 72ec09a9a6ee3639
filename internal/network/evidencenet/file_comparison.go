package evidencenet

import (
	"errors"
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
	// maxUnknownProofs bounds the epoch proofs of one list that the node verifies beyond its own. An honest list skips the
	// epochs in which the set has not changed.
	maxUnknownProofs = 64
)

// fileComparison compares the proof files of one submission with each other and with the node's chain. It runs off the loop.
type fileComparison struct {
	*Service
	section  *evidence.Section
	open     *openSubmission
	branches []*submittedBranch
	// submittedCount is the number of the first proofs, which the files hold by themselves. Those against the own chain follow.
	submittedCount int
	// followsAllProofs lifts maxUnknownProofs and maxUnknownSets.
	followsAllProofs bool
	// excessiveCount files were refused for those limits. They have excessiveStatements, and hasUnknownSet says that a file changes the set.
	excessiveCount      int
	excessiveStatements []types.SignedStatement
	hasUnknownSet       bool
	evidenceFileCount   int
}

// submittedBranch is a verified branch of a submission.
type submittedBranch struct {
	*verify.Branch
	// isFork says that it conflicts with another branch, and isConclusive that this evidence names over a third of a set of the chain.
	isFork, isConclusive bool
	// file is nil for a branch of cutoffs, or of a prefix of the epoch proofs.
	file       *provenBlockFile
	fileNumber int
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
				_, _ = (&fileComparison{Service: s, section: s.getSection(), open: open}).compareWithOwnChain(branch, true)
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

// compareFiles adds to the submission the evidence and the certificates of proof and evidence files. It compares the files with each other
// first, so that a fork which they prove by themselves waits for no archive.
func (c *fileComparison) compareFiles(files [][]byte) {
	for index, data := range files {
		c.open.recordFileError(index+1, c.addFile(index+1, data))
	}
	c.compareExcessiveFiles(files)
	c.open.votes = append(c.open.votes, c.excessiveStatements...)
	for _, branch := range c.branches {
		if branch.file != nil {
			c.open.recordFileError(branch.fileNumber, c.compareProvenBlock(branch))
		}
	}
}

// compareExcessiveFiles follows the whole lists of files, unless their statements show the fork as votes. Only a quorum can
// sign a long list, but it can take seconds, so one submission does this at a time and leaves the API a slot for the others.
func (c *fileComparison) compareExcessiveFiles(files [][]byte) {
	// A single proof can contradict only the own chain, which its prefix decides.
	if c.excessiveCount == 0 || (len(files) == 1 && c.evidenceFileCount == 0) || c.hasConflictingVotes() || !c.longComparisonMutex.TryLock() {
		return
	}
	defer c.longComparisonMutex.Unlock()
	whole := &fileComparison{Service: c.Service, section: c.section, open: new(openSubmission), followsAllProofs: true}
	for index, data := range files {
		_ = whole.addFile(index+1, data) // The first pass has recorded an error for each file that can fail here.
	}
	if !slices.ContainsFunc(whole.open.proofs, func(proof *verifiedFile) bool { return proof.verdict.IsFork }) {
		return
	}
	for _, proof := range whole.open.proofs {
		c.addSubmittedProof(proof)
	}
	if c.open.result.UnexaminedCount -= c.excessiveCount; c.hasUnknownSet {
		c.excessiveStatements = nil // Their bitmaps are of another set.
	}
}

// hasConflictingVotes reports whether the statements of the excessive files name their signers under the latest set, at a
// height whose set is not fixed. A vote of another height can have expired.
func (c *fileComparison) hasConflictingVotes() bool {
	return !c.hasUnknownSet && slices.ContainsFunc(c.excessiveStatements, func(first types.SignedStatement) bool {
		return slices.ContainsFunc(c.excessiveStatements, func(second types.SignedStatement) bool {
			conflict, _ := verify.ClassifyStatements(first.Statement, second.Statement)
			return conflict.IsAttributable() && conflict.Height > c.section.GetLastFixedHeight()
		})
	})
}

func (o *openSubmission) recordFileError(fileNumber int, err error) {
	if errors.Is(err, ErrNotCompared) {
		o.refuseItems(1, fmt.Errorf("file %d: %w", fileNumber, err))
	} else if err != nil {
		o.invalidErr = fmt.Errorf("%w: file %d: %w", ErrInvalidSubmission, fileNumber, err)
	}
}

// addFile verifies a file, and compares it with the earlier ones. It fails with ErrNotCompared if the file shows no
// fork, and the node can neither compare all of it nor keep it.
func (c *fileComparison) addFile(fileNumber int, data []byte) error {
	if envelope, err := verify.DecodeEnvelope(data); err == nil && envelope.Kind == verify.EvidenceKind {
		file, err := verify.DecodeEvidenceFile(data)
		if err != nil {
			return err
		}
		c.evidenceFileCount++
		return c.compareEvidenceFile(file)
	}
	file, err := decodeProvenBlock(data)
	if err != nil {
		return err
	}
	c.recordUnknownSets(file.EpochProofs)
	if count := c.countFollowedProofs(file.EpochProofs); count < len(file.EpochProofs) {
		if c.isForkWithinPrefix(file, count) {
			return nil
		}
		return c.compareExcessiveProofs(file.Envelope, file.EpochProofs[:count], file.certificates...)
	}
	branch, err := file.VerifyBranch(c.anchor)
	if err != nil {
		if file.ChainID == c.anchor.GetChainID() {
			c.salvageCertificates(file)
		}
		return err
	}
	c.addBranch(&submittedBranch{Branch: branch, file: file, fileNumber: fileNumber})
	return nil
}

// isForkWithinPrefix compares the block of file if its first count epoch proofs lead to it. A forger can append any number of later ones.
func (c *fileComparison) isForkWithinPrefix(file *provenBlockFile, count int) bool {
	var shortened verify.BranchFile
	switch whole := file.BranchFile.(type) {
	case *verify.ProofFile:
		copied := *whole
		copied.EpochProofs, shortened = whole.EpochProofs[:count], &copied
	case *verify.AccountFile:
		copied := *whole
		copied.EpochProofs, shortened = whole.EpochProofs[:count], &copied
	}
	branch, err := shortened.VerifyBranch(c.anchor)
	if err != nil {
		return false
	}
	added := &submittedBranch{Branch: branch}
	c.addBranch(added)
	isForeign, _ := c.compareWithOwnChain(branch, !added.isConclusive) // Without a fork, the caller refuses the file anyway.
	return added.isFork || isForeign
}

// compareProvenBlock compares the branch of a file with the node's chain. It fails as addFile does.
func (c *fileComparison) compareProvenBlock(branch *submittedBranch) error {
	lastEpoch := c.config.LightClient.GetLastEpoch()
	isForeign, err := c.compareWithOwnChain(branch.Branch, !branch.isConclusive)
	if certificates := branch.GetCertificates(); err == nil {
		err = c.checkSetIsFixed(branch.file.EpochProofs, &certificates[len(certificates)-1])
	}
	if err != nil {
		if isForeign || branch.isFork {
			return nil
		}
		return err
	}
	c.countDeferred(c.open, c.section, branch.GetHeight())
	if deferred := c.newDeferredFile(branch.file.Envelope, branch.file.EpochProofs, lastEpoch); deferred != nil {
		c.open.deferredFiles = append(c.open.deferredFiles, deferred)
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
	c.recordUnknownSets(slices.Concat(file.First.EpochProofs, file.Second.EpochProofs))
	for _, side := range sides {
		if count := c.countFollowedProofs(side.EpochProofs); count < len(side.EpochProofs) {
			return c.compareExcessiveProofs(file.Envelope, side.EpochProofs[:count], file.First.Statement.SignedStatement, file.Second.Statement.SignedStatement)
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

func (c *fileComparison) recordUnknownSets(proofs []*types.EpochProof) {
	c.hasUnknownSet = c.hasUnknownSet || slices.ContainsFunc(proofs, func(proof *types.EpochProof) bool { return changesSet(proof) && c.isUnknownProof(proof) })
}

func changesSet(proof *types.EpochProof) bool {
	return proof.NextValidators != nil || proof.ValidatorChanges != nil
}

// countFollowedProofs returns the length of the longest prefix of proofs with at most maxUnknownSets unknown sets and maxUnknownProofs unknown proofs.
func (c *fileComparison) countFollowedProofs(proofs []*types.EpochProof) int {
	setCount, proofCount := 0, 0
	for index, proof := range proofs {
		if c.followsAllProofs || !c.isUnknownProof(proof) {
			continue
		}
		if changesSet(proof) {
			setCount++
		}
		if proofCount++; setCount > maxUnknownSets || proofCount > maxUnknownProofs {
			return index
		}
	}
	return len(proofs)
}

// compareExcessiveProofs compares the prefix of the epoch proofs of a file that the node follows. The first cutoff that
// contradicts its own is among them, if there is any. Otherwise it takes the file's statements as unverified votes, because those
// of the latest set need no epoch proof.
func (c *fileComparison) compareExcessiveProofs(envelope verify.Envelope, prefix []*types.EpochProof, statements ...types.SignedStatement) error {
	if isFork, err := c.compareCutoffs(envelope, prefix); isFork || err != nil {
		return err
	}
	c.excessiveStatements = append(c.excessiveStatements, statements...)
	c.excessiveCount++
	return fmt.Errorf("%w: its tip is %d, and the file has more than %d later changes of the validator set, or %d later epoch proofs",
		ErrNotCompared, c.section.GetView().GetHeight()-1, maxUnknownSets, maxUnknownProofs)
}

// compareCutoffs compares the branch that ends at the last of proofs.
func (c *fileComparison) compareCutoffs(envelope verify.Envelope, proofs []*types.EpochProof) (isFork bool, err error) {
	branch, err := verify.NewCutoffFile(envelope, proofs).VerifyBranch(c.anchor)
	if err != nil {
		return false, err
	}
	added := &submittedBranch{Branch: branch}
	c.addBranch(added)
	isForeign, _ := c.compareWithOwnChain(branch, false) // The node has all its cutoffs, whichever blocks it lacks.
	return added.isFork || isForeign, nil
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

// addBranch compares branch with the earlier ones.
func (c *fileComparison) addBranch(branch *submittedBranch) {
	for _, earlier := range c.branches {
		strongest, committable := c.compareBranches(earlier.Branch, branch.Branch)
		if strongest == nil {
			continue
		}
		if c.addSubmittedProof(strongest); committable != nil && committable != strongest {
			c.addSubmittedProof(committable)
		}
		for _, side := range []*submittedBranch{earlier, branch} {
			side.isFork, side.isConclusive = true, side.isConclusive || c.isConclusive(strongest)
		}
	}
	c.branches, c.open.certificates = append(c.branches, branch), append(c.open.certificates, branch.GetCertificates()...)
}

// compareBranches returns the strongest evidence between two branches, and the strongest that a block can commit. Each may be nil.
// They differ if the forger has given a pair under a forged set, or an expired one, the most signers.
func (c *fileComparison) compareBranches(first, second *verify.Branch) (strongest, committable *verifiedFile) {
	strongest = c.checkEvidence(verify.CompareBranches(first, second))
	if strongest == nil || c.isCommittable(strongest.file) {
		return strongest, strongest
	}
	return strongest, c.checkEvidence(verify.CompareBranchesWhere(first, second, c.isCommittable))
}

// checkEvidence returns nil unless file is evidence that an outsider accepts.
func (c *fileComparison) checkEvidence(file *verify.EvidenceFile, verdict verify.Verdict) *verifiedFile {
	if file == nil || c.checkFile(file) != nil {
		return nil
	}
	return newVerifiedFile(file, verdict)
}

func (c *fileComparison) isCommittable(file *verify.EvidenceFile) bool {
	claim, err := c.section.Analyze(new(file.GetEvidence()))
	return err == nil && !c.section.IsExpired(claim)
}

func (c *fileComparison) addSubmittedProof(proof *verifiedFile) {
	c.open.proofs, c.submittedCount = slices.Insert(c.open.proofs, c.submittedCount, proof), c.submittedCount+1
}
