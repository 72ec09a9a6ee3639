package archive

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// Reader serves authenticated heights from an archive. It implements store.Archive, and is safe for
// concurrent use.
type Reader struct {
	ctx         context.Context
	bucket      Bucket
	chainID     types.Hash
	lightClient *verify.LightClient
	// branch, unless it is nil, is the one that heights must be on.
	branch *ownBranch
	// onUnreadable, unless it is nil, receives each height for which the archive has given no valid object.
	// It reports whether that object is already known to be damaged.
	onUnreadable func(types.Height) (isDamaged bool)
	// getLastHeight, unless it is nil, returns the height above which no request is made.
	getLastHeight func() types.Height
	// fallback, unless it is nil, reads the heights that this archive cannot supply.
	fallback *Reader
	// keepsFrames is that of each segmentReader.
	keepsFrames bool
	// outline is the last one that ReadHeader has authenticated.
	outline atomic.Pointer[outline]
	// manifest is read on first use, so that a node starts while its archive is unavailable. Only its
	// SegmentHeights is used, which changes only with a new archive.
	manifest atomic.Pointer[Manifest]
	// cache serves consecutive heights, the commit and block of one height, and the retry of a call that has timed out,
	// with one read, also while other callers read other frames.
	cache frameCache
	// table is that of the segment that was opened last. It saves the reads of nearby heights one of three requests.
	table atomic.Pointer[segmentTable]
}

var (
	_ store.Archive        = (*Reader)(nil)
	_ store.PartialArchive = (*Reader)(nil)
)

// NewReader returns a reader whose requests end with ctx. The light client must know the epochs of the
// heights that are read.
func NewReader(ctx context.Context, bucket Bucket, chainID types.Hash, lightClient *verify.LightClient) *Reader {
	return &Reader{ctx: ctx, bucket: bucket, chainID: chainID, lightClient: lightClient}
}

// RequireBranchOf makes r refuse a height that blockStore knows to be on another branch, and returns r. It precedes all reads.
func (r *Reader) RequireBranchOf(blockStore *store.Store) *Reader {
	r.branch = &ownBranch{store: blockStore}
	return r
}

// ReadCommit implements store.Archive. Results is nil, because only the block can authenticate it.
func (r *Reader) ReadCommit(height types.Height) (commit *store.Commit, err error) {
	err = r.checkEntry(height, func(archived *entry) error {
		commit = &store.Commit{Header: archived.Header, Certificate: archived.Certificate, NextContext: archived.NextContext}
		return archived.verifyCertificates(r.lightClient)
	})
	if err != nil {
		return nil, err
	}
	return commit, nil
}

// ReadConfirm implements store.Archive.
func (r *Reader) ReadConfirm(height types.Height) (confirm *types.Aggregate, err error) {
	err = r.checkEntry(height, func(archived *entry) error {
		confirm = archived.confirm
		return archived.verifyCertificates(r.lightClient)
	})
	if err != nil {
		return nil, err
	}
	return confirm, nil
}

// ReadCommitted implements store.Archive.
func (r *Reader) ReadCommitted(height types.Height) (committed *store.Committed, err error) {
	err = r.checkEntry(height, func(archived *entry) (err error) {
		committed, err = archived.verifyContent(r.lightClient)
		return err
	})
	return committed, err
}

// ReadEncodedBlock implements store.PartialArchive.
func (r *Reader) ReadEncodedBlock(height types.Height) (block *store.EncodedBlock, err error) {
	err = r.checkEntry(height, func(archived *entry) (err error) {
		block = &store.EncodedBlock{Commit: archived.Commit, Bytes: archived.encodedBlock}
		if block.Slices, err = types.ListEncodedSlices(archived.encodedBlock); err != nil {
			return err
		}
		if archived.NextContext.ResultsRoot == crypto.HashMerkleRoot(0, nil) && r.isOwnCommit(&archived.Commit) { // No receipt needs its certificate.
			block.Certificate = types.Certificate{}
			return nil
		}
		return archived.verifyCertificates(r.lightClient)
	})
	if err != nil {
		return nil, err
	}
	return block, nil
}

// isOwnCommit reports whether the node's own hash of the next context authenticates commit, which saves two pairings.
func (r *Reader) isOwnCommit(commit *store.Commit) bool {
	if r.branch == nil || commit.NextContext.ParentHash != commit.Header.GetHash() {
		return false
	}
	isOwn, _ := r.branch.compareCommit(commit) // The caller then verifies the certificates, and compares again.
	return isOwn
}

// ReadHeader implements store.PartialArchive. Consecutive heights cost one read of each segment's outline.
func (r *Reader) ReadHeader(height types.Height) (*types.Header, error) {
	current := r.outline.Load()
	if current == nil || !current.heights.Contains(height) {
		if err := r.runRead(height, func() (err error) { current, err = r.readOutline(height); return err }); err != nil {
			return nil, err
		}
		r.outline.Store(current)
	}
	if current.headers != nil {
		return &current.headers[height-current.heights.First], nil
	}
	commit, err := r.ReadCommit(height)
	if err != nil {
		return nil, err
	}
	return &commit.Header, nil
}

// readOutline returns an outline without headers if the segment has none, or none that is known to be of the node's branch.
func (r *Reader) readOutline(height types.Height) (*outline, error) {
	segment, err := r.openSegmentAt(height)
	if err != nil {
		return nil, err
	}
	defer segment.Close()
	read, err := segment.readOutline(r.lightClient)
	if err != nil || (read != nil && (r.branch == nil || r.branch.findOwnBlockHash(read.heights.Last) == read.getLastBlockHash())) {
		return read, err
	}
	return &outline{heights: segment.heights}, nil
}

func (r *Reader) checkEntry(height types.Height, check func(*entry) error) error {
	err := r.runRead(height, func() error { return r.readAndCheckEntry(height, check) })
	if err != nil && r.fallback != nil && r.fallback.checkEntry(height, check) == nil {
		return nil
	}
	return err
}

// runRead returns an error that matches store.ErrDamaged if the archive answers and has no valid entry of height.
func (r *Reader) runRead(height types.Height, read func() error) error {
	if r.getLastHeight != nil && height > r.getLastHeight() {
		return fmt.Errorf("archived height %d: %w", height, store.ErrNotFound)
	}
	err := read()
	isDamaged := errors.Is(err, ErrInvalid) || isOtherBranch(err)
	if (isDamaged || isReadError(err)) && r.onUnreadable != nil {
		isDamaged = r.onUnreadable(height) || isDamaged
	}
	if !isDamaged {
		return err
	}
	// The object, or the whole archive, may be replaced.
	r.cache.removeFrames()
	r.manifest.Store(nil)
	r.table.Store(nil)
	return unreadableHeightError{err}
}

type unreadableHeightError struct{ error }

func (e unreadableHeightError) Unwrap() []error { return []error{e.error, store.ErrDamaged} }

func (r *Reader) readAndCheckEntry(height types.Height, check func(*entry) error) (err error) {
	frame := r.cache.findFrame(height)
	if frame == nil {
		if frame, err = r.readFrame(height); err != nil {
			return err
		}
		r.cache.addFrame(frame)
	}
	archived := frame.entries[height-frame.heights.First]
	if err = newInvalidError(check(archived)); err == nil && r.branch != nil {
		_, err = r.branch.compareCommit(&archived.Commit)
	}
	return newSegmentError(frame.segment, height, err)
}

func (r *Reader) openSegmentAt(height types.Height) (_ *segmentReader, err error) {
	manifest := r.manifest.Load()
	if manifest == nil {
		if manifest, err = ReadManifest(r.ctx, r.bucket, r.chainID); err != nil {
			return nil, err
		}
		r.manifest.Store(manifest)
	}
	return openSegment(r.ctx, r.bucket, manifest.getSegmentRange(height))
}

func (r *Reader) readFrame(height types.Height) (*cachedFrame, error) {
	if table := r.table.Load(); table != nil && table.heights.Contains(height) {
		object, err := openObject(r.ctx, r.bucket, getSegmentName(table.heights))
		if err != nil {
			return nil, newSegmentError(table.heights, table.heights.First, err)
		}
		if object.Size() != table.objectSize {
			object.Close()
		} else if frame, err := r.readCachedFrame(&segmentReader{Reader: object, segmentTable: table}, height); !errors.Is(err, ErrInvalid) {
			return frame, err
		} // Otherwise the object may have been replaced.
	}
	segment, err := r.openSegmentAt(height)
	if err != nil {
		return nil, err
	}
	r.table.Store(segment.segmentTable)
	return r.readCachedFrame(segment, height)
}

// readCachedFrame closes segment.
func (r *Reader) readCachedFrame(segment *segmentReader, height types.Height) (*cachedFrame, error) {
	defer segment.Close()
	segment.keepsFrames = r.keepsFrames
	frame := segment.frames[segment.findFrame(height)]
	entries, err := segment.readFrame(frame)
	return &cachedFrame{segment: segment.heights, heights: frame.heights, entries: entries}, err
}

// visitHeights calls visit with the authenticated heights of segment from firstHeight on, in order.
func visitHeights(
	ctx context.Context, bucket Bucket, lightClient *verify.LightClient,
	segmentHeights store.Range, firstHeight types.Height, visit func(*store.Committed) error,
) error {
	segment, err := openSegment(ctx, bucket, segmentHeights)
	if err != nil {
		return err
	}
	defer segment.Close()
	var last *entry
	for _, frame := range segment.frames[segment.findFrame(firstHeight):] {
		entries, err := segment.readFrame(frame)
		if err != nil {
			return err
		}
		for _, archived := range entries[max(firstHeight, frame.heights.First)-frame.heights.First:] {
			committed, err := archived.verifyContent(lightClient)
			if err != nil {
				return newSegmentError(segmentHeights, archived.GetHeight(), newInvalidError(err))
			}
			if err := errors.Join(ctx.Err(), visit(committed)); err != nil {
				return err
			}
			last = archived
		}
	}
	return segment.checkOutline(lightClient, &last.Header)
}
