package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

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
		if !hasCommit {
			_, err = hashSnapshot(ctx, a.Bucket, info)
			return describeObject(name, err)
		}
		_, err = a.authenticateSnapshot(ctx, info, commit.NextContext)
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

// authenticateSnapshot returns the hash of a snapshot object whose state has the context expected. It loads that state only if
// the node has never had those bytes.
func (a *Archiver) authenticateSnapshot(ctx context.Context, info SnapshotInfo, expected types.Context) (objectHash types.Hash, err error) {
	name, hasher := getSnapshotName(info.Height), sha256.New()
	info.ObjectHash, err = readCompressedObject(ctx, a.Bucket, name, info.ObjectHash, func(content io.Reader) error {
		_, err := io.Copy(hasher, content)
		return err
	})
	if err != nil {
		return types.Hash{}, &HeightError{Height: info.Height, Object: name, Cause: err}
	}
	if contentHash := types.Hash(hasher.Sum(nil)); !a.Store.IsAuthenticSnapshot(expected, contentHash) {
		if _, _, err := readSnapshot(ctx, a.Bucket, a.Genesis, a.Scheme, info, expected); err != nil {
			return types.Hash{}, err
		}
		a.Store.RecordAuthenticSnapshot(expected, contentHash)
	}
	return info.ObjectHash, nil
}
