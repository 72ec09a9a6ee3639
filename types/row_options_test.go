package types_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newAllOptionalFields() types.OptionalFields {
	return types.OptionalFields{
		CreditFirm: new(types.FirmID(0)), Deadline: 5, CanWait: true, Reserves: true, EndToEndID: "E2E-ü", MessageHash: types.Hash{9}, IsNet: true, TradeID: "T-1",
	}
}

func TestOutcomeWithOptionalFieldsAndManyLegsSurvivesBothEncodings(t *testing.T) {
	for _, legCount := range []uint16{1, 255, 256, types.MaxLegs} {
		outcome := types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled, GroupSize: legCount, GroupIndex: legCount - 1, Transfer: chaintest.NewTransfer(0, 1, 2, "a")}
		outcome.Transfer.Options = chaintest.Must(types.NewRowOptions(newAllOptionalFields()))
		var parsed types.Outcome
		jsonErr := types.DecodeJSON(chaintest.Must(json.Marshal(outcome)), &parsed)
		if decoded, err := types.DecodeOutcome(outcome.AppendTo(nil)); decoded != outcome || parsed != outcome {
			t.Errorf("outcomes are %v (%v) and %v (%v), expected %v", decoded, err, parsed, jsonErr, outcome)
		}
		if fields := parsed.Transfer.Options.GetFields(); !reflect.DeepEqual(fields, newAllOptionalFields()) {
			t.Errorf("fields are %+v", fields)
		}
	}
}

func TestOptionalFieldsHaveOneEncoding(t *testing.T) {
	plain := new(chaintest.NewTransfer(0, 1, 2, "a")).AppendTo(nil)
	if !bytes.HasSuffix(plain, []byte{1, 'a'}) {
		t.Fatalf("a row without optional fields is %x, expected it to end with its reference", plain)
	}
	for name, fields := range map[string][]byte{
		"missing flags": {}, "no flag": {0}, "unknown flag": {0xc0, 2}, "padded flags": {0xc0, 0},
		"zero deadline": {2, 0, 0, 0, 0, 0, 0, 0, 0}, "wait without a deadline": {4}, "reserve without wait": {8},
		"empty id": {16, 0}, "control character": {16, 1, '\n'},
	} {
		encoded := append(append(bytes.Clone(plain[:len(plain)-2]), 0x81, 'a'), fields...)
		if transfer, err := codec.Decode(encoded, types.ReadTransfer); err == nil {
			t.Errorf("%s: decoded as %+v", name, transfer.Options.GetFields())
		}
	}
}

func TestVersion1BatchHasNoOptionalFields(t *testing.T) {
	_, bundle := newSampleBundle()
	body := bundle.Batches[1].BatchBody
	body.CheckedHash = types.Hash{}
	if _, err := types.DecodeBatchBody(body.Encode()); err == nil {
		t.Error("a batch of version 1 with optional fields decodes")
	}
}

func FuzzOutcome(f *testing.F) {
	_, bundle := newSampleBundle()
	sample := bundle.Batches[1].GetRowOutcome(0)
	sample.Status, sample.GroupSize = types.StatusSettled, 300
	f.Add(sample.AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if outcome, err := types.DecodeOutcome(data); err == nil && !bytes.Equal(outcome.AppendTo(nil), data) {
			t.Fatalf("%x is accepted but is not canonical", data)
		}
	})
}
