package archive

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
)

func TestDamagedManifestAndGenesisAreRepairedOnlyByANodeOfTheirChain(t *testing.T) {
	for _, isGenesisMissing := range []bool{false, true} {
		n := createArchivedNode(t, nil)
		for _, name := range []string{manifestName, genesisName} {
			requireNoError(t, writeSmallObject(t.Context(), n.bucket, name, []byte("{")))
		}
		err := generateChain(2).openNode(t, crashfs.New(), n.bucket, testSettings).archiver.ArchiveAndPrune(t.Context())
		if content := chaintest.Must(readSmallObject(t.Context(), n.bucket, genesisName)); err == nil || string(content) != "{" {
			t.Fatalf("a node of another chain has adopted the archive, with the error %v", err)
		}
		if isGenesisMissing {
			requireNoError(t, n.fileSystem.Remove("archive/"+genesisName))
		}
		n = n.cloneNode()
		requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
		n.requireArchived()
	}
}
