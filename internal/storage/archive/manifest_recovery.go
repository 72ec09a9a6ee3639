package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// isManifestLost reports whether err says that the manifest is missing or damaged. One of another chain or version is neither.
func isManifestLost(err error) bool {
	return errors.Is(err, errMissingObject) || errors.Is(err, errDamagedManifest)
}

// listSegments returns the heights of each object in bucket that has the name of a segment.
func listSegments(ctx context.Context, bucket Bucket) (segments []store.Range, err error) {
	names, err := bucket.ListObjects(ctx, "segments")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		var heights store.Range
		_, err := fmt.Sscanf(name, "%d-%d", &heights.First, &heights.Last)
		length := heights.Last - heights.First + 1
		if err != nil || getSegmentName(heights) != "segments/"+name || length == 0 || length > MaxSegmentHeights ||
			heights.Last > types.MaxExactInteger || heights.First == 0 || heights.Last%length != 0 {
			continue
		}
		segments = append(segments, heights)
	}
	return segments, nil
}

// addListedSegments extends manifest by the segments that bucket holds. It takes SegmentHeights from the names of
// the segments, unless those of manifest cover as many heights. It verifies no segment.
func addListedSegments(ctx context.Context, bucket Bucket, manifest *Manifest) error {
	segments, err := listSegments(ctx, bucket)
	if err != nil {
		return err
	}
	heightCounts, bestHeightCount := map[types.Height]types.Height{}, manifest.LastHeight
	for _, heights := range segments {
		length := heights.Last - heights.First + 1
		if heightCounts[length] += length; heightCounts[length] > bestHeightCount {
			bestHeightCount, manifest.SegmentHeights, manifest.LastHeight = heightCounts[length], uint64(length), heights.Last
		}
	}
	return nil
}

// ReadCommittedHeight returns the highest height that the archive shows to be committed, also by a segment that its manifest does not list yet.
func ReadCommittedHeight(ctx context.Context, bucket Bucket, chainID types.Hash) (types.Height, error) {
	manifest, err := ReadManifest(ctx, bucket, chainID)
	if err != nil {
		return 0, err
	}
	// The writer lists each segment before it writes the next.
	next := manifest.getSegmentRange(manifest.LastHeight + 1)
	object, err := openObject(ctx, bucket, getSegmentName(next))
	if errors.Is(err, errMissingObject) {
		return manifest.getCommittedHeight(), nil
	} else if err != nil {
		return 0, describeObject(getSegmentName(next), err)
	}
	return max(manifest.getCommittedHeight(), next.Last), object.Close()
}

// addListedObjects extends manifest by the segments and snapshots that source holds. An unreadable snapshot may be
// intact, so it is listed with a zero ObjectHash.
func addListedObjects(ctx context.Context, source Source, manifest *Manifest) error {
	if err := addListedSegments(ctx, source.Bucket, manifest); err != nil {
		return err
	}
	names, err := source.Bucket.ListObjects(ctx, "snapshots")
	if err != nil {
		return err
	}
	for _, name := range names {
		var info SnapshotInfo
		_, err := fmt.Sscanf(name, "%d", &info.Height)
		index, isListed := slices.BinarySearchFunc(manifest.Snapshots, info.Height, func(listed SnapshotInfo, height types.Height) int {
			return int(listed.Height) - int(height)
		})
		if err != nil || isListed || getSnapshotName(info.Height) != "snapshots/"+name {
			continue
		}
		err = source.checkObject(ctx, getSnapshotName(info.Height), func() (err error) {
			info.ObjectHash, err = hashSnapshot(ctx, source.Bucket, info)
			return err
		})
		if err == nil || errors.Is(err, errUnreadableObject) {
			manifest.Snapshots = slices.Insert(slices.Clip(manifest.Snapshots), index, info)
		} else if !errors.Is(err, ErrInvalid) {
			return err
		}
	}
	return nil
}

// tryMarkUnlistedSegments is markUnlistedSegments for an archive that works without a listing. The scrub reaches every segment anyway.
func (a *Archiver) tryMarkUnlistedSegments(ctx context.Context, manifest *Manifest) {
	if manifest.LastHeight == 0 {
		return
	}
	if err := a.markUnlistedSegments(ctx, manifest); err != nil && ctx.Err() == nil {
		a.Logger.Warn("cannot list the archive's segments to find missing ones", "error", err)
	}
}

// markUnlistedSegments starts the repair of the segments that manifest covers, and that the bucket lacks.
func (a *Archiver) markUnlistedSegments(ctx context.Context, manifest *Manifest) error {
	names, err := a.Bucket.ListObjects(ctx, "segments")
	if err != nil {
		return err
	}
	for height := types.Height(1); height <= manifest.LastHeight; height += types.Height(manifest.SegmentHeights) {
		segment := manifest.getSegmentRange(height)
		if _, isListed := slices.BinarySearch(names, path.Base(getSegmentName(segment))); !isListed {
			a.problems.setProblem(segment, errSuspectedDamage)
		}
	}
	a.isListed.Store(true)
	return nil
}

// hashSnapshot returns the SHA-256 of a snapshot object that decompresses and has info.ObjectHash, unless that is zero.
func hashSnapshot(ctx context.Context, bucket Bucket, info SnapshotInfo) (types.Hash, error) {
	return readCompressedObject(ctx, bucket, getSnapshotName(info.Height), info.ObjectHash, func(content io.Reader) error {
		_, err := io.Copy(io.Discard, content)
		return err
	})
}
