package bench

import (
	"context"
	"slices"
	"time"
	"unique"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const (
	// resolutionTimeout is how long resolveUnknownRows goes on without a new outcome.
	resolutionTimeout    = 30 * time.Second
	resolutionRetryDelay = 100 * time.Millisecond
)

// resolveUnknownRows submits the local rows that timed out again, which finds the outcome of each or gives it one. They keep
// their infinite latency. It leaves rows unknown only if the cluster has stopped answering.
func (s *submitter) resolveUnknownRows(ctx context.Context) error {
	isResolved := func(first int) bool {
		return !s.isLocal[s.signers[first]] || s.results[first].getStatus() != statusUnknown
	}
	starts := slices.DeleteFunc(slices.Clone(s.starts), isResolved)
	for progressTime := time.Now(); len(starts) > 0 && time.Since(progressTime) < resolutionTimeout; {
		if err := wait.ForDelay(ctx, resolutionRetryDelay); err != nil {
			return err
		}
		for _, first := range starts {
			if err := s.submitGroup(ctx, first, func(answers []client.Result) { s.recordLateResults(first, answers) }); err != nil {
				return err
			}
		}
		if err := s.waitForResults(ctx); err != nil {
			return err
		}
		if unresolved := slices.DeleteFunc(starts, isResolved); len(unresolved) < len(starts) {
			starts, progressTime = unresolved, time.Now()
		}
	}
	return nil
}

func (r *replay) recordLateResults(first int, answers []client.Result) {
	for offset, answer := range answers {
		r.results[first+offset] = result{unique.Make(answer.Status), answer.Height, answer.Index, infiniteLatency}
	}
}
