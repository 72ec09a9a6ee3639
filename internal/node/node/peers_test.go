package node

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/p2p"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestValidatorOfASuspendedFirmIsNoPeerUntilItsReinstatement(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{ValidatorCount: 4})
	state, validator := fixture.NewState(), fixture.Genesis.Validators.GetValidator(3)
	for _, step := range []struct {
		title    string
		change   action.Change
		isListed bool
	}{{"suspension", &action.SuspendFirm{Firm: validator.Firm}, false}, {"reinstatement", &action.ReinstateFirm{Firm: validator.Firm}, true}} {
		batch := fixture.SignAction(chaintest.GetSigners(0)[0], 0, step.title, fixture.NewProposal(step.title, []types.FirmID{0, 1, 2}, step.change))
		chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), []*types.Batch{batch}))
		directory, _ := state.GetDirectory()
		if isListed := slices.Contains(listVotedPeers(directory), p2p.Peer{ID: validator.NodeKey}); isListed != step.isListed {
			t.Errorf("after the %s, isListed is %t, expected %t", step.title, isListed, step.isListed)
		}
	}
}
