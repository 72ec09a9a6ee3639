package chaintest

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxValidatorKey bounds the keys among which FindOwnValidator searches.
const maxValidatorKey = 4096

// signAttestations is deterministic, unlike types.NewAttestation, because a simulation must repeat.
func signAttestations(chainID, id types.Hash, firm types.FirmID, keys ...modelscheme.Key) (attestations []types.Attestation) {
	for _, key := range keys {
		attestation := types.Attestation{Firm: firm, NodeKey: GetNodeKey(key).GetPublicKey()}
		attestation.Signature = GetNodeKey(key).Sign(attestation.GetSignatureCheck(chainID, id).Message)
		attestations = append(attestations, attestation)
	}
	return attestations
}

// AttestBatch returns batch, for a block of types.Protocol3, with a further attestation of the rows of firm by each of the validators with keys.
func (f *Fixture) AttestBatch(batch *types.Batch, firm types.FirmID, keys ...modelscheme.Key) *types.Batch {
	return Must(batch.WithAttestations(slices.Concat(batch.Attestations, signAttestations(f.ChainID, batch.ID, firm, keys...))...))
}

// SignBundle returns the bundle of the validator with entryKey, with an attestation for the first firm by each of attesterKeys.
func (f *Fixture) SignBundle(entryKey modelscheme.Key, batches []*types.Batch, attesterKeys ...modelscheme.Key) *types.Bundle {
	nodeKey := GetNodeKey(entryKey)
	attestations := signAttestations(f.ChainID, types.HashBundle(nodeKey.GetPublicKey(), batches), batches[0].GetRowFirm(0), attesterKeys...)
	return Must(types.NewBundle(f.ChainID, nodeKey, batches, attestations...))
}

// FindOwnValidator returns the lowest key of a validator of firm in view, or 0 and false.
func FindOwnValidator(view *schedule.View, firm types.FirmID) (modelscheme.Key, bool) {
	for key, foundCount := modelscheme.Key(0), 0; key < maxValidatorKey && foundCount < view.Validators.GetCount(); key++ {
		if index, isFound := view.Validators.FindNodeKey(GetNodeKey(key).GetPublicKey()); isFound {
			if foundCount++; view.Validators.GetValidator(index).Firm == GetFirmName(firm) {
				return key, true
			}
		}
	}
	return 0, false
}

// NewBundle returns the bundle of batches from a validator of their firm, attested by one validator of each further firm of
// a group. Validator 0 stands in for a firm without a validator, so such a bundle is not attested.
func NewBundle(view *schedule.View, batches ...*types.Batch) *types.Bundle {
	firms := batches[0].ListRowFirms()
	entryKey, _ := FindOwnValidator(view, firms[0])
	nodeKey := GetNodeKey(entryKey)
	var attestations []types.Attestation
	for _, firm := range firms[1:] {
		key, _ := FindOwnValidator(view, firm)
		attestations = append(attestations, signAttestations(view.ChainID, types.HashBundle(nodeKey.GetPublicKey(), batches), firm, key)...)
	}
	return Must(types.NewBundle(view.ChainID, nodeKey, batches, attestations...))
}

// NewSlice returns a slice for the protocol of view, in which each of batches is one bundle.
func NewSlice(view *schedule.View, batches ...*types.Batch) *types.Slice {
	if view.Protocol < types.Protocol4 {
		return NewLegacySlice(batches)
	}
	bundles := make([]*types.Bundle, len(batches))
	for index, batch := range batches {
		bundles[index] = NewBundle(view, Must(batch.WithAttestations()))
	}
	return types.NewBundleSlice(bundles)
}

// NewLegacySlice returns a slice of a protocol before types.Protocol4.
func NewLegacySlice(batches []*types.Batch) *types.Slice {
	bundles := make([]*types.Bundle, len(batches))
	for index, batch := range batches {
		bundles[index] = batch.AsLegacyBundle()
	}
	return types.NewBundleSlice(bundles)
}
