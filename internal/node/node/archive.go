package node

import (
	"context"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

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
		Settings: settings.Archive, Store: n.replica.Store, State: n.replica.State, LightClient: n.replica.LightClient,
		OpenAccountsFile: func() (*vfs.Reader, error) { return vfs.OpenReader(vfs.OS{}, settings.AccountsFile) },
		RequestConfirm:   n.replica.RequestConfirm, Logger: n.logger,
		FetchBlock: n.replica.Syncer.FetchBlock, FindBlockHash: n.replica.Syncer.FindBlockHash, OnForeignCommit: n.replica.Evidence.CompareCommit,
		Scrub: archive.ScrubSchedule{BytesPerSecond: settings.Storage.ScrubBytesPerSecond, StartDelay: scrubStartDelay, PassInterval: scrubPassInterval},
	})
	n.replica.Store.SetArchive(n.archiver.NewReader(ctx))
	return nil
}

// runArchiver returns when ctx ends, or at once without an archive.
func (n *node) runArchiver(ctx context.Context) {
	if n.archiver != nil {
		n.archiver.Run(ctx)
	}
}
