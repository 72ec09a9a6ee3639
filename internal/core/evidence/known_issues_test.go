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

func TestKnownIssueDistantOffenseOfProtocol1CommitsAgainForAReadmittedKey(t *testing.T) {
	chain := newTestChain(t, 4)
	chain.parameters.EpochLength, chain.parameters.EvidenceMaxAgeHeights, chain.parameters.EvidenceMaxAgeMs = 10, 10, 1
	chain.protocol = types.Protocol1
	offense := chain.newEvidence(types.Equivocation, 200, 0)
	chain.commit(offense, chain.newEvidence(types.Equivocation, distantHeight, 0))
	chain.protocol = types.Protocol2
	withoutKey := newSet(t, 1, 2, 3)
	chain.sets = append(chain.sets, withoutKey, withoutKey, withoutKey, withoutKey, withoutKey, chain.sets[0])
	chain.advanceTo(200)
	chain.protocol = types.Protocol3
	var violation error
	if chain.check(offense) == nil {
		violation = errors.New("the committed offense is admissible again")
	}
	knownissue.ExpectFailure(t, "readmitted-key-repeats-offense", violation)
}
