package simulator

import (
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Gossip takes the same time at any block interval, and the one witness is distant and too small to propose meanwhile.
func TestOffenseCommitsWithinTwentyShortHeights(t *testing.T) {
	if err := checkOffenseOfDistantWitness(t, 250*time.Millisecond, 0); err != nil {
		t.Error(err)
	}
}

// The pace follows a distant validator only up to 100 ms a block, so 25 heights pass while its first message travels.
func TestOffenseOfASlowWitnessCommitsWithinTwentyHeightsOfItsArrival(t *testing.T) {
	if err := checkOffenseOfDistantWitness(t, 2500*time.Millisecond, 25); err != nil {
		t.Error(err)
	}
}

func TestOffenseOfASlowWitnessCommitsWithinTwentyHeights(t *testing.T) {
	knownissue.ExpectFailure(t, "slow-witness-misses-twenty-heights", checkOffenseOfDistantWitness(t, 2500*time.Millisecond, 0))
}

func checkOffenseOfDistantWitness(t *testing.T, linkDelay time.Duration, transitHeights types.Height) error {
	s := newScript(t, 0, func(config *clusterConfig) {
		config.powers, config.byzantine, config.diskAuditRate, config.parameters.BlockIntervalMs = []types.Power{1, 1000, 1000, 1, 1000}, []int{3}, 0, 10
	})
	for _, member := range s.nodes {
		member.diskDelay = 100 * time.Microsecond
	}
	witness := s.nodes[0]
	witness.extraLinkDelay = linkDelay
	s.startAll()
	s.enterHeight(100)
	s.honest = []*node{witness}
	s.showEquivocation(s.view)
	s.waitUntil(time.Minute, "the witness detects the offense", func() bool { return len(witness.replica.Evidence.ListPending()) > 0 })
	seenHeight := s.commits.tip
	s.waitUntil(time.Minute, "the offense commits", func() bool { return len(s.offenses.commitHeights) > 0 })
	if heightCount := s.commits.tip - seenHeight; heightCount > transitHeights+maxOffenseHeights {
		return fmt.Errorf("the offense committed %d heights after its detection, expected at most %d", heightCount, transitHeights+maxOffenseHeights)
	}
	return nil
}
