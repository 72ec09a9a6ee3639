package processtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/config"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/node"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// fullDiskLog calls itself for each line that reports a full disk.
type fullDiskLog func()

func (handle fullDiskLog) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("the disk is full")) {
		handle()
	}
	return len(line), nil
}

// linkNextLogFiles makes the writes of the next files of a running node's log fail with ENOSPC, and returns the links.
func linkNextLogFiles(logDirectory string) (paths []string) {
	entries := chaintest.Must(os.ReadDir(logDirectory))
	var number int
	chaintest.Must(fmt.Sscanf(entries[len(entries)-1].Name(), "%10d", &number))
	_, suffix, _ := strings.Cut(entries[0].Name(), "-")
	for ; len(paths) < 20; number++ {
		if path := filepath.Join(logDirectory, fmt.Sprintf("%010d-%s", number, suffix)); os.Symlink("/dev/full", path) == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestValidatorWithAFullDiskPrunesBeforeItStartsAgain(t *testing.T) { checkPruningOfAFullDisk(t) }

func TestFullDiskIsPrunedWithoutTheTreeOfBlockHashes(t *testing.T) {
	checkPruningOfAFullDisk(t, "history-tree")
}

// checkPruningOfAFullDisk removes lostNames from the data directory once the disk is full.
func checkPruningOfAFullDisk(t *testing.T, lostNames ...string) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("this system has no /dev/full")
	}
	c, archiveDirectory := createPrunedValidator(t)
	editConfig(t, c.GetHomeDirectory("v000"), "archive.retain_heights=0", "storage.log_segment_bytes=65536")
	segmentCount := len(chaintest.Must(os.ReadDir(filepath.Join(archiveDirectory, "segments"))))
	requireNoError(t, c.Start(t.Context(), "v000"))
	c.waitForMetricAbove("zuvaro_archived_height", 10*segmentCount+50)
	c.stopNodes("v000")

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var linkPaths []string
	var prunedHeights []types.Height
	requireNoError(t, node.Run(ctx, chaintest.Must(config.LoadHome(c.GetHomeDirectory("v000"), "archive.retain_heights=20")), node.Options{
		// The disk fills during an outage of the archive, which then ends.
		OnStart: func(started *replica.Replica) {
			if prunedHeights = append(prunedHeights, started.Store.GetPrunedHeight()); len(prunedHeights) > 1 {
				cancel()
				return
			}
			requireNoError(t, os.Rename(archiveDirectory, archiveDirectory+".volume"))
			linkPaths = linkNextLogFiles(filepath.Join(c.getDataDirectory("v000"), "log"))
		},
		Logger: slog.New(slog.NewTextHandler(fullDiskLog(func() {
			err := os.Rename(archiveDirectory+".volume", archiveDirectory)
			for _, path := range linkPaths {
				err = errors.Join(err, os.Remove(path))
			}
			for _, name := range lostNames {
				err = errors.Join(err, os.Remove(filepath.Join(c.getDataDirectory("v000"), name)))
			}
			requireNoError(t, err)
		}), nil)),
	}))
	if prunedHeights[1] <= prunedHeights[0] {
		t.Fatalf("the pruned heights at both starts are %v, expected an increase", prunedHeights)
	}
}
