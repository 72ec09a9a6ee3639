package node

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

const (
	// reserveFileName is an empty file with allocated blocks. Pruning must write before it frees anything, and uses them on a full disk.
	reserveFileName = "disk-reserve"
	// The reserve has maxReserveBytes, or 1/reserveDivisor of a small disk.
	maxReserveBytes = 64 << 20
	reserveDivisor  = 32
	// reserveStepCount allocations make the reserve, so that it takes what is left of a nearly full disk.
	reserveStepCount = 16
	// The node resumes, and prunes the rest meanwhile, once resumeFactor times the reserve has been freed.
	resumeFactor          = 8
	freeSpacePollInterval = 500 * time.Millisecond
)

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

func getReserveBytes(directory string) int64 {
	_, sizeBytes := getDiskSpace(directory)
	return int64(min(maxReserveBytes, sizeBytes/reserveDivisor))
}

// allocateReserve does nothing on a disk without space for the file.
func allocateReserve(directory string) {
	path := filepath.Join(directory, reserveFileName)
	file, err := vfs.OS{}.OpenForWriting(path)
	if err != nil {
		if file, err = (vfs.OS{}).Create(path); err != nil {
			return
		}
	}
	defer file.Close()
	stepBytes := getReserveBytes(directory) / reserveStepCount
	for step := range int64(reserveStepCount) {
		file.Preallocate(step*stepBytes, stepBytes)
	}
}

// pruneWithReserve releases the reserve during prune, if settings allow pruning. The context of prune ends once enough space is free.
func pruneWithReserve(ctx context.Context, settings *config.Config, logger *slog.Logger, prune func(context.Context) error) {
	if settings.Archive.Location == "" || settings.Archive.GetRetainHeights() == 0 {
		return
	}
	directory := settings.DataDirectory
	initialBytes, _ := getDiskSpace(directory)
	ctx, cancel := context.WithCancel(ctx)
	var poller sync.WaitGroup
	poller.Go(func() {
		for wait.ForDelay(ctx, freeSpacePollInterval) == nil {
			if availableBytes, _ := getDiskSpace(directory); availableBytes >= initialBytes+uint64(resumeFactor*getReserveBytes(directory)) {
				cancel()
			}
		}
	})
	if err := errors.Join(vfs.RemoveIfExists(vfs.OS{}, filepath.Join(directory, reserveFileName)), prune(ctx)); err != nil && ctx.Err() == nil {
		logger.Warn("cannot prune the full disk", "error", err)
	}
	cancel()
	poller.Wait()
	allocateReserve(directory)
}

// pruneWithoutPeers archives and prunes while the node's loops do not run, so that nothing else fills the disk.
func (n *node) pruneWithoutPeers(ctx context.Context) error {
	n.archiver.RequestConfirm, n.archiver.FetchBlock, n.archiver.OnForeignCommit, n.archiver.ReportToWriter = nil, nil, nil, nil
	return n.archiver.ArchiveAndPrune(ctx)
}
