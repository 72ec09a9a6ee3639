package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
)

const (
	// reserveFileName is a file without data, and with allocated blocks. Pruning must write before it frees anything, and uses them on a full disk.
	// Its size is the most that has been released, which the node takes back even after a crash.
	reserveFileName = "disk-reserve"
	// The reserve has maxReserveBytes, or 1/reserveDivisor of a small disk, and the space to compact one log file, up to 1/compactionDivisor.
	maxReserveBytes   = 64 << 20
	reserveDivisor    = 32
	compactionDivisor = 8
	// reserveStepCount allocations make the reserve, so that it takes what is left of a nearly full disk.
	reserveStepCount = 16
	// The node resumes, and prunes the rest meanwhile, once resumeFactor times the base of the reserve has been freed.
	resumeFactor          = 8
	freeSpacePollInterval = 500 * time.Millisecond
	// minFreedBytes of free space are worth a start.
	minFreedBytes = 1 << 20
	// minStallTimeout bounds the wait for an archive that does not answer, on a disk that has free space again.
	minStallTimeout    = 2 * time.Second
	stallResetInterval = 5 * time.Minute
)

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func getReserveBytes(settings *config.Config) (baseBytes, compactionBytes uint64) {
	_, sizeBytes := getDiskSpace(settings.DataDirectory)
	return min(maxReserveBytes, sizeBytes/reserveDivisor), min(uint64(settings.Storage.GetStoreOptions().GetMaxCompactionBytes()), sizeBytes/compactionDivisor)
}

// getStoreOptions returns the options of the store of a running node.
func getStoreOptions(settings *config.Config) store.Options {
	options := settings.Storage.GetStoreOptions()
	options.GetAvailableBytes = func() uint64 {
		availableBytes, _ := getDiskSpace(settings.DataDirectory)
		return availableBytes
	}
	return options
}

// statReserve returns zeros if the file is missing.
func statReserve(settings *config.Config) (allocatedBytes, releasedBytes uint64) {
	const statBlockBytes = 512
	var status syscall.Stat_t
	if syscall.Stat(filepath.Join(settings.DataDirectory, reserveFileName), &status) != nil {
		return 0, 0
	}
	return uint64(status.Blocks) * statBlockBytes, uint64(status.Size)
}

func getAllocatedReserveBytes(settings *config.Config) uint64 {
	allocatedBytes, _ := statReserve(settings)
	return allocatedBytes
}

// releaseReserve frees the blocks of the reserve, and records their bytes as its size.
func releaseReserve(settings *config.Config) error {
	allocatedBytes, releasedBytes := statReserve(settings)
	path, heldBytes := filepath.Join(settings.DataDirectory, reserveFileName), max(allocatedBytes, releasedBytes)
	if heldBytes == 0 {
		return nil
	}
	return errors.Join(os.Truncate(path, 0), os.Truncate(path, int64(heldBytes)))
}

// allocateReserveAtStart leaves half of the space that is free without the reserve, so that the reserve does not stop a node that has run without one.
func allocateReserveAtStart(settings *config.Config, getAvailableBytes func() uint64) {
	keptBytes := (getAvailableBytes() + getAllocatedReserveBytes(settings)) / 2
	allocateReserve(settings, func(stepBytes uint64) bool { return getAvailableBytes() >= keptBytes+stepBytes })
}

// allocateReserve takes back what has been released, and extends the reserve further while hasSpace holds.
// It does nothing on a disk without space for the file.
func allocateReserve(settings *config.Config, hasSpace func(stepBytes uint64) bool) {
	path := filepath.Join(settings.DataDirectory, reserveFileName)
	file, err := vfs.OS{}.OpenForWriting(path)
	if err != nil {
		if file, err = (vfs.OS{}).Create(path); err != nil {
			return
		}
	}
	defer file.Close()
	baseBytes, compactionBytes := getReserveBytes(settings)
	stepBytes := int64(baseBytes+compactionBytes) / reserveStepCount
	_, releasedBytes := statReserve(settings)
	for step := int64(0); step < reserveStepCount && (uint64(step*stepBytes+stepBytes/2) < releasedBytes || hasSpace(uint64(stepBytes))); step++ {
		file.Preallocate(step*stepBytes, stepBytes)
	}
}

// waitForRetry returns after fullDiskRetryDelay, or once the free space is far above both initialBytes, which the failed run began with, and
// what that left. A quota fails writes on a disk with free space, so the space alone shows nothing.
func waitForRetry(ctx context.Context, initialBytes uint64, getAvailableBytes func() uint64) error {
	const pollInterval = 100 * time.Millisecond
	lowestBytes := min(initialBytes, getAvailableBytes())
	for range fullDiskRetryDelay / pollInterval {
		if err := wait.ForDelay(ctx, pollInterval); err != nil || getAvailableBytes() >= 2*lowestBytes+minFreedBytes {
			return err
		}
	}
	return nil
}

// watchFailedLog returns the error of a log that has hit a full disk, once space has returned, or nil when ctx ends. Only a start clears that
// error, and on a stalled chain no write of consensus ends the run.
func watchFailedLog(ctx context.Context, getLogError func() error, getAvailableBytes func() uint64) error {
	for wait.ForDelay(ctx, freeSpacePollInterval) == nil {
		if err := getLogError(); isDiskFull(err) && getAvailableBytes() >= minFreedBytes {
			return err
		}
	}
	return nil
}

// fullDiskPruner prunes between the runs of a node that a full disk has ended.
type fullDiskPruner struct {
	settings *config.Config
	logger   *slog.Logger
	// stallCount is the number of consecutive prunings that ended for lack of progress. A quota can fail writes on a disk
	// with free space, so each doubles the stall timeout until an upload fits into it.
	stallCount  int
	lastEndTime time.Time
}

// waitForSpace returns once pruning has freed enough space, or less than the reserve and its base within the stall timeout on a disk with free space.
func (p *fullDiskPruner) waitForSpace(ctx context.Context, initialBytes uint64) {
	directory := p.settings.DataDirectory
	baseBytes, compactionBytes := getReserveBytes(p.settings)
	stepBytes := 2*baseBytes + compactionBytes
	previousBytes, progressTime := initialBytes, time.Now()
	for wait.ForDelay(ctx, freeSpacePollInterval) == nil {
		availableBytes, _ := getDiskSpace(directory)
		switch {
		case availableBytes >= initialBytes+resumeFactor*baseBytes+compactionBytes:
			return
		case availableBytes < stepBytes || availableBytes >= previousBytes+stepBytes: // The released reserve is neither.
			previousBytes, progressTime = availableBytes, time.Now()
		case time.Since(progressTime) >= minStallTimeout<<p.stallCount:
			p.stallCount++
			return
		}
	}
}

// pruneWithReserve releases the reserve during prune, if the settings allow pruning. The context of prune ends once the node can resume.
func (p *fullDiskPruner) pruneWithReserve(ctx context.Context, prune func(context.Context) error) {
	if archive := &p.settings.Archive; archive.Location == "" || archive.GetRetainHeights() == 0 {
		return
	}
	if time.Since(p.lastEndTime) > stallResetInterval {
		p.stallCount = 0
	}
	directory := p.settings.DataDirectory
	initialBytes, _ := getDiskSpace(directory)
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		p.waitForSpace(ctx, initialBytes)
		cancel()
	})
	if err := errors.Join(releaseReserve(p.settings), prune(ctx)); err != nil && ctx.Err() == nil {
		p.logger.Warn("cannot prune the full disk", "error", err)
	}
	cancel()
	poller.Wait()
	allocateReserve(p.settings, func(uint64) bool { return false })
	p.lastEndTime = time.Now()
}

// pruneWithoutPeers archives and prunes while the node's loops do not run, so that nothing else fills the disk.
func (n *node) pruneWithoutPeers(ctx context.Context) error {
	n.archiver.RequestConfirm, n.archiver.FetchBlock, n.archiver.OnForeignCommit, n.archiver.ReportToWriter = nil, nil, nil, nil
	return n.archiver.ArchiveAndPrune(ctx)
}
