package bundler

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (b *Bundler) listAttestedFirms(pending *draft) []types.FirmID {
	if b.config.State.GetView().Protocol < types.Protocol3 {
		return nil
	}
	return b.config.State.ListAttestedFirms(pending.tickets[0].batch)
}

func (b *Bundler) groupTickets(tickets []*Ticket) [][]*Ticket {
	if b.config.State.GetView().Protocol < types.Protocol4 {
		return slices.Collect(slices.Chunk(tickets, 1))
	}
	return groupTickets(tickets)
}

func (b *Bundler) signBundle(pending *draft) (*types.Bundle, error) {
	view, batch := b.config.State.GetView(), pending.tickets[0].batch
	if view.Protocol >= types.Protocol4 {
		return types.NewBundle(view.ChainID, b.config.NodeKey, pending.listBatches(), pending.attestations...)
	}
	for _, firm := range b.listAttestedFirms(pending) {
		if b.canAttest(firm, pending) {
			pending.attestations = append(pending.attestations, types.NewAttestation(view.ChainID, batch.ID, firm, b.config.NodeKey))
		}
	}
	attested, err := batch.WithAttestations(pending.attestations...)
	if err != nil {
		return nil, err
	}
	return attested.AsLegacyBundle(), nil
}
