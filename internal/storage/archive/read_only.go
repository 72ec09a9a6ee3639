package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

// manifestPollInterval separates two reads of the manifest while no new segment is due. A node that only reads awaits the next
// segment at an interval that grows with its delay, up to the same value.
const manifestPollInterval = time.Minute

// loadManifestReadOnly is loadManifest for a node that leaves every repair to the writer.
func (a *Archiver) loadManifestReadOnly(ctx context.Context) error {
	a.isBranchChecked = false
	manifest, err := a.readOwnManifest(ctx, a.chainID)
	if errors.Is(err, ErrInvalid) {
		a.setArchivedHeight(0)
		a.requestRepair(objectID{kind: genesisObject})
		return a.describeReadOnly(err)
	}
	if err != nil {
		return err
	}
	a.setManifest(manifest)
	a.tryMarkUnlistedSegments(ctx, manifest)
	return nil
}

// pollManifest looks for the writer's additions and for the loss of the archive, if that is due.
func (a *Archiver) pollManifest(ctx context.Context) error {
	if !a.isBranchChecked { // checkBranch must be able to reach the height that it waits for.
		return nil
	}
	dueHeight := a.manifest.getSegmentRange(a.manifest.LastHeight + 1).Last
	if tip := a.Store.GetTip(); time.Since(a.manifestPollTime) < manifestPollInterval && (a.isWriter || tip <= dueHeight || tip < a.nextPollHeight) {
		return nil
	} else if tip > dueHeight {
		a.nextPollHeight = tip + (tip-dueHeight)/2
	}
	listedHeight := a.manifest.LastHeight
	err := a.checkManifestUnchanged(ctx)
	if a.manifestPollTime = time.Now(); a.manifest.LastHeight > listedHeight {
		a.nextPollHeight = 0
	}
	if errors.Is(err, errManifestChanged) {
		return a.refreshManifest(ctx)
	}
	return err
}

// ensureObject only checks the object, which belongs to the segment of heights, unless the node is the writer.
func (a *Archiver) ensureObject(heights store.Range, name string, check func() error, write func(WriteMode) error) error {
	if a.isWriter {
		return ensureObject(name, check, write)
	}
	err := check()
	if !errors.Is(err, ErrInvalid) {
		return err
	}
	a.requestRepair(objectID{kind: segmentObject, index: uint64(heights.First)})
	return a.describeReadOnly(err)
}

func (a *Archiver) describeReadOnly(err error) error {
	return fmt.Errorf("%w; this node only reads the archive, which archive.writer %q or zuvaro archive repair writes", err, a.Settings.Writer)
}
