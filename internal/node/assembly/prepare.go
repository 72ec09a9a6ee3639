package assembly

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Slices accumulate while the jobs run, up to targetJobBytes for each, so a validator that is behind verifies more
// signatures at once, and its votes never wait behind a goroutine for each slice.
const targetJobBytes = 512 << 10

// queuePart schedules the preparation of entry as a slice, once.
func (w *heightWork) queuePart(entry *part) {
	if !entry.isQueued {
		entry.isQueued = true
		w.queue = append(w.queue, entry)
	}
}

// startJobs prepares the queued parts in the background. A job owns their slice, prepared and err until it ends.
func (a *Assembler) startJobs(work *heightWork) {
	queuedBytes := 0
	for _, entry := range work.queue {
		queuedBytes += len(entry.data)
	}
	for maxJobCount := a.config.Machine.GetJobCount(); a.jobCount < maxJobCount && len(work.queue) > 0; a.jobCount++ {
		var entries []*part
		jobBytes, byteCount := min(queuedBytes/(maxJobCount-a.jobCount), targetJobBytes), 0
		for ; len(work.queue) > 0 && (byteCount < jobBytes || len(entries) == 0); work.queue = work.queue[1:] {
			entries, byteCount = append(entries, work.queue[0]), byteCount+len(work.queue[0].data)
		}
		queuedBytes -= byteCount
		a.setChecking(true)
		startTime := a.config.Loop.GetMonotonicTime()
		a.config.Loop.RunInBackground(func() {
			a.decodeSlices(work.view, entries)
			a.verifySlices(entries)
			a.config.Mempool.HandleCheckTimes(a.config.Loop.GetMonotonicTime()-startTime, 0)
		}, func() {
			a.jobCount--
			for _, entry := range entries {
				if entry.isPrepared = true; entry.slice != nil {
					entry.work = entry.slice.GetWork()
				}
			}
			work.dropOversizedStream()
			a.advanceWork()
			// A later task follows the execution in simulated time too.
			a.config.Loop.Post(func() { a.setChecking(a.jobCount > 0) })
		})
	}
}

func (a *Assembler) setChecking(isChecking bool) {
	if a.isChecking != isChecking {
		a.isChecking = isChecking
		a.config.Mempool.HandleChecking(isChecking)
		a.config.OnChecking(isChecking)
	}
}

// takeEarlyChecks returns nothing, or the result of the lookahead for each bundle of entry, whose decoding then reuses them.
func (a *Assembler) takeEarlyChecks(entry *part) []earlyCheck {
	if entry.slice != nil && len(entry.slice.Bundles) > 0 && !entry.slice.Bundles[0].IsLegacy() {
		entry.bundles = types.ListEncodedBundles(entry.slice.Bundles)
	}
	checks := a.lookahead.takeChecks(entry.bundles)
	entry.bundles = slices.Clone(entry.bundles) // The broadcast service shares them.
	var work types.Work
	for index := range checks {
		if work += checks[index].work; checks[index].bundle != nil {
			entry.bundles[index] = checks[index].bundle.GetEncoded()
		}
	}
	a.config.Mempool.HandleEarlyChecks(a.lookahead.estimateTime(work))
	return checks
}

func (a *Assembler) decodeSlices(view *schedule.View, entries []*part) {
	for _, entry := range entries {
		checks := a.takeEarlyChecks(entry)
		if entry.slice == nil {
			entry.slice, entry.err = types.DecodeHashedSlice(entry.data, entry.hash, entry.bundles)
		}
		entry.bundles = nil
		for index := 0; entry.err == nil && index < len(entry.slice.Bundles); index++ {
			bundle := entry.slice.Bundles[index]
			entry.err = cmp.Or(a.config.State.CheckAttesters(bundle), a.config.State.CheckSigners(bundle))
		}
		if entry.err == nil {
			// Writing ahead shortens the lock's sync. A write error is sticky, so that sync reports it.
			_ = a.config.Store.AppendSlice(view.GetHeight(), entry.slice)
			prepared := make([]ledger.PreparedBundle, len(checks))
			for index := range checks {
				prepared[index] = checks[index].prepared
			}
			entry.prepared = chain.PrepareSlice(view, entry.slice, prepared...)
		}
	}
}

// verifySlices checks the unverified signatures of entries together, and sets the err of each part with an invalid one.
func (a *Assembler) verifySlices(entries []*part) {
	var bundles []*types.Bundle
	var owners []*part
	for _, entry := range entries {
		if entry.err == nil && !entry.isVerified {
			for _, bundle := range entry.slice.Bundles {
				bundles, owners = append(bundles, bundle), append(owners, entry)
			}
		}
	}
	for _, index := range a.config.VerifyBundles(bundles) {
		owners[index].err = fmt.Errorf("bundle %s: %w", bundles[index].ID, types.ErrInvalidSignature)
	}
}
