package node

import (
	"io"
	"os"
	"path/filepath"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/statements"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// followerCacheBytes holds the blocks that several feeds read ahead.
const followerCacheBytes = 256 << 20

// getBlockCacheBytes returns 0, the default, on a validator.
func (n *node) getBlockCacheBytes() int {
	if n.home.ValidatorKey != nil {
		return 0
	}
	return followerCacheBytes
}

// openStatements opens the statements of the indexed firms on a follower, and on a validator with index.statements.
func (n *node) openStatements() {
	settings, isValidator := &n.home.Config, n.home.ValidatorKey != nil
	if isValidator && !settings.Index.Statements {
		return
	}
	n.statements = statements.Open(statements.Config{
		FileSystem: vfs.OS{}, Directory: filepath.Join(settings.DataDirectory, "statements"), Store: n.replica.Store, Logger: n.logger,
		IndexesFirm: n.index.IndexesFirm, FindOwners: n.replica.State.FindOwners, IsPruned: isValidator && settings.Index.PruneStatements,
		GetAvailableDiskBytes: func() uint64 {
			availableBytes, _ := getDiskSpace(settings.DataDirectory)
			return availableBytes
		},
	})
	n.metrics.registry.MustRegister(prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "zuvaro_statement_pending_heights", Help: "Heights whose statements wait to be built or rebuilt."},
		func() float64 { return float64(n.statements.CountPendingHeights()) }))
}

// newReplayer returns nil unless the node serves statements.
func (n *node) newReplayer() *history.Replayer {
	if n.statements == nil {
		return nil
	}
	snapshots := []history.SnapshotSource{history.StoredSnapshots{Store: n.replica.Store, Genesis: n.home.Genesis, Scheme: types.BLSScheme{}}}
	if n.archiver != nil {
		snapshots = append(snapshots, n.archiveSource)
	}
	return history.NewReplayer(n.history, history.ReplayConfig{
		Genesis: n.home.Genesis, Scheme: types.BLSScheme{}, Snapshots: snapshots,
		OpenAccountsFile: func() (io.ReadCloser, error) { return os.Open(n.home.Config.AccountsFile) },
	})
}
