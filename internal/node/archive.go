package node

import (
	"context"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/vfs"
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
	n.replica.Store.SetArchive(archive.NewReader(ctx, bucket, n.replica.State.GetView().ChainID, n.replica.LightClient))
	n.archiveSource = archive.Source{Bucket: bucket, Genesis: n.home.Genesis, Scheme: types.BLSScheme{}}
	n.archiver = archive.NewArchiver(archive.ArchiverConfig{
		Source:   n.archiveSource,
		Settings: settings.Archive, Store: n.replica.Store, State: n.replica.State, LightClient: n.replica.LightClient,
		OpenAccountsFile: func() (*vfs.Reader, error) { return vfs.OpenReader(vfs.OS{}, settings.AccountsFile) },
		RequestConfirm:   n.replica.RequestConfirm, Logger: n.logger,
	})
	return nil
}

// runArchiver returns when ctx ends, or at once without an archive.
func (n *node) runArchiver(ctx context.Context) {
	if n.archiver != nil {
		n.archiver.Run(ctx)
	}
}

func (n *node) registerStorageMetrics() {
	factory, blockStore := promauto.With(n.metrics.registry), n.replica.Store
	addGauge := func(name, help string, getHeight func() types.Height) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getHeight()) })
	}
	addGauge("zuvaro_pruned_height", "Height up to which history is only in the archive.", blockStore.GetPrunedHeight)
	addGauge("zuvaro_missing_heights", "Heights up to the tip that wait for backfill.", func() (count types.Height) {
		for _, missing := range blockStore.GetMissingHeights() {
			count += missing.Last - missing.First + 1
		}
		return count
	})
	addGauge("zuvaro_index_first_height", "First height that the index covers.", func() types.Height { return n.index.GetCoverage().First })
	addGauge("zuvaro_index_last_height", "Last height that the index covers.", func() types.Height { return n.index.GetCoverage().Last })
	factory.NewCounterFunc(prometheus.CounterOpts{Name: "zuvaro_store_damage_total", Help: "Times that stored data was found damaged."},
		func() float64 { return float64(blockStore.GetDamageCount()) })
	if n.archiver != nil {
		addGauge("zuvaro_archived_height", "Last height that was archived and verified.", n.archiver.GetArchivedHeight)
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "zuvaro_archive_failures_total", Help: "Failed attempts to archive or prune."},
			func() float64 { return float64(n.archiver.GetFailureCount()) })
	}
}
