package simulator

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The votes arrive at one instant, so the consensus inbox is full before the two valid ones.
func TestFullConsensusInboxHidesNoEquivocation(t *testing.T) {
	const invalidCount = 3000
	runScriptWithSeed(t, 0, withByzantine, func(s *script) {
		statement := (&types.Header{Context: s.view.Context}).GetStatement(types.Prevote, 100)
		for index := range 2*invalidCount + 2 {
			statement.ValueHash = types.Hash{1, byte(index), byte(index >> 8)}
			vote := s.chain.SignStatement(statement, s.view.Validators, modelscheme.Key(3))
			if index < invalidCount || index > invalidCount+1 {
				vote.Signature[0]++
			}
			s.nodes[0].replica.HandleMessage(s.nodes[3].peerID, transport.Consensus, (&consensus.VoteMessage{Vote: vote}).Encode())
		}
		s.enterHeight(s.height + maxOffenseHeights)
		s.requireCondition(len(s.offenses.commitHeights) == 1, "committed %d offenses, expected 1", len(s.offenses.commitHeights))
	})
}
