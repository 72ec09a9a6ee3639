package archive

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// archivedHistory is a history.Store that has only the archive.
type archivedHistory struct{ *Reader }

func (archivedHistory) GetPrunedHeight() types.Height { return 0 }

// loadEpochProofs adds the proofs of all archived cutoffs to the light client, and rebuilds those whose object is invalid.
func (a *openArchive) loadEpochProofs(ctx context.Context, logger *slog.Logger) error {
	length, reader := a.Genesis.Parameters.EpochLength, a.newReader(ctx)
	replayer := a.newReplayer(ctx, history.Config{Store: archivedHistory{reader}, Height: a.manifest.LastHeight}, a.Source)
	for epoch := a.lightClient.GetLastEpoch(); length.GetCutoffHeight(epoch) <= a.manifest.LastHeight; epoch++ {
		err := a.checkObject(ctx, getEpochProofName(epoch), func() error { return addEpochProof(ctx, a.Bucket, a.lightClient, length, epoch) })
		if errors.Is(err, ErrInvalid) {
			logger.Warn("rebuilding an epoch proof from the segments", "error", err)
			if rebuildErr := replayer.RebuildEpochProof(ctx, a.lightClient, length.GetCutoffHeight(epoch)); rebuildErr != nil {
				return fmt.Errorf("%w; rebuild it: %w", err, rebuildErr)
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}
