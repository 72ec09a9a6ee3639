package assembly

import (
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Slices accumulate while the jobs run, so a validator that is behind verifies more signatures at once,
// and its votes never wait behind a goroutine for each slice.
const (
	maxJobCount    = 2
	targetJobBytes = 512 << 10
)

// queuePart schedules the preparation of entry as a slice, once.
func (w *heightWork) queuePart(entry *part) {
	if !entry.isQueued {
		entry.isQueued = true
		w.queue = append(w.queue, entry)
	}
}

// startJobs prepares the queued parts in the background, and those of the next height if nothing else is left.
func (a *Assembler) startJobs(work *heightWork) {
	for a.jobCount < maxJobCount {
		queue, isEarly := &work.queue, len(work.queue) == 0 && work.isExecuted
		if isEarly {
			queue = &work.earlyQueue
		}
		var entries []*part
		for byteCount := 0; byteCount < targetJobBytes && len(*queue) > 0 && !(*queue)[0].isInJob; *queue = (*queue)[1:] {
			entries, byteCount = append(entries, (*queue)[0]), byteCount+len((*queue)[0].data)
		}
		if len(entries) == 0 {
			return
		}
		a.startJob(work, entries, isEarly)
	}
}

// startJob owns the slice, err and isVerified of entries until it ends. An early job does not announce its
// slices, because the parent's syncs would have to write them; the job that follows at their height does.
func (a *Assembler) startJob(work *heightWork, entries []*part, isEarly bool) {
	a.jobCount++
	for _, entry := range entries {
		entry.isInJob = true
	}
	a.config.Loop.RunInBackground(func() {
		for _, entry := range entries {
			if entry.slice == nil && entry.err == nil {
				entry.slice, entry.err = types.DecodeHashedSlice(entry.data, entry.hash)
			}
			if entry.err == nil && !isEarly {
				a.announceSlice(work.view.GetHeight(), entry.slice)
			}
		}
		verifySlices(work.view.ChainID, entries)
	}, func() {
		a.jobCount--
		for _, entry := range entries {
			entry.isInJob, entry.isPrepared = false, !isEarly
		}
		a.advanceWork()
	})
}

// verifySlices checks the unverified signatures of entries together, and sets err or isVerified.
func verifySlices(chainID types.Hash, entries []*part) {
	var batches []*types.Batch
	var owners []*part
	for _, entry := range entries {
		if entry.err == nil && !entry.isVerified {
			for _, batch := range entry.slice.Batches {
				batches, owners = append(batches, batch), append(owners, entry)
			}
		}
	}
	for _, index := range types.VerifyBatches(chainID, batches) {
		owners[index].err = fmt.Errorf("batch %s: %w", batches[index].ID, types.ErrInvalidSignature)
	}
	for _, entry := range entries {
		entry.isVerified = entry.err == nil
	}
}

func (a *Assembler) announceSlice(height types.Height, slice *types.Slice) {
	a.config.Mempool.MarkIncluded(height, slice)
	// Writing ahead shortens the lock's sync. A write error is sticky, so that sync reports it.
	_ = a.config.Store.AppendSlice(height, slice)
}
