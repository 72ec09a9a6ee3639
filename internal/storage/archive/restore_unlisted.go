package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

var errDiscontinuousSegment = fmt.Errorf("%w: the block does not follow the previous height", ErrInvalid)

// addUnlistedObjects extends a.manifest to the last valid segment that continues it, and then by the unlisted snapshots. A manifest
// is older than the segments after a crash between the two writes, and in a copy that was made while the node archived.
// Damage below that segment has the same effect as with a current manifest.
func (a *openArchive) addUnlistedObjects(ctx context.Context, logger *slog.Logger) error {
	// a.lightClient must not learn the epoch proofs of a segment that is left out.
	lightClient, err := verify.NewLightClient(a.Genesis, a.Scheme)
	if err != nil {
		return err
	}
	listedHeight, storedHeight, extended := a.manifest.LastHeight, a.findLastStoredHeight(ctx, logger), *a.manifest
	candidate := &openArchive{Source: a.Source, manifest: &extended, lightClient: lightClient}
	var nextErr error // The error of the segment after a.manifest.LastHeight.
	for err == nil || (extended.LastHeight < storedHeight && candidate.canVerifyLaterSegments(ctx, err, logger)) {
		heights := extended.getSegmentRange(extended.LastHeight + 1)
		extended.LastHeight = heights.Last
		err = a.checkObject(ctx, getSegmentName(heights), func() error { return candidate.checkLastSegment(ctx, heights, logger) })
		if nextErr = cmp.Or(nextErr, err); err == nil {
			a.manifest.LastHeight, nextErr = heights.Last, nil
		} else if !errors.Is(err, ErrInvalid) {
			return err
		}
	}
	// A node reads each segment back before it writes the next, so only the last one may never have been valid.
	if storedHeight > extended.getSegmentRange(a.manifest.LastHeight+1).Last {
		return fmt.Errorf("%w; the archive has segments up to height %d: repair it, or move those above height %d aside",
			nextErr, storedHeight, a.manifest.LastHeight)
	}
	if storedHeight > a.manifest.LastHeight || !errors.Is(nextErr, errMissingObject) {
		logger.Warn("skipping an invalid segment above the manifest's last height", "error", nextErr)
	}
	if a.manifest.LastHeight == listedHeight {
		return nil
	}
	if err := addListedObjects(ctx, a.Source, &extended); err != nil {
		logger.Warn("cannot list the snapshots that the manifest lacks", "error", err)
	}
	a.manifest.Snapshots = extended.Snapshots
	return nil
}

// findLastStoredHeight returns the end of the last segment object that a.manifest could list, or 0 without a listing.
func (a *openArchive) findLastStoredHeight(ctx context.Context, logger *slog.Logger) (lastHeight types.Height) {
	segments, err := listSegments(ctx, a.Bucket)
	if err != nil {
		logger.Warn("cannot list the segments that the manifest lacks", "error", err)
	}
	for _, heights := range segments {
		if heights == a.manifest.getSegmentRange(heights.First) {
			lastHeight = max(lastHeight, heights.Last)
		}
	}
	return lastHeight
}

// canVerifyLaterSegments reports whether a later segment can continue a.manifest, whose last one has failed with segmentErr.
func (a *openArchive) canVerifyLaterSegments(ctx context.Context, segmentErr error, logger *slog.Logger) bool {
	return !errors.Is(segmentErr, errDiscontinuousSegment) && a.loadEpochProofs(ctx, logger) == nil
}

// checkLastSegment fails unless the segment of heights, which ends a.manifest, is authentic and on the branch of the one before it,
// if that is intact.
func (a *openArchive) checkLastSegment(ctx context.Context, heights store.Range, logger *slog.Logger) error {
	segment, err := openSegment(ctx, a.Bucket, heights) // Usually it is missing, and no epoch proof has to be verified.
	if err != nil {
		return err
	}
	defer segment.Close()
	if err := a.loadEpochProofs(ctx, logger); err != nil {
		return err
	}
	return visitHeights(ctx, a.Bucket, a.lightClient, heights, heights.First, func(committed *store.Committed) error {
		if heights.First == 1 || committed.GetHeight() != heights.First {
			return nil
		}
		var parent *store.Commit
		err := a.checkObject(ctx, getSegmentName(a.manifest.getSegmentRange(heights.First-1)), func() (err error) {
			parent, err = a.newReader(ctx).ReadCommit(heights.First - 1)
			return err
		})
		if errors.Is(err, ErrInvalid) { // Damage matters only to a height that has to be imported.
			return nil
		}
		if err == nil && parent.NextContext != committed.Block.Header.Context {
			return newSegmentError(heights, heights.First, errDiscontinuousSegment)
		}
		return err
	})
}
