package chain_test

import (
	"errors"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestEachFirmOfABatchNeedsItsOwnValidatorOrWitnesses(t *testing.T) {
	// Validators i and i+6 belong to firm i, so two firms hold exactly a third.
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3, FirmCount: 6, ValidatorCount: 12})
	state, attestBatch := fixture.NewState(), fixture.AttestBatch
	transfers := []types.Transfer{chaintest.NewTransfer(0, 1, 1, "a"), chaintest.NewTransfer(1, 0, 1, "b")}
	batch := fixture.SignTransfers(0, 0, transfers[0])
	group := fixture.SignBody(types.BatchBody{Kind: types.GroupBatch, Transfers: transfers, RowSigners: []uint8{0, 1}}, chaintest.GetSigners(0, 1)...)
	for name, testCase := range map[string]struct {
		batch   *types.Batch
		isValid bool
	}{
		"none":                       {batch, false},
		"own validator":              {attestBatch(batch, 0, 6), true},
		"three other firms":          {attestBatch(batch, 0, 1, 2, 3), true},
		"one other firm":             {attestBatch(batch, 0, 1), false},
		"a third of the power":       {attestBatch(batch, 0, 1, 2), false},
		"three nodes of two firms":   {attestBatch(batch, 0, 1, 2, 7), false},
		"no validator":               {attestBatch(batch, 0, 99), false},
		"own validator and padding":  {attestBatch(batch, 0, 0, 1, 2), false},
		"a firm outside the batch":   {attestBatch(attestBatch(batch, 0, 0), 1, 1), false},
		"a firm that does not exist": {attestBatch(fixture.SignTransfers(9, 0, transfers[0]), 9, 1, 2, 3), false},
		"one firm of a group":        {attestBatch(group, 0, 0), false},
		"both firms of a group":      {attestBatch(attestBatch(group, 0, 0), 1, 0, 2, 3), true},
	} {
		if err := state.CheckAttesters(testCase.batch.AsLegacyBundle()); errors.Is(err, chain.ErrUnattested) == testCase.isValid {
			t.Errorf("%s: error = %v, expected validity %t", name, err, testCase.isValid)
		}
	}
	chaintest.CommitBlock(state, chaintest.NewBlock(state.GetView(), nil, chaintest.NewEquivocation(state.GetView(), 9)))
	requireError(t, state.CheckAttesters(attestBatch(batch, 0, 1, 2, 3).AsLegacyBundle()), nil)
}

func TestOnlyFirmWithValidatorsAttestsForTheOthers(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol3, ValidatorCount: 1})
	batch := fixture.AttestBatch(fixture.SignTransfers(1, 0, chaintest.NewTransfer(1, 0, 1, "a")), 1, 0)
	requireError(t, fixture.NewState().CheckAttesters(batch.AsLegacyBundle()), nil)
}

func TestAttestationsAreInvalidBeforeProtocol3AndRequiredInIt(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{Protocol: types.Protocol2})
	state, batch := fixture.NewState(), fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a"))
	attested := fixture.AttestBatch(batch, 0, 0)
	requireError(t, state.CheckAttesters(batch.AsLegacyBundle()), nil)
	requireError(t, state.CheckAttesters(attested.AsLegacyBundle()), chain.ErrUnattested)
	fixture.UpgradeToProtocol3(state)
	requireError(t, state.CheckAttesters(batch.AsLegacyBundle()), chain.ErrUnattested)
	requireError(t, state.CheckAttesters(attested.AsLegacyBundle()), nil)
}
