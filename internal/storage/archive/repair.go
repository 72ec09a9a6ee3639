package archive

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// repairObject checks an object, and replaces or reports it if it is invalid. It ignores one that the archive need not hold.
func (a *Archiver) repairObject(ctx context.Context, object objectID) error {
	// The objects of an archive that is not mounted are not lost.
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return err
	}
	height := types.Height(object.index)
	switch object.kind {
	case segmentObject:
		if height == 0 || height > a.manifest.LastHeight {
			return nil
		}
		heights := a.manifest.getSegmentRange(height)
		if err := a.ensureSegment(ctx, heights, heights.First <= a.Store.GetPrunedHeight()); err != nil {
			return err
		}
		return a.removeInvalidSnapshots(ctx, heights)
	case snapshotObject:
		return a.removeInvalidSnapshots(ctx, store.Range{First: height, Last: height})
	case accountsObject:
		manifest := *a.manifest
		hash, err := a.ensureAccountsObject(ctx, a.reportInvalidObject)
		if manifest.AccountsObjectHash = hash; err != nil || hash == a.manifest.AccountsObjectHash {
			return err
		}
		return a.saveManifest(ctx, manifest)
	case genesisObject:
		return ensureGenesisObject(ctx, a.Source, a.getGuardedBucket(), a.reportInvalidObject)
	case shardObject:
		return a.repairShard(ctx, object.log, int64(object.index))
	}
	return nil
}

// reportInvalidObject raises the damage alarm if err, the result of the check of a listed object, matches ErrInvalid. It returns err.
func (a *Archiver) reportInvalidObject(err error) error {
	if errors.Is(err, ErrInvalid) {
		a.Store.ReportDamage(fmt.Errorf("archive: %w", err))
	}
	return err
}

// repairNextSegment checks the segment of a failed read, or else the next damaged one, and rewrites it if necessary.
func (a *Archiver) repairNextSegment(ctx context.Context) (isRepaired bool, err error) {
	height := types.Height(a.unreadableHeight.Swap(0))
	if height == 0 || height > a.manifest.LastHeight {
		damaged := a.problems.listHeights()
		if len(damaged) == 0 {
			return false, nil
		}
		// A segment that no peer has must not prevent the repair of the others.
		if later := damaged.Subtract(store.RangeSet{{Last: a.lastRepairedHeight}}); len(later) > 0 {
			damaged = later
		}
		height = damaged[0].First
	}
	heights := a.manifest.getSegmentRange(height)
	a.lastRepairedHeight = heights.Last
	err = a.checkArchivedSegment(ctx, heights)
	return err == nil, err
}

// checkArchivedSegment is ensureSegment for a segment that the manifest lists.
func (a *Archiver) checkArchivedSegment(ctx context.Context, heights store.Range) error {
	// The objects of an archive that is not mounted are not lost.
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return err
	}
	return a.ensureSegment(ctx, heights, heights.First <= a.Store.GetPrunedHeight())
}

// ensureAccountsObject passes the result of each check through handleResult, and returns the hash of the object.
func (a *Archiver) ensureAccountsObject(ctx context.Context, handleResult func(error) error) (objectHash types.Hash, err error) {
	err = ensureObject(accountsName, func() error {
		return handleResult(a.checkObject(ctx, accountsName, func() (err error) {
			objectHash, err = copyAccountsFile(ctx, a.Bucket, a.Genesis, types.Hash{}, io.Discard)
			return err
		}))
	}, func(mode WriteMode) error { return a.copyFile(ctx, accountsName, mode, a.openVerifiedAccountsFile) })
	return objectHash, err
}

func (a *Archiver) openVerifiedAccountsFile() (*vfs.Reader, error) {
	file, err := a.OpenAccountsFile()
	if err != nil {
		return nil, err
	}
	if err := copyAccountsContent(a.Genesis, io.NewSectionReader(file, 0, file.Size()), io.Discard); err != nil {
		return nil, errors.Join(fmt.Errorf("the node's accounts file: %w", err), file.Close())
	}
	return file, nil
}
