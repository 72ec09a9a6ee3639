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

// rebuildEpochProof copies the proof of epoch to the target. If no source has it, it makes it from the heights of all archives.
func (r *rebuilder) rebuildEpochProof(ctx context.Context, epoch types.Epoch) error {
	name, lightClient, length := getEpochProofName(epoch), r.target.lightClient, r.target.Genesis.Parameters.EpochLength
	checkProof := func(bucket Bucket) error { return addEpochProof(ctx, bucket, lightClient, length, epoch) }
	err := r.copyObject(ctx, name, checkProof)
	if !errors.Is(err, errNoSource) {
		return err
	}
	r.logger.Warn("rebuilding an epoch proof from the segments", "error", err)
	archives := append([]*openArchive{r.target}, r.sources...)
	var reader *Reader
	for _, opened := range archives {
		next := opened.newReader(ctx)
		next.fallback, reader = reader, next
	}
	var rebuildErr error
	for _, opened := range archives { // A change of the validators needs a snapshot or the accounts file of one of them.
		replayer := opened.newReplayer(ctx, history.Config{Store: archivedHistory{reader}, Height: r.report.TargetHeight}, opened.Source)
		if rebuildErr = replayer.RebuildEpochProof(ctx, lightClient, length.GetCutoffHeight(epoch)); rebuildErr == nil {
			proofs := lightClient.GetEpochProofs()
			return ensureObject(name, func() error { return checkProof(r.target.Bucket) }, func(mode WriteMode) error {
				return writeEpochProof(ctx, r.target.Bucket, name, mode, proofs[len(proofs)-1])
			})
		}
	}
	return fmt.Errorf("%w; rebuild it: %w", err, rebuildErr)
}
