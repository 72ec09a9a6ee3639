package api

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// retainedBatches holds the admitted batches whose calls have closed, while a block can include them. The mempool drops a
// batch whose attestations have become invalid, and cannot obtain new ones. Its limits on admission also bound this set.
type retainedBatches struct {
	mutex sync.Mutex
	// batches is nil exactly while no watchRetainedBatches runs. Only that goroutine accesses its elements.
	batches map[types.Hash]*retainedBatch
}

type retainedBatch struct {
	*types.Batch
	// admissionValidators is as in submittedBatch, or nil if the mempool has not admitted the batch with these attestations.
	admissionValidators *types.ValidatorSet
}

// serverContextKey is the key of the context that outlives a call and ends with the server.
type serverContextKey struct{}

func getServerContext(ctx context.Context) context.Context {
	return ctx.Value(serverContextKey{}).(context.Context) //nolint:forcetypeassert // newServer sets it.
}

// retainBatches takes over the batches that the call of ctx has admitted and not seen committed.
func (s *service) retainBatches(ctx context.Context, batches []*submittedBatch) {
	s.retained.mutex.Lock()
	defer s.retained.mutex.Unlock()
	for _, batch := range batches {
		if batch.admissionValidators == nil || batch.position.Height != 0 || s.retained.batches[batch.ID] != nil {
			continue
		}
		if s.retained.batches == nil {
			s.retained.batches = map[types.Hash]*retainedBatch{}
			go s.watchRetainedBatches(getServerContext(ctx))
		}
		s.retained.batches[batch.ID] = &retainedBatch{batch.Batch, batch.admissionValidators}
	}
}

// watchRetainedBatches examines the retained batches once at each height, until none remains or ctx ends.
func (s *service) watchRetainedBatches(ctx context.Context) {
	for {
		height, batches := s.History.GetHeight(), s.listRetainedBatches()
		if len(batches) == 0 {
			return
		}
		if s.readmitBatches(ctx, batches); s.History.WaitForHeight(ctx, height+1) != nil {
			return
		}
	}
}

// listRetainedBatches returns the retained batches. If there is none, the next one starts a new goroutine.
func (s *service) listRetainedBatches() []*retainedBatch {
	s.retained.mutex.Lock()
	defer s.retained.mutex.Unlock()
	if len(s.retained.batches) == 0 {
		s.retained.batches = nil
	}
	return slices.Collect(maps.Values(s.retained.batches))
}

// readmitBatches releases the committed and inadmissible batches, and submits again those that the mempool may have dropped.
// The next call retries a failed attestation or submission.
func (s *service) readmitBatches(ctx context.Context, batches []*retainedBatch) {
	var unattested []*retainedBatch
	for _, batch := range batches {
		switch {
		case s.State.CheckBatch(batch.Batch) != nil:
			s.retained.mutex.Lock()
			delete(s.retained.batches, batch.ID)
			s.retained.mutex.Unlock()
		case s.State.CheckAttestations(batch.Batch) != nil:
			batch.admissionValidators, unattested = nil, append(unattested, batch)
		default:
			s.readmitBatch(batch)
		}
	}
	for batch, attestations := range s.fetchNewAttestations(ctx, unattested) {
		if attested, err := batch.WithAttestations(attestations...); err == nil && ctx.Err() == nil && s.State.CheckAttestations(attested) == nil {
			batch.Batch = attested
			s.readmitBatch(batch)
		}
	}
}

func (s *service) readmitBatch(batch *retainedBatch) {
	if validators := s.State.GetView().Validators; batch.admissionValidators != validators && s.Dependencies.SubmitBatch(batch.Batch) == nil {
		batch.admissionValidators = validators
	}
}

// fetchNewAttestations asks concurrently for each firm of batches. The result lacks the attestations of a failed request.
func (s *service) fetchNewAttestations(ctx context.Context, batches []*retainedBatch) map[*retainedBatch][]types.Attestation {
	batchesByFirm, decodedByFirm := map[types.FirmID][]*retainedBatch{}, map[types.FirmID][]*types.Batch{}
	for _, batch := range batches {
		for _, firm := range s.State.ListAttestedFirms(batch.Batch) {
			batchesByFirm[firm], decodedByFirm[firm] = append(batchesByFirm[firm], batch), append(decodedByFirm[firm], batch.Batch)
		}
	}
	var requests sync.WaitGroup
	var mutex sync.Mutex
	attestations := map[*retainedBatch][]types.Attestation{}
	for firm, firmBatches := range batchesByFirm {
		requests.Go(func() {
			lists, err := s.Attester.FetchAttestations(ctx, firm, decodedByFirm[firm])
			if err != nil {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, batch := range firmBatches {
				attestations[batch] = append(attestations[batch], lists[index]...)
			}
		})
	}
	requests.Wait()
	return attestations
}
