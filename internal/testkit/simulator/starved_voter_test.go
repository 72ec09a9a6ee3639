package simulator

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// Relays deliver neither a distant proposer's slice nor its batch, and answer no pull. A voter then asks two parents, and
// the proposer for the keys and for the batch.
func TestVoterThatMustPullABlockFromItsProposerDoesNotComplain(t *testing.T) {
	for _, oneWayDelay := range []time.Duration{maxTimelyDelay, 2 * maxTimelyDelay} {
		runScript(t, func(config *clusterConfig) { config.powers, config.diskAuditRate = slices.Repeat(config.powers, 3), 0 }, func(s *script) {
			proposer := s.findNextProposer(s.view)
			proposer.endpoint.ExtraDelay = oneWayDelay
			s.enterHeight(s.height + 1)
			hasAsked, complaintCount := map[*simnet.Endpoint]bool{}, 0
			s.filterMessage = func(message *simnet.Message) bool {
				if _, isComplaint := decodeConsensusMessage(message).(*consensus.ComplaintMessage); isComplaint {
					complaintCount++
				}
				if message.Channel != transport.Broadcast {
					return message.Channel != transport.Mempool
				}
				hasAsked[message.From] = hasAsked[message.From] || message.To == proposer.endpoint
				return message.To == proposer.endpoint || (message.From == proposer.endpoint && hasAsked[message.To])
			}
			// The batch is too young to be announced before the cut.
			s.runFor(s.view.Parameters.GetBlockInterval() - 250*time.Millisecond)
			s.requireCondition(proposer.replica.Mempool.SubmitBundle(s.workload.newBatch(s.height-1)) == nil, "the batch was refused")
			s.awaitCommit(time.Minute, s.height, s.honest...)
			s.requireCondition(complaintCount == 0 && s.getDecision().Round == 0,
				"%d complaints were sent and round %d decided at a delay of %v, expected 0 and 0", complaintCount, s.getDecision().Round, oneWayDelay)
		})
	}
}
