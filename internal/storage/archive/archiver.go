package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencelog"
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
	// backfillTimeout without a backfilled height makes the wait for a gap a failure.
	backfillTimeout = time.Minute
)

var errConfirmNotArchived = fmt.Errorf("%w: it lacks a confirm certificate that the log has", ErrInvalid)

// ArchiverConfig configures an Archiver.
type ArchiverConfig struct {
	Source
	Settings Settings
	// NodeName is compared with Settings.Writer.
	NodeName string
	// FileSystem and DataDirectory are the node's own.
	FileSystem    vfs.FS
	DataDirectory string
	// HomeDirectory is the base of a relative archive.location.
	HomeDirectory string
	Store         *store.Store
	State         *chain.State
	LightClient   *verify.LightClient
	// OpenAccountsFile is called when the archive lacks the accounts file.
	OpenAccountsFile func() (*vfs.Reader, error)
	// RequestConfirm, which may be nil, starts to collect a confirm certificate that the store lacks.
	RequestConfirm func(types.Height)
	// FetchBlock, which may be nil, downloads a height from one peer, which it selects anew for each call.
	FetchBlock func(context.Context, types.Height) (*store.Committed, error)
	// ReportToWriter, which may be nil, passes its argument to the writer's HandleDamageReport. It must not block.
	ReportToWriter func(encodedObject uint64)
	// FindBlockHash, which may be nil, identifies the node's block of a height that Store does not know, or returns the zero hash.
	FindBlockHash func(types.Height) types.Hash
	// OnForeignCommit, which may be nil, receives an archived commit that is not on the node's branch.
	OnForeignCommit func(*verify.CommitProof)
	// SyncDerivedData, which may be nil, makes durable what the node has derived from the blocks up to a height, before they
	// are pruned. While it returns false, they stay.
	SyncDerivedData func(context.Context, types.Height) (isSynced bool, err error)
	// IsSuspended, which may be nil, reports that release 0.4.0 may run next on this archive. It takes newer segments for damage, so
	// the node then neither writes nor prunes.
	IsSuspended func() bool
	// IsDiskFull says that the node only prunes, so no peer supplies the hashes that FindBlockHash lacks.
	IsDiskFull bool
	// ReferenceLogs, which may be nil, supplies the shards that the writer archives.
	ReferenceLogs ReferenceLogs
	Scrub         ScrubSchedule
	Logger        *slog.Logger
}

// Archiver prunes a store against an archive, which the nodes of a firm share. That of the writer also adds to the archive,
// scrubs it and repairs it; the others never write to it.
// On disk it keeps only the location, and the damaged and skipped heights: every step can be repeated, and the manifest records only
// objects that were read back and verified.
type Archiver struct {
	ArchiverConfig
	chainID  types.Hash
	isWriter bool
	manifest *Manifest
	// manifestChecksum is that of the manifest that was last read or written, or zero if there was none.
	manifestChecksum types.Hash
	isManifestStale  bool
	// manifestPollTime is when the node has last looked for a newer manifest.
	manifestPollTime time.Time
	// nextPollHeight is the tip from which it looks again for an overdue segment.
	nextPollHeight types.Height
	// isBranchChecked says that the manifest's last height is on the node's branch.
	isBranchChecked    bool
	throttle           throttle
	scrub              scrubState
	lag                lagState
	stall              atomic.Pointer[error]
	lastRepairedHeight types.Height
	// missingHeights has not changed since backfillTime.
	missingHeights store.RangeSet
	backfillTime   time.Time
	// unreadableSnapshots has the heights of the listed snapshots that were unreadable at their last check.
	unreadableSnapshots map[types.Height]bool
	// shardCounts has the number of archived shards of each log, once that is known.
	shardCounts map[referencelog.ID]int64
	// unindexedShardCounts has that number for the archived logs that the node did not hold at the start of the scrub's pass.
	unindexedShardCounts map[referencelog.ID]int64

	skipped  skippedHeights
	reports  reportQueue
	problems segmentProblems
	// savedProblems is the content of the file damageFileName.
	savedProblems string
	// isListed says that problems has every segment that was missing after the start, or after the last outage.
	isListed atomic.Bool
	// unreadableHeight is that of the last failed read since the last repair, or 0.
	unreadableHeight      atomic.Uint64
	isArchivedHeightKnown atomic.Bool
	archivedHeight        atomic.Uint64
	failureCount          atomic.Uint64
	committedHeight       atomic.Uint64
	prunableHeight        atomic.Uint64
	checkedHeight         atomic.Uint64
}

// NewArchiver returns an archiver. It makes no request.
func NewArchiver(config ArchiverConfig) *Archiver {
	a := &Archiver{
		ArchiverConfig: config, chainID: config.Genesis.GetChainID(), isWriter: config.Settings.IsWrittenBy(config.NodeName),
		unreadableSnapshots: map[types.Height]bool{}, shardCounts: map[referencelog.ID]int64{},
	}
	a.archiver = a
	a.loadProblems()
	a.loadSkippedHeights()
	return a
}

func (a *Archiver) getOwnBranch() *ownBranch {
	return &ownBranch{store: a.Store, findBlockHash: a.FindBlockHash}
}

// NewReader returns a reader of the node's own branch, whose failed reads start a repair. Its requests end with ctx.
func (a *Archiver) NewReader(ctx context.Context) *Reader {
	reader := NewReader(ctx, a.Bucket, a.chainID, a.LightClient)
	reader.branch = a.getOwnBranch()
	reader.getLastHeight = func() types.Height { return max(a.GetArchivedHeight(), a.Store.GetPrunedHeight()) }
	reader.onUnreadable = func(height types.Height) bool {
		a.unreadableHeight.Store(uint64(height))
		return a.problems.listHeights().Contains(height)
	}
	return reader
}

// GetArchivedHeight returns the last height in the archive, or 0 before the manifest has been read.
func (a *Archiver) GetArchivedHeight() types.Height { return types.Height(a.archivedHeight.Load()) }

// GetCommittedHeight is GetArchivedHeight, or the height of an archived snapshot above that.
func (a *Archiver) GetCommittedHeight() types.Height { return types.Height(a.committedHeight.Load()) }

// GetFailureCount returns the number of failed attempts of Run, and of their failed reads.
func (a *Archiver) GetFailureCount() uint64 { return a.failureCount.Load() }

// Run calls ArchiveAndPrune and scrubs the archive until ctx ends, and retries after every error. It uses at most half a core.
func (a *Archiver) Run(ctx context.Context) {
	a.throttle.isEnabled, a.scrub.dueTime = true, time.Now().Add(a.Scrub.StartDelay)
	// Each task has its own delay, so that a repair that keeps failing does not delay the scrub.
	var watcher sync.WaitGroup
	defer watcher.Wait()
	watcher.Go(func() { a.watchForStall(ctx) })
	archiveRetry, skippedRetry, scrubRetry := new(retryState), new(retryState), new(retryState)
	verifyFor := func(duration time.Duration) {
		a.runTaskIfDue(ctx, func(ctx context.Context) error { return a.verifySkippedSegments(ctx, duration) }, skippedRetry)
	}
	for {
		a.runTaskIfDue(ctx, func(ctx context.Context) error { return a.runSteps(ctx, verifyFor) }, archiveRetry)
		verifyFor(maxVerificationTime)
		a.runTaskIfDue(ctx, a.scrubDueSegments, scrubRetry)
		a.updateStall()
		if wait.ForDelay(ctx, checkInterval) != nil {
			return
		}
	}
}

// retryState is zero unless the last attempt of a task has failed.
type retryState struct {
	delay   time.Duration
	dueTime time.Time
}

func (a *Archiver) runTaskIfDue(ctx context.Context, runTask func(context.Context) error, retry *retryState) {
	if time.Now().Before(retry.dueTime) {
		return
	}
	err := runTask(ctx)
	if err == nil || ctx.Err() != nil {
		*retry = retryState{}
		return
	}
	if isMissingBucket(err) { // Unlike an outage, that answer says that the pruned heights are gone.
		a.isManifestStale = true
		a.setArchivedHeight(0)
	}
	// Another writer's change ends only this attempt, and no task runs until the manifest is read again.
	if errors.Is(err, errManifestChanged) || errors.Is(err, errObjectReplaced) {
		retry.delay = 0
	}
	retry.delay = min(2*max(retry.delay, checkInterval), maxRetryDelay)
	retry.dueTime = time.Now().Add(retry.delay)
	a.failureCount.Add(1)
	a.Logger.Warn("archiving failed and will be retried", "error", err, "delay", retry.delay)
}

// ArchiveAndPrune archives every complete segment, repairs those that are known to be damaged, and prunes what the
// settings allow. It must not run concurrently with itself.
func (a *Archiver) ArchiveAndPrune(ctx context.Context) error {
	return a.runSteps(ctx, func(time.Duration) {})
}

// runSteps is ArchiveAndPrune. A backlog can keep it from ending, so it passes the duration of each round that has skipped nothing to verifyFor.
func (a *Archiver) runSteps(ctx context.Context, verifyFor func(time.Duration)) error {
	defer a.saveProblems()
	if err := a.refreshManifest(ctx); err != nil {
		return err
	}
	listErr := a.listSegmentsIfUnchecked(ctx)
	if a.IsSuspended != nil && a.IsSuspended() { // The scrub waits for checkBranch too.
		return listErr
	}
	a.updatePrunableHeight()
	if err := a.checkBranch(ctx); err != nil || !a.isBranchChecked {
		return errors.Join(listErr, err)
	}
	a.throttle.markWorkStart()
	errs := []error{listErr}
	// A backlog can keep this call from ending, so the snapshot is a step too.
	// A further one waits until the segments have reached the last, or slow snapshots would starve them.
	var snapshotHeight types.Height
	archiveSnapshot := func(ctx context.Context) (bool, error) {
		if a.GetArchivedHeight() < snapshotHeight {
			return false, nil
		}
		err := a.archiveSnapshot(ctx)
		snapshotHeight = a.getLastSnapshotHeight()
		return false, err
	}
	// A step that has failed waits for the next call, and holds up no other.
	steps := []func(context.Context) (bool, error){
		archiveSnapshot, a.repairNextSegment, a.repairReportedObject, a.archiveNextSegment, a.pruneNextSegment, a.archiveNextShards,
	}
	if !a.isWriter {
		steps = []func(context.Context) (bool, error){a.repairNextSegment, a.pruneNextSegment}
	}
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = false
		a.updatePrunableHeight()
		a.updateStall()
		startTime, skippedHeight := time.Now(), a.skipped.last.Load()
		steps = slices.DeleteFunc(steps, func(runStep func(context.Context) (bool, error)) bool {
			if a.isManifestStale {
				return true
			}
			isDone, err := runStep(ctx)
			if hasAdvanced = hasAdvanced || isDone; err != nil {
				errs = append(errs, err)
			}
			return err != nil
		})
		if hasAdvanced && skippedHeight == a.skipped.last.Load() {
			verifyFor(time.Since(startTime))
		}
	}
	return errors.Join(errs...)
}

// refreshManifest loads the manifest unless the node knows the current one.
func (a *Archiver) refreshManifest(ctx context.Context) error {
	if a.manifest != nil && !a.isManifestStale {
		return a.pollManifest(ctx)
	}
	loadManifest := a.loadManifest
	if !a.isWriter {
		loadManifest = a.loadManifestReadOnly
	}
	if err := loadManifest(ctx); err != nil {
		return err
	}
	err := a.recordLocation()
	a.isManifestStale, a.manifestPollTime = err != nil, time.Now()
	return err
}

// loadManifest reads the manifest. If that is lost or outdated, it makes one from the names of the objects. The manifest of
// another chain or version is an error for the operator.
func (a *Archiver) loadManifest(ctx context.Context) error {
	a.isBranchChecked = false
	clear(a.shardCounts)
	manifest, err := a.readOwnManifest(ctx, a.chainID)
	isRebuilt := false
	if errors.Is(err, errDamagedManifest) {
		a.Store.ReportDamage(fmt.Errorf("archive: %w", err))
	}
	if isManifestLost(err) {
		a.setArchivedHeight(0) // Readers need the manifest, whichever step of the rebuild fails.
		manifest = &Manifest{Version: formatVersion, ChainID: a.chainID, SegmentHeights: a.Settings.SegmentHeights}
		isRebuilt, err = a.checkLocation(ctx, errors.Is(err, errDamagedManifest))
	}
	if errors.Is(err, ErrInvalid) {
		a.setArchivedHeight(0)
	}
	if err != nil {
		return err
	}
	a.manifestChecksum = manifest.Checksum
	if isRebuilt || manifest.LastHeight < a.Store.GetPrunedHeight() {
		a.setArchivedHeight(manifest.LastHeight)
		if err := addListedObjects(ctx, a.Source, manifest); err != nil {
			return err
		}
		if err := a.markUnlistedSegments(ctx, manifest); err != nil {
			return err
		}
	} else {
		a.tryMarkUnlistedSegments(ctx, manifest)
	}
	if hash, err := a.ensureGenesisObjects(ctx); err == nil {
		manifest.AccountsObjectHash = hash
	} else if isNew := a.manifestChecksum.IsZero() && !isRebuilt; isNew || !errors.Is(err, errRepairFailed) {
		return err
	} else { // No segment depends on these objects. The next start tries again.
		a.Store.ReportDamage(fmt.Errorf("archive: %w", err))
	}
	if manifest.computeChecksum() != a.manifestChecksum {
		return a.saveManifest(ctx, *manifest)
	}
	a.setManifest(manifest)
	return nil
}

func (a *Archiver) setManifest(manifest *Manifest) {
	a.manifest, a.manifestChecksum, a.isManifestStale = manifest, manifest.computeChecksum(), false
	a.publishManifestHeights()
	a.problems.removeProblems(func(segment store.Range) bool {
		return segment.Last > manifest.LastHeight || segment != manifest.getSegmentRange(segment.First)
	})
}

func (a *Archiver) publishManifestHeights() {
	a.setArchivedHeight(a.manifest.LastHeight)
	a.committedHeight.Store(uint64(a.manifest.getCommittedHeight()))
}

func (a *Archiver) setArchivedHeight(height types.Height) {
	a.archivedHeight.Store(uint64(height))
	a.committedHeight.Store(uint64(height))
	a.isArchivedHeightKnown.Store(true)
}

// checkBranch compares the last archived segment with the node's branch, before the node adds to the archive or relies
// on it. It waits until the node knows that height; if backfill leaves that out, its block hash suffices.
func (a *Archiver) checkBranch(ctx context.Context) error {
	height := a.manifest.LastHeight
	if a.isBranchChecked = a.isBranchChecked || height == 0; a.isBranchChecked {
		return nil
	}
	if hash, err := a.Store.FindNextContextHash(height); err != nil {
		return err
	} else if isSkipped := height < a.GetPrunableHeight() && a.getOwnBranch().isKnown(height); hash.IsZero() && height > a.Store.GetPrunedHeight() && !isSkipped {
		return a.checkBackfillProgress()
	}
	heights := a.manifest.getSegmentRange(height)
	err := a.checkArchivedSegment(ctx, heights)
	if isOtherBranch(err) {
		a.setArchivedHeight(0)
		return err
	}
	if err != nil && !a.problems.listHeights().Contains(height) { // repairNextSegment retries the others.
		return err
	}
	a.isBranchChecked = true
	a.publishManifestHeights()
	return nil
}

// checkBackfillProgress fails if the store's missing heights have been the same for backfillTimeout.
func (a *Archiver) checkBackfillProgress() error {
	if missing := a.Store.GetMissingHeights(); len(missing) == 0 || !slices.Equal(missing, a.missingHeights) {
		a.missingHeights, a.backfillTime = missing, time.Now()
	} else if time.Since(a.backfillTime) >= backfillTimeout {
		return fmt.Errorf("the log lacks heights %d to %d, and no peer has supplied a height for %v", missing[0].First, missing[0].Last, backfillTimeout)
	}
	return nil
}

func (a *Archiver) saveManifest(ctx context.Context, manifest Manifest) error {
	mode, err := a.compareManifest(ctx)
	if err != nil {
		return err
	}
	if a.State.GetView().Protocol >= types.Protocol5 {
		if manifest.ShardCounts = a.mergeShardCounts(manifest.ShardCounts); a.Genesis.Version < uint8(types.Protocol5) {
			manifest.Version = upgradedManifestVersion
		}
	}
	err = writeManifest(ctx, a.Bucket, mode, manifest)
	// A write that reports an error may have taken effect.
	if a.isManifestStale = err != nil; err == nil {
		a.setManifest(&manifest)
	}
	return err
}

// ensureGenesisObjects raises no alarm for what it replaces, because a new archive lacks both objects.
func (a *Archiver) ensureGenesisObjects(ctx context.Context) (accountsObjectHash types.Hash, err error) {
	if err := ensureGenesisObject(ctx, a.Source, a.getGuardedBucket(), keepError); err != nil {
		return types.Hash{}, err
	}
	return a.ensureAccountsObject(ctx, keepError)
}

func (a *Archiver) copyFile(ctx context.Context, name string, mode WriteMode, openFile func() (*vfs.Reader, error)) error {
	file, err := openFile()
	if err != nil {
		return err
	}
	defer file.Close()
	return writeCompressedObject(ctx, a.getGuardedBucket(), name, mode, file)
}

// archiveSnapshot copies the last snapshot of a day, or else the store's newest one if the last archived one is an interval older or is unreadable.
func (a *Archiver) archiveSnapshot(ctx context.Context) error {
	heights, err := a.Store.ListSnapshots()
	if err != nil || len(heights) == 0 {
		return err
	}
	info, previousHeight := SnapshotInfo{Height: slices.Max(heights)}, a.getLastSnapshotHeight()
	minHeight := previousHeight
	if !a.unreadableSnapshots[previousHeight] {
		minHeight += types.Height(a.Settings.SnapshotIntervalHeights)
	}
	if height := a.findDayEndSnapshot(heights, previousHeight); height != 0 {
		info.Height = height
	} else if info.Height < minHeight {
		return nil
	}
	commit, err := a.Store.ReadCommit(info.Height)
	if err != nil {
		return err
	}
	name := getSnapshotName(info.Height)
	err = ensureObject(name, func() error {
		return a.checkObject(ctx, name, func() (err error) {
			info.ObjectHash, err = a.authenticateSnapshot(ctx, info, commit.NextContext)
			return err
		})
	}, func(mode WriteMode) error {
		return a.copyFile(ctx, name, mode, func() (*vfs.Reader, error) { return a.Store.OpenSnapshot(info.Height) })
	})
	if err != nil {
		return err
	}
	manifest := *a.manifest
	if info.Height == previousHeight {
		manifest.Snapshots = manifest.Snapshots[:len(manifest.Snapshots)-1]
	}
	manifest.Snapshots = append(slices.Clip(manifest.Snapshots), info)
	a.unreadableSnapshots[info.Height] = false
	return a.saveManifest(ctx, manifest)
}

// archiveNextSegment waits for the height after the segment, which carries the last confirm certificate,
// and for backfill. It takes a segment that would be pruned at once from peers, so that the log need not hold it.
func (a *Archiver) archiveNextSegment(ctx context.Context) (isArchived bool, err error) {
	manifest := *a.manifest
	heights := manifest.getSegmentRange(manifest.LastHeight + 1)
	presentHeights := store.RangeSet{heights}.Subtract(a.Store.GetMissingHeights())
	if heights.Last >= a.Store.GetTip() {
		return false, nil
	}
	if presentHeights.GetLastRange() != heights {
		expiredHeight, err := a.getExpiredHeight()
		if err != nil || a.FetchBlock == nil || heights.Last > expiredHeight || !a.getOwnBranch().isKnown(heights.Last) {
			return false, errors.Join(err, a.checkBackfillProgress())
		}
	}
	if err := a.ensureSegment(ctx, heights, heights.First <= a.Store.GetPrunedHeight()); err != nil {
		return false, err
	}
	if manifest.Snapshots, err = a.checkSnapshots(ctx, heights, heights.Last); err != nil {
		return false, err
	}
	manifest.LastHeight = heights.Last
	if err := a.saveManifest(ctx, manifest); err != nil {
		return false, err
	}
	a.Logger.Info("archived a segment", "first_height", heights.First, "last_height", heights.Last)
	return true, nil
}

// ensureSegment returns nil only after it has read the segment and its epoch proofs from the archive, authenticated every
// height and compared it with the log. The writer writes the objects that are missing or invalid. isOnlyCopy says that the segment is
// pruned or about to be, so that the store must remember its branch.
func (a *Archiver) ensureSegment(ctx context.Context, heights store.Range, isOnlyCopy bool) error {
	length := a.Genesis.Parameters.EpochLength
	// Without this check, a light client that lags would make valid objects look invalid.
	if length.GetCutoffHeight(a.LightClient.GetLastEpoch()) <= heights.Last {
		return fmt.Errorf("the epoch proofs up to height %d are not known yet", heights.Last)
	}
	var loggedHash types.Hash
	err := a.ensureObject(heights, getSegmentName(heights), func() error {
		if !isOnlyCopy && !loggedHash.IsZero() && hasObjectHash(ctx, a.Bucket, getSegmentName(heights), loggedHash) {
			return nil // Its entries were authenticated as they were written.
		}
		err := a.checkObject(ctx, getSegmentName(heights), func() error { return a.checkSegment(ctx, heights, isOnlyCopy) })
		if errors.Is(err, errMissingObject) && heights.Last <= a.manifest.LastHeight && !a.problems.listHeights().Contains(heights.First) {
			a.tryMarkUnlistedSegments(ctx, a.manifest) // The same cause may have removed others.
		}
		a.reportProblem(heights, err)
		return err
	}, func(mode WriteMode) (err error) {
		if heights.Last > a.manifest.LastHeight { // A rebuilt manifest lists every segment that exists, so its proofs precede it.
			if err := a.ensureEpochProofs(ctx, heights); err != nil {
				return err
			}
		}
		loggedHash, err = a.writeSegmentObject(ctx, heights, mode)
		return err
	})
	if err != nil {
		return err
	}
	a.problems.removeProblems(func(segment store.Range) bool { return segment == heights })
	return a.ensureEpochProofs(ctx, heights)
}

func (a *Archiver) ensureEpochProofs(ctx context.Context, heights store.Range) error {
	length := a.Genesis.Parameters.EpochLength
	for _, proof := range a.LightClient.GetEpochProofs() {
		if height := proof.Header.Context.Height; heights.Contains(height) {
			epoch := length.GetEpoch(height)
			name := getEpochProofName(epoch)
			err := a.ensureObject(heights, name,
				func() error {
					err := a.checkObject(ctx, name, func() error { return addEpochProof(ctx, a.Bucket, a.LightClient, length, epoch) })
					if height <= a.manifest.LastHeight {
						return a.reportInvalidObject(err)
					}
					return err
				},
				func(mode WriteMode) error {
					return writeEpochProof(ctx, a.getGuardedBucket(), name, mode, proof)
				})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (a *Archiver) checkSegment(ctx context.Context, heights store.Range, isOnlyCopy bool) error {
	branch, lacksConfirm := branchCheck{own: a.getOwnBranch()}, false
	err := visitHeights(ctx, a.Bucket, a.LightClient, heights, heights.First, func(committed *store.Committed) error {
		if err := branch.addCommit(&committed.Commit); err != nil {
			return newSegmentError(heights, committed.GetHeight(), err)
		}
		a.recordCheckedHeight(committed.GetHeight())
		// Each node has its own certificates, and the next height's commit proves as much, so only the writer adds one.
		if a.isWriter && committed.Confirm == nil && committed.GetHeight() > a.Store.GetPrunedHeight() {
			confirm, err := a.Store.ReadConfirm(committed.GetHeight())
			if err != nil {
				return err
			}
			lacksConfirm = lacksConfirm || confirm != nil
		}
		return a.throttle.pauseIfDue(ctx)
	})
	switch {
	case err != nil:
		return err
	case lacksConfirm:
		return describeObject(getSegmentName(heights), errConfirmNotArchived)
	case isOnlyCopy && branch.ownCount > 0:
		return a.Store.SaveNextContextHashes(heights.First-1, branch.contextHashes[:branch.ownCount])
	default:
		return nil
	}
}

// reportProblem records the failed check of a segment, unless that has merely not been written yet or the archive has an outage.
func (a *Archiver) reportProblem(heights store.Range, err error) {
	defer a.saveProblems()
	if foreign, isForeign := errors.AsType[*otherBranchError](err); isForeign {
		if a.problems.setProblem(heights, err); a.OnForeignCommit != nil {
			a.OnForeignCommit(&foreign.commit)
		}
	} else if errors.Is(err, ErrInvalid) && !errors.Is(err, errConfirmNotArchived) && heights.Last <= a.manifest.LastHeight && a.problems.setProblem(heights, err) {
		a.Store.ReportDamage(fmt.Errorf("archive: %w", err))
	}
}

// writeSegmentObject returns the SHA-256 of the object if the log has supplied all its heights, and otherwise the zero hash.
func (a *Archiver) writeSegmentObject(ctx context.Context, heights store.Range, mode WriteMode) (loggedHash types.Hash, err error) {
	if err := a.collectConfirms(ctx, heights); err != nil {
		return loggedHash, err
	}
	source := &segmentSource{Archiver: a, lastHeight: heights.Last, fetches: map[types.Height]chan *entry{}}
	defer source.fetchGroup.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if source.previous, err = openSegment(ctx, a.Bucket, heights); err == nil {
		defer source.previous.Close()
	} else if !errors.Is(err, ErrInvalid) && !isReadError(err) {
		return loggedHash, err
	}
	hasher := sha256.New()
	err = a.getGuardedBucket().WriteObject(ctx, getSegmentName(heights), mode, func(writer io.Writer) error {
		return writeSegment(io.MultiWriter(writer, hasher), heights, func(height types.Height) (*entry, error) {
			if err := a.throttle.pauseIfDue(ctx); err != nil {
				return nil, err
			}
			a.recordCheckedHeight(height)
			return source.readEntry(ctx, height)
		})
	})
	if err == nil && source.loggedCount == heights.Last-heights.First+1 {
		loggedHash = types.Hash(hasher.Sum(nil))
	}
	return loggedHash, err
}

// collectConfirms tries to complete the confirm certificates of heights. Receipts need them, and they
// cannot be collected once the validators have pruned the blocks.
func (a *Archiver) collectConfirms(ctx context.Context, heights store.Range) error {
	deadline, stored := time.Now().Add(confirmTimeout), a.Store.GetRanges()
	for height := heights.First; a.RequestConfirm != nil && height <= heights.Last; {
		confirm, err := a.Store.ReadConfirm(height)
		switch {
		case err != nil:
			return err
		case confirm != nil || !stored.Contains(height):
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

// getLastSnapshotHeight returns 0 if the manifest lists no snapshot.
func (a *Archiver) getLastSnapshotHeight() types.Height {
	if count := len(a.manifest.Snapshots); count > 0 {
		return a.manifest.Snapshots[count-1].Height
	}
	return 0
}
