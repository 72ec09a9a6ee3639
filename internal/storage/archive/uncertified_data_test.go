package archive

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// verifyHeights archives the first heights of a new chain, which commitHeight commits, and verifies the archive.
func verifyHeights(t *testing.T, commitHeight func(*historygen.Generator, types.Height) *historygen.Height) Report {
	generated := &testChain{Generator: historygen.New(historygen.Options{}), heights: []*historygen.Height{nil}}
	for height := range types.Height(11) {
		generated.heights = append(generated.heights, commitHeight(generated.Generator, height+1))
	}
	n := generated.openNode(t, crashfs.New(), nil, testSettings).appendHeights(11)
	requireNoError(t, n.archiver.ArchiveAndPrune(t.Context()))
	report, err := Verify(t.Context(), n.getSource(), VerifyOptions{ToHeight: 10})
	requireNoError(t, err)
	return report
}

func TestVerifyAcceptsAnotherSaltKeyInABlockWithoutOutcomes(t *testing.T) {
	verifyHeights(t, func(generator *historygen.Generator, _ types.Height) *historygen.Height {
		committed := generator.CommitBatches()
		committed.Results[1] ^= 1
		return committed
	})
}

func TestVerifyReportsCertifiedEvidenceWithAnInvalidSignature(t *testing.T) {
	report := verifyHeights(t, func(generator *historygen.Generator, height types.Height) *historygen.Height {
		if height != 3 && height != 5 {
			return generator.CommitBatches()
		}
		entry := chaintest.NewEquivocation(generator.State.GetView(), 1)
		if height == 5 {
			entry.Second.Signature = entry.First.Signature
		}
		return generator.CommitEvidence(entry)
	})
	if !slices.Equal(report.InvalidEvidenceHeights, []types.Height{5}) {
		t.Errorf("heights with invalid evidence are %v, expected 5", report.InvalidEvidenceHeights)
	}
}
