package node

import (
	"context"
	"errors"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxArchiveScrubBytes in each pass is at most 64 GiB a day: a little more than the archive of 15,000 transfers a second grows by.
const maxArchiveScrubBytes = 16 << 30

// derivedSyncTimeout bounds the wait of pruning for the indexes.
const derivedSyncTimeout = 30 * time.Second

// openArchive attaches the configured archive, if any, to the store. It makes no request, so an outage
// of the archive never delays the node. Reads of the archive end with ctx.
func (n *node) openArchive(ctx context.Context) error {
	settings := &n.home.Config
	if settings.Archive.Location == "" {
		return nil
	}
	bucket, err := archive.OpenBucket(settings.Archive)
	if err != nil {
		return err
	}
	n.archiveSource = archive.Source{Bucket: bucket, Genesis: n.home.Genesis, Scheme: types.BLSScheme{}}
	n.archiver = archive.NewArchiver(archive.ArchiverConfig{
		Source: n.archiveSource, FileSystem: vfs.OS{}, DataDirectory: settings.DataDirectory, HomeDirectory: n.home.Directory,
		Settings: settings.Archive, NodeName: settings.Name, Store: n.replica.Store, State: n.replica.State, LightClient: n.replica.LightClient,
		OpenAccountsFile: func() (*vfs.Reader, error) { return vfs.OpenReader(vfs.OS{}, settings.AccountsFile) },
		RequestConfirm:   n.replica.RequestConfirm, Logger: n.logger,
		FetchFromWriter: n.fetchFromArchiveWriter, SyncDerivedData: n.syncDerivedData,
		FetchBlock: n.replica.Syncer.FetchBlock, FindBlockHash: n.replica.Syncer.FindBlockHash, OnForeignCommit: n.replica.Evidence.CompareCommit,
		Scrub: archive.ScrubSchedule{
			BytesPerSecond: settings.Storage.ScrubBytesPerSecond, MaxPassBytes: maxArchiveScrubBytes, StartDelay: scrubStartDelay, PassInterval: scrubPassInterval,
		},
	})
	n.logger.Info("using an archive", "location", settings.Archive.Location,
		"is_writer", settings.Archive.IsWrittenBy(settings.Name), "retain_heights", settings.Archive.GetRetainHeights())
	n.replica.Store.SetArchive(n.archiver.NewReader(ctx))
	return nil
}

// syncDerivedData is archive.ArchiverConfig.SyncDerivedData. Without it, a power loss of all nodes would leave payments
// waiting for the archive.
func (n *node) syncDerivedData(ctx context.Context, lastHeight types.Height) (isSynced bool, err error) {
	if height, err := n.replica.Syncer.SyncHistory(); err != nil || height < lastHeight {
		return false, err
	}
	// A failed index must not keep pruning from freeing the disk that it needs. It has its own alarm.
	if n.index.GetFailure() != nil {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, derivedSyncTimeout)
	defer cancel()
	if err = n.index.SaveProgress(ctx); n.statements != nil {
		err = errors.Join(err, n.statements.FlushThrough(ctx, lastHeight))
	}
	return err == nil, err
}

// fetchFromArchiveWriter does nothing unless the writer is a validator of the current set.
func (n *node) fetchFromArchiveWriter(ctx context.Context, height types.Height) {
	for _, validator := range n.replica.State.GetView().Validators.GetValidators() {
		if validator.Name == n.home.Config.Archive.Writer {
			_, _ = n.replica.Syncer.FetchBlockFrom(ctx, height, validator.NodeKey) // Only the writer's read matters.
		}
	}
}

// runArchiver returns when ctx ends, or at once without an archive.
func (n *node) runArchiver(ctx context.Context) {
	if n.archiver != nil {
		n.archiver.Run(ctx)
	}
}
