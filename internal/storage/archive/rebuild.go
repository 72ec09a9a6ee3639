package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"log/slog"
	"runtime"
	"slices"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/prefetch"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// minRebuildDepth heights are read ahead even with few cores, so that their checks overlap the upload of a part.
const minRebuildDepth = 32

var errNoSource = errors.New("no source has it")

// RebuildReport describes a Rebuild. After an error it covers the segments before it.
type RebuildReport struct {
	// The heights up to LastHeight are verified in the archive, of those up to TargetHeight.
	LastHeight    types.Height `json:"last_height"`
	TargetHeight  types.Height `json:"target_height"`
	LastBlockHash types.Hash   `json:"last_block_hash"`
	// IntactSegmentCount segments were kept, and WrittenSegmentCount were missing or damaged.
	IntactSegmentCount  int `json:"intact_segment_count"`
	WrittenSegmentCount int `json:"written_segment_count"`
	SnapshotCount       int `json:"snapshot_count"`
}

// rebuilder is one run of Rebuild. All archives share the light client of target.
type rebuilder struct {
	target  *openArchive
	sources []*openArchive
	logger  *slog.Logger
	report  RebuildReport
	// nextContext follows report.LastHeight, or is nil before the first segment.
	nextContext *types.Context
	// invalidSnapshots are those above the last segment that the manifest must no longer list.
	invalidSnapshots []SnapshotInfo
}

// Rebuild writes the missing and damaged objects of target from sources, which are other archives of its chain, with any segment
// length. It authenticates each height before it writes it, reads every object back, and keeps the valid ones, so calling it
// again continues. It writes the genesis and the manifest last, so the writer of a lost archive waits until that is complete.
func Rebuild(ctx context.Context, target Source, sources []Source, logger *slog.Logger, reportProgress func(RebuildReport)) (RebuildReport, error) {
	r := &rebuilder{logger: logger}
	if err := r.openArchives(ctx, target, sources); err != nil {
		return r.report, err
	}
	objects, laterErr := listObjects(ctx, target.Bucket, r.target.manifest)
	for _, object := range objects {
		var err error
		switch object.kind {
		case segmentObject:
			err = r.rebuildSegments(ctx, reportProgress)
		case snapshotObject:
			err = r.checkPendingSnapshot(ctx, types.Height(object.index))
		case accountsObject:
			err = r.rebuildAccountsFile(ctx)
		case genesisObject:
			err = r.rebuildRoot(ctx)
		case shardObject: // No other object depends on a log.
			laterErr = errors.Join(laterErr, r.rebuildShards(ctx, object.log))
		}
		if err != nil {
			return r.report, err
		}
	}
	return r.report, laterErr
}

func (r *rebuilder) rebuildSegments(ctx context.Context, reportProgress func(RebuildReport)) error {
	for r.report.LastHeight < r.report.TargetHeight {
		if err := r.rebuildSegment(ctx, r.target.manifest.getSegmentRange(r.report.LastHeight+1)); err != nil {
			return err
		}
		reportProgress(r.report)
	}
	return r.rebuildSnapshots(ctx)
}

// openOrListArchive is openArchive, which makes a lost manifest from the names of the objects.
func (s Source) openOrListArchive(ctx context.Context) (*openArchive, error) {
	opened, err := s.openArchive(ctx)
	if isManifestLost(err) {
		opened.manifest = &Manifest{Version: formatVersion, ChainID: s.Genesis.GetChainID()}
		err = errors.Join(s.checkChain(ctx), addListedObjects(ctx, s, opened.manifest))
	}
	return opened, err
}

func (r *rebuilder) openArchives(ctx context.Context, target Source, sources []Source) (err error) {
	if r.target, err = target.openOrListArchive(ctx); err != nil {
		return fmt.Errorf("the archive to repair: %w", err)
	}
	manifest := r.target.manifest
	var errs []error
	for index, source := range sources {
		opened, err := source.openOrListArchive(ctx)
		if err == nil && opened.manifest.SegmentHeights == 0 {
			err = fmt.Errorf("%w: it has no segment and no valid %s", ErrInvalid, manifestName)
		}
		if err != nil {
			r.logger.Warn("skipping a source", "number", index+1, "error", err)
			errs = append(errs, err)
			continue
		}
		if manifest.SegmentHeights == 0 {
			manifest.SegmentHeights = opened.manifest.SegmentHeights
		}
		manifest.Version = max(manifest.Version, opened.manifest.Version)
		opened.lightClient, r.sources = r.target.lightClient, append(r.sources, opened)
		manifest.LastHeight = max(manifest.LastHeight, manifest.getSegmentRange(opened.manifest.LastHeight+1).First-1)
	}
	if r.report.TargetHeight = manifest.LastHeight; len(r.sources) == 0 {
		return fmt.Errorf("no source is usable: %w", errors.Join(errs...))
	}
	return nil
}

// checkChain fails if an archive without a manifest has the intact genesis of another chain, whose objects would all look damaged.
func (s Source) checkChain(ctx context.Context) error {
	data, err := readSmallObject(ctx, s.Bucket, genesisName)
	if err != nil {
		if errors.Is(err, ErrInvalid) {
			return nil
		}
		return err
	}
	if genesis, err := types.DecodeGenesis(data); err == nil && genesis.GetChainID() != s.Genesis.GetChainID() {
		return fmt.Errorf("its %s is of chain %s, expected %s; if that object is only damaged, move it aside", genesisName, genesis.GetChainID(), s.Genesis.GetChainID())
	}
	return nil
}

// copyObject ensures that check accepts the object of the target. It copies that of the first source of which check accepts it.
func (r *rebuilder) copyObject(ctx context.Context, name string, check func(Bucket) error) error {
	return ensureObject(name, func() error {
		return r.target.checkObject(ctx, name, func() error { return check(r.target.Bucket) })
	}, func(mode WriteMode) (err error) {
		for _, source := range r.sources {
			if err = check(source.Bucket); err != nil {
				continue
			}
			return r.target.Bucket.WriteObject(ctx, name, mode, func(writer io.Writer) error { return readObjectInto(ctx, source.Bucket, name, writer) })
		}
		return fmt.Errorf("%w: %w", errNoSource, err)
	})
}

func (r *rebuilder) rebuildSegment(ctx context.Context, heights store.Range) error {
	length := r.target.Genesis.Parameters.EpochLength
	for epoch := r.target.lightClient.GetLastEpoch(); length.GetCutoffHeight(epoch) <= heights.Last; epoch++ {
		if err := r.rebuildEpochProof(ctx, epoch); err != nil {
			return err
		}
	}
	name, isWritten := getSegmentName(heights), false
	var last *entry
	var writtenHash types.Hash
	err := ensureObject(name, func() error {
		return r.target.checkObject(ctx, name, func() (err error) {
			if isWritten && hasObjectHash(ctx, r.target.Bucket, name, writtenHash) { // Its entries were authenticated as they were written.
				return nil
			}
			last, err = r.checkSegment(ctx, heights)
			return err
		})
	}, func(mode WriteMode) error {
		isWritten = true
		readNext, stop := iter.Pull2(r.readEntries(ctx, append(slices.Clip(r.sources), r.target), heights))
		defer stop()
		return r.target.Bucket.WriteObject(ctx, name, mode, func(writer io.Writer) error {
			hasher := sha256.New()
			err := writeSegment(io.MultiWriter(writer, hasher), heights, func(types.Height) (_ *entry, err error) {
				last, err, _ = readNext()
				return last, err
			})
			if err == nil {
				writtenHash = types.Hash(hasher.Sum(nil))
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	if r.report.LastHeight, r.report.LastBlockHash, r.nextContext = heights.Last, last.NextContext.ParentHash, new(last.NextContext); isWritten {
		r.report.WrittenSegmentCount++
	} else {
		r.report.IntactSegmentCount++
	}
	return nil
}

// hasObjectHash reports whether the object with name is readable and has expectedHash as its SHA-256.
func hasObjectHash(ctx context.Context, bucket Bucket, name string, expectedHash types.Hash) bool {
	hasher := sha256.New()
	return readObjectInto(ctx, bucket, name, hasher) == nil && types.Hash(hasher.Sum(nil)) == expectedHash
}

func readObjectInto(ctx context.Context, bucket Bucket, name string, writer io.Writer) error {
	object, err := openObject(ctx, bucket, name)
	if err != nil {
		return err
	}
	defer object.Close()
	_, err = io.CopyBuffer(struct{ io.Writer }{writer}, object.SectionReader, make([]byte, min(object.Size()+1, streamBufferBytes)))
	return err
}

// checkSegment returns the last entry of a segment of the target that is authentic and continues the earlier ones.
func (r *rebuilder) checkSegment(ctx context.Context, heights store.Range) (last *entry, err error) {
	segment, err := openSegment(ctx, r.target.Bucket, heights)
	if err != nil {
		return nil, err
	}
	defer segment.Close()
	for last, err = range r.readEntries(ctx, []*openArchive{r.target}, heights) {
		if err != nil {
			return nil, err
		}
	}
	return last, segment.checkOutline(r.target.lightClient, &last.Header)
}

// readEntries yields the authenticated entries of heights, each from any of archives. It fails at one that does not follow
// the height before it.
func (r *rebuilder) readEntries(ctx context.Context, archives []*openArchive, heights store.Range) iter.Seq2[*entry, error] {
	var readers []*Reader
	for _, opened := range archives {
		reader := opened.newReader(ctx)
		reader.keepsFrames, readers = true, append(readers, reader)
	}
	var preferredIndex atomic.Int64
	readEntry := func(_ context.Context, offset int) (found *entry, err error) {
		firstIndex := int(preferredIndex.Load())
		for attempt := range readers {
			index := (firstIndex + attempt) % len(readers)
			readErr := readers[index].readAndCheckEntry(heights.First+types.Height(offset), func(archived *entry) (err error) {
				found = archived
				_, err = archived.verifyContent(r.target.lightClient)
				return err
			})
			if err = errors.Join(err, readErr); readErr == nil {
				preferredIndex.Store(int64(index))
				return found, nil
			}
		}
		return nil, err
	}
	return func(yield func(*entry, error) bool) {
		expected := r.nextContext
		for archived, err := range prefetch.ReadInOrder(ctx, int(heights.Last-heights.First+1), max(minRebuildDepth, 2*runtime.GOMAXPROCS(0)), readEntry) {
			if err == nil && expected != nil && archived.Header.Context != *expected {
				err = fmt.Errorf("block %d is certified, but does not follow the block before it: the archives hold two branches", archived.GetHeight())
			}
			if !yield(archived, err) || err != nil {
				return
			}
			expected = &archived.NextContext
		}
	}
}

// rebuildSnapshots keeps the valid snapshots of the target, and adds those of the first source that has any valid one.
func (r *rebuilder) rebuildSnapshots(ctx context.Context) error {
	hashes := map[types.Height]types.Hash{}
	for index, opened := range append([]*openArchive{r.target}, r.sources...) {
		validCount := 0
		for _, info := range opened.manifest.Snapshots {
			if info.Height > r.report.LastHeight {
				continue
			}
			if hashes[info.Height].IsZero() {
				hash, err := r.copySnapshot(ctx, info.Height)
				if errors.Is(err, ErrInvalid) { // The blocks give its state again.
					r.logger.Warn("leaving out a snapshot", "error", err)
					continue
				} else if err != nil {
					return err
				}
				hashes[info.Height] = hash
			}
			validCount++
		}
		if index > 0 && validCount > 0 {
			break
		}
	}
	manifest := r.target.manifest
	manifest.Snapshots = slices.DeleteFunc(manifest.Snapshots, func(info SnapshotInfo) bool { return info.Height <= r.report.LastHeight })
	for height, hash := range hashes {
		manifest.Snapshots = append(manifest.Snapshots, SnapshotInfo{Height: height, ObjectHash: hash})
	}
	slices.SortFunc(manifest.Snapshots, func(left, right SnapshotInfo) int { return int(left.Height) - int(right.Height) })
	r.report.SnapshotCount = len(hashes)
	return nil
}

func (r *rebuilder) copySnapshot(ctx context.Context, height types.Height) (hash types.Hash, err error) {
	commit, err := r.target.newReader(ctx).ReadCommit(height)
	if err != nil {
		return hash, err
	}
	err = r.copyObject(ctx, getSnapshotName(height), func(bucket Bucket) (err error) {
		_, hash, err = readSnapshot(ctx, bucket, r.target.Genesis, r.target.Scheme, SnapshotInfo{Height: height}, commit.NextContext)
		return err
	})
	return hash, err
}

// checkPendingSnapshot leaves out an invalid snapshot above the last segment. No archived commit could authenticate a source's copy.
func (r *rebuilder) checkPendingSnapshot(ctx context.Context, height types.Height) error {
	err := r.target.checkPendingSnapshot(ctx, height)
	if !errors.Is(err, ErrInvalid) {
		return err
	}
	r.logger.Warn("leaving out a snapshot", "error", err)
	info, _ := r.target.manifest.findSnapshot(height)
	r.invalidSnapshots = append(r.invalidSnapshots, info)
	return nil
}

func (r *rebuilder) rebuildAccountsFile(ctx context.Context) error {
	return r.copyObject(ctx, accountsName, func(bucket Bucket) (err error) {
		r.target.manifest.AccountsObjectHash, err = copyAccountsFile(ctx, bucket, r.target.Genesis, types.Hash{}, io.Discard)
		return err
	})
}

// rebuildRoot writes the genesis and the manifest.
func (r *rebuilder) rebuildRoot(ctx context.Context) error {
	if err := ensureGenesisObject(ctx, r.target.Source, r.target.Bucket, keepError); err != nil {
		return err
	}
	return retryManifestWrite(func() error { return r.mergeManifest(ctx) })
}

// retryManifestWrite repeats update, which reads and writes the manifest, if a node has written that meanwhile.
func retryManifestWrite(update func() error) error {
	for attempt := 1; ; attempt++ {
		err := update()
		if attempt == maxSmallObjectAttempts || (!errors.Is(err, errObjectReplaced) && !errors.Is(err, fs.ErrExist)) {
			return err
		}
	}
}

// mergeManifest fails if a node writes the manifest meanwhile.
func (r *rebuilder) mergeManifest(ctx context.Context) error {
	bucket, manifest := r.target.Bucket, r.target.manifest
	current, err := ReadManifest(ctx, bucket, manifest.ChainID)
	if err == nil && current.LastHeight >= manifest.LastHeight && current.SegmentHeights == manifest.SegmentHeights { // The writer has gone on.
		later := slices.DeleteFunc(current.Snapshots, func(info SnapshotInfo) bool { return info.Height <= r.report.LastHeight })
		manifest.Snapshots, manifest.LastHeight = append(manifest.Snapshots[:r.report.SnapshotCount], later...), current.LastHeight
		manifest.Version, manifest.ShardCounts = max(manifest.Version, current.Version), current.ShardCounts
	} else if err == nil && !manifest.extends(current) {
		return fmt.Errorf("a node has started another archive there, with segment_heights %d; run this again", current.SegmentHeights)
	} else if err != nil && !isManifestLost(err) {
		return err
	}
	manifest.Snapshots = slices.DeleteFunc(manifest.Snapshots, func(info SnapshotInfo) bool { return slices.Contains(r.invalidSnapshots, info) })
	if current != nil && current.Checksum == manifest.computeChecksum() {
		return nil
	}
	return writeManifest(ctx, bucket, getManifestWriteMode(current, err), *manifest)
}
