package founding

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// StoppedNode reads the history of a stopped node, from its log and, for pruned heights, its archive.
type StoppedNode struct {
	settings    *config.Config
	genesis     *types.Genesis
	scheme      types.Scheme
	log         *store.Store
	lightClient *verify.LightClient
	snapshots   []history.SnapshotSource
}

// OpenStoppedNode opens the data directory of settings. logger receives reports of damage.
func OpenStoppedNode(ctx context.Context, fileSystem vfs.FS, settings *config.Config, scheme types.Scheme, logger *slog.Logger) (*StoppedNode, error) {
	genesis, err := config.ReadGenesis(settings.GenesisFile)
	if err != nil {
		return nil, err
	}
	n := &StoppedNode{settings: settings, genesis: genesis, scheme: scheme}
	if n.lightClient, err = verify.NewLightClient(genesis, scheme); err != nil {
		return nil, err
	}
	if _, err := os.Stat(settings.DataDirectory); err != nil {
		return nil, err // store.Open would create it.
	}
	if n.log, err = store.Open(fileSystem, settings.DataDirectory, store.Options{Logger: logger}); err != nil {
		return nil, fmt.Errorf("open the data of a stopped node: %w", err)
	}
	n.snapshots = []history.SnapshotSource{history.StoredSnapshots{Store: n.log, Genesis: genesis, Scheme: scheme}}
	proofs, err := n.log.GetEpochProofs()
	if err == nil {
		_ = n.lightClient.RestoreEpochProofs(proofs) // rebuildEpochProofs continues after a gap.
		err = n.attachArchive(ctx)
	}
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	if err := n.rebuildEpochProofs(ctx, proofs); err != nil {
		logger.Warn("an epoch proof is missing, so no certificate of a later epoch can be verified", "error", err)
	}
	return n, nil
}

// rebuildEpochProofs gives the light client the proofs up to the tip that storedProofs lacks, from the node's history.
func (n *StoppedNode) rebuildEpochProofs(ctx context.Context, storedProofs []*types.EpochProof) error {
	replayer := n.newReplayer()
	for {
		height := n.genesis.Parameters.EpochLength.GetCutoffHeight(n.lightClient.GetLastEpoch())
		if height > n.log.GetTip() {
			return nil
		}
		if err := replayer.RebuildEpochProof(ctx, n.lightClient, height); err != nil {
			return fmt.Errorf("rebuild the epoch proof of height %d: %w", height, err)
		}
		storedProofs = slices.DeleteFunc(storedProofs, func(proof *types.EpochProof) bool { return proof.Header.Context.Height <= height })
		_ = n.lightClient.RestoreEpochProofs(storedProofs) // It stops at the next gap.
	}
}

func (n *StoppedNode) attachArchive(ctx context.Context) error {
	if n.log.GetPrunedHeight() == 0 {
		return nil
	}
	if n.settings.Archive.Location == "" {
		return fmt.Errorf("the heights up to %d are pruned, and archive.location is empty", n.log.GetPrunedHeight())
	}
	bucket, err := archive.OpenBucket(n.settings.Archive)
	if err != nil {
		return err
	}
	n.log.SetArchive(archive.NewReader(ctx, bucket, n.genesis.GetChainID(), n.lightClient).RequireBranchOf(n.log))
	n.snapshots = append(n.snapshots, archive.Source{Bucket: bucket, Genesis: n.genesis, Scheme: n.scheme})
	return nil
}

// getGenesisDirectory returns the directory from which the node reads its reference and lookalike files.
func (n *StoppedNode) getGenesisDirectory() string { return filepath.Dir(n.settings.GenesisFile) }

// Close releases the data directory.
func (n *StoppedNode) Close() error { return n.log.Close() }

// LoadSnapshot rebuilds the state after height. Height 0 selects the last one that the node committed. It fails
// if that would discard a block with batches or evidence, unless fork, which may be nil, disputes that block.
func (n *StoppedNode) LoadSnapshot(ctx context.Context, height types.Height, fork *Fork) (snapshot *chain.Snapshot, err error) {
	tip := n.log.GetTip()
	if height = cmp.Or(height, tip); height == 0 || height > tip {
		return nil, fmt.Errorf("height is %d, and the node has committed up to height %d", height, tip)
	}
	if err := n.checkDiscardedBlocks(height, fork); err != nil {
		return nil, err
	}
	return n.replaySnapshot(ctx, height)
}

// LoadState rebuilds the state after the last height that the node committed.
func (n *StoppedNode) LoadState(ctx context.Context) (loaded *chain.State, err error) {
	if n.log.GetTip() == 0 {
		return nil, errors.New("the data directory has no committed block")
	}
	err = n.newReplayer().ReadState(ctx, n.log.GetTip(), func(state *chain.State) { loaded = state })
	return loaded, err
}

// GetVotingState returns the encoded signer record, or nil.
func (n *StoppedNode) GetVotingState() []byte { return n.log.GetVotingState() }

func (n *StoppedNode) newReplayer() *history.Replayer {
	return history.NewReplayer(history.New(history.Config{Store: n.log.GetFullHistory(), Height: n.log.GetTip()}), history.ReplayConfig{
		Genesis: n.genesis, Scheme: n.scheme, Snapshots: n.snapshots,
		OpenAccountsFile: func() (io.ReadCloser, error) { return os.Open(n.settings.AccountsFile) },
	})
}

func (n *StoppedNode) replaySnapshot(ctx context.Context, height types.Height) (snapshot *chain.Snapshot, err error) {
	err = n.newReplayer().ReadState(ctx, height, func(state *chain.State) { snapshot = state.CaptureSnapshot() })
	return snapshot, err
}

func (n *StoppedNode) readResults(height types.Height) (committed *store.Committed, results *ledger.Results, err error) {
	if committed, err = n.log.GetFullHistory().ReadCommitted(height); err == nil {
		results, err = ledger.DecodeResults(committed.Block, committed.Results)
	}
	return committed, results, err
}

func (n *StoppedNode) checkDiscardedBlocks(exportHeight types.Height, fork *Fork) error {
	lastUndisputedHeight := n.log.GetTip()
	if fork != nil && fork.Height > exportHeight { // An export at or above the fork has chosen its branch.
		lastUndisputedHeight = min(lastUndisputedHeight, fork.Height-1)
	}
	for height := lastUndisputedHeight; height > exportHeight; height-- {
		committed, results, err := n.readResults(height)
		if err != nil {
			return fmt.Errorf("check block %d, which the export would discard: %w", height, err)
		}
		if results.GetOutcomeCount() > 0 || len(committed.Block.Evidence) > 0 {
			return fmt.Errorf("height is %d, but block %d has batches or evidence, which a node may have acknowledged; export height %d or a later one, or show with --other-branch or --fork-proof that a fork disputes that block",
				exportHeight, height, height)
		}
	}
	return nil
}
