package blackbox

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/devnettest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/devnet"
)

func TestAuditSeesDamageAndRepairsNothing(t *testing.T) {
	cluster := devnettest.Start(t, devnettest.NewInitOptions(t, 1))
	names := cluster.ListNames("")
	if _, err := AuditDisks(cluster, "running", names); err == nil {
		t.Error("a running validator was audited")
	}
	requireNoError(t, cluster.Kill(t.Context(), names...))
	countBlocks := func() int {
		audit, err := AuditDisks(cluster, "stopped", names)
		requireNoError(t, err)
		return len(audit.Disks[0].Blocks)
	}
	intactCount, dataDirectory := countBlocks(), filepath.Join(cluster.GetHomeDirectory(names[0]), "data")
	paths, _ := filepath.Glob(filepath.Join(dataDirectory, "log", "*"))
	if intactCount == 0 || len(paths) != 1 {
		t.Fatalf("found %d blocks in the segments %v, expected some in one", intactCount, paths)
	}
	segment, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	segment = segment[:len(segment)/3]
	requireNoError(t, os.WriteFile(paths[0], segment, 0o600))
	if count := countBlocks(); count >= intactCount {
		t.Errorf("a third of the log has %d blocks, all of it %d", count, intactCount)
	}
	if after, _ := os.ReadFile(paths[0]); !bytes.Equal(after, segment) {
		t.Error("the audit changed the log")
	}
	requireNoError(t, cluster.Wipe(names...))
	if count := countBlocks(); count != 0 {
		t.Errorf("a wiped disk has %d blocks", count)
	}
	if _, err := os.Stat(dataDirectory); err == nil {
		t.Error("the audit created the data directory")
	}
}

func TestAuditReadsPrunedHeightsFromTheArchive(t *testing.T) {
	options := devnettest.NewInitOptions(t, 1)
	options.Archive = devnet.ArchiveOptions{Location: t.TempDir(), RetainHeights: 12}
	options.Parameters.BlockIntervalMs, options.Parameters.ReferenceWindow, options.Parameters.EpochLength = 50, 12, 12
	options.Archive.ShortenEvidenceAge(&options.Parameters)
	cluster := devnettest.Start(t, options)
	names := cluster.ListNames("")
	requireNoError(t, waitUntil(t.Context(), "an epoch is pruned", func() bool {
		response, err := http.Get("http://" + cluster.Nodes[0].MetricsAddress + "/metrics")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		text, _ := io.ReadAll(response.Body)
		return regexp.MustCompile(`\nzuvaro_pruned_height ([3-9]\d|\d{3,})\n`).Match(text)
	}))
	requireNoError(t, cluster.Kill(t.Context(), names...))
	for _, hasArchive := range []bool{true, false} {
		audit, err := AuditDisks(cluster, "stopped", names)
		requireNoError(t, err)
		blocks := audit.Disks[0].Blocks
		if lastHeight := blocks[len(blocks)-1].Height; (int(lastHeight) == len(blocks)) != hasArchive {
			t.Errorf("the audit has %d blocks up to height %d; the archive exists: %t", len(blocks), lastHeight, hasArchive)
		}
		requireNoError(t, os.RemoveAll(options.Archive.Location))
	}
}

func TestLogGivesTheFirstVoteOfEachStart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.log")
	requireNoError(t, os.WriteFile(path, []byte(`time=1970-01-01T00:00:01.000Z level=INFO msg=voting node=v0
time=1970-01-01T00:00:02.000Z level=INFO msg=starting node=v0
time=1970-01-01T00:0time=1970-01-01T01:00:03.000+01:00 level=INFO msg=starting node=v0
time=1970-01-01T00:00:04.000Z level=WARN msg="no signer record: signs nothing" node=v0
time=1970-01-01T00:00:05.000Z level=INFO msg=voting node=v0
time=1970-01-01T00:00:06.000Z level=INFO msg=voting node=v0
`), 0o600))
	starts, err := readProcessStarts(path)
	expected := []ProcessStart{{Time: time.Unix(2, 0)}, {Time: time.Unix(3, 0), VotingTime: time.Unix(5, 0), IsWiped: true}}
	if err != nil || !slices.EqualFunc(starts, expected, func(a, b ProcessStart) bool {
		return a.Time.Equal(b.Time) && a.VotingTime.Equal(b.VotingTime) && a.IsWiped == b.IsWiped
	}) {
		t.Errorf("starts = %+v, error = %v", starts, err)
	}
}
