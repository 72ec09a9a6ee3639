package simulator

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The victim has the block, but consensus never gets its commit certificate, so catch-up must not
// wait its grace period of 1 s once the victim has learned that it is behind.
func TestCatchUpDoesNotWaitForAWithheldCertificate(t *testing.T) {
	runScript(t, nil, func(s *script) {
		victim := s.listOtherNodes(s.findProposer(s.view, 0), s.findNextProposer(s.view))[0]
		s.filterMessage = func(message *simnet.Message) bool {
			statement, _ := findStatement(message)
			return message.To != victim.endpoint || statement.Type != types.Precommit
		}
		s.awaitCommit(time.Minute, s.height, s.listOtherNodes(victim)...)
		s.deliver(&consensus.StatusMessage{Position: consensus.Position{Height: s.height + 1}}, victim)
		s.awaitCommit(900*time.Millisecond, s.height, victim)
	})
}
