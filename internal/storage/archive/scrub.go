package archive

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/ratelimit"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minScrubCostBytes charges a small object for its requests.
const minScrubCostBytes = 64 << 10

// ScrubSchedule paces the reading of stored data that nobody has asked for.
type ScrubSchedule struct {
	// BytesPerSecond is 0 to disable the scrub.
	BytesPerSecond int64
	// MaxPassBytes, unless it is 0, ends a pass early, so that its cost does not grow with the archive. The next one resumes there.
	MaxPassBytes int64
	// StartDelay precedes the first pass, and PassInterval every later one.
	StartDelay, PassInterval time.Duration
}

// scrubState is the progress of a pass. A pass goes downwards, so that each segment is compared with a context that
// the one above has proven. The first starts at a random segment, so that frequent restarts leave none unchecked.
type scrubState struct {
	dueTime        time.Time
	nextHeight     types.Height
	remainingCount uint64
	passBytes      int64
	isStarted      bool
}

// scrubDueSegments returns after at most checkInterval and one segment.
func (a *Archiver) scrubDueSegments(ctx context.Context) error {
	if a.Scrub.BytesPerSecond == 0 || !a.isWriter || !a.isBranchChecked || a.isManifestStale || a.manifest.LastHeight == 0 {
		return nil
	}
	state, startTime := &a.scrub, time.Now()
	if earliestTime := startTime.Add(-checkInterval); state.dueTime.Before(earliestTime) {
		state.dueTime = earliestTime
	}
	for !state.dueTime.After(startTime) && time.Since(startTime) < checkInterval {
		if state.remainingCount == 0 {
			if err := a.startScrubPass(ctx); err != nil {
				return err
			}
			state.remainingCount, state.passBytes = uint64(a.manifest.LastHeight)/a.manifest.SegmentHeights, 0
		}
		if !state.isStarted {
			state.nextHeight, state.isStarted = 1+rand.N(a.manifest.LastHeight), true //nolint:gosec // Any start is correct.
		}
		if state.nextHeight == 0 || state.nextHeight > a.manifest.LastHeight {
			state.nextHeight = a.manifest.LastHeight
		}
		heights := a.manifest.getSegmentRange(state.nextHeight)
		byteCount, err := a.scrubSegment(ctx, heights)
		if err != nil && (ctx.Err() != nil || a.isManifestStale || a.checkManifestUnchanged(ctx) != nil) {
			return err // The whole archive is unavailable or has changed, so the pass resumes at this segment.
		}
		state.nextHeight = heights.First - 1
		byteCount = max(byteCount, minScrubCostBytes)
		state.dueTime, state.passBytes = state.dueTime.Add(ratelimit.GetCost(byteCount, a.Scrub.BytesPerSecond)), state.passBytes+byteCount
		if state.remainingCount--; state.remainingCount == 0 || (a.Scrub.MaxPassBytes > 0 && state.passBytes >= a.Scrub.MaxPassBytes) {
			state.dueTime, state.remainingCount = time.Now().Add(a.Scrub.PassInterval), 0
		}
		if err != nil && !a.problems.listHeights().Contains(heights.First) { // repairNextSegment retries the others.
			return err
		}
	}
	return nil
}

// startScrubPass checks the objects of which there are few, and lists the others. It fails only if the whole archive is unavailable
// or has changed, so that an object that cannot be repaired delays no other.
func (a *Archiver) startScrubPass(ctx context.Context) error {
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return err
	}
	objects, err := listObjects(ctx, a.Bucket, a.manifest)
	a.unindexedShardCounts = map[referencelog.ID]int64{}
	for _, object := range objects {
		switch object.kind {
		case segmentObject:
			a.tryMarkUnlistedSegments(ctx, a.manifest)
		case shardObject:
			err = errors.Join(err, a.countUnindexedShards(ctx, object.log))
		case snapshotObject, accountsObject, genesisObject:
			err = errors.Join(err, a.repairObject(ctx, object))
		}
	}
	if a.isManifestStale || ctx.Err() != nil {
		return errors.Join(err, ctx.Err())
	}
	if err != nil {
		a.failureCount.Add(1)
		a.Logger.Warn("cannot scrub all objects of the archive", "error", err)
	}
	return nil
}

// scrubSegment checks the segment with its epoch proofs and snapshots, and some shards.
func (a *Archiver) scrubSegment(ctx context.Context, heights store.Range) (byteCount int64, err error) {
	if err := a.repairObject(ctx, objectID{kind: segmentObject, index: uint64(heights.First)}); err != nil {
		return 0, err
	}
	byteCount = getObjectSize(ctx, a.Bucket, getSegmentName(heights))
	for _, info := range a.manifest.Snapshots {
		if heights.Contains(info.Height) {
			byteCount += getObjectSize(ctx, a.Bucket, getSnapshotName(info.Height))
		}
	}
	shardBytes, err := a.scrubShards(ctx, byteCount)
	return byteCount + shardBytes, err
}

// getObjectSize returns 0 for an object that cannot be opened.
func getObjectSize(ctx context.Context, bucket Bucket, name string) int64 {
	object, err := bucket.OpenObject(ctx, name)
	if err != nil {
		return 0
	}
	defer object.Close()
	return object.Size()
}
