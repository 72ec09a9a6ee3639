package types

import (
	"bytes"
	"math"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
)

// checkCommonRow reports whether readCommonRow accepts data, and then requires the result of readFields.
func checkCommonRow(t *testing.T, data []byte) bool {
	t.Helper()
	var actual, expected Transfer
	size, reader := actual.readCommonRow(data), codec.NewReader(data)
	if expected.readFields(reader); size > 0 && (reader.GetError() != nil || size != reader.GetOffset() || actual != expected) {
		t.Fatalf("%x gives %+v of %d bytes, expected %+v of %d and the error %v", data, actual, size, expected, reader.GetOffset(), reader.GetError())
	}
	if size == 0 && actual != (Transfer{}) {
		t.Fatalf("%x is declined, but has modified the transfer to %+v", data, actual)
	}
	return size > 0
}

func TestCommonRowsDecodeAsAllOthersDo(t *testing.T) {
	acceptedCount := 0
	for index, integer := range []uint64{1, 127, 128, 1 << 35, 1<<56 - 1, 1 << 56, math.MaxInt64, math.MaxUint64} {
		for _, code := range []string{"A", "USD", "Z9ABCDEF", "ABCDEFGHIJKL"} {
			asset, _ := NewAsset(code, uint8(index+11))
			row := Transfer{Debit: AccountID(integer - 1), Credit: AccountID(integer), Amount: Amount(integer), Asset: asset, Reference: strings.Repeat("r", 9*index+1)}
			data := row.AppendTo(nil)
			size := len(data)
			if data = append(data, bytes.Repeat([]byte{'s'}, 2*signatureSize)...); checkCommonRow(t, data) {
				acceptedCount++
			}
			for offset := range size {
				checkCommonRow(t, data[:offset])
				damaged := bytes.Clone(data)
				for value := range 256 {
					damaged[offset] = byte(value)
					checkCommonRow(t, damaged)
				}
			}
		}
	}
	if expected := 7 * 3; acceptedCount != expected {
		t.Fatalf("%d rows took the fast path, expected %d", acceptedCount, expected)
	}
}

func FuzzCommonRow(f *testing.F) {
	f.Add([]byte("\x01\x82\x01\x03\x03USD\x02\x09reference" + strings.Repeat("s", signatureSize)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		checkCommonRow(t, data)
	})
}

func TestWorkWeighsReferencesThatFoldByTable(t *testing.T) {
	asset, _ := NewAsset("USD", 2)
	for reference, expected := range map[string]Work{"INV 1": 10, "a`b": 12, "é": 12, "0123456789abcdef`": 12} {
		body := BatchBody{Kind: TransferBatch, Signers: []Signer{{}}, Transfers: []Transfer{{Amount: 1, Asset: asset, Reference: reference}, {Amount: 1, Asset: asset, Reference: "b"}}}
		batch, err := DecodeBatch(append(body.Encode(), make([]byte, signatureSize)...))
		if err != nil || batch.GetWork() != expected || body.GetWork() != expected {
			t.Errorf("a batch with the reference %q has the work %d, expected %d; error %v", reference, batch.GetWork(), expected, err)
		}
	}
}
