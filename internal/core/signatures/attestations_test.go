package signatures_test

import (
	"bytes"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/signatures"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestVerifiedBatchDoesNotVouchForAnAlteredAttestation(t *testing.T) {
	fixture := chaintest.NewFixture(chaintest.Options{})
	signed, verifier := fixture.SignTransfers(0, 0, chaintest.NewTransfer(0, 1, 1, "a")), signatures.NewVerifier(fixture.ChainID)
	attested := fixture.AttestBatch(signed, 0, 1, 2)
	if attested.ID != signed.ID || !bytes.Equal(attested.GetSignedBytes(), signed.Bytes) || verifier.VerifyBatches([]*types.Batch{signed, attested}) != nil {
		t.Fatal("attestations change the id, the signed bytes or the validity of a batch")
	}
	for offset := len(signed.Bytes); offset < len(attested.Bytes); offset++ {
		data := bytes.Clone(attested.Bytes)
		data[offset] ^= 1
		if altered, err := types.DecodeBatch(data); err == nil && verifier.VerifyBatches([]*types.Batch{altered}) == nil {
			t.Errorf("a change at offset %d is accepted", offset)
		}
	}
	later := fixture.SignTransfers(0, 1, signed.Transfers...)
	if verifier.VerifyBatches([]*types.Batch{chaintest.Must(later.WithAttestations(attested.Attestations...))}) == nil {
		t.Error("the attestations are accepted for a higher checked height")
	}
}
