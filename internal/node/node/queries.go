package node

import (
	"context"
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/index"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/referencetable"
)

// openQueries opens what the API reads besides the state.
func (n *node) openQueries() (err error) {
	n.history = history.New(history.Config{
		Store: n.replica.Store.GetFullHistory(), Height: n.replica.State.GetView().GetHeight() - 1,
		GetView: n.replica.State.GetView, RequestConfirm: n.replica.RequestConfirm, CacheBytes: n.getBlockCacheBytes(),
	})
	scope, unknownNames := n.getIndexScope()
	if len(unknownNames) > 0 {
		n.logger.Warn("index.firms names unknown firms, which are indexed once this node has committed their admission", "firms", unknownNames)
	}
	directory := filepath.Join(n.home.Config.DataDirectory, "index")
	tablesConfig := referencetable.Config{
		FS: vfs.OS{}, Directory: filepath.Join(directory, "references"), Store: n.replica.Store, State: n.replica.State, History: n.history,
		Scope: scope, CacheBytes: n.home.Config.Index.CacheBytes, Logger: n.logger,
		GetAvailableDiskBytes: func() uint64 { availableBytes, _ := getDiskSpace(directory); return availableBytes },
	}
	if formerIndex := index.Open(directory, n.replica.State.GetView().ChainID, n.replica.Store, n.logger); formerIndex != nil {
		tablesConfig.FormerIndex = formerIndex
	}
	n.index, err = referencetable.Open(tablesConfig)
	return err
}

// startShardTransfer lets peers and the archive get the node's reference logs, and fill their gaps. Reads of the archive end with ctx.
func (n *node) startShardTransfer(ctx context.Context) {
	var readArchivedShard func(referencelog.ID, int64) ([]byte, error)
	if n.archiver != nil {
		n.archiver.ReferenceLogs = n.index
		readArchivedShard = func(id referencelog.ID, index int64) ([]byte, error) {
			return n.archiveSource.ReadShard(ctx, id, index)
		}
	}
	n.replica.Syncer.StartShardTransfer(n.index, readArchivedShard)
}

func (n *node) openReferenceService() {
	n.predecessorFiles = references.NewPredecessorFiles(n.home.Genesis)
	n.loadPredecessorFiles()
	n.referenceService = references.NewService(references.Config{
		Local:   references.Local{State: n.replica.State, Index: n.index, PredecessorFiles: n.predecessorFiles},
		Network: transport.AddQuorumDelay(n.network, n.prober.GetQuorumDelay), NodeKey: n.home.NodeKey, WaitForHeight: n.history.WaitForHeight,
		TrySpendRepair: n.replica.Broadcast.TrySpendRepair,
		AreLinksSlow:   n.replica.Broadcast.AreLinksSlow,
	})
}
