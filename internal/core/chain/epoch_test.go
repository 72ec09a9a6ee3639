package chain_test

import (
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestNextValidatorsAreNamedFromTheCutoff(t *testing.T) {
	_, state := newShortChain()
	for range 14 {
		view := state.GetView()
		isFixed := (view.GetHeight()-1)%6 >= 3
		requireEqual(t, "presence of the next set", view.NextValidators != nil, isFixed)
		requireEqual(t, "presence of its hash", view.Context.NextValidatorsHash == view.Validators.GetHash(), isFixed)
		chaintest.CommitBatches(state)
	}
}

func TestConvictedValidatorIsExcludedThenRemoved(t *testing.T) {
	// Height 3 is the last whose evidence precedes the cutoff context.
	for evidenceHeight, removalHeight := range map[types.Height]types.Height{1: 7, 3: 7, 4: 13, 6: 13} {
		_, state := newShortChain()
		offense := chaintest.NewEquivocation(state.GetView(), 1)
		advanceTo(state, evidenceHeight)
		commitEvidence(state, offense)
		for _, firm := range state.GetFirms() {
			requireEqual(t, "frozen bond of "+firm.Name, firm.IsBondFrozen, firm.ID == 1)
		}
		for view := state.GetView(); view.GetHeight() < removalHeight; view = chaintest.CommitBatches(state).NextView {
			requireEqual(t, "excluded bitmap", string(view.Excluded), "\x02")
		}
		for range 30 {
			view := chaintest.CommitBatches(state).View
			_, isMember := view.Validators.FindPublicKey(modelscheme.Key(1).GetPublicKey())
			requireEqual(t, "membership of the offender", isMember, false)
			requireEqual(t, "excluded count", view.Excluded.GetCount(), 0)
		}
	}
}

func TestConvictingEveryoneKeepsTheSet(t *testing.T) {
	fixture, state := newShortChain()
	commitEvidence(state, chaintest.NewEquivocation(state.GetView(), 0, 1, 2, 3))
	advanceTo(state, 40)
	requireEqual(t, "validator set", state.GetView().Validators.GetHash(), fixture.Genesis.Validators.GetHash())
	requireEqual(t, "excluded count", state.GetView().Excluded.GetCount(), 4)
}
