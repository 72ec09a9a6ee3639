package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// LoadSnapshot rebuilds the state after height from the data directory of a stopped node. Height 0
// selects the last one that the node committed.
func LoadSnapshot(ctx context.Context, settings *config.Config, height types.Height) (snapshot *chain.Snapshot, err error) {
	genesis, err := config.ReadGenesis(settings.GenesisFile)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(settings.DataDirectory); err != nil {
		return nil, err // store.Open would create it.
	}
	log, err := store.Open(vfs.OS{}, settings.DataDirectory, store.Options{})
	if err != nil {
		return nil, fmt.Errorf("open the data of a stopped node: %w", err)
	}
	defer func() { err = errors.Join(err, log.Close()) }()
	if height = cmp.Or(height, log.GetTip()); height == 0 || height > log.GetTip() {
		return nil, fmt.Errorf("height is %d, and the node has committed up to height %d", height, log.GetTip())
	}
	replayer := history.NewReplayer(history.New(history.Config{Store: log, Height: log.GetTip()}), history.ReplayConfig{
		Genesis: genesis, Scheme: types.BLSScheme{},
		OpenAccountsFile: func() (io.ReadCloser, error) { return os.Open(settings.AccountsFile) },
		Snapshots:        []history.SnapshotSource{history.StoredSnapshots{Store: log, Genesis: genesis, Scheme: types.BLSScheme{}}},
	})
	err = replayer.ReadState(ctx, height, func(state *chain.State) { snapshot = state.CaptureSnapshot() })
	return snapshot, err
}
