package types_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func requireNoAliasing[T any](t *testing.T, data []byte, decode func([]byte) (T, error)) {
	buffer := bytes.Clone(data)
	decoded := chaintest.Must(decode(buffer))
	if clear(buffer); !reflect.DeepEqual(decoded, chaintest.Must(decode(data))) {
		t.Errorf("the decoded %T changed with the caller's buffer", decoded)
	}
}

func TestDecodedValuesDoNotAliasTheBuffer(t *testing.T) {
	row := types.Transfer{Debit: 1, Credit: 2, Amount: 3, Asset: chaintest.USD, Reference: "INV-1"}
	batch := chaintest.NewFixture(chaintest.Options{}).SignTransfers(0, 0, row)
	slice := chaintest.NewLegacySlice([]*types.Batch{batch})
	outcome := types.Outcome{Kind: types.TransferOutcome, Status: types.StatusSettled, Transfer: row}
	requireNoAliasing(t, batch.Bytes, types.DecodeBatch)
	requireNoAliasing(t, batch.Encode(), types.DecodeBatchBody)
	requireNoAliasing(t, slice.Bytes, types.DecodeSlice)
	requireNoAliasing(t, types.NewBlock(types.Context{Height: 1}, 1, 0, []*types.Slice{slice}, nil, nil).AppendTo(nil), types.DecodeBlock)
	requireNoAliasing(t, outcome.AppendTo(nil), types.DecodeOutcome)
}
