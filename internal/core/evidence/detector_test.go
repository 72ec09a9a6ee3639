package evidence

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEvictedObservationStillAwaitsItsCheck(t *testing.T) {
	const maxCount = 2
	chain, source := newTestChain(t, 4), transport.PeerID{1}
	detector := NewDetector(1, func(types.Height) (Decision, []*Observation) { return Decision{}, nil })
	var observations []*Observation
	for round := range types.Round(maxCount + 1) {
		observations = append(observations, &Observation{EvidenceStatement: chain.sign(newPrevote(1, round, 1), 0), Validators: chain.getSet(1), Source: source})
		detector.Insert(observations[round])
	}
	if evicted := detector.EvictBeyond(source, 1, maxCount); evicted != observations[0] || evicted.IsStored() || !evicted.IsWaiting() {
		t.Errorf("evicted %+v, expected the oldest observation, which is no longer stored but still waits", evicted)
	}
}
