package archive

import (
	"context"
	"errors"
	"fmt"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkSnapshots returns the snapshots of the manifest without the invalid ones among heights. The segments end at
// archivedHeight. The blocks give their states again. An unreadable one stays, because it may be intact.
func (a *Archiver) checkSnapshots(ctx context.Context, heights store.Range, archivedHeight types.Height) (kept []SnapshotInfo, err error) {
	for _, info := range a.manifest.Snapshots {
		if heights.Contains(info.Height) {
			isInvalid, err := a.checkSnapshot(ctx, info, info.Height <= archivedHeight)
			if err != nil {
				return nil, err
			}
			if isInvalid {
				continue
			}
		}
		kept = append(kept, info)
	}
	return kept, nil
}

// removeInvalidSnapshots saves the manifest without the invalid snapshots among heights.
func (a *Archiver) removeInvalidSnapshots(ctx context.Context, heights store.Range) (err error) {
	manifest := *a.manifest
	if manifest.Snapshots, err = a.checkSnapshots(ctx, heights, manifest.LastHeight); err != nil || len(manifest.Snapshots) == len(a.manifest.Snapshots) {
		return err
	}
	return a.saveManifest(ctx, manifest)
}

// checkSnapshot compares a snapshot with its hash and, if hasCommit, with the archived commit of its height, and reports any damage. A listed
// snapshot can be of a height that the chain has lost and decided again.
func (a *Archiver) checkSnapshot(ctx context.Context, info SnapshotInfo, hasCommit bool) (isInvalid bool, err error) {
	var commit *store.Commit
	if hasCommit {
		opened := openArchive{Source: a.Source, manifest: a.manifest, lightClient: a.LightClient}
		if commit, err = opened.newReader(ctx).ReadCommit(info.Height); err != nil {
			return false, err
		}
	}
	name := getSnapshotName(info.Height)
	err = a.checkObject(ctx, name, func() (err error) {
		if a.authenticSnapshots[info] || !hasCommit {
			_, err = hashSnapshot(ctx, a.Bucket, info)
			return describeObject(name, err)
		}
		_, _, err = readSnapshot(ctx, a.Bucket, a.Genesis, a.Scheme, info, commit.NextContext)
		a.authenticSnapshots[info] = err == nil && !info.ObjectHash.IsZero()
		return err
	})
	if err != nil && !errors.Is(err, ErrInvalid) {
		return false, err
	}
	if a.unreadableSnapshots[info.Height] = errors.Is(err, errUnreadableObject); err != nil {
		a.Store.ReportDamage(fmt.Errorf("archive: %w", err))
	}
	return err != nil && !a.unreadableSnapshots[info.Height], nil
}
