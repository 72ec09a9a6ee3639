package consensus_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The check of the block judges the participation data, so that its proposer gets the blame, and not a peer that forwards it.
func TestOnlyItsOwnSignatureDecidesWhetherAProposalIsLoaded(t *testing.T) {
	for _, test := range []struct{ isSignatureValid, isParticipationValid bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		h := newHarness(t)
		parent, next := h.newBlock(1, 2), h.newNextView()
		participation := chaintest.SignStatement(h.view, h.view.Context.GetConfirmStatement(&next.Context), h.getOthers()...).Aggregate
		h.enterView(next, parent.Header.GetStatement(types.Precommit, 2))
		if !test.isParticipationValid {
			participation.Signers.Add(h.self)
		}
		proposer := next.GetProposer(0)
		if proposer == h.self {
			t.Fatalf("validator %d proposes height 2 itself", h.self)
		}
		proposal := h.newProposal(types.NewBlock(next.Context, next.Context.ParentTime+1, uint16(proposer), nil, nil, &participation), 0)
		if !test.isSignatureValid {
			proposal.Signature = participation.Signature
		}
		if h.deliver(proposer, proposal); (h.loadCount == 1) != test.isSignatureValid {
			t.Errorf("%+v: the block is loaded %d times", test, h.loadCount)
		}
	}
}
