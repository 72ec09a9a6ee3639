package assembly

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// While a validator waits for a slice, it verifies batches that no slice has named yet; see journal/signatures.md.
const (
	// pooledJobBatches is large enough for cheap batch verification, and delays the next slice by about 10 ms.
	pooledJobBatches = 1024
	// maxPooledBatchBytes excludes the batches whose rows would cost much to decode twice.
	maxPooledBatchBytes = 512
)

// pooledWork holds the unordered batches that wait for verification.
type pooledWork struct {
	batches [][]byte
	// budget is the number of batches that this height may still add. It starts at the number in the previous
	// height's slices, so a faulty relay cannot cause much more work than the blocks do.
	budget    int
	isRunning bool
}

// HandlePooledBatches offers batches that have arrived ahead of their slice.
func (a *Assembler) HandlePooledBatches(batches []broadcast.Batch) {
	a.config.Loop.TryPost(func() {
		for _, batch := range batches {
			if a.pooled.budget > 0 && len(batch.Bytes) <= maxPooledBatchBytes {
				a.pooled.batches, a.pooled.budget = append(a.pooled.batches, batch.Bytes), a.pooled.budget-1
			}
		}
		a.startPooledJob()
	})
}

// dropBatches returns the waiting batches to the budget. Call it when a slice arrives, which probably has them.
func (w *pooledWork) dropBatches() { w.batches, w.budget = nil, w.budget+len(w.batches) }

// startPooledJob runs only between slice jobs, and they wait for it, so that no batch is verified by both.
func (a *Assembler) startPooledJob() {
	if a.jobCount > 0 || a.pooled.isRunning || len(a.pooled.batches) < pooledJobBatches {
		return
	}
	encodedBatches := a.pooled.batches[:pooledJobBatches]
	a.pooled.batches, a.pooled.isRunning = a.pooled.batches[pooledJobBatches:], true
	var isValid bool
	a.config.Loop.RunInBackground(func() { isValid = a.verifyEncodedBatches(encodedBatches) }, func() {
		if a.pooled.isRunning = false; !isValid {
			a.pooled = pooledWork{} // Invalid signatures cost several times as much, so the height's budget ends.
		}
		a.startJobs(a.work)
	})
}

// verifyEncodedBatches reports whether all encodedBatches are well-formed and validly signed.
func (a *Assembler) verifyEncodedBatches(encodedBatches [][]byte) bool {
	batches := make([]*types.Batch, len(encodedBatches))
	for index, encoded := range encodedBatches {
		var err error
		if batches[index], err = types.DecodeBatch(encoded); err != nil {
			return false
		}
	}
	return a.config.VerifyBatches(batches) == nil
}
