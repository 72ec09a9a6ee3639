package client_test

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/proofchain"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// In these tests the client signs for firm 0, and firms 1 and 2 call every reference unused.
var (
	smallLiarPowers = []types.Power{49, 1, 1, 49}
	largeLiarPowers = []types.Power{20, 20, 20, 20}
)

func TestTwoFirmsCannotHideAUse(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		genesisPowers, laterPowers []types.Power
		liarFaults                 nodeFaults
		convictedFirms             []string
	}{
		"with 2% of the power":    {genesisPowers: smallLiarPowers, laterPowers: smallLiarPowers},
		"after losing most power": {genesisPowers: largeLiarPowers, laterPowers: smallLiarPowers, liarFaults: nodeFaults{frozenHeight: 2}},
		"after a conviction":      {genesisPowers: largeLiarPowers, laterPowers: largeLiarPowers, convictedFirms: []string{proofchain.GetFirmName(1)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixtureOn(t, newWeightedChain(t, shortWindow, test.genesisPowers, test.laterPowers))
			first, config := f.settleBeforeWindow(newRow(0, "paid", 1)), f.newConfig(0)
			test.liarFaults.hidesUses = true
			f.setFaults(test.liarFaults, 1, 2)
			// Only the own node has the other half of the answer, and it is much slower than the hedge delay.
			f.setFaults(nodeFaults{checkDelay: 400 * time.Millisecond, convictedFirms: test.convictedFirms}, 0)
			f.setFaults(nodeFaults{checkError: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, convictedFirms: test.convictedFirms}, 3)
			c := f.openClient(config, client.Options{})
			f.requireSamePositions(first, f.settle(c, newRow(0, "paid", 1)))
			if count := c.GetStatistics().SignatureCount; count > 0 {
				t.Errorf("the client signed %d batches on the word of firms 1 and 2", count)
			}
		})
	}
}

func TestOneFirmCannotDisableOthersByCallingThemConvicted(t *testing.T) {
	t.Parallel()
	f := newFixture(t, longWindow)
	f.nodes[0].kill()
	f.setFaults(nodeFaults{convictedFirms: []string{proofchain.GetFirmName(2), proofchain.GetFirmName(3)}}, 1)
	f.requireStatus(client.StatusSettled, f.settle(f.newClient(0), newRow(0, "a", 1))...)
}

func TestClientWarnsOfTooLittleTrustedPowerAndPaysThroughItsOwnNode(t *testing.T) {
	t.Parallel()
	f := newFixtureOn(t, newWeightedChain(t, longWindow, smallLiarPowers, smallLiarPowers))
	for endpointCount, expectsWarning := range map[int]bool{3: true, 4: false} {
		var output strings.Builder
		config := f.newConfig(0)
		config.Endpoints = config.Endpoints[:endpointCount]
		c := f.openClient(config, client.Options{Logger: slog.New(slog.NewTextHandler(&output, nil))})
		if strings.Contains(output.String(), "firms=[firm00]") != expectsWarning || (output.Len() > 0) != expectsWarning {
			t.Errorf("a client with %d endpoints logged %q", endpointCount, output.String())
		}
		f.requireStatus(client.StatusSettled, f.settle(c, newRow(0, "a", 1))...)
	}
}

// A node of release 0.2.0 ignores the terms of a check, and so misses lookalikes.
func TestAnswerWithoutAReferenceRuleIsNoAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	first := f.settleBeforeWindow(newRow(0, "paid", 1))
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		response.ReferenceRule, response.UsedReferences = 0, nil
	}}, 0)
	f.requireSamePositions(first, f.settle(f.newClient(0), newRow(0, "paid", 1)))
}

// A node of release 0.5.0 compares payee terms with a row's own, and so misses a lookalike that paid an earlier default account.
func TestAnswerWithoutPayeeTermsIsNoAnswer(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	row := newRow(0, "paid", 1)
	f.settleBeforeWindow(row)
	f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
		response.ComparesPayeeTerms, response.UsedReferences = false, nil
	}}, 0)
	query := row.Transfer
	query.Asset, query.Options = types.Asset{}, chaintest.Must(types.NewRowOptions(types.OptionalFields{CreditFirm: new(types.FirmID(1))}))
	if isUsed, err := f.newClient(0).CheckUses(t.Context(), row.Firm, []types.Transfer{query}); err != nil || !isUsed[0] {
		t.Errorf("the reference is used: %v, %v; expected the answer of the other nodes, true", isUsed, err)
	}
}

// An index that cannot read the archive in time names the first lookalike with the spelling tag of the reference, whatever that has paid.
func TestUnconfirmedLookalikeDecidesNoPayeeTerms(t *testing.T) {
	t.Parallel()
	f := newFixture(t, shortWindow)
	row := newRow(0, "0042", 1)
	f.settleBeforeWindow(row)
	c := f.newClient(0)
	first := chaintest.Must(c.FindFirstUses(t.Context(), row.Firm, []types.Transfer{row.Transfer}))[0]
	queries := []types.Transfer{row.Transfer, row.Transfer}
	for index, reference := range []string{"0042", "42"} {
		queries[index].Reference, queries[index].Asset = reference, types.Asset{}
		queries[index].Options = chaintest.Must(types.NewRowOptions(types.OptionalFields{CreditFirm: new(types.FirmID(3))}))
	}
	for _, isUnconfirmed := range []bool{false, true} {
		f.setFaults(nodeFaults{rewriteCheck: func(response *zuvarov1.CheckReferencesResponse) {
			response.UsedReferences = []*zuvarov1.UsedReference{{Position: newPosition(types.Position{Height: first.Height, Index: first.Index}), IsUnconfirmed: isUnconfirmed}}
		}})
		for _, query := range queries {
			use := chaintest.Must(c.FindFirstUses(t.Context(), row.Firm, []types.Transfer{query}))[0]
			if use.HasReceipt() != (!isUnconfirmed || query.Reference == row.Transfer.Reference) {
				t.Errorf("with is_unconfirmed %t, %q is %s (error: %v)", isUnconfirmed, query.Reference, use.Status, use.Err)
			}
		}
	}
}

func TestLookupByPayeeProgressesIfAnIndexConfirmsFewLookalikesAtATime(t *testing.T) {
	t.Parallel()
	const queryCount, maxConfirmedCount = 20, 3
	f := newFixture(t, longWindow)
	c, row := f.newClient(0), newRow(0, "0042", 1)
	first := f.settle(c, row)[0]
	query := row.Transfer
	query.Reference, query.Asset, query.Options = "42", types.Asset{}, chaintest.Must(types.NewRowOptions(types.OptionalFields{CreditFirm: new(types.FirmID(3))}))
	f.setFaults(nodeFaults{maxConfirmedCount: maxConfirmedCount, unconfirmedUse: types.Position{Height: first.Height, Index: first.Index}})
	queries := slices.Repeat([]types.Transfer{query}, queryCount)
	queries[0].Amount++ // The receipt does not even match this one.
	for index, use := range chaintest.Must(c.FindFirstUses(t.Context(), row.Firm, queries)) {
		if use.Status != "" {
			t.Errorf("query %d is %s (error: %v), expected no use", index, use.Status, use.Err)
		}
	}
}
