package archive

import (
	"context"
	"io"
	"path"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// snapshotObservingBucket calls onSnapshot before it writes a snapshot.
type snapshotObservingBucket struct {
	Bucket
	onSnapshot func()
}

func (b *snapshotObservingBucket) WriteObject(ctx context.Context, name string, mode WriteMode, writeContent func(io.Writer) error) error {
	if path.Dir(name) == path.Dir(getSnapshotName(1)) {
		b.onSnapshot()
	}
	return b.Bucket.WriteObject(ctx, name, mode, writeContent)
}

func TestSnapshotsDoNotStarveSegments(t *testing.T) {
	fileSystem := crashfs.New()
	bucket := &snapshotObservingBucket{Bucket: DirectoryBucket{FileSystem: fileSystem, Path: "archive"}}
	n := getTestChain().openNode(t, fileSystem, bucket, testSettings).appendHeights(22)
	var archivedHeights []types.Height
	bucket.onSnapshot = func() { // The next snapshot becomes due during the upload.
		archivedHeights = append(archivedHeights, n.appendHeights(testTip).archiver.GetArchivedHeight())
	}
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	if snapshots := n.archiver.manifest.Snapshots; len(archivedHeights) != 2 || archivedHeights[1] < snapshots[0].Height {
		t.Fatalf("snapshots were written at the archived heights %v, expected the second at %d or above", archivedHeights, snapshots[0].Height)
	}
}
