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
	// ProofFiles are the JSON texts of commit proofs, receipts, account proofs or evidence files.
	ProofFiles [][]byte
	// Votes are single votes or aggregates whose bitmaps index the validator set of their height, or
	// the latest set if that is not fixed yet. Those with an invalid signature are ignored.
	Votes []types.SignedStatement
	// Caller selects the budget that pays for Votes.
	Caller Caller
	// WaitForAdmission, if set, runs after the work on the calling goroutine. hasVotes says that votes need a check.
	// With it the caller divides the open submissions between its clients.
	WaitForAdmission func(hasVotes bool) error
	// RunArchiveRead, if set, runs each read of the archive, which may never end. After an error, read may still be running.
	RunArchiveRead func(read func()) error
}

// Caller identifies the sender of a submission.
type Caller struct {
	// Name is the firm or the auditor if HasCredential is set, and otherwise the address.
	Name          string
	HasCredential bool
}

// SubmitResult is what a submission revealed.
type SubmitResult struct {
	// Cases has the forks first, starting with the strongest evidence between the proof files, and between
	// each of them and the node's chain. Each case has its File.
	Cases []Case
	// DeferredCount is the number of proofs and votes whose heights the node has yet to commit
	// or to backfill. It keeps them, and compares them again then.
	DeferredCount int
	// UnexaminedCount is the number of items that the node discarded for lack of time, room or history, or could not store. If it is
	// not 0 and there is no case, Submit fails with ErrOverloaded, ErrNotCompared or ErrIncomplete.
	UnexaminedCount int
	// ExpiredCount is the number of votes that were ignored because their height has expired.
	ExpiredCount int
}

// openSubmission collects the evidence that involves its statements until their conflicts are verified.
type openSubmission struct {
	// proofs is the evidence that was built or verified off the loop.
	proofs        []*verifiedFile
	certificates  []types.EvidenceStatement
	votes         []types.SignedStatement
	deferredFiles []*deferredFile
	// ownCertificates are those of the node's archive that votes are compared with.
	ownCertificates []types.EvidenceStatement
	// invalidErr is why a proof file does not verify. Its certificates may still be evidence.
	invalidErr error
	// uncomparedErr is why an item could be neither compared nor kept.
	uncomparedErr  error
	isNotStored    bool
	caller         Caller
	budget         *callerBudget
	runArchiveRead func(read func()) error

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
// the concurrent calls. It fails with ErrInvalidSubmission, ErrOverloaded, ErrNotStored, ErrNotCompared or ErrIncomplete.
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
	return s.getResult(open)
}

// getResult returns the answer to a finished submission, without any case that an outsider would refuse.
func (s *Service) getResult(o *openSubmission) (SubmitResult, error) {
	o.result.Cases = slices.DeleteFunc(o.result.Cases, func(found Case) bool { return s.checkFile(found.File) != nil })
	if o.isNotStored {
		// The submitter may have no other source of a fork's file.
		if o.result.Cases = slices.DeleteFunc(o.result.Cases, func(found Case) bool { return !found.Verdict.IsFork }); len(o.result.Cases) == 0 {
			return SubmitResult{}, fmt.Errorf("%w: submit to another node, or again later", ErrNotStored)
		}
		o.result.UnexaminedCount, o.result.DeferredCount = o.result.UnexaminedCount+len(o.result.Cases), 0
	}
	if o.invalidErr != nil && len(o.result.Cases) == 0 {
		return SubmitResult{}, o.invalidErr
	}
	if o.uncomparedErr != nil && len(o.result.Cases) == 0 {
		return SubmitResult{}, fmt.Errorf("%w; submit to another node, or again later", o.uncomparedErr)
	}
	if o.result.UnexaminedCount > 0 && len(o.result.Cases) == 0 {
		return SubmitResult{}, fmt.Errorf("%w: %d of %d votes were not examined; submit them again, in smaller calls",
			ErrOverloaded, o.result.UnexaminedCount, len(o.observations))
	}
	// Any unexamined item may be a deferred one, which then is not kept.
	o.result.DeferredCount = max(o.result.DeferredCount-o.result.UnexaminedCount, 0)
	return o.result, nil
}

// refuseItems records that count items can be neither compared nor kept. cause is an ErrNotCompared or an ErrIncomplete.
func (o *openSubmission) refuseItems(count int, cause error) {
	o.result.UnexaminedCount, o.uncomparedErr = o.result.UnexaminedCount+count, cause
}

func (o *openSubmission) getCaseCount() int { return len(o.proofs) + len(o.found) }

func (s *Service) prepareSubmission(submission Submission) (*openSubmission, error) {
	fileCount, voteCount := len(submission.ProofFiles), len(submission.Votes)
	if fileCount > MaxSubmittedFiles || voteCount > MaxSubmittedVotes || fileCount+voteCount == 0 {
		return nil, fmt.Errorf("%w: it has %d files and %d votes, expected at most %d and %d, and at least one of either",
			ErrInvalidSubmission, fileCount, voteCount, MaxSubmittedFiles, MaxSubmittedVotes)
	}
	section := s.getSection()
	open := &openSubmission{votes: slices.Clip(submission.Votes), caller: submission.Caller, runArchiveRead: submission.RunArchiveRead, done: make(chan struct{})}
	for index, vote := range submission.Votes {
		if vote.Type == types.Timeout {
			return nil, fmt.Errorf("%w: vote %d is a timeout, which is never evidence", ErrInvalidSubmission, index+1)
		}
		// The bitmap of a height whose set is not fixed may fit that set.
		isUnfixed := vote.Height > section.GetLastFixedHeight() && vote.Validate() == nil && vote.Signers.GetCount() > 0
		if _, err := vote.NewCheck(section.GetView().ChainID, getVoteValidators(section, vote.Height)); err != nil && !isUnfixed && vote.Height >= section.GetFirstUnexpiredHeight() {
			return nil, fmt.Errorf("%w: vote %d: %w", ErrInvalidSubmission, index+1, err)
		}
		if s.countDeferred(open, section, vote.Height); isExpired(section, vote.Height) {
			open.result.ExpiredCount++
		}
	}
	(&fileComparison{Service: s, section: section, open: open}).compareFiles(submission.ProofFiles)
	s.readPrunedCertificates(section, open)
	return open, nil
}

func getVoteValidators(section *evidence.Section, height types.Height) *types.ValidatorSet {
	return cmp.Or(section.GetValidators(height), section.GetView().NextValidators, section.GetView().Validators)
}

// countDeferred counts an item of height if the node compares it later: when it commits or backfills that height.
func (s *Service) countDeferred(open *openSubmission, section *evidence.Section, height types.Height) {
	if height >= section.GetView().GetHeight() || (!isExpired(section, height) && s.config.Store.GetMissingHeights().Contains(height)) {
		open.result.DeferredCount++
	}
}

func (s *Service) startSubmission(open *openSubmission) error {
	open.budget = s.submissions.selectBudget(open.caller)
	if err := s.submissions.makeRoom(open.budget, len(open.votes)); err != nil {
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
	// Evidence, votes and deferred proofs must survive a crash once their submitter has an answer.
	if err := errors.Join(s.pending.sync(), s.forks.save(), s.deferred.save(open), s.syncSubmittedStatements(open)); err != nil {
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
	s.withholdExpiredCases(open)
	slices.SortStableFunc(open.result.Cases, func(left, right Case) int { return cmp.Compare(getAnswerRank(left), getAnswerRank(right)) })
	close(open.done)
}

// withholdExpiredCases counts each unconfirmed case as unexamined.
// A fork stays in the answer, because the submitter may have no other source of its file.
func (s *Service) withholdExpiredCases(open *openSubmission) {
	heightCount := s.countUncoveredHeights()
	open.result.Cases = slices.DeleteFunc(open.result.Cases, func(found Case) bool {
		if found.State != Unconfirmed {
			return false
		}
		open.refuseItems(1, fmt.Errorf("%w: case %s has expired, and may be committed in one of the other %d", ErrIncomplete, found.ID, heightCount))
		return !found.Verdict.IsFork
	})
}

func (s *Service) syncSubmittedStatements(open *openSubmission) error {
	if open.result.DeferredCount == 0 && len(open.observations) == 0 {
		return nil
	}
	return s.syncStatements()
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
