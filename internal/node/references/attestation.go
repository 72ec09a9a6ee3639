package references

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// maxAttestationRequestBytes keeps a request within the message limit of transport.References.
	maxAttestationRequestBytes = types.MaxBatchBytes
	// MaxOpenRequestBytes bounds the sum of GetRequestBytes over a node's open requests about one firm. The rest of an
	// attester's queue is left to lookups.
	MaxOpenRequestBytes = maxQueuedBytes * 3 / 4
)

// GetRequestBytes returns at least the space that the attestation request for batches takes in an attester's queue.
func GetRequestBytes(batches []*types.Batch) int64 {
	byteCount := requestOverheadBytes + headerSize
	for _, batch := range batches {
		byteCount += binary.MaxVarintLen32 + len(batch.Bytes)
	}
	return int64(byteCount)
}

// attestationRequest asks for a types.Attestation of the rows of firm in the bundle of batches whose entry node is the sender.
// The answer lists the ascending indexes of the batches with a used reference. If there is none, the signature follows.
type attestationRequest struct {
	firm    types.FirmID
	batches []*types.Batch
}

func (r *attestationRequest) appendTo(buffer []byte) []byte {
	return codec.AppendList(binary.BigEndian.AppendUint16(buffer, uint16(r.firm)), r.batches, func(batch **types.Batch, buffer []byte) []byte {
		return codec.AppendBytes(buffer, (*batch).Bytes)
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
	if reader.GetError() == nil && !fitsOneRequest(r.batches) {
		reader.Fail("the batches have more than %d rows or %d bytes", maxRequestQueries, maxAttestationRequestBytes)
	}
	return r
}

// fitsOneRequest holds for any single batch.
func fitsOneRequest(batches []*types.Batch) bool {
	var rowCount, byteCount int
	for _, batch := range batches {
		rowCount, byteCount = rowCount+batch.GetRowCount(), byteCount+len(batch.Bytes)
		if batch.Kind == types.ActionBatch {
			rowCount += types.MaxGroupTransfers + 1 // The rows that it posts and a trade reference are looked up too.
		}
	}
	return rowCount <= maxRequestQueries && byteCount <= maxAttestationRequestBytes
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
func (s *Service) readAttestationJob(entryNode transport.PeerID, body []byte) (serverJob, error) {
	received, err := codec.Decode(body, readAttestationRequest)
	if err != nil {
		return serverJob{}, err
	}
	lookup, batchIndexes := received.getLookup()
	return serverJob{lookup: lookup, signatureCount: 1, appendAnswer: func(buffer []byte, uses []Use) []byte {
		var refusedIndexes []int
		for query, use := range uses {
			if index := batchIndexes[query]; use.isUpTo(received.batches[index].CheckedHeight) {
				refusedIndexes = append(refusedIndexes, index)
			}
		}
		slices.Sort(refusedIndexes)
		if buffer = appendRefusedIndexes(buffer, slices.Compact(refusedIndexes)); len(refusedIndexes) > 0 {
			return buffer
		}
		attestation := types.NewAttestation(s.config.Local.State.GetView().ChainID, types.HashBundle(entryNode, received.batches), received.firm, s.config.NodeKey)
		return append(buffer, attestation.Signature[:]...)
	}}, nil
}

func appendRefusedIndexes(buffer []byte, indexes []int) []byte {
	return codec.AppendList(buffer, indexes, func(index *int, buffer []byte) []byte { return binary.BigEndian.AppendUint16(buffer, uint16(*index)) })
}

// Verdict is the decision of the attesters about one firm's rows in a bundle. Exactly one field is set.
type Verdict struct {
	// Attestations are all that the firm needs in a block.
	Attestations []types.Attestation
	// RefusedIndexes are the batches with a reference that is used up to their checked height.
	RefusedIndexes []int
}

// FetchAttestations asks about the rows of firm in the bundle that this node makes of batches. Several batches may together
// have the rows and bytes of one.
func (s *Service) FetchAttestations(ctx context.Context, firm types.FirmID, batches []*types.Batch) (Verdict, error) {
	count := &attestationTally{
		responders: s.newResponders(firm), chainID: s.config.Local.State.GetView().ChainID, bundleID: types.HashBundle(s.self, batches),
		refusingFirms: make([][]string, len(batches)),
	}
	count.rule = types.NewWitnessRule(count.validators, nil) // As in chain.State.CheckAttesters.
	count.isAttestation, count.hasBypassedOwnFirm = true, batches[0].Kind == types.TransferBatch
	err := s.collectResponses(ctx, attestationRequestKind, (&attestationRequest{firm, batches}).appendTo(nil), &count.responders, count)
	return count.verdict, err
}

// attestationTally decides one request, by one answer of the own firm or by other firms that meet the rule.
type attestationTally struct {
	responders
	chainID, bundleID types.Hash
	// attestations[i] is that of attestingFirms[i].
	attestations   []types.Attestation
	attestingFirms []string
	// refusingFirms has one element for each batch.
	refusingFirms [][]string
	verdict       Verdict
}

func (t *attestationTally) addAnswer(received response) {
	attestation, refusedIndexes, isValid := t.verifyAnswer(received)
	switch isOwn := received.firm == t.ownFirm; {
	case !isValid:
	case len(refusedIndexes) > 0:
		for _, index := range refusedIndexes {
			if t.refusingFirms[index] = append(t.refusingFirms[index], received.firm); isOwn || t.rule.AcceptsAttesters(t.refusingFirms[index]) {
				t.verdict.RefusedIndexes = append(t.verdict.RefusedIndexes, index)
			}
		}
	case isOwn:
		t.verdict.Attestations = []types.Attestation{attestation}
	case !slices.Contains(t.attestingFirms, received.firm):
		t.attestations, t.attestingFirms = append(t.attestations, attestation), append(t.attestingFirms, received.firm)
		if t.rule.AcceptsAttesters(t.attestingFirms) {
			t.verdict.Attestations = t.attestations
		}
	}
}

// verifyAnswer checks the signature, because a root mutes the entry node of an invalid one.
func (t *attestationTally) verifyAnswer(received response) (attestation types.Attestation, refusedIndexes []int, isValid bool) {
	reader, minIndex := codec.NewReader(received.body), 0
	refusedIndexes = codec.ReadList(reader, len(t.refusingFirms), func(reader *codec.Reader) int {
		index := int(reader.ReadUint16())
		if index < minIndex || index >= len(t.refusingFirms) {
			reader.Fail("refused index is %d, expected %d to %d", index, minIndex, len(t.refusingFirms)-1)
		}
		minIndex = index + 1
		return index
	})
	if len(refusedIndexes) > 0 {
		return attestation, refusedIndexes, reader.Finish() == nil
	}
	attestation = types.Attestation{Firm: t.firm, NodeKey: received.peer}
	reader.ReadInto(attestation.Signature[:])
	checks := []crypto.Ed25519Check{attestation.GetSignatureCheck(t.chainID, t.bundleID)}
	return attestation, nil, reader.Finish() == nil && len(crypto.VerifyEd25519Batch(checks)) == 0
}

func (t *attestationTally) isDecided() bool {
	return len(t.verdict.Attestations)+len(t.verdict.RefusedIndexes) > 0
}
