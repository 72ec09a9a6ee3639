package simulator

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/network/broadcast"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// isDemotedAfterTurn runs until the chain can have recorded a complaint about the script's height.
func (s *script) isDemotedAfterTurn() bool {
	proposer := s.view.GetProposer(0)
	s.enterHeight(s.height + 3)
	return s.view.Demoted.Contains(proposer)
}

// A late block omits a batch that only two of seven honest validators hold, and the adversary abstains.
func TestBatchThatAMinorityHoldsDoesNotSplitTheVoters(t *testing.T) {
	runAttackScript(t, withThreeByzantineOfTen, func(s *script) {
		s.takeNextTurn()
		s.filterMessage = func(message *simnet.Message) bool { return decodeConsensusMessage(message) != nil }
		batch := s.workload.newBatch(s.height - 1)
		for _, holder := range s.honest[:2] {
			holder.replica.Broadcast.Announce(broadcast.Announcement{{broadcast.NewBatch(batch.Bytes)}})
		}
		s.runFor(200 * time.Millisecond)
		s.sendBlock(newBackdatedBlock(s.view), s.honest...)
		s.requireAllPrevote(s.height, 0)
	})
}

// On a saturated machine an honest proposer waits for a processor.
func TestProposerThatIsShortOfProcessorTimeIsNotDemoted(t *testing.T) {
	runScriptWithSeed(t, 0, func(config *clusterConfig) { config.powers = slices.Repeat([]types.Power{1}, 7) }, func(s *script) {
		s.enterHeight(s.height + 1)
		proposer := s.findProposer(s.view, 0)
		s.runFor(s.view.Parameters.GetBlockInterval() - 50*time.Millisecond)
		proposer.process.SetPaused(true)
		s.runFor(500 * time.Millisecond)
		proposer.process.SetPaused(false)
		var violation error
		if s.isDemotedAfterTurn() {
			violation = fmt.Errorf("honest %v is demoted for one delay of 500 ms", proposer)
		}
		knownissue.ExpectFailure(t, "saturation-demotes-honest-firms", violation)
	})
}
