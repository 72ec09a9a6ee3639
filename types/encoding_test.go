package types_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newSampleBlock() (*chaintest.Fixture, *types.Block) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	view := fixture.NewState().GetView()
	rows := []types.Transfer{chaintest.NewTransfer(0, 1<<63, types.MaxAmount, "zahlung-ü"), chaintest.NewTransfer(1, 0, 1, "b")}
	return fixture, chaintest.NewBlock(view, []*types.Batch{
		fixture.SignTransfers(0, 0, rows...),
		fixture.SignBody(types.BatchBody{Kind: types.GroupBatch, Transfers: rows, RowSigners: []uint8{0, 1}}, chaintest.GetSigners(0, 1)...),
		fixture.SignBody(types.BatchBody{Kind: types.ActionBatch, ActionReference: "a", Action: []byte{1}}, chaintest.GetSigners(2)...),
	}, chaintest.NewEquivocation(view, modelscheme.Key(0)))
}

// fuzzRoundTrip checks that read never panics, and accepts only the one encoding of each value.
func fuzzRoundTrip[T interface{ AppendTo([]byte) []byte }](f *testing.F, sample T, read func(*codec.Reader) T) {
	encoded := sample.AppendTo(nil)
	if _, err := codec.Decode(encoded, read); err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Add(encoded[:len(encoded)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if value, err := codec.Decode(data, read); err == nil && !bytes.Equal(value.AppendTo(nil), data) {
			t.Fatalf("%x is accepted but is not canonical", data)
		}
	})
}

func FuzzBlock(f *testing.F) {
	_, block := newSampleBlock()
	fuzzRoundTrip(f, block, types.ReadBlock)
}

func FuzzManifest(f *testing.F) {
	_, block := newSampleBlock()
	fuzzRoundTrip(f, block.GetManifest(), types.ReadManifest)
}

func FuzzEpochProof(f *testing.F) {
	fixture, block := newSampleBlock()
	fuzzRoundTrip(f, &types.EpochProof{Header: block.Header, NextValidators: fixture.Genesis.Validators}, types.ReadEpochProof)
}

func FuzzBatch(f *testing.F) {
	_, block := newSampleBlock()
	for _, batch := range block.Slices[0].Batches {
		f.Add(batch.Bytes)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if batch, err := types.DecodeBatch(data); err == nil && crypto.HashBytes(batch.Encode()) != batch.ID {
			t.Fatalf("%x is accepted but is not canonical", data)
		}
	})
}

func FuzzGenesis(f *testing.F) {
	fixture, _ := newSampleBlock()
	f.Add(chaintest.Must(json.Marshal(fixture.Genesis)))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		if genesis, err := types.DecodeGenesis(data); err == nil {
			if again, err := types.DecodeGenesis(chaintest.Must(json.Marshal(genesis))); err != nil || again.GetChainID() != genesis.GetChainID() {
				t.Fatalf("genesis does not survive a round trip: %v", err)
			}
		}
	})
}

func TestEveryAlteredByteOfABatchIsRefused(t *testing.T) {
	fixture, block := newSampleBlock()
	for _, batch := range block.Slices[0].Batches {
		if types.VerifySignatures(fixture.ChainID, []*types.Batch{batch}) != nil || types.VerifySignatures(types.Hash{}, []*types.Batch{batch}) == nil {
			t.Fatal("batch is not valid on exactly its own chain")
		}
		for offset := range batch.Bytes {
			data := bytes.Clone(batch.Bytes)
			data[offset] ^= 1
			if altered, err := types.DecodeBatch(data); err == nil && types.VerifySignatures(fixture.ChainID, []*types.Batch{altered}) == nil {
				t.Fatalf("batch of kind %d is accepted with byte %d altered", batch.Kind, offset)
			}
		}
	}
}

func TestDecodedBodyAndOutcomeDoNotAliasTheirInput(t *testing.T) {
	_, block := newSampleBlock()
	batch := block.Slices[0].Batches[0]
	outcome := batch.GetRowOutcome(0)
	outcome.Status = types.StatusSettled
	encodedBody, encodedOutcome := batch.Encode(), outcome.AppendTo(nil)
	body, decoded := chaintest.Must(types.DecodeBatchBody(encodedBody)), chaintest.Must(types.DecodeOutcome(encodedOutcome))
	clear(encodedBody)
	clear(encodedOutcome)
	if expected := batch.Transfers[0]; body.Transfers[0] != expected || decoded.Transfer != expected {
		t.Errorf("rows are %v and %v after the input was cleared, expected %v", body.Transfers[0], decoded.Transfer, expected)
	}
}

func TestLargestBatchFitsASlice(t *testing.T) {
	fixture, _ := newSampleBlock()
	rows := make([]types.Transfer, types.MaxBatchTransfers)
	for index := range rows {
		rows[index] = types.Transfer{
			Debit: 1 << 63, Credit: 1 << 63, Amount: types.MaxAmount,
			Asset: chaintest.Must(types.NewAsset("ABCDEFGHIJKL", 18)), Reference: strings.Repeat("x", types.MaxReferenceLength),
		}
	}
	if _, err := types.DecodeSlice(chaintest.NewLegacySlice([]*types.Batch{fixture.SignTransfers(0, 0, rows...)}).Bytes); err != nil {
		t.Fatal(err)
	}
}

func TestAmountsAreExact(t *testing.T) {
	for text, expected := range map[string]types.Amount{"0.01": 1, "12": 1200, "12.5": 1250, "1.500": 150, "92233720368547758.07": types.MaxAmount} {
		if amount, err := chaintest.USD.ParseAmount(text); err != nil || amount != expected {
			t.Errorf("%q is %d, %v", text, amount, err)
		}
		if again, err := chaintest.USD.ParseAmount(chaintest.USD.FormatAmount(expected)); err != nil || again != expected {
			t.Errorf("%d does not survive formatting", expected)
		}
	}
	for _, text := range []string{"", ".5", "5.", "-1", "+1", "1e3", "1,5", "1.001", "1 0", "1.2.3", "1_0", "92233720368547758.08"} {
		if amount, err := chaintest.USD.ParseAmount(text); err == nil {
			t.Errorf("%q is accepted as %d", text, amount)
		}
	}
}

func TestExactlyTwoThirdsIsNoQuorum(t *testing.T) {
	view := chaintest.NewFixture(chaintest.Options{ValidatorCount: 6}).NewState().GetView()
	statement := types.Statement{Type: types.Timeout, Height: 1}
	verifyQuorum := func(keys ...modelscheme.Key) error {
		return chaintest.SignStatement(view, statement, keys...).VerifyQuorum(modelscheme.Scheme{}, view.ChainID, view.Validators)
	}
	if err := verifyQuorum(0, 1, 2, 3); !errors.Is(err, types.ErrNoQuorum) {
		t.Errorf("4 of 6 gives %v", err)
	}
	if err := verifyQuorum(0, 1, 2, 3, 4); err != nil {
		t.Errorf("5 of 6 gives %v", err)
	}
}

func TestCommitCertificateOf200ValidatorsIsUnder300Bytes(t *testing.T) {
	certificate := types.SignedStatement{Statement: types.Statement{Type: types.Precommit}, Aggregate: types.Aggregate{Signers: types.NewBitmap(200)}}
	if size := len(certificate.AppendTo(nil)); size != 207 {
		t.Errorf("certificate has %d bytes", size)
	}
}
