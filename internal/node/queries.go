package node

import (
	"io"
	"os"

	"github.com/zuvaro-exchange-union/zuvaro/internal/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// servesStatements reports whether the node indexes account entries and replays past states.
func (n *node) servesStatements() bool {
	return n.home.Config.Index.Statements || n.home.ValidatorKey == nil
}

// newReplayer returns nil unless the node serves statements.
func (n *node) newReplayer() *history.Replayer {
	if !n.servesStatements() {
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
