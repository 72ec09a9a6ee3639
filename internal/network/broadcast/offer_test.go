package broadcast

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// busyListener records who has offered bundles to a node that was busy for a whole height.
type busyListener struct {
	nullListener
	hasOffered map[transport.PeerID]bool
}

func (busyListener) GetBusyTime() time.Duration { return time.Second }

func (l busyListener) HandleOfferedBundles(peer transport.PeerID, _ []Bundle) {
	l.hasOffered[peer] = true
}

func TestBusyProposerAsksOneValidatorForAnOfferedBundleUnlessThatIsSilent(t *testing.T) {
	for _, isFirstSilent := range []bool{false, true} {
		cluster, listener := newCluster(t, 16, simnet.NewRegionalTopology()), busyListener{hasOffered: map[transport.PeerID]bool{}}
		proposer, bundles := cluster.getProposer(0), cluster.newBundles(1, 1000)
		proposer.SetListener(listener)
		expectedCount := uint64(1)
		if isFirstSilent {
			proposer.handleOffer(cluster.getReceiver(15).self, []Key{bundles[0].Key})
			expectedCount = 9
		}
		for distance := 1; distance <= 8; distance++ {
			cluster.getReceiver(distance).OfferBundles([]transport.PeerID{proposer.self}, bundles)
		}
		cluster.scheduler.RunFor(250 * time.Millisecond)
		if count := proposer.counters.requests.Load(); count > expectedCount || len(listener.hasOffered) != 8 {
			t.Errorf("silent %t: %d requests and %d offers, expected at most %d and 8", isFirstSilent, count, len(listener.hasOffered), expectedCount)
		}
	}
}
