package simulator

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Simulated nodes have no index and no API, so this file attests batches as their entry node would have them attested.

func (c *cluster) requiresAttestations(view *schedule.View) bool {
	return view.Protocol >= types.Protocol3
}

// attestBatch returns batch with attestations that count in the height after its checked height: that of an own validator,
// or those of random witnesses. Each copyNumber selects them anew.
func (c *cluster) attestBatch(batch *types.Batch, copyNumber uint64) *types.Batch {
	view := c.commits.views[batch.CheckedHeight+1]
	if view == nil || !c.requiresAttestations(view) {
		return batch
	}
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(batch.ID[:]), copyNumber))
	ownFirm, rule := c.chain.Genesis.Firms[batch.GetRowFirm(0)].Name, types.NewWitnessRule(view.Validators, nil)
	var attestations []types.Attestation
	var firms []string
	for _, nodeIndex := range random.Perm(len(c.nodes)) {
		identity := c.nodes[nodeIndex].identity
		index, isValidator := view.Validators.FindNodeKey(modelchain.GetNodeKey(identity).GetPublicKey())
		if !isValidator || rule.AcceptsAttesters(firms) {
			continue
		}
		firm := view.Validators.GetValidator(index).Firm
		if firm == ownFirm {
			return modelchain.Must(batch.WithAttestations(c.signAttestation(batch, identity)))
		}
		if !slices.Contains(firms, firm) {
			attestations, firms = append(attestations, c.signAttestation(batch, identity)), append(firms, firm)
		}
	}
	return modelchain.Must(batch.WithAttestations(attestations...))
}

// signAttestation is types.NewAttestation without randomness.
func (c *cluster) signAttestation(batch *types.Batch, identity int) types.Attestation {
	key := modelchain.GetNodeKey(identity)
	attestation := types.Attestation{Firm: batch.GetRowFirm(0), NodeKey: key.GetPublicKey()}
	attestation.Signature = key.Sign(attestation.GetSignatureCheck(c.chain.ID, batch.ID).Message)
	return attestation
}

// hasVoidAttestations reports whether a change of the protocol or the validators has left batch without attestations that count in view.
func (c *cluster) hasVoidAttestations(batch *types.Batch, view *schedule.View) bool {
	if len(batch.Attestations) == 0 {
		return c.requiresAttestations(view)
	}
	var firms []string
	for _, attestation := range batch.Attestations {
		index, isValidator := view.Validators.FindNodeKey(attestation.NodeKey)
		if !isValidator {
			return true
		}
		firms = append(firms, view.Validators.GetValidator(index).Firm)
	}
	return firms[0] != c.chain.Genesis.Firms[batch.GetRowFirm(0)].Name && !types.NewWitnessRule(view.Validators, nil).AcceptsAttesters(firms)
}

// forgeProposedBatch returns, by the position, the batch of forgeBatch, or a validly signed one with no attestation or a forged one.
func (a *adversary) forgeProposedBatch(view *schedule.View, round types.Round) *types.Batch {
	c, variant := a.cluster, (uint64(view.GetHeight())+uint64(round))%3
	if variant == 0 || !c.requiresAttestations(view) {
		return c.attestBatch(a.forgeBatch(view), 0)
	}
	c.counts["proposal without valid attestations"]++
	batch := c.chain.SignTransfers(view.GetHeight()-1, types.Transfer{Credit: 1, Amount: 1, Reference: forgedReference})
	attestations := c.attestBatch(batch, 0).Attestations
	if variant == 1 || len(attestations) == 0 {
		return batch
	}
	attestations[0].Signature[0] ^= 1
	return modelchain.Must(batch.WithAttestations(attestations...))
}
