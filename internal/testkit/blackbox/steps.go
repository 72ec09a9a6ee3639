package blackbox

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
)

const (
	// recoveryTimeout is a bound on liveness for a loaded machine, not a performance target.
	recoveryTimeout      = 2 * time.Minute
	recoveryPollInterval = 20 * time.Millisecond
)

// step is one action or wait of a fault.
type step func(context.Context) error

func runSteps(ctx context.Context, steps ...step) error {
	for _, next := range steps {
		if err := next(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (s *scenario) startNodes(names []string) step {
	return func(ctx context.Context) error { return s.cluster.Start(ctx, names...) }
}

func (s *scenario) killAndAudit(ctx context.Context) error {
	names := s.cluster.ListNames("")
	if err := s.cluster.Kill(ctx, names...); err != nil {
		return err
	}
	audit, err := AuditDisks(s.cluster, fmt.Sprintf("stop%d", len(s.audits)+1), names)
	if err == nil {
		s.audits = append(s.audits, audit)
	}
	return err
}

func (s *scenario) waitForFaultDuration(ctx context.Context) error {
	return wait.ForDelay(ctx, s.options.FaultDuration)
}

// waitForAcknowledgement waits for two further heights, because one can have been decided already.
func (s *scenario) waitForAcknowledgement(ctx context.Context) error {
	height := s.recorder.GetAcknowledgedHeight() + 2
	return waitUntil(ctx, fmt.Sprintf("height %d is acknowledged", height), func() bool { return s.recorder.GetAcknowledgedHeight() >= height })
}

// waitUntilVoting waits until every validator commits and has voted since its last start. Only then does
// a lost disk stop counting as faulty power.
func (s *scenario) waitUntilVoting(ctx context.Context) error {
	names := s.cluster.ListNames("")
	if err := s.cluster.WaitUntilCommitting(ctx, recoveryTimeout, names...); err != nil {
		return err
	}
	for _, name := range names {
		err := waitUntil(ctx, name+" votes", func() bool {
			starts, _ := readProcessStarts(s.cluster.GetLogPath(name)) // The audit reports an unreadable log.
			return len(starts) > 0 && !starts[len(starts)-1].VotingTime.IsZero()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// waitUntilReady waits until every validator also has its history and its index, which a single node needs to answer any read.
func (s *scenario) waitUntilReady(ctx context.Context) error {
	for _, node := range s.cluster.Nodes {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+node.MetricsAddress+"/readyz", nil)
		if err != nil {
			return err
		}
		err = waitUntil(ctx, node.Name+" is ready", func() bool {
			response, err := (&http.Client{Timeout: readTimeout}).Do(request)
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func waitUntil(ctx context.Context, description string, isDone func() bool) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for !isDone() {
		if err := wait.ForDelay(ctx, recoveryPollInterval); err != nil {
			return fmt.Errorf("wait until %s: %w", description, err)
		}
	}
	return nil
}
