package history

import (
	"bufio"
	"context"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SnapshotSource keeps snapshots. StoredSnapshots and archive.Source implement it.
type SnapshotSource interface {
	// ListSnapshots returns ascending heights.
	ListSnapshots(context.Context) ([]types.Height, error)
	// ReadSnapshot returns the state whose context is expected, or an error.
	ReadSnapshot(ctx context.Context, expected types.Context) (*chain.State, error)
}

// StoredSnapshots is the SnapshotSource of a node's data directory.
type StoredSnapshots struct {
	Store   *store.Store
	Genesis *types.Genesis
	Scheme  types.Scheme
}

// ListSnapshots implements SnapshotSource.
func (s StoredSnapshots) ListSnapshots(context.Context) ([]types.Height, error) {
	return s.Store.ListSnapshots()
}

// ReadSnapshot implements SnapshotSource.
func (s StoredSnapshots) ReadSnapshot(_ context.Context, expected types.Context) (*chain.State, error) {
	file, err := s.Store.OpenSnapshot(expected.Height - 1)
	if err != nil {
		return nil, err
	}
	state, err := chain.RestoreState(s.Genesis, bufio.NewReader(file), s.Scheme, expected)
	if err = errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return state, nil
}
