package consensus_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestUnmarkedBlockGetsNoVoteAtTheStopButCommitsOnItsCertificate(t *testing.T) {
	h := newHarness(t)
	h.view.Protocol, h.view.IsProtocol4Due = types.Protocol3, true
	unmarked := h.newBlock(1, 2)
	h.expect(h.propose(unmarked, 2), "timeout")
	h.expect(h.certify(unmarked.Header.GetStatement(types.Prevote, 2)), "")
	h.expect(h.endRound(2), "sync, lock false")
	h.expect(h.propose(unmarked, 3, 2), "timeout")
	h.endRound(3)
	h.expect(h.propose(h.newBlock(2, 4).WithUpgradeMarker(), 4), "prevote")
	h.expect(h.certify(unmarked.Header.GetStatement(types.Precommit, 2)), "commit")
}
