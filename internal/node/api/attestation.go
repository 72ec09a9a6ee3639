package api

import (
	"context"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// usedGroupRowFormat takes the name of a group's poster.
const usedGroupRowFormat = "firm %q has also used a lookalike of the group's reference for the accounts and amount of one of its rows, " +
	"so the approval could pay twice; check the statements, and withdraw the group"

// Attester is references.Service.
type Attester interface {
	AttestOwnRows(firm types.FirmID, batch *types.Batch) (_ types.Attestation, isOwnFirm bool)
	FetchAttestations(ctx context.Context, firm types.FirmID, batches []*types.Batch) ([][]types.Attestation, error)
}

// attestationProgress collects the attestations of one batch.
type attestationProgress struct {
	isStarted bool
	// openFirmCount of the batch's firms wait for other nodes.
	openFirmCount int
	attestations  []types.Attestation
	err           error
}

// firmAttestations is the result of one call of Attester.FetchAttestations.
type firmAttestations struct {
	firm         types.FirmID
	batches      []*submittedBatch
	attestations [][]types.Attestation
	err          error
}

// attestBatch gives a batch that has passed its reference check the attestations that the next block requires. It returns
// false while some are missing; fetchAttestations then asks for them.
func (c *submission) attestBatch(batch *submittedBatch) (isAttested bool, _ error) {
	progress := &batch.attestation
	if !progress.isStarted && c.State.GetView().Protocol >= types.Protocol3 {
		progress.isStarted = true
		for _, firm := range c.State.ListAttestedFirms(batch.Batch) {
			c.startAttestation(batch, firm)
		}
	}
	if progress.openFirmCount > 0 || progress.err != nil {
		return false, progress.err
	}
	if len(progress.attestations)+len(batch.Attestations) > 0 {
		attested, err := batch.WithAttestations(progress.attestations...)
		if err != nil {
			return false, newError(codeLimitExceeded, "the batch cannot hold the %d attestations of its firms: %v", len(progress.attestations), err)
		}
		batch.Batch = attested
	}
	if err := c.State.CheckAttestations(batch.Batch); err != nil {
		// The protocol or the validators have changed since the request.
		*progress = attestationProgress{}
		return c.attestBatch(batch)
	}
	return true, nil
}

// approvesUncheckedGroup reports whether an attestation for poster also covers the rows of a group, which the reference check does not.
func (c *submission) approvesUncheckedGroup(batch *submittedBatch, poster types.FirmID) bool {
	directory, _ := c.State.GetDirectory()
	group := directory.FindUncheckedGroup(batch.Action)
	return group != nil && group.ID.GetPoster() == poster
}

func (c *submission) startAttestation(batch *submittedBatch, firm types.FirmID) {
	if slices.Contains(batch.check.locallyCheckedFirms, firm) && !c.approvesUncheckedGroup(batch, firm) {
		if attestation, isOwnFirm := c.Attester.AttestOwnRows(firm, batch.Batch); isOwnFirm {
			batch.attestation.attestations = append(batch.attestation.attestations, attestation)
			return
		}
	}
	batch.attestation.openFirmCount++
	c.unattestedBatches[firm] = append(c.unattestedBatches[firm], batch)
}

// fetchAttestations asks for the attestations of unattestedBatches in the background, once for each firm.
func (c *submission) fetchAttestations(ctx context.Context) {
	for firm, batches := range c.unattestedBatches {
		result, decoded := &firmAttestations{firm: firm, batches: batches}, getDecodedBatches(batches)
		go func() {
			result.attestations, result.err = c.Attester.FetchAttestations(ctx, firm, decoded)
			select {
			case c.finishedAttestations <- result:
			case <-ctx.Done():
			}
		}()
	}
	clear(c.unattestedBatches)
}

// recordFinishedAttestations records first, and every other result that has arrived.
func (c *submission) recordFinishedAttestations(first *firmAttestations) {
	for result := first; ; {
		c.recordAttestations(result)
		select {
		case result = <-c.finishedAttestations:
		default:
			return
		}
	}
}

func (c *submission) recordAttestations(result *firmAttestations) {
	for index, batch := range result.batches {
		progress := &batch.attestation
		switch progress.openFirmCount--; {
		case result.err != nil:
			progress.err = newError(codeNodeBehind, "this node got no attestation of the references of firm %q, and submitted no row: %v; "+
				"retry, or use another node", c.getFirmName(result.firm), result.err)
		case len(result.attestations[index]) == 0 && c.approvesUncheckedGroup(batch, result.firm):
			progress.err = newError(codeReferenceUsed, usedGroupRowFormat, c.getFirmName(result.firm))
		case len(result.attestations[index]) == 0:
			progress.err = newError(codeReferenceUsed, "the nodes that index firm %q find a reference of the batch, or a lookalike, used up to "+
				"the checked height %d or on an earlier chain; this node submitted no row", c.getFirmName(result.firm), batch.CheckedHeight)
		default:
			progress.attestations = append(progress.attestations, result.attestations[index]...)
		}
	}
}
