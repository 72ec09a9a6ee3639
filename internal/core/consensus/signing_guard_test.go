package consensus_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestOwnKeyIsNoticedInCertificatesOfProposalsAndCatchUp(t *testing.T) {
	for name, showCertificate := range map[string]func(*harness, *types.Block, types.SignedStatement){
		"attached polka": func(h *harness, block *types.Block, polka types.SignedStatement) {
			proposal := h.newProposal(block, 2)
			proposal.Polka = new(polka.GetCertificate())
			h.deliver(h.view.GetProposer(2), proposal)
		},
		"commit of catch-up": func(h *harness, _ *types.Block, commit types.SignedStatement) {
			view := &schedule.View{ChainID: h.view.ChainID, Protocol: h.view.Protocol, Context: h.view.Context, Parameters: h.view.Parameters, Validators: h.view.Validators}
			view.Context.Height, view.Context.ParentTime, commit.Type = 2, view.Context.ParentTime+1, types.Precommit
			h.machine.EnterHeight(view, &commit, nil)
			h.deliver(0, &consensus.StatusMessage{})
		},
	} {
		h := newHarness(t)
		block := h.newBlock(1, 2)
		showCertificate(h, block, chaintest.SignStatement(h.view, block.Header.GetStatement(types.Prevote, 2), append(h.getOthers(), modelscheme.Key(h.self))...))
		if len(h.alarms) != 1 || !errors.Is(h.alarms[0], consensus.ErrKeyInUse) {
			t.Errorf("%s: the alarms are %v, expected ErrKeyInUse", name, h.alarms)
		}
	}
}
