package simulator

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var groupedSeedCount = flag.Uint64("simulator.grouped-seeds", 40, "number of seeds of TestRandomFaultsBreakNoPromiseWithVoteGroups")

func TestRandomFaultsBreakNoPromiseWithVoteGroups(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range *groupedSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scheduler := simnet.NewScheduler(seed)
			config := drawConfig(scheduler)
			config.hasVoteGroups = true
			if result := newCluster(scheduler, config, nil).runSteps(seed, (*cluster).runRandomFaults); result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}

// These runs check the fair schedule, and that no honest proposer is complained about.
func TestTimelyRunsBreakNoPromiseWithVoteGroups(t *testing.T) {
	slowtest.SkipIfShort(t)
	count := *groupedSeedCount / 4
	if testing.Short() {
		count /= 3 // Seed 3 draws a run of maxTimelyHeights, which takes over a minute.
	}
	for seed := range count {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			scheduler := simnet.NewScheduler(seed)
			config := drawTimelyConfig(scheduler)
			config.hasVoteGroups = true
			if result := newCluster(scheduler, config, nil).runSteps(seed, (*cluster).runTimely); result.Violation != nil {
				t.Error(result.Violation)
			}
		})
	}
}

// No sum and no relayed proposal arrives, and the first rounds reach only half of the validators.
func TestBlocksAreCommittedAndConfirmedWithoutAnyAggregator(t *testing.T) {
	slowtest.SkipIfShort(t)
	runScriptWithSeed(t, 0, func(config *clusterConfig) {
		config.powers, config.hasVoteGroups = slices.Repeat([]types.Power{1}, 16), true
	}, func(s *script) {
		s.filterMessage = func(message *simnet.Message) bool {
			if message.Channel != transport.Consensus {
				return true
			}
			switch decoded, _ := consensus.DecodeMessage(message.Payload); typed := decoded.(type) {
			case *consensus.VoteMessage:
				return !typed.IsSum
			case *consensus.ProposalMessage:
				return !typed.IsRelayed && (typed.Round >= schedule.FirstUnfilteredRound || message.To.Label%2 == 0)
			}
			return true
		}
		height := s.height + 2
		s.awaitCommit(2*time.Minute, height, s.honest...)
		s.waitUntil(10*time.Second, "the confirm certificate", func() bool {
			s.honest[0].replica.RequestConfirm(height)
			confirm, _ := s.honest[0].replica.Store.ReadConfirm(height)
			return confirm != nil
		})
	})
}
