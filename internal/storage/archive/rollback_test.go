package archive

import (
	"fmt"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
)

func TestVerifyFindsThatAnArchiveWasRolledBack(t *testing.T) {
	n := getTestChain().openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	olderCopy := n.getSource()
	olderCopy.Bucket = DirectoryBucket{FileSystem: n.fileSystem.Clone(), Path: "archive"}
	requireNoError(t, n.appendHeights(testTip).archiver.ArchiveAndPrune(t.Context()))
	latest := chaintest.Must(Verify(t.Context(), n.getSource(), VerifyOptions{}))

	_, err := Verify(t.Context(), olderCopy, VerifyOptions{ToHeight: latest.LastHeight})
	requireInvalidHeight(t, err, 11)
	var violation error
	if report, err := Verify(t.Context(), olderCopy, VerifyOptions{}); err == nil {
		violation = fmt.Errorf("a copy that ends at height %d is valid, although the archive had reached %d", report.LastHeight, latest.LastHeight)
	}
	knownissue.ExpectFailure(t, "archive-rollback-passes-verify", violation)
}
