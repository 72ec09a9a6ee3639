package node

import (
	"path/filepath"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/index"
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
	indexConfig := index.Config{
		Directory: filepath.Join(n.home.Config.DataDirectory, "index"), Store: n.replica.Store, Genesis: n.home.Genesis, Scope: scope,
		CacheBytes: n.home.Config.Index.CacheBytes, Logger: n.logger,
	}
	if n.home.Config.Index.Statements || n.home.ValidatorKey == nil {
		indexConfig.FindAccount = n.replica.State.GetAccount
	}
	n.index, err = index.Open(indexConfig)
	return err
}

func (n *node) openReferenceService() {
	n.predecessorFiles = references.NewPredecessorFiles(n.home.Genesis)
	n.loadPredecessorFiles()
	n.referenceService = references.NewService(references.Config{
		Local:   references.Local{State: n.replica.State, Index: n.index, PredecessorFiles: n.predecessorFiles},
		Network: transport.AddQuorumDelay(n.network, n.prober.GetQuorumDelay), NodeKey: n.home.NodeKey, WaitForHeight: n.history.WaitForHeight,
	})
}
