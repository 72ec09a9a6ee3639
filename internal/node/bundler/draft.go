package bundler

import (
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/references"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// draft is a bundle without the entry node's signature, which comes last because it can count as an attestation.
type draft struct {
	tickets []*Ticket
	// height is the next height from before the batches were found admissible.
	height       types.Height
	attestations []types.Attestation
}

func (d *draft) listBatches() []*types.Batch {
	batches := make([]*types.Batch, len(d.tickets))
	for index, ticket := range d.tickets {
		batches[index] = ticket.batch
	}
	return batches
}

// startBundle finishes pending at once if this node can attest it, and otherwise in the background.
func (b *Bundler) startBundle(firm *firmState, pending *draft) {
	unattestedFirms := slices.DeleteFunc(pending.tickets[0].batch.ListRowFirms(), func(id types.FirmID) bool { return b.canAttest(id, pending) })
	if len(unattestedFirms) == 0 {
		b.finishBundle(pending)
		return
	}
	byteCount := references.GetRequestBytes(pending.listBatches())
	if firm.requestBytes.Acquire(b.lifetime, byteCount) != nil {
		return
	}
	b.workers.Go(func() {
		defer firm.requestBytes.Release(byteCount)
		if b.fetchAttestations(pending, unattestedFirms) {
			b.finishBundle(pending)
		}
	})
}

// canAttest reports whether this node is a validator of firm, and its own index has checked every batch of pending.
func (b *Bundler) canAttest(firm types.FirmID, pending *draft) bool {
	directory, view := b.config.State.GetDirectory()
	index, isValidator := view.Validators.FindNodeKey(b.config.NodeKey.GetPublicKey())
	return isValidator && view.Validators.GetValidator(index).Firm == directory.Firms[firm].Name &&
		!slices.ContainsFunc(pending.tickets, func(ticket *Ticket) bool { return !slices.Contains(ticket.checkedFirms, firm) })
}

// fetchAttestations asks for all firms concurrently. If it returns false, it has dropped or rescheduled each ticket.
func (b *Bundler) fetchAttestations(pending *draft, firms []types.FirmID) (isAttested bool) {
	type answer struct {
		references.Verdict
		firm types.FirmID
		err  error
	}
	answers, batches := make(chan answer, len(firms)), pending.listBatches()
	for _, firm := range firms {
		b.workers.Go(func() {
			verdict, err := b.config.FetchAttestations(b.lifetime, firm, batches)
			answers <- answer{verdict, firm, err}
		})
	}
	for range firms {
		switch received := <-answers; {
		case received.err != nil:
			b.failTickets(pending.tickets, &AttestationError{received.firm, received.err})
			return false
		case len(received.RefusedIndexes) > 0:
			b.removeRefusedTickets(pending.tickets, received.RefusedIndexes, &AttestationError{received.firm, ErrReferenceUsed})
			return false
		default:
			pending.attestations = append(pending.attestations, received.Attestations...)
		}
	}
	return true
}

// removeRefusedTickets drops the tickets at refusedIndexes, and bundles the others again.
func (b *Bundler) removeRefusedTickets(tickets []*Ticket, refusedIndexes []int, cause error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, index := range refusedIndexes {
		b.dropTicket(tickets[index], cause)
	}
	b.scheduleTickets(tickets...)
	b.scheduleAdmittedTickets()
}

// failTickets handles a transient failure. A new batch is dropped, so that its caller can use another node. One that has been
// in the mempool may have no caller any more, and is tried again after each commit.
func (b *Bundler) failTickets(tickets []*Ticket, cause error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, ticket := range tickets {
		if ticket.wasPooled {
			b.deferred = append(b.deferred, ticket)
		} else {
			b.dropTicket(ticket, cause)
		}
	}
	b.scheduleAdmittedTickets()
}

// finishBundle signs an attested draft and passes it to the mempool.
func (b *Bundler) finishBundle(pending *draft) {
	bundle, err := types.NewBundle(b.config.State.GetView().ChainID, b.config.NodeKey, pending.listBatches(), pending.attestations...)
	if err != nil {
		b.failTickets(pending.tickets, err)
		return
	}
	digest := bundle.GetDigest()
	b.mutex.Lock()
	for _, ticket := range pending.tickets {
		ticket.bundleDigests = append(ticket.bundleDigests, digest)
	}
	b.mutex.Unlock()
	err = b.config.SubmitBundle(bundle)
	if err != nil && b.config.State.GetView().GetHeight() == pending.height {
		b.failTickets(pending.tickets, err)
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil { // A commit may have made one batch or the attesters inadmissible.
		b.scheduleTickets(pending.tickets...)
		return
	}
	b.pooled[bundle] = pending.tickets
	for _, ticket := range pending.tickets {
		ticket.wasPooled = true
	}
}
