package admission

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// shareKey names the admin actions of a firm, or all its other batches.
type shareKey struct {
	firm    types.FirmID
	isAdmin bool
}

func getShareKey(batch *types.Batch) shareKey {
	return shareKey{batch.Signers[0].Firm, batch.Kind == types.ActionBatch && action.GetRoles(batch.Action)&types.RoleAdmin != 0}
}

// getSourceName returns the queue of batch within its share. Admin actions take turns by key, so that a stolen
// key cannot delay its revocation with any number of connections.
func getSourceName(batch *types.Batch, connection string) string {
	if getShareKey(batch).isAdmin {
		return string(batch.Signers[0].Key[:])
	}
	return connection
}

// share holds the verified work of one shareKey.
type share struct {
	key                      shareKey
	admittedWork, queuedWork types.Work
	// sources has the nonempty queues in the order of their turns, and sourcesByName indexes them.
	sources       []*source
	sourcesByName map[string]*source
	// previousSourceCount is the number of sources before the last commit, which may have emptied their queues.
	previousSourceCount int
}

type source struct {
	name    string
	batches []*types.Batch
	work    types.Work
}

func (s *share) getSourceWork(name string) types.Work {
	if queue := s.sourcesByName[name]; queue != nil {
		return queue.work
	}
	return 0
}

func (s *share) pushBatch(batch *types.Batch, sourceName string) {
	queue := s.sourcesByName[sourceName]
	if queue == nil {
		queue = &source{name: sourceName}
		s.sourcesByName[sourceName], s.sources = queue, append(s.sources, queue)
	}
	queue.batches = append(queue.batches, batch)
	queue.work += batch.GetWork()
	s.queuedWork += batch.GetWork()
}

// popNextBatch removes the oldest batch of the source whose turn it is.
func (s *share) popNextBatch() *types.Batch {
	queue := s.sources[0]
	batch := queue.batches[0]
	queue.batches[0], s.sources[0] = nil, nil
	if queue.batches, s.sources = queue.batches[1:], s.sources[1:]; len(queue.batches) > 0 {
		s.sources = append(s.sources, queue)
	}
	s.subtractBatch(queue, batch)
	return batch
}

// popExcessBatch removes the newest batch of the largest source, or returns nil if less than keptWork would remain.
func (s *share) popExcessBatch(keptWork types.Work) *types.Batch {
	if s.queuedWork <= keptWork {
		return nil
	}
	queue := slices.MaxFunc(s.sources, func(left, right *source) int { return cmp.Compare(left.work, right.work) })
	lastIndex := len(queue.batches) - 1
	batch := queue.batches[lastIndex]
	if s.queuedWork-batch.GetWork() < keptWork {
		return nil
	}
	if queue.batches = slices.Delete(queue.batches, lastIndex, lastIndex+1); lastIndex == 0 {
		s.sources = slices.DeleteFunc(s.sources, func(candidate *source) bool { return candidate == queue })
	}
	s.subtractBatch(queue, batch)
	return batch
}

func (s *share) subtractBatch(queue *source, batch *types.Batch) {
	queue.work -= batch.GetWork()
	s.queuedWork -= batch.GetWork()
	if len(queue.batches) == 0 {
		delete(s.sourcesByName, queue.name)
	}
}
