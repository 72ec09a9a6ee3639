package simulator

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Simulated nodes have no index and no API, so this file attests batches as their entry node would have them attested.

// attestBatch returns a bundle of batch that counts in the height after its checked height: that of an own validator,
// or one that random witnesses attest. Each copyNumber selects them anew.
func (c *cluster) attestBatch(batch *types.Batch, copyNumber uint64) *types.Bundle {
	view, batches := cmp.Or(c.commits.views[batch.CheckedHeight+1], c.commits.views[c.commits.tip+1]), []*types.Batch{batch}
	if view == nil { // No node has started yet.
		view = &schedule.View{Protocol: types.ProtocolVersion(c.chain.Genesis.Version), Validators: c.chain.Genesis.Validators}
	}
	random := rand.New(rand.NewPCG(binary.BigEndian.Uint64(batch.ID[:]), copyNumber))
	ownFirm, rule := c.chain.Genesis.Firms[batch.GetRowFirm(0)].Name, types.NewWitnessRule(view.Validators, nil)
	var witnesses []int
	var firms []string
	for _, nodeIndex := range random.Perm(len(c.nodes)) {
		identity := c.nodes[nodeIndex].identity
		index, isValidator := view.Validators.FindNodeKey(modelchain.GetNodeKey(identity).GetPublicKey())
		if !isValidator || rule.AcceptsAttesters(firms) {
			continue
		}
		firm := view.Validators.GetValidator(index).Firm
		if firm == ownFirm {
			return c.chain.SignBundle(identity, batches)
		}
		if !slices.Contains(firms, firm) {
			witnesses, firms = append(witnesses, identity), append(firms, firm)
		}
	}
	return c.chain.SignBundle(witnesses[0], batches, witnesses...)
}

// hasVoidAttestations reports whether a change of the validators has left batch without attestations that count in view.
func (c *cluster) hasVoidAttestations(batch *types.Bundle, view *schedule.View) bool {
	if len(batch.Attestations) == 0 {
		index, isValidator := view.Validators.FindNodeKey(batch.EntryNode)
		return !isValidator || view.Validators.GetValidator(index).Firm != c.chain.Genesis.Firms[batch.GetFirm()].Name
	}
	var firms []string
	for _, attestation := range batch.Attestations {
		index, isValidator := view.Validators.FindNodeKey(attestation.NodeKey)
		if !isValidator {
			return true
		}
		firms = append(firms, view.Validators.GetValidator(index).Firm)
	}
	return firms[0] != c.chain.Genesis.Firms[batch.GetFirm()].Name && !types.NewWitnessRule(view.Validators, nil).AcceptsAttesters(firms)
}

// forgeProposedBatch returns, by the position, the batch of forgeBatch, or a validly signed one with no attestation or a forged one.
func (a *adversary) forgeProposedBatch(view *schedule.View, round types.Round) *types.Bundle {
	c, variant := a.cluster, (uint64(view.GetHeight())+uint64(round))%3
	if variant == 0 {
		return c.attestBatch(a.forgeBatch(view), 0)
	}
	c.counts["proposal without valid attestations"]++
	batch := c.chain.SignTransfers(view.GetHeight()-1, types.Transfer{Credit: 1, Amount: 1, Reference: forgedReference})
	bundle := c.attestBatch(batch, 0)
	if variant == 1 {
		const unknownIdentity = 1000
		return c.chain.SignBundle(unknownIdentity, bundle.Batches)
	}
	if len(bundle.Attestations) == 0 {
		bundle.Bytes[len(bundle.Bytes)-40] ^= 1
		return modelchain.Must(types.DecodeBundle(bundle.Bytes))
	}
	entry := c.findNode(bundle.EntryNode)
	bundle.Attestations[0].Signature[0] ^= 1
	return modelchain.Must(types.NewBundle(c.chain.ID, modelchain.GetNodeKey(entry.identity), bundle.Batches, bundle.Attestations...))
}
