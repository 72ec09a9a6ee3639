package archive

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// checkInterval separates two looks at the store's tip, which make no request to the archive.
	checkInterval = 500 * time.Millisecond
	maxRetryDelay = time.Minute
	// confirmTimeout bounds the wait for the missing confirm certificates of one segment.
	confirmTimeout      = 10 * time.Second
	confirmPollInterval = 100 * time.Millisecond
)

// ArchiverConfig configures an Archiver.
type ArchiverConfig struct {
	Source
	Settings Settings
	// FileSystem and DataDirectory are the node's own.
	FileSystem    vfs.FS
	DataDirectory string
	Store         *store.Store
	State         *chain.State
	LightClient   *verify.LightClient
	// OpenAccountsFile is called when the archive lacks the accounts file.
	OpenAccountsFile func() (*vfs.Reader, error)
	// RequestConfirm, which may be nil, starts to collect a confirm certificate that the store lacks.
	RequestConfirm func(types.Height)
	Logger         *slog.Logger
}

// Archiver writes a node's history to the archive and prunes the store. Each archive has one archiver.
// On disk it keeps only the location: every step can be repeated, and the manifest records only
// objects that were read back and verified.
type Archiver struct {
	ArchiverConfig
	chainID  types.Hash
	manifest *Manifest
	// manifestChecksum is that of the manifest that was last read or written, or zero if there was none.
	manifestChecksum types.Hash
	isManifestStale  bool
	throttle         throttle

	archivedHeight atomic.Uint64
	failureCount   atomic.Uint64
}

// NewArchiver returns an archiver. It makes no request.
func NewArchiver(config ArchiverConfig) *Archiver {
	return &Archiver{ArchiverConfig: config, chainID: config.Genesis.GetChainID()}
}

// GetArchivedHeight returns the last height in the archive, or 0 before the manifest has been read.
func (a *Archiver) GetArchivedHeight() types.Height { return types.Height(a.archivedHeight.Load()) }

// GetFailureCount returns the number of failed attempts of Run.
func (a *Archiver) GetFailureCount() uint64 { return a.failureCount.Load() }

// Run calls ArchiveAndPrune until ctx ends, and retries after every error. It uses at most half a core.
func (a *Archiver) Run(ctx context.Context) {
	a.throttle.isEnabled = true
	for delay := checkInterval; ; {
		err := a.ArchiveAndPrune(ctx)
		if err == nil || ctx.Err() != nil {
			delay = checkInterval
		} else {
			delay = min(2*delay, maxRetryDelay)
			a.failureCount.Add(1)
			a.Logger.Warn("archiving failed and will be retried", "error", err, "delay", delay)
		}
		if wait.ForDelay(ctx, delay) != nil {
			return
		}
	}
}

// ArchiveAndPrune archives every complete segment and prunes what the settings allow. It must not run
// concurrently with itself.
func (a *Archiver) ArchiveAndPrune(ctx context.Context) error {
	if a.manifest == nil || a.isManifestStale {
		if err := a.loadManifest(ctx); err != nil {
			return err
		}
		if err := a.recordLocation(); err != nil {
			a.isManifestStale = true
			return err
		}
	}
	a.throttle.markWorkStart()
	snapshotErr := a.archiveSnapshot(ctx)
	for {
		isArchived, archiveErr := a.archiveNextSegment(ctx)
		isPruned, pruneErr := a.pruneNextSegment(ctx)
		if archiveErr != nil || pruneErr != nil || (!isArchived && !isPruned) {
			return errors.Join(snapshotErr, archiveErr, pruneErr)
		}
	}
}

// loadManifest reads the manifest, or starts a new one if there is none. A damaged or foreign manifest
// is an error for the operator.
func (a *Archiver) loadManifest(ctx context.Context) error {
	manifest, err := ReadManifest(ctx, a.Bucket, a.chainID)
	if errors.Is(err, errMissingObject) {
		manifest, err = &Manifest{Version: formatVersion, ChainID: a.chainID, SegmentHeights: a.Settings.SegmentHeights}, a.checkNotUnmounted(ctx)
	}
	if err != nil {
		return err
	}
	stored := *manifest
	a.manifestChecksum = stored.Checksum
	if manifest.AccountsObjectHash, err = a.ensureGenesisObjects(ctx); err != nil {
		return err
	}
	if manifest.AccountsObjectHash != stored.AccountsObjectHash {
		return a.saveManifest(ctx, *manifest)
	}
	a.setManifest(manifest)
	return nil
}

func (a *Archiver) setManifest(manifest *Manifest) {
	a.manifest, a.manifestChecksum, a.isManifestStale = manifest, manifest.computeChecksum(), false
	a.archivedHeight.Store(uint64(manifest.LastHeight))
}

func (a *Archiver) saveManifest(ctx context.Context, manifest Manifest) error {
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return err
	}
	err := writeManifest(ctx, a.Bucket, manifest)
	// A write that reports an error may have taken effect.
	if a.isManifestStale = err != nil; err == nil {
		a.setManifest(&manifest)
	}
	return err
}

func (a *Archiver) ensureGenesisObjects(ctx context.Context) (accountsObjectHash types.Hash, err error) {
	err = ensureObject(genesisName, func() error { return checkGenesisObject(ctx, a.Bucket, a.chainID) }, func() error {
		data, err := json.MarshalIndent(a.Genesis, "", "  ")
		if err != nil {
			return err
		}
		return writeSmallObject(ctx, a.Bucket, genesisName, append(data, '\n'))
	})
	if err != nil {
		return types.Hash{}, err
	}
	err = ensureObject(accountsName, func() (err error) {
		accountsObjectHash, err = copyAccountsFile(ctx, a.Bucket, a.Genesis, types.Hash{}, io.Discard)
		return err
	}, func() error { return a.copyFile(ctx, accountsName, a.OpenAccountsFile) })
	return accountsObjectHash, err
}

func (a *Archiver) copyFile(ctx context.Context, name string, openFile func() (*vfs.Reader, error)) error {
	file, err := openFile()
	if err != nil {
		return err
	}
	defer file.Close()
	return writeCompressedObject(ctx, a.Bucket, name, file)
}

// archiveSnapshot copies the store's newest snapshot, if the last archived one is an interval older.
func (a *Archiver) archiveSnapshot(ctx context.Context) error {
	heights, err := a.Store.ListSnapshots()
	if err != nil || len(heights) == 0 {
		return err
	}
	info, previousHeight := SnapshotInfo{Height: slices.Max(heights)}, types.Height(0)
	if count := len(a.manifest.Snapshots); count > 0 {
		previousHeight = a.manifest.Snapshots[count-1].Height
	}
	if info.Height < previousHeight+types.Height(a.Settings.SnapshotIntervalHeights) {
		return nil
	}
	commit, err := a.Store.ReadCommit(info.Height)
	if err != nil {
		return err
	}
	name := getSnapshotName(info.Height)
	err = ensureObject(name, func() (err error) {
		_, info.ObjectHash, err = readSnapshot(ctx, a.Bucket, a.Genesis, a.Scheme, info, commit.NextContext)
		return err
	}, func() error {
		return a.copyFile(ctx, name, func() (*vfs.Reader, error) { return a.Store.OpenSnapshot(info.Height) })
	})
	if err != nil {
		return err
	}
	manifest := *a.manifest
	manifest.Snapshots = append(slices.Clip(manifest.Snapshots), info)
	return a.saveManifest(ctx, manifest)
}

// archiveNextSegment waits for the height after the segment, which carries the last confirm certificate,
// and for backfill.
func (a *Archiver) archiveNextSegment(ctx context.Context) (isArchived bool, err error) {
	manifest := *a.manifest
	heights := manifest.getSegmentRange(manifest.LastHeight + 1)
	presentHeights := store.RangeSet{heights}.Subtract(a.Store.GetMissingHeights())
	if heights.Last >= a.Store.GetTip() || presentHeights.GetLastRange() != heights {
		return false, nil
	}
	if err := a.ensureSegment(ctx, heights); err != nil {
		return false, err
	}
	manifest.LastHeight = heights.Last
	if err := a.saveManifest(ctx, manifest); err != nil {
		return false, err
	}
	a.Logger.Info("archived a segment", "first_height", heights.First, "last_height", heights.Last)
	return true, nil
}

// ensureSegment returns nil only after it has read the segment and its epoch proofs from the archive
// and authenticated every height. It writes the objects that are missing or invalid.
func (a *Archiver) ensureSegment(ctx context.Context, heights store.Range) error {
	length := a.Genesis.Parameters.EpochLength
	// Without this check, a light client that lags would make valid objects look invalid.
	if length.GetCutoffHeight(a.LightClient.GetLastEpoch()) <= heights.Last {
		return fmt.Errorf("the epoch proofs up to height %d are not known yet", heights.Last)
	}
	for _, proof := range a.LightClient.GetEpochProofs() {
		if height := proof.Header.Context.Height; heights.Contains(height) {
			epoch := length.GetEpoch(height)
			name := getEpochProofName(epoch)
			err := ensureObject(name,
				func() error { return addEpochProof(ctx, a.Bucket, a.LightClient, length, epoch) },
				func() error { return writeSmallObject(ctx, a.Bucket, name, proof.AppendTo([]byte{formatVersion})) })
			if err != nil {
				return err
			}
		}
	}
	name := getSegmentName(heights)
	return ensureObject(name, func() error {
		return visitHeights(ctx, a.Bucket, a.LightClient, heights, heights.First, func(*store.Committed) error { return a.throttle.pauseIfDue(ctx) })
	}, func() error {
		if err := a.collectConfirms(ctx, heights); err != nil {
			return err
		}
		return a.Bucket.WriteObject(ctx, name, func(writer io.Writer) error {
			return writeSegment(writer, heights, func(height types.Height) (*entry, error) {
				if err := a.throttle.pauseIfDue(ctx); err != nil {
					return nil, err
				}
				return readStoredEntry(a.Store, height)
			})
		})
	})
}

// collectConfirms tries to complete the confirm certificates of heights. Receipts need them, and they
// cannot be collected once the validators have pruned the blocks.
func (a *Archiver) collectConfirms(ctx context.Context, heights store.Range) error {
	deadline := time.Now().Add(confirmTimeout)
	for height := heights.First; a.RequestConfirm != nil && height <= heights.Last; {
		confirm, err := a.Store.ReadConfirm(height)
		switch {
		case err != nil:
			return err
		case confirm != nil || height <= a.Store.GetPrunedHeight():
			height++
		case time.Now().After(deadline):
			a.Logger.Warn("archiving a height without its confirm certificate; the archive can prove its commit but give no receipt", "height", height)
			height++
		default:
			a.RequestConfirm(height)
			if err := wait.ForDelay(ctx, confirmPollInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

// getPrunableHeight returns the last height that is archived and that neither the retention, evidence,
// the duplicate check nor a restart needs on the local disk.
func (a *Archiver) getPrunableHeight() (types.Height, error) {
	snapshotHeights, err := a.Store.ListSnapshots()
	if err != nil || a.Settings.RetainHeights == 0 || len(snapshotHeights) == 0 {
		return 0, err
	}
	firstNeeded := min(getFirstNeededHeight(a.State, a.Settings.RetainHeights), snapshotHeights[0])
	return min(a.manifest.LastHeight, max(firstNeeded, 1)-1), nil
}

// getFirstNeededHeight returns the first height that a node with state keeps on its own disk.
func getFirstNeededHeight(state *chain.State, retainHeights uint64) types.Height {
	view := state.GetView()
	keptCount := types.Height(max(retainHeights, view.Parameters.ReferenceWindow))
	return max(1, min(view.GetHeight()-min(view.GetHeight(), keptCount), state.GetEvidenceRegistry().GetFirstUnexpiredHeight()))
}

// pruneNextSegment verifies a segment again immediately before it gives up the local copy, because the
// object may have been lost or damaged since it was written.
func (a *Archiver) pruneNextSegment(ctx context.Context) (isPruned bool, err error) {
	heights := a.manifest.getSegmentRange(a.Store.GetPrunedHeight() + 1)
	if prunableHeight, err := a.getPrunableHeight(); err != nil || heights.Last > prunableHeight {
		return false, err
	}
	if err := a.ensureSegment(ctx, heights); err != nil {
		return false, err
	}
	if err := a.checkManifestUnchanged(ctx); err != nil {
		return false, err
	}
	if err := a.Store.Prune(heights.Last); err != nil {
		return false, err
	}
	a.Logger.Info("pruned the block log", "last_height", heights.Last)
	return true, nil
}
