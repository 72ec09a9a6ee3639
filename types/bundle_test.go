package types_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// newSampleBundle has a batch of each version, and two attestations.
func newSampleBundle() (*chaintest.Fixture, *types.Bundle) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	row := chaintest.NewTransfer(0, 1, 2, "b")
	fields := newAllOptionalFields()
	fields.TradeID = ""
	row.Options = chaintest.Must(types.NewRowOptions(fields))
	body := types.BatchBody{Kind: types.TransferBatch, CheckedHash: fixture.ChainID, Nonce: types.Nonce{7}, Transfers: []types.Transfer{row}}
	batches := []*types.Batch{fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a")), fixture.SignBody(body, chaintest.GetSigners(0)...)}
	return fixture, fixture.SignBundle(3, batches, 1, 2)
}

func FuzzBundle(f *testing.F) {
	_, sample := newSampleBundle()
	f.Add(sample.Bytes)
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzzbounds.Enforce(t, len(data))
		bundle, err := types.DecodeBundle(data)
		if err != nil || bundle.IsLegacy() {
			return
		}
		isCanonical := types.HashBundle(bundle.EntryNode, bundle.Batches) == bundle.ID
		for _, batch := range bundle.Batches {
			isCanonical = isCanonical && bytes.HasPrefix(batch.Bytes, batch.Encode())
		}
		if !isCanonical {
			t.Fatalf("%x is accepted but is not canonical", data)
		}
	})
}

// The verifier has cached the original, so its key must cover every byte.
func TestEveryAlteredByteOfAVerifiedBundleIsRefused(t *testing.T) {
	fixture, bundle := newSampleBundle()
	verifier := signatures.NewVerifier(fixture.ChainID)
	decoded := chaintest.Must(types.DecodeBundle(bundle.Bytes))
	if decoded.GetDigest() != bundle.GetDigest() || verifier.VerifyBundles([]*types.Bundle{bundle, decoded}) != nil {
		t.Fatal("the bundle is invalid, or differs from its decoded copy")
	}
	for offset := range bundle.Bytes {
		data := bytes.Clone(bundle.Bytes)
		data[offset] ^= 1
		if altered, err := types.DecodeBundle(data); err == nil && !slices.Equal(verifier.VerifyBundles([]*types.Bundle{bundle, altered}), []int{1}) {
			t.Fatalf("the bundle is accepted with byte %d altered", offset)
		}
	}
}

// Without attestations, the entry node would count as the attester of a check that it has not made.
func TestRelayCannotRemoveTheAttestationsOfABundle(t *testing.T) {
	fixture, bundle := newSampleBundle()
	const signatureSize = 64
	data := bytes.Clone(fixture.SignBundle(3, bundle.Batches).Bytes)
	copy(data[len(data)-signatureSize:], bundle.Bytes[len(bundle.Bytes)-signatureSize:])
	if signatures.NewVerifier(fixture.ChainID).VerifyBundles([]*types.Bundle{chaintest.Must(types.DecodeBundle(data))}) == nil {
		t.Error("the entry node's signature is valid without the attestations")
	}
}

func TestBundleHoldsDistinctTransferBatchesOfOneFirm(t *testing.T) {
	fixture, block := newSampleBlock()
	transfers, group, action := block.Slices[0].Batches[0], block.Slices[0].Batches[1], block.Slices[0].Batches[2]
	var large []*types.Batch
	for index := range int(types.MaxBundleWork) / types.MaxBatchTransfers {
		rows := slices.Repeat([]types.Transfer{chaintest.NewTransfer(0, 1, 1, fmt.Sprint(index))}, types.MaxBatchTransfers)
		large = append(large, fixture.SignTransfers(0, 0, rows...))
	}
	for name, batches := range map[string][]*types.Batch{
		"no batch":       nil,
		"repeated batch": {transfers, transfers},
		"later repeat":   {transfers, fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "c")), transfers},
		"two firms":      {transfers, fixture.SignTransfers(1, 0, chaintest.NewTransfer(1, 0, 1, "c"))},
		"shared group":   {transfers, group},
		"shared action":  {action, fixture.SignTransfers(2, 0, chaintest.NewTransfer(2, 0, 1, "c"))},
		"attested batch": {fixture.AttestBatch(transfers, 0, 0)},
		"excess work":    large,
	} {
		if _, err := types.NewBundle(fixture.ChainID, chaintest.GetNodeKey(0), batches); !errors.Is(err, types.ErrMalformed) {
			t.Errorf("%s: error is %v, expected ErrMalformed", name, err)
		}
	}
}

func TestHasherReturnsTheDigestsAndSaltSeedsOfBatches(t *testing.T) {
	fixture, block := newSampleBlock()
	batches := slices.Repeat(append(slices.Clone(block.Slices[0].Batches), fixture.AttestBatch(block.Slices[0].Batches[0], 0, 0)), 40)
	var hasher types.OutcomeHasher
	var expected []types.Hash
	for _, batch := range batches {
		hasher.AddBatchDigest(batch)
		hasher.AddRowSaltSeed(batch)
		expected = append(expected, batch.GetDigest(), types.Hash(batch.GetRowSaltSeed()))
	}
	if !slices.Equal(hasher.Finish(), expected) {
		t.Error("the hashes differ from GetDigest and GetRowSaltSeed")
	}
}

func TestBatchesOfABundleEqualThoseDecodedAlone(t *testing.T) {
	fixture, block := newSampleBlock()
	row := chaintest.NewTransfer(0, 1, 1, "a")
	lists := [][]*types.Batch{{fixture.SignTransfers(0, 0, row), fixture.SignTransfers(0, 0, row, row), fixture.SignTransfers(0, 1, row)}}
	for _, batches := range slices.AppendSeq(lists, slices.Chunk(block.Slices[0].Batches, 1)) {
		for index, batch := range chaintest.Must(types.DecodeBundle(fixture.SignBundle(0, batches).Bytes)).Batches {
			if expected := chaintest.Must(types.DecodeBatch(batches[index].Bytes)); !reflect.DeepEqual(batch, expected) {
				t.Errorf("batch %d is %+v, expected %+v", index, batch, expected)
			}
		}
	}
}

func TestLargestActionFitsABundleWithEveryAttestation(t *testing.T) {
	fixture, _ := newSampleBlock()
	signers := make([]chaintest.Signer, types.MaxBatchSigners)
	for index := range signers {
		signers[index].KeyNumber = uint64(index)
	}
	batch := fixture.SignBody(types.BatchBody{Kind: types.ActionBatch, ActionReference: "a", Action: make([]byte, types.MaxActionBytes)}, signers...)
	bundle, err := types.NewBundle(fixture.ChainID, chaintest.GetNodeKey(0), []*types.Batch{batch}, make([]types.Attestation, types.MaxBatchAttestations)...)
	if err == nil {
		_, err = types.DecodeSlice(types.NewBundleSlice([]*types.Bundle{bundle}).Bytes)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// The submitters of one draft share its nonce, and tell their executions apart by their own signatures.
func TestSaltsOfAVersion2BatchDependOnItsSignatures(t *testing.T) {
	fixture, bundle := newSampleBundle()
	batch := bundle.Batches[1]
	if chaintest.Must(batch.SignRandomized(fixture.ChainID, chaintest.GetKey(0))).GetRowSaltSeed() == batch.GetRowSaltSeed() {
		t.Error("two signatures of one body give the same salts")
	}
}
