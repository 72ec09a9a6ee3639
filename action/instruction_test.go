package action

import (
	"slices"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var eur, _ = types.NewAsset("EUR", 2)

func newTradeSide() *PostInstruction {
	return &PostInstruction{
		Rows: []GroupRow{{1, 2, 3, usd}, {4, 5, 6, eur}}, Deadline: 9, Reserves: true,
		TradeID: "T-1", Counterparty: 7, EndToEndID: "E2E-1", MessageHash: types.Hash{8},
	}
}

func newCycle() *PostCycle {
	return &PostCycle{Positions: []Position{{0, 5, usd, true}, {1, 2, usd, false}, {2, 3, usd, false}}, Deadline: 9}
}

func TestInvalidSettlementActionsAreNotEncoded(t *testing.T) {
	rows := newTradeSide().Rows
	wrappingCredits := []Position{{1, types.MaxAmount, usd, false}, {2, types.MaxAmount, usd, false}, {3, 2, usd, false}}
	for expected, value := range map[string]Action{
		"needs a trade_id":                 &PostInstruction{Rows: rows, Deadline: 9, Counterparty: 1},
		"must be 1 to 52 bytes":            &PostInstruction{Rows: rows, Deadline: 9, TradeID: strings.Repeat("t", 53)},
		"end_to_end_id":                    &PostInstruction{Rows: rows, Deadline: 9, EndToEndID: "a\nb"},
		"deadline is 0":                    &PostInstruction{Rows: rows},
		"18446744073709551616 minor units": &PostCycle{wrappingCredits, 9},
		"of USD/2 are -1 minor units":      &PostCycle{[]Position{{1, 1, usd, true}, {2, 1, eur, false}}, 9},
		"more than one position":           &PostCycle{[]Position{{1, 1, usd, true}, {1, 1, usd, false}}, 9},
		"must be 1 to 64 bytes":            &CancelInstruction{},
		"daily_cap is 0":                   &GrantMandate{Expiry: 9},
		"11 upper-case":                    newEnact(&SetBIC{"beta", "BETAGB2L"}),
	} {
		if _, err := Encode(value); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestLargestCycleFitsAnAction(t *testing.T) {
	asset, _ := types.NewAsset(strings.Repeat("A", types.MaxAssetCodeLength), 2)
	cycle := &PostCycle{Deadline: 9}
	for index := range types.MaxLegs {
		cycle.Positions = append(cycle.Positions, Position{types.AccountID(index), types.MaxAmount, asset, index < types.MaxLegs/2})
	}
	if _, err := Encode(cycle); err != nil {
		t.Fatal(err)
	}
}

func TestEarlierProtocolsKnowNoSettlementAction(t *testing.T) {
	for _, value := range listActions() {
		payload, _ := Encode(value)
		isNewKind := payload[1] >= firstProtocol4Kind
		_, err := DecodeInProtocol(payload, types.Protocol3)
		if (err != nil) != (isNewKind || strings.Contains(string(payload), "BETAGB2L")) {
			t.Errorf("%v decodes in protocol 3 with error %v", value, err)
		}
		if roles := GetRolesInProtocol(payload, types.Protocol3); isNewKind && roles != types.RoleAdmin {
			t.Errorf("%v needs the roles %d in protocol 3, expected those of an unknown kind", value, roles)
		}
		if _, err := DecodeInProtocol(payload, types.Protocol4); err != nil {
			t.Errorf("%v fails in protocol 4 with %v", value, err)
		}
	}
}

func TestTradeSideQueriesItsLegsAndItsTradeReference(t *testing.T) {
	payload, _ := Encode(newTradeSide())
	legs := newTradeSide().ListTransfers("side-1")
	expected := []types.ReferenceQuery{
		{Reference: "side-1", Terms: types.ActionTerms}, legs[0].GetReferenceQuery(), legs[1].GetReferenceQuery(),
		{Reference: "trade/7/T-1", Terms: types.ActionTerms},
	}
	if queries := AppendRowQueries(nil, &types.BatchBody{Kind: types.ActionBatch, ActionReference: "side-1", Action: payload}, 0); !slices.Equal(queries, expected) {
		t.Errorf("queries are %v, expected %v", queries, expected)
	}
	if fields := legs[1].Options.GetFields(); fields != (types.OptionalFields{TradeID: "T-1", EndToEndID: "E2E-1", MessageHash: types.Hash{8}}) {
		t.Errorf("the second leg has the options %+v", fields)
	}
}

func TestInstructionIDCoversTheTradeID(t *testing.T) {
	side := newTradeSide()
	groupID := (&PostGroup{side.Rows, side.Deadline}).GetID(1, "a")
	if side.GetID(1, "a") == groupID || GetInstructionID(1, "a", side.Rows, side.Deadline, "") != groupID {
		t.Error("expected the id of a posted group exactly without a trade id")
	}
}
