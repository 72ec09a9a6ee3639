package evidencenet

import (
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// The blocking calls cannot wait under a simulated scheduler, so tests use their parts.

// StartSubmission is Submit without the wait. getResult reports whether the answer is ready.
func (s *Service) StartSubmission(submission Submission) (getResult func() (SubmitResult, bool, error), err error) {
	open, err := s.prepareSubmission(submission)
	if err == nil {
		err = s.startSubmission(open)
	}
	return func() (SubmitResult, bool, error) {
		select {
		case <-open.done:
			result, err := s.getResult(open)
			return result, true, err
		default:
			return SubmitResult{}, false, nil
		}
	}, err
}

// ListCasesNow is ListCases for a caller between two tasks.
func (s *Service) ListCasesNow(offset int) (CaseList, error) {
	list, err := s.listCases(offset)
	s.markInvalidCases(list.Cases)
	return list, err
}

// ExportCaseNow is ExportCase for a caller between two tasks.
func (s *Service) ExportCaseNow(found Case) (*verify.EvidenceFile, error) {
	return s.exportCase(newCaseID(found.evidence))
}

// CountUncomparedVotes returns the number of submitted votes that wait for the detector.
func (s *Service) CountUncomparedVotes() (count int) {
	for _, open := range s.submissions.open {
		count += open.source.uncompared.getLength()
	}
	return count
}

// CompactPendingLog rewrites the pending log, as its growth would.
func (s *Service) CompactPendingLog() {
	s.reportDiskError("compact pending evidence", s.pending.compact())
}

// CountFutureStatements returns the number of stored statements beyond the next height that have at least firstHeight.
func (s *Service) CountFutureStatements(firstHeight types.Height) (count int) {
	for _, observation := range s.detector.ListFuture() {
		if observation.Height >= firstHeight {
			count++
		}
	}
	return count
}
