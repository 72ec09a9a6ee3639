package evidence

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBlockCommitsExactlyTheQuotaOfOneKey(t *testing.T) {
	chain := newTestChain(t, 20)
	var list []types.Evidence
	for height := range types.Height(QuotaCapacity + 1) {
		list = append(list, chain.newEvidence(types.Equivocation, height+1, 0))
	}
	if err := chain.check(list[1:]...); err != nil {
		t.Fatal(err)
	}
	if err := chain.check(list...); !errors.Is(err, ErrOverQuota) {
		t.Errorf("got %v, expected ErrOverQuota", err)
	}
}
