package verify

import (
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxParallelChecks goroutines keep up with the one that derives the validator sets.
	maxParallelChecks = 4
	// checkBatchSize signatures share one final exponentiation. Each holds its validator set until then.
	checkBatchSize = 8
)

// deferringScheme accepts each check at once and runs it on another goroutine, until one has failed. Only finishChecks gives the result.
// It is not safe for concurrent use.
type deferringScheme struct {
	types.Scheme
	batch     []types.SignatureCheck
	slots     chan struct{}
	running   sync.WaitGroup
	hasFailed atomic.Bool
}

func (s *deferringScheme) startCheck(isValid func() bool) {
	s.slots <- struct{}{}
	s.running.Go(func() {
		if !isValid() {
			s.hasFailed.Store(true)
		}
		<-s.slots
	})
}

func (s *deferringScheme) startBatch() {
	if batch := s.batch; len(batch) > 0 {
		s.batch = nil
		s.startCheck(func() bool { return s.Scheme.Verify(batch...) })
	}
}

func (s *deferringScheme) Verify(checks ...types.SignatureCheck) bool {
	if s.batch = append(s.batch, checks...); len(s.batch) >= checkBatchSize {
		s.startBatch()
	}
	return !s.hasFailed.Load()
}

func (s *deferringScheme) VerifyPossession(validators []types.Validator) error {
	// Many keys are worth a check only after a quorum is known to have signed them.
	if len(validators) > checkBatchSize && !s.finishChecks() {
		return types.ErrInvalidSignature
	}
	s.startCheck(func() bool { return s.Scheme.VerifyPossession(validators) == nil })
	return nil
}

// finishChecks reports whether every check is valid.
func (s *deferringScheme) finishChecks() bool {
	s.startBatch()
	s.running.Wait()
	return !s.hasFailed.Load()
}

// followEpochProofsInParallel has the result of followEpochProofs, which also supplies the error of a list with an invalid signature.
func (a *Anchor) followEpochProofsInParallel(proofs []*types.EpochProof) (*LightClient, error) {
	scheme := &deferringScheme{Scheme: a.scheme, slots: make(chan struct{}, min(maxParallelChecks, runtime.GOMAXPROCS(0)))}
	deferring := *a
	deferring.scheme = scheme
	client, err := deferring.followEpochProofs(proofs)
	if !scheme.finishChecks() {
		return a.followEpochProofs(proofs)
	}
	if err == nil {
		client.anchor = a
	}
	return client, err
}
