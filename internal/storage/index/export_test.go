package index

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// NewUnextendedIndex returns an index that lacks the extended key of a paid reference, and a state in protocol.
func NewUnextendedIndex(t *testing.T, reference string, protocol types.ProtocolVersion) (*Index, *chain.State) {
	f := newFixture(t, Scope{AllFirms: true})
	f.payWithEarlierRelease(reference)
	return f.index, chaintest.NewFixture(chaintest.Options{ValidatorCount: 4, Protocol: protocol}).NewState()
}
