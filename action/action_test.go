package action

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var (
	usd, _    = types.NewAsset("USD", 2)
	adminKey  = crypto.NewEd25519PrivateKey(crypto.Seed{1})
	firmKeys  = []types.FirmKey{{PublicKey: adminKey.GetPublicKey(), Roles: types.AllRoles}}
	movement  = Movement{Account: 7, Amount: 1250, Asset: usd}
	validator = types.Validator{Name: "v1", Firm: "alpha", Power: 3, Address: "alpha.example:7400"}
)

func newEnact(changes ...Change) *Enact {
	enact := &Enact{Proposal: Proposal{ChainID: types.Hash{1}, Title: "title", Deadline: 5, Changes: changes}}
	enact.Sign("alpha", adminKey)
	return enact
}

func listProposals() []*Enact {
	return []*Enact{newEnact(&ResolveBond{Firm: "beta", Movement: movement}), newEnact(
		&AdmitFirm{Firm: "beta", Keys: firmKeys}, &SuspendFirm{"beta"}, &ReinstateFirm{"beta"}, &RemoveFirm{"beta"},
		&AddValidator{validator}, &SetPower{"v1", 2}, &RegisterAsset{usd, "beta"}, &SetAuditor{firmKeys[0].PublicKey, true},
		&ReplaceAdminKeys{"beta", firmKeys[0].PublicKey}, &SetParameter{"block_interval_ms", 500}, &ScheduleStop{9, "v2"},
		&SetAccountAllowance{"beta", 4},
	), newEnact(&ResolveOffenses{ResolveBond{"beta", movement}, 2}), newEnact(&SetBIC{"beta", "BETAGB2LXXX"})}
}

func listActions() []Action {
	return []Action{
		&SetKeys{firmKeys}, &OpenAccounts{[]NewAccount{{7, usd}}}, &CloseAccount{7}, &Mint{movement}, &Burn{movement},
		&PostBond{movement}, &WithdrawBond{movement}, &RotateValidator{Validator: validator}, &RetireValidator{"v1"}, &SetApprovalThreshold{5, usd},
		&PostGroup{Rows: []GroupRow{{1, 2, 3, usd}}, Deadline: 9}, &ApproveGroup{GroupID{1}}, &WithdrawGroup{GroupID{2}},
		listProposals()[0], listProposals()[1], listProposals()[2], listProposals()[3], &SetDailyThreshold{5, usd},
		newTradeSide(), newCycle(), &CancelInstruction{3, "pay-1"}, &GrantMandate{2, 7, 100, 9}, &RevokeMandate{2, 7}, &SetDefaultAccount{7},
	}
}

func TestEveryKindRoundTrips(t *testing.T) {
	kinds, descriptions := map[byte]bool{}, map[string]bool{}
	for _, value := range listActions() {
		payload, err := Encode(value)
		decoded, decodeErr := Decode(payload)
		if err != nil || decodeErr != nil || !reflect.DeepEqual(decoded, value) {
			t.Fatalf("%T decodes to %v, with errors %v and %v", value, decoded, err, decodeErr)
		}
		for length := range payload {
			if _, err := Decode(payload[:length]); !errors.Is(err, types.ErrMalformed) {
				t.Fatalf("%T cut to %d bytes gives %v", value, length, err)
			}
		}
		kinds[payload[1]], descriptions[value.String()] = true, true
	}
	for _, enact := range listProposals() {
		for _, change := range enact.Proposal.Changes {
			descriptions[change.String()] = true
		}
	}
	if len(kinds) != len(actionKinds)-1 || len(descriptions) != len(listActions())+len(changeKinds)-1 {
		t.Errorf("the test has %d of %d action kinds and %d distinct descriptions", len(kinds), len(actionKinds)-1, len(descriptions))
	}
}

func TestInvalidActionsAreNotEncoded(t *testing.T) {
	votesTwice, hiddenTitle := newEnact(&SuspendFirm{"beta"}), newEnact(&SuspendFirm{"beta"})
	votesTwice.Votes, hiddenTitle.Proposal.Title = append(votesTwice.Votes, votesTwice.Votes...), "a\x1b[2Kb"
	for expected, value := range map[string]Action{
		"unknown kind":           nil,
		"amount is 0":            &Mint{Movement{Asset: usd}},
		"upper-case letters":     &Burn{Movement{Amount: 1}},
		"is listed twice":        &SetKeys{append(firmKeys[:1:1], firmKeys...)},
		"rows has 0 entries":     &PostGroup{Deadline: 1},
		"votes twice":            votesTwice,
		"printable ASCII":        hiddenTitle,
		"changes has 0 entries":  newEnact(),
		"the only change":        newEnact(&ResolveBond{Firm: "beta", Movement: movement}, &SuspendFirm{"gamma"}),
		"never changes":          newEnact(&SetParameter{"reference_window", 200}),
		"is not one of":          newEnact(&SetParameter{"block_time", 200}),
		"expected 10 to 60000":   newEnact(&SetParameter{"block_interval_ms", 1}),
		"a key of firm \"beta\"": newEnact(&AdmitFirm{"beta", []types.FirmKey{{}}}),
	} {
		if _, err := Encode(value); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestProposalFileRoundTripsAndDetectsEdits(t *testing.T) {
	for _, enact := range listProposals() {
		data, err := enact.EncodeFile()
		decoded, decodeErr := DecodeFile(append([]byte("\uFEFF"), data...))
		if err != nil || decodeErr != nil || !reflect.DeepEqual(decoded, enact) {
			t.Fatalf("file decodes to %v, with errors %v and %v", decoded, err, decodeErr)
		}
		for _, edit := range [][2]string{{"beta", "gamma"}, {`"deadline": 5`, `"deadline": 6`}, {`"firm": "alpha",` + "\n      \"key", `"firm": "beta", "key`}} {
			if _, err := DecodeFile(bytes.Replace(data, []byte(edit[0]), []byte(edit[1]), 1)); !errors.Is(err, types.ErrInvalidSignature) {
				t.Errorf("file with %q for %q gives %v", edit[1], edit[0], err)
			}
		}
	}
}

func TestRolesRoundTrip(t *testing.T) {
	for roles := range types.AllRoles + 1 {
		if parsed, err := ParseRoles(strings.ToUpper(FormatRoles(roles))); err != nil || parsed != roles {
			t.Errorf("roles %d parse as %d, with error %v", roles, parsed, err)
		}
	}
	if _, err := ParseRoles("submit,root"); err == nil {
		t.Error("an unknown role is accepted")
	}
}

func FuzzDecode(f *testing.F) {
	for _, value := range listActions() {
		payload, _ := Encode(value)
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		if value, err := Decode(payload); err == nil {
			if encoded, err := Encode(value); err != nil || !bytes.Equal(encoded, payload) || GetRoles(payload) == 0 {
				t.Fatalf("%v has a second encoding, or fails with %v", value, err)
			}
		}
	})
}

func FuzzDecodeFile(f *testing.F) {
	for _, enact := range listProposals() {
		enact.Votes = nil
		data, _ := enact.EncodeFile()
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if enact, err := DecodeFile(data); err == nil {
			payload, _ := Encode(enact)
			if _, err := Decode(payload); err != nil {
				t.Fatalf("an accepted file gives an invalid action: %v", err)
			}
		}
	})
}
