package archive

import (
	"context"
	"errors"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ListSnapshots returns the ascending heights of the archived snapshots.
func (s Source) ListSnapshots(ctx context.Context) ([]types.Height, error) {
	manifest, err := ReadManifest(ctx, s.Bucket, s.Genesis.GetChainID())
	if err != nil {
		return nil, err
	}
	heights := make([]types.Height, len(manifest.Snapshots))
	for index, info := range manifest.Snapshots {
		heights[index] = info.Height
	}
	return heights, nil
}

// ReadSnapshot returns the archived state whose authentic context is expected.
func (s Source) ReadSnapshot(ctx context.Context, expected types.Context) (*chain.State, error) {
	state, _, err := readSnapshot(ctx, s.Bucket, s.Genesis, s.Scheme, SnapshotInfo{Height: expected.Height - 1}, expected)
	if errors.Is(err, ErrInvalid) {
		s.archiver.requestRepair(objectID{kind: snapshotObject, index: uint64(expected.Height - 1)})
	}
	return state, err
}
