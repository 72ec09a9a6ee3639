package archive

import (
	"cmp"
	"context"
	"runtime"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// coresPerSpan cores are kept busy by one span, of whose work only the execution is serial.
const coresPerSpan = 2

// span is the heights after a snapshot, or after the genesis for the zero snapshot. Each ends at the snapshot of the next,
// and compares that with its own state, so together they check as much as one replay.
type span struct {
	snapshot   SnapshotInfo
	lastHeight types.Height
}

// listSpans starts at the newest snapshot below fromHeight.
func (a *openArchive) listSpans(fromHeight, lastHeight types.Height) []span {
	spans := []span{{lastHeight: lastHeight}}
	for _, info := range a.manifest.Snapshots {
		if info.Height < fromHeight {
			spans[0].snapshot = info
		} else if info.Height < lastHeight {
			spans[len(spans)-1].lastHeight = info.Height
			spans = append(spans, span{snapshot: info, lastHeight: lastHeight})
		}
	}
	return spans
}

// spanProgress is the state of the spans of one verification. It is safe for concurrent use.
type spanProgress struct {
	mutex   sync.Mutex
	reports []Report
	errs    []error
	// nextIndex is that of the next span to start. No span above failedIndex is needed.
	nextIndex, failedIndex int
	cancels                map[int]context.CancelFunc
}

// replayBounds describes both ends of a successful replay.
type replayBounds struct {
	firstProtocol types.ProtocolVersion
	lastDigests   ledger.ReferenceDigests
	// legacy is zero unless the replay started at the genesis.
	legacy legacyDigests
}

// verifySpans fills report up to the first error in the order of the heights.
func (a *openArchive) verifySpans(ctx context.Context, options VerifyOptions, report *Report) (bounds replayBounds, err error) {
	spans := a.listSpans(options.FromHeight, report.TargetHeight)
	parallelism := cmp.Or(options.Parallelism, max(runtime.GOMAXPROCS(0)/coresPerSpan, 1))
	if parallelism == 1 { // One replay loads no further state.
		spans = []span{{snapshot: spans[0].snapshot, lastHeight: report.TargetHeight}}
	}
	report.FirstHeight, report.LastHeight = spans[0].snapshot.Height+1, spans[0].snapshot.Height
	progress := &spanProgress{
		reports: make([]Report, len(spans)), errs: make([]error, len(spans)), failedIndex: len(spans) - 1, cancels: map[int]context.CancelFunc{},
	}
	var workers sync.WaitGroup
	for range min(parallelism, len(spans)) {
		workers.Go(func() {
			for index, spanContext := progress.startSpan(ctx); spanContext != nil; index, spanContext = progress.startSpan(ctx) {
				v := &verifier{openArchive: a, span: spans[index], reportProgress: func(partial Report) {
					progress.mutex.Lock()
					defer progress.mutex.Unlock()
					if progress.reports[index] = partial; options.ReportProgress != nil {
						options.ReportProgress(sumReports(*report, spans[:progress.nextIndex], progress.reports))
					}
				}}
				err := v.verifySpan(spanContext)
				if index == 0 {
					bounds.firstProtocol = v.firstProtocol
				}
				if index == len(spans)-1 && err == nil {
					bounds.lastDigests, _ = v.state.GetReferenceDigests()
				}
				progress.finishSpan(index, v.report, err)
			}
		})
	}
	workers.Wait()
	*report = sumReports(*report, spans[:progress.failedIndex+1], progress.reports)
	return bounds, progress.errs[progress.failedIndex]
}

// startSpan returns a nil context if no span is left.
func (p *spanProgress) startSpan(ctx context.Context) (index int, spanContext context.Context) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if index = p.nextIndex; index <= p.failedIndex {
		p.nextIndex++
		spanContext, p.cancels[index] = context.WithCancel(ctx) //nolint:gosec // finishSpan cancels it.
	}
	return index, spanContext
}

func (p *spanProgress) finishSpan(index int, report Report, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.reports[index], p.errs[index] = report, err; err != nil {
		p.failedIndex = min(p.failedIndex, index)
	}
	for other, cancel := range p.cancels {
		if other == index || other > p.failedIndex {
			cancel()
			delete(p.cancels, other)
		}
	}
}

// sumReports adds to total the report of each of spans. Its last height is the end of those that follow each other without a gap.
func sumReports(total Report, spans []span, reports []Report) Report {
	for index, report := range reports[:len(spans)] {
		total.TransferCount, total.SnapshotCount = total.TransferCount+report.TransferCount, total.SnapshotCount+report.SnapshotCount
		total.InstructionCount += report.InstructionCount
		total.InvalidEvidenceHeights = append(total.InvalidEvidenceHeights, report.InvalidEvidenceHeights...)
		if total.LastHeight == spans[index].snapshot.Height && report.LastBlockTime != 0 {
			total.LastHeight, total.LastBlockHash, total.LastBlockTime = report.LastHeight, report.LastBlockHash, report.LastBlockTime
			total.MaxExpectedAge = report.MaxExpectedAge
		}
	}
	return total
}
