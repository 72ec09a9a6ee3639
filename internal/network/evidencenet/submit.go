package evidencenet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/evidence"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Limits of one submission.
const (
	MaxSubmittedFiles = 8
	MaxSubmittedVotes = 32_768
)

// Submission is what anyone may show to a node.
type Submission struct {
	// ProofFiles are the JSON texts of commit proofs, receipts or evidence files.
	ProofFiles [][]byte
	// Votes are single votes or aggregates whose bitmaps index the validator set of their height, or
	// the latest set if that is not fixed yet. Those with an invalid signature are ignored.
	Votes []types.SignedStatement
	// WaitForAdmission, if set, runs after the work on the calling goroutine. hasVotes says that votes need a check.
	// With it the caller divides the open submissions between its clients.
	WaitForAdmission func(hasVotes bool) error
}

// SubmitResult is what a submission revealed.
type SubmitResult struct {
	// Cases has the forks first, starting with the strongest evidence between the proof files, and between
	// each of them and the node's chain. Each case has its File.
	Cases []Case
	// DeferredCount is the number of proofs and votes above the node's tip. It compares them again
	// when it commits their heights.
	DeferredCount int
	// UnexaminedCount is the number of votes that the node discarded for lack of time or room. If it is
	// not 0 and there is no case, Submit fails with ErrOverloaded.
	UnexaminedCount int
	// ExpiredCount is the number of votes that were ignored because their height has expired.
	ExpiredCount int
}

// openSubmission collects the evidence that involves its statements until their conflicts are verified.
type openSubmission struct {
	// proofs is the evidence that was built or verified off the loop.
	proofs       []*verifiedFile
	certificates []types.EvidenceStatement
	votes        []types.SignedStatement
	// invalidErr is why a proof file does not verify. Its certificates may still be evidence.
	invalidErr  error
	isNotStored bool

	// source holds the work on observations, which are the votes. It is nil if there is none.
	source       *source
	observations []*evidence.Observation
	// counterparts are unverified statements of other sources that conflict with a valid vote.
	counterparts []*evidence.Observation
	deadline     time.Duration

	statements map[types.Statement]bool
	found      []*types.Evidence
	result     SubmitResult
	done       chan struct{}
}

// Submit compares proofs and votes with each other and with what the node has seen, and waits for
// the evidence that results. It verifies proof files on the calling goroutine, so the caller bounds
// the concurrent calls. It fails with ErrInvalidSubmission, ErrOverloaded or ErrNotStored.
func (s *Service) Submit(ctx context.Context, submission Submission) (SubmitResult, error) {
	open, err := s.prepareSubmission(submission)
	if err == nil && submission.WaitForAdmission != nil {
		err = submission.WaitForAdmission(len(open.votes) > 0)
	}
	if err != nil {
		return SubmitResult{}, err
	}
	if _, err := callOnLoop(ctx, s, func() (struct{}, error) { return struct{}{}, s.startSubmission(open) }); err != nil {
		return SubmitResult{}, err
	}
	select {
	case <-open.done:
	case <-ctx.Done():
		return SubmitResult{}, ctx.Err()
	}
	return open.getResult()
}

func (o *openSubmission) getResult() (SubmitResult, error) {
	if o.isNotStored {
		return SubmitResult{}, fmt.Errorf("%w: submit to another node, or again later", ErrNotStored)
	}
	if o.invalidErr != nil && len(o.result.Cases) == 0 {
		return SubmitResult{}, o.invalidErr
	}
	if o.result.UnexaminedCount > 0 && len(o.result.Cases) == 0 {
		return SubmitResult{}, fmt.Errorf("%w: %d of %d votes were not examined; submit them again, in smaller calls",
			ErrOverloaded, o.result.UnexaminedCount, len(o.observations))
	}
	return o.result, nil
}

func (o *openSubmission) getCaseCount() int { return len(o.proofs) + len(o.found) }

func (s *Service) prepareSubmission(submission Submission) (*openSubmission, error) {
	fileCount, voteCount := len(submission.ProofFiles), len(submission.Votes)
	if fileCount > MaxSubmittedFiles || voteCount > MaxSubmittedVotes || fileCount+voteCount == 0 {
		return nil, fmt.Errorf("%w: it has %d files and %d votes, expected at most %d and %d, and at least one of either",
			ErrInvalidSubmission, fileCount, voteCount, MaxSubmittedFiles, MaxSubmittedVotes)
	}
	section := s.getSection()
	open := &openSubmission{votes: slices.Clip(submission.Votes), done: make(chan struct{})}
	for index, vote := range submission.Votes {
		if vote.Type == types.Timeout {
			return nil, fmt.Errorf("%w: vote %d is a timeout, which is never evidence", ErrInvalidSubmission, index+1)
		}
		if _, err := vote.NewCheck(section.GetView().ChainID, getVoteValidators(section, vote.Height)); err != nil && vote.Height >= section.GetFirstUnexpiredHeight() {
			return nil, fmt.Errorf("%w: vote %d: %w", ErrInvalidSubmission, index+1, err)
		}
		if open.countDeferred(section, vote.Height); isExpired(section, vote.Height) {
			open.result.ExpiredCount++
		}
	}
	var branches []*verify.Branch
	for index, data := range submission.ProofFiles {
		branch, err := s.verifyFile(open, data)
		if err != nil {
			open.invalidErr = fmt.Errorf("%w: file %d: %w", ErrInvalidSubmission, index+1, err)
		} else if branch != nil {
			branches = append(branches, branch)
		}
	}
	s.compareBranches(section, open, branches)
	return open, nil
}

func getVoteValidators(section *evidence.Section, height types.Height) *types.ValidatorSet {
	return cmp.Or(section.GetValidators(height), section.GetView().NextValidators, section.GetView().Validators)
}

func (o *openSubmission) countDeferred(section *evidence.Section, height types.Height) {
	if height >= section.GetView().GetHeight() {
		o.result.DeferredCount++
	}
}

// verifyFile adds an evidence file to open, or returns the branch of a commit proof or receipt.
func (s *Service) verifyFile(open *openSubmission, data []byte) (*verify.Branch, error) {
	anchor := s.config.LightClient.GetAnchor()
	if envelope, err := verify.DecodeEnvelope(data); err == nil && envelope.Kind == verify.EvidenceKind {
		file, err := verify.DecodeEvidenceFile(data)
		if err != nil {
			return nil, err
		}
		verdict := file.Check(anchor)
		if verdict.GetExitCode() != 0 {
			return nil, fmt.Errorf("verdict is %s: %s", verdict.Result, verdict.Reason)
		}
		open.proofs = append(open.proofs, newVerifiedFile(file, verdict))
		open.certificates = append(open.certificates, file.First.Statement, file.Second.Statement)
		return nil, nil
	}
	file, err := verify.DecodeProofFile(data)
	if err != nil {
		return nil, err
	}
	branch, err := file.VerifyBranch(anchor)
	if err != nil && file.ChainID == anchor.GetChainID() {
		s.salvageCertificates(open, file)
	}
	return branch, err
}

// salvageCertificates takes as unverified votes the certificates of an invalid file that can still be
// evidence: a cutoff header that names a set with a rogue key is signed by a real quorum.
func (s *Service) salvageCertificates(open *openSubmission, file *verify.ProofFile) {
	own, length := s.config.LightClient.GetEpochProofs(), s.config.LightClient.GetAnchor().GetEpochLength()
	for _, proof := range file.EpochProofs {
		if epoch := length.GetEpoch(proof.Header.Context.Height); epoch >= types.Epoch(len(own)) || own[epoch].Header != proof.Header {
			open.votes = append(open.votes, proof.Header.GetCommit(proof.Commit))
			break
		}
	}
	open.votes = append(open.votes, file.GetStatements()...)
}

// compareBranches compares each branch with the others, and with the node's chain at its height or the tip.
func (s *Service) compareBranches(section *evidence.Section, open *openSubmission, branches []*verify.Branch) {
	compare := func(first, second *verify.Branch) {
		if file, verdict := verify.CompareBranches(first, second); file != nil {
			open.proofs = append(open.proofs, newVerifiedFile(file, verdict))
		}
	}
	for index, branch := range branches {
		for _, earlier := range branches[:index] {
			compare(earlier, branch)
		}
	}
	tip := section.GetView().GetHeight() - 1
	for _, branch := range branches {
		open.countDeferred(section, branch.GetHeight())
		open.certificates = append(open.certificates, branch.GetCertificates()...)
		if commit, certificates := s.readOwnCertificates(min(branch.GetHeight(), tip)); commit != nil {
			if own, err := s.config.LightClient.NewBranch(&commit.Header.Context, certificates...); err == nil {
				compare(own, branch)
			}
		}
	}
}

func (s *Service) startSubmission(open *openSubmission) error {
	if err := s.submissions.makeRoom(len(open.votes)); err != nil {
		return err
	}
	section := s.getSection()
	s.followChain(section)
	for _, proof := range open.proofs {
		if proof.verdict.IsFork {
			s.raiseForkAlarm(proof)
		}
		if claim, err := section.Analyze(new(proof.file.GetEvidence())); err == nil {
			s.admitClaim(claim)
		}
	}
	s.submissions.add(section, open)
	s.runScheduler()
	return nil
}

func (s *Service) answerSubmission(open *openSubmission) {
	// Pending evidence and deferred proofs must survive a crash once their submitter has an answer.
	if err := errors.Join(s.pending.sync(), s.forks.save()); err != nil {
		s.reportDiskError("sync submitted evidence", err)
		open.isNotStored = true
	}
	for _, proof := range open.proofs {
		open.addCase(s.newCase(new(proof.file.GetEvidence()), proof.verdict), proof.file)
	}
	for _, found := range open.found {
		if file, err := s.config.LightClient.NewEvidenceFile(found); err == nil {
			open.addCase(s.describeOwnEvidence(found), file)
		}
	}
	slices.SortStableFunc(open.result.Cases, func(left, right Case) int { return cmp.Compare(getAnswerRank(left), getAnswerRank(right)) })
	close(open.done)
}

// getAnswerRank keeps a lesser offense that involves the same certificates from preceding a fork.
func getAnswerRank(described Case) int {
	if described.Verdict.IsFork {
		return 0
	}
	return 1
}

func (o *openSubmission) addCase(described Case, file *verify.EvidenceFile) {
	if !slices.ContainsFunc(o.result.Cases, func(other Case) bool { return other.ID == described.ID }) {
		described.File = file
		o.result.Cases = append(o.result.Cases, described)
	}
}
