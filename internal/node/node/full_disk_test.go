package node

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
)

func TestSilentArchiveDoesNotHoldANodeWithFreeSpace(t *testing.T) {
	settings := config.NewValidatorDefault("v000")
	settings.DataDirectory, settings.Archive.Location, settings.Archive.RetainHeights = t.TempDir(), t.TempDir(), 100
	pruner := fullDiskPruner{settings: &settings, logger: slog.New(slog.DiscardHandler)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	pruner.pruneWithReserve(ctx, func(ctx context.Context) error {
		<-ctx.Done()
		if !errors.Is(ctx.Err(), context.Canceled) {
			t.Errorf("the wait for a silent archive ended with %v, expected a cancellation within a minute", ctx.Err())
		}
		return ctx.Err()
	})
}

func TestReserveLeavesHalfOfANearlyFullDisk(t *testing.T) {
	const freeBytes = 100 << 20
	settings := config.NewValidatorDefault("v000")
	settings.DataDirectory = t.TempDir()
	for range 4 {
		allocateReserveAtStart(&settings, func() uint64 { return freeBytes - min(freeBytes, getAllocatedReserveBytes(&settings)) })
	}
	if reservedBytes := getAllocatedReserveBytes(&settings); reservedBytes > freeBytes/2+1<<20 {
		t.Errorf("after 4 starts the reserve takes %d of %d free bytes, expected at most half", reservedBytes, freeBytes)
	}
}

func TestRetryOfAFullDiskWaitsOnlyUntilSpaceReturns(t *testing.T) {
	const freeBytes = 1 << 30
	for name, test := range map[string]struct {
		initialBytes             uint64
		freeDelay, expectedDelay time.Duration
	}{
		"freed during the wait":       {freeBytes, 250 * time.Millisecond, 300 * time.Millisecond},
		"freed during the failed run": {0, 0, 100 * time.Millisecond},
		"still full":                  {0, time.Hour, fullDiskRetryDelay},
		"quota":                       {freeBytes, 0, fullDiskRetryDelay},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			err := waitForRetry(t.Context(), test.initialBytes, func() uint64 {
				if time.Since(startTime) < test.freeDelay {
					return 0
				}
				return freeBytes
			})
			if delay := time.Since(startTime); err != nil || delay != test.expectedDelay {
				t.Errorf("%s: the wait took %v with error %v, expected %v", name, delay, err, test.expectedDelay)
			}
		})
	}
}

func TestPruningTakesBackOnlyTheReserveThatItReleased(t *testing.T) {
	settings := config.NewValidatorDefault("v000")
	settings.DataDirectory, settings.Archive.Location, settings.Archive.RetainHeights = t.TempDir(), t.TempDir(), 100
	allocateReserve(&settings, func(uint64) bool { return getAllocatedReserveBytes(&settings) < 20<<20 })
	expectedBytes, pruner := getAllocatedReserveBytes(&settings), fullDiskPruner{settings: &settings, logger: slog.New(slog.DiscardHandler)}
	pruner.pruneWithReserve(t.Context(), func(context.Context) error { return nil })
	if actualBytes := getAllocatedReserveBytes(&settings); max(actualBytes, expectedBytes)-min(actualBytes, expectedBytes) > 1<<20 {
		t.Errorf("the reserve has %d bytes, expected %d", actualBytes, expectedBytes)
	}
}

func TestStartAfterACrashDuringPruningTakesBackTheReserve(t *testing.T) {
	settings := config.NewValidatorDefault("v000")
	settings.DataDirectory = t.TempDir()
	allocateReserve(&settings, func(uint64) bool { return true })
	expectedBytes := getAllocatedReserveBytes(&settings)
	for range 2 {
		if err := releaseReserve(&settings); err != nil || getAllocatedReserveBytes(&settings) > 1<<20 {
			t.Fatalf("the release left %d bytes, with error %v", getAllocatedReserveBytes(&settings), err)
		}
	}
	allocateReserveAtStart(&settings, func() uint64 { return expectedBytes - min(expectedBytes, getAllocatedReserveBytes(&settings)) })
	if actualBytes := getAllocatedReserveBytes(&settings); actualBytes+1<<20 < expectedBytes {
		t.Errorf("the reserve has %d bytes, expected %d", actualBytes, expectedBytes)
	}
}

func TestFailedLogEndsTheRunOnceSpaceReturns(t *testing.T) {
	for logErr, expectedDelay := range map[error]time.Duration{syscall.ENOSPC: time.Minute, syscall.EIO: time.Hour, nil: time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			startTime := time.Now()
			err := watchFailedLog(ctx, func() error { return logErr }, func() uint64 { return uint64(time.Since(startTime)/time.Minute) * minFreedBytes })
			if delay := time.Since(startTime); delay != expectedDelay || isDiskFull(err) != isDiskFull(logErr) {
				t.Errorf("with the log's error %v, it returned %v after %v, expected %v", logErr, err, delay, expectedDelay)
			}
		})
	}
}
