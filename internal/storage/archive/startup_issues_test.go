package archive

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

// A node's /readyz passes its history check while ListLostHeights is empty.
func TestMissingSegmentIsLostBeforeTheArchiveFirstAnswers(t *testing.T) {
	n := createArchivedNode(t, nil)
	requireNoError(t, n.fileSystem.Remove(getSegmentPath(firstSegment)))
	var violation error
	if len(n.cloneNode().archiver.ListLostHeights()) == 0 {
		violation = errors.New("a restarted node counts the pruned heights of a missing segment as held")
	}
	knownissue.ExpectFailure(t, "ready-before-archive-answers", violation)
}

func TestUnmountedArchiveIsAwaitedAfterAMoveWithTheLocationFileOf030(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	requireNoError(t, vfs.WriteFileAtomically(n.fileSystem, "data/"+locationFileName, []byte("1 /old-home/archive\n")))
	config := n.archiver.ArchiverConfig
	config.HomeDirectory, config.Settings.Location, config.Bucket = "/new-home", "/new-home/archive", newFaultyBucket()
	var violation error
	if err := NewArchiver(config).ArchiveAndPrune(t.Context()); err == nil {
		violation = errors.New("the node started a new archive under the empty mount point")
	} else if !errors.Is(err, errEmptyLocation) {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "moved-old-home-starts-new-archive", violation)
}
