package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// addUnlistedObjects extends a.manifest by the valid segments that continue it, and then by the unlisted snapshots. A manifest
// is older than the segments after a crash between the two writes, and in a copy that was made while the node archived.
func (a *openArchive) addUnlistedObjects(ctx context.Context, logger *slog.Logger) error {
	// a.lightClient must not learn the epoch proofs of a segment that is left out.
	lightClient, err := verify.NewLightClient(a.Genesis, a.Scheme)
	if err != nil {
		return err
	}
	listedHeight, extended := a.manifest.LastHeight, *a.manifest
	candidate := &openArchive{Source: a.Source, manifest: &extended, lightClient: lightClient}
	for err == nil {
		a.manifest.LastHeight = extended.LastHeight
		heights := extended.getSegmentRange(extended.LastHeight + 1)
		extended.LastHeight = heights.Last
		err = a.checkObject(ctx, getSegmentName(heights), func() error { return candidate.checkLastSegment(ctx, heights, logger) })
	}
	if !errors.Is(err, ErrInvalid) {
		return err
	}
	if !errors.Is(err, errMissingObject) {
		logger.Warn("skipping an invalid segment above the manifest's last height", "error", err)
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

// checkLastSegment fails unless the segment of heights, which ends a.manifest, is authentic and on the branch of the one before it.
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
		parent, err := a.newReader(ctx).ReadCommit(heights.First - 1)
		if err == nil && parent.NextContext != committed.Block.Header.Context {
			return newSegmentError(heights, heights.First, fmt.Errorf("%w: the block does not follow height %d", ErrInvalid, heights.First-1))
		}
		return err
	})
}
