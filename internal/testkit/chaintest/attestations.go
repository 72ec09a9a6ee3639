package chaintest

import (
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// AttestBatch returns batch with a further attestation of the rows of firm by each of the validators with keys.
func (f *Fixture) AttestBatch(batch *types.Batch, firm types.FirmID, keys ...modelscheme.Key) *types.Batch {
	attestations := batch.Attestations
	for _, key := range keys {
		// types.NewAttestation is randomized, and a simulation must repeat.
		attestation := types.Attestation{Firm: firm, NodeKey: GetNodeKey(key).GetPublicKey()}
		attestation.Signature = GetNodeKey(key).Sign(attestation.GetSignatureCheck(f.ChainID, batch.ID).Message)
		attestations = append(attestations, attestation)
	}
	return Must(batch.WithAttestations(attestations...))
}
