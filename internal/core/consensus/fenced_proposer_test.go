package consensus_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A restarted proposer is fenced, and must not be demoted for the turn that it cannot take.
func TestRoundEndsWithoutAComplaintOnceItsProposerHasTimedOut(t *testing.T) {
	h := newHarness(t)
	proposer := h.view.GetProposer(2)
	timeout := chaintest.SignStatement(h.view, types.Statement{Type: types.Timeout, Height: 1, Round: 2}, modelscheme.Key(proposer))
	h.expect(h.deliver(proposer, &consensus.VoteMessage{Vote: timeout}), "timeout")
}
