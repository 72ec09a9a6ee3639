package evidence

import (
	"errors"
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

// newReadmittedKeyChain commits an offense of key 0 at offenseHeight in protocol 1, and readmits that key in protocol 2.
func newReadmittedKeyChain(t *testing.T, offenseHeight types.Height) *testChain {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 10, 10, 1
	chain.protocol = types.Protocol1
	offense := chain.newEvidence(types.Equivocation, offenseHeight, 0)
	chain.commit(offense, chain.newEvidence(types.Equivocation, distantHeight, 0))
	chain.protocol = types.Protocol2
	withoutKey := newSet(t, 1, 2, 3)
	chain.sets = append(chain.sets, withoutKey, withoutKey, withoutKey, withoutKey, withoutKey, chain.sets[0])
	chain.advanceTo(200)
	chain.protocol = types.Protocol3
	return chain
}

func TestKnownIssueDistantOffenseOfProtocol1CommitsAgainForAReadmittedKey(t *testing.T) {
	chain := newReadmittedKeyChain(t, 200)
	var violation error
	if chain.check(chain.newEvidence(types.Equivocation, 200, 0)) == nil {
		violation = errors.New("the committed offense is admissible again")
	}
	knownissue.ExpectFailure(t, "readmitted-key-repeats-offense", violation)
}

// A rule that refused the repeated offense would therefore refuse a first one too.
func TestRegistryHasNoTraceOfAForgottenDistantOffense(t *testing.T) {
	var hashes [2]types.Hash
	for index, offenseHeight := range []types.Height{200, 201} {
		chain := newReadmittedKeyChain(t, offenseHeight)
		hashes[index] = chain.registry.GetHash()
	}
	if hashes[0] != hashes[1] {
		t.Error("the registry shows which offense was committed")
	}
}
