package references

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxAttestationRequestBytes keeps a request within the message limit of transport.References.
const maxAttestationRequestBytes = types.MaxBatchBytes

// attestationRequest asks for a types.Attestation of the rows of firm in each of batches. The answer has, for each
// batch, a length-prefixed signature, which is empty if a reference is used.
type attestationRequest struct {
	firm    types.FirmID
	batches []*types.Batch
}

func (r *attestationRequest) appendTo(buffer []byte) []byte {
	return codec.AppendList(binary.BigEndian.AppendUint16(buffer, uint16(r.firm)), r.batches, func(batch **types.Batch, buffer []byte) []byte {
		return codec.AppendBytes(buffer, (*batch).GetSignedBytes())
	})
}

func readAttestationRequest(reader *codec.Reader) *attestationRequest {
	r := &attestationRequest{firm: types.FirmID(reader.ReadUint16())}
	r.batches = codec.ReadList(reader, maxRequestQueries, func(reader *codec.Reader) *types.Batch {
		batch, err := types.DecodeBatch(reader.ReadBytes(types.MaxBatchBytes))
		if err != nil {
			reader.Fail("%w", err)
		}
		return batch
	})
	if reader.GetError() == nil && countRequestBatches(r.batches) < len(r.batches) {
		reader.Fail("the batches have more than %d rows or %d bytes", maxRequestQueries, maxAttestationRequestBytes)
	}
	return r
}

// countRequestBatches returns the length of the longest prefix of batches that fits one request. Any single batch fits.
func countRequestBatches(batches []*types.Batch) int {
	var rowCount, byteCount int
	for index, batch := range batches {
		rowCount, byteCount = rowCount+batch.GetRowCount(), byteCount+len(batch.GetSignedBytes())
		if batch.Kind == types.ActionBatch {
			rowCount += types.MaxGroupTransfers // The rows of a group that it posts or approves are looked up too.
		}
		if rowCount > maxRequestQueries || byteCount > maxAttestationRequestBytes {
			return index
		}
	}
	return len(batches)
}

// getLookup returns the lookup that decides r, and the index of the batch of each of its queries.
func (r *attestationRequest) getLookup() (lookup *request, batchIndexes []int) {
	lookup = &request{firm: r.firm}
	for index, batch := range r.batches {
		lookup.height = max(lookup.height, batch.CheckedHeight)
		for row := range batch.GetRowCount() {
			if batch.GetRowFirm(row) == r.firm {
				lookup.queries = action.AppendRowQueries(lookup.queries, &batch.BatchBody, row)
			}
		}
		for len(batchIndexes) < len(lookup.queries) {
			batchIndexes = append(batchIndexes, index)
		}
	}
	return lookup, batchIndexes
}

// readAttestationJob decodes an attestationRequest for the server.
func (s *Service) readAttestationJob(body []byte) (serverJob, error) {
	received, err := codec.Decode(body, readAttestationRequest)
	if err != nil {
		return serverJob{}, err
	}
	lookup, batchIndexes := received.getLookup()
	addStateQueries := func() {
		directory, _ := s.config.Local.State.GetDirectory()
		for index, batch := range received.batches {
			if group := directory.FindUncheckedGroup(batch.Action); group != nil && group.ID.GetPoster() == received.firm {
				lookup.queries = group.AppendLookalikeQueries(lookup.queries)
				batchIndexes = append(batchIndexes, slices.Repeat([]int{index}, len(group.Rows))...)
			}
		}
	}
	return serverJob{lookup: lookup, signatureCount: len(received.batches), addStateQueries: addStateQueries, appendAnswer: func(buffer []byte, uses []Use) []byte {
		isRefused := make([]bool, len(received.batches))
		for query, use := range uses {
			if index := batchIndexes[query]; use.isUpTo(received.batches[index].CheckedHeight) {
				isRefused[index] = true
			}
		}
		for index, batch := range received.batches {
			var signature []byte
			if !isRefused[index] {
				signature = new(s.signAttestation(received.firm, batch)).Signature[:]
			}
			buffer = codec.AppendBytes(buffer, signature)
		}
		return buffer
	}}, nil
}

func (s *Service) signAttestation(firm types.FirmID, batch *types.Batch) types.Attestation {
	return types.NewAttestation(s.config.Local.State.GetView().ChainID, batch.ID, firm, s.config.NodeKey)
}

// AttestOwnRows returns this node's attestation if it is a validator of firm, so that no other is needed. The caller must
// have a complete answer of Local.FindUses without a use of the rows of firm up to the checked height of batch.
func (s *Service) AttestOwnRows(firm types.FirmID, batch *types.Batch) (_ types.Attestation, isOwnFirm bool) {
	directory, view := s.config.Local.State.GetDirectory()
	if index, isValidator := view.Validators.FindNodeKey(s.self); !isValidator || view.Validators.GetValidator(index).Firm != directory.Firms[firm].Name {
		return types.Attestation{}, false
	}
	return s.signAttestation(firm, batch), true
}

// FetchAttestations returns for each of batches the attestations that the rows of firm need in a block. It returns
// none for a batch in which the validators that could attest find a used reference.
func (s *Service) FetchAttestations(ctx context.Context, firm types.FirmID, batches []*types.Batch) (attestations [][]types.Attestation, _ error) {
	for len(batches) > 0 {
		sent := &attestationRequest{firm: firm, batches: batches[:countRequestBatches(batches)]}
		count := &attestationTally{
			responders: s.newResponders(firm), request: sent, chainID: s.config.Local.State.GetView().ChainID,
			votes: make([]attestationVotes, len(sent.batches)),
		}
		count.rule = types.NewWitnessRule(count.validators, nil) // As in chain.State.CheckAttestations.
		if err := s.collectResponses(ctx, attestationRequestKind, sent.appendTo(nil), &count.responders, count); err != nil {
			return nil, err
		}
		for _, votes := range count.votes {
			attestations = append(attestations, votes.attestations)
		}
		batches = batches[len(sent.batches):]
	}
	return attestations, nil
}

// attestationTally decides each batch of one request by itself.
type attestationTally struct {
	responders
	request *attestationRequest
	chainID types.Hash
	// votes has one element for each batch of request.
	votes []attestationVotes
}

type attestationVotes struct {
	// attestations[i] is that of attestingFirms[i].
	attestations                  []types.Attestation
	attestingFirms, refusingFirms []string
	isDecided                     bool
}

func (t *attestationTally) addAnswer(received response) {
	attestations, isValid := t.verifyAnswer(received)
	if !isValid {
		return
	}
	isOwn := received.firm == t.ownFirm
	for index, attestation := range attestations {
		switch votes := &t.votes[index]; {
		case votes.isDecided:
		case attestation == nil:
			if votes.refusingFirms = append(votes.refusingFirms, received.firm); isOwn || t.rule.AcceptsAttesters(votes.refusingFirms) {
				*votes = attestationVotes{isDecided: true}
			}
		case isOwn:
			*votes = attestationVotes{attestations: []types.Attestation{*attestation}, isDecided: true}
		case !slices.Contains(votes.attestingFirms, received.firm):
			votes.attestations, votes.attestingFirms = append(votes.attestations, *attestation), append(votes.attestingFirms, received.firm)
			votes.isDecided = t.rule.AcceptsAttesters(votes.attestingFirms)
		}
	}
}

// verifyAnswer returns the attestation of each batch, or nil for a refused one. A root mutes the entry node of an invalid signature.
func (t *attestationTally) verifyAnswer(received response) (_ []*types.Attestation, isValid bool) {
	var checks []crypto.Ed25519Check
	attestations, err := codec.Decode(received.body, func(reader *codec.Reader) []*types.Attestation {
		attestations := make([]*types.Attestation, len(t.request.batches))
		for index, batch := range t.request.batches {
			attestation := &types.Attestation{Firm: t.request.firm, NodeKey: received.peer}
			if copy(attestation.Signature[:], reader.ReadBytes(len(attestation.Signature))) > 0 {
				attestations[index], checks = attestation, append(checks, attestation.GetSignatureCheck(t.chainID, batch.ID))
			}
		}
		return attestations
	})
	return attestations, err == nil && len(crypto.VerifyEd25519Batch(checks)) == 0
}

func (t *attestationTally) isDecided() bool {
	return !slices.ContainsFunc(t.votes, func(votes attestationVotes) bool { return !votes.isDecided })
}
