package evidence

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestKnownIssueOffensesBeyondTheQuotaAreNotCommitted(t *testing.T) {
	chain := newTestChain(t, 20)
	var list []types.Evidence
	for height := range types.Height(QuotaCapacity + 1) {
		list = append(list, chain.newEvidence(types.Equivocation, height+1, 0))
	}
	if err := chain.check(list[1:]...); err != nil {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, "unbounded-statements-of-one-key", chain.check(list...))
}
