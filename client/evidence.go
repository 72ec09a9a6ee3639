package client

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrIncompleteEvidence accompanies a list of evidence that may lack committed cases, as after a state sync or a restore.
var ErrIncompleteEvidence = errors.New("the list of evidence may be incomplete")

// maxEvidenceListBytes bounds the memory for one node's list, in which a case or a culprit counts as
// messageOverheadBytes more than its encoding. That admits about 500,000 cases with one culprit.
const maxEvidenceListBytes, messageOverheadBytes = 192 << 20, 150

// ListEvidence returns every page of the evidence that one node holds, as that node states it. It
// fails if the node reports damaged records, because its list may then lack cases. A node that has
// not read every block gives its cases together with ErrIncompleteEvidence. A list above 192 MiB is an error.
func (s Services) ListEvidence(ctx context.Context) ([]*zuvarov1.EvidenceCase, error) {
	return s.fetchEvidencePages(ctx, maxEvidenceListBytes)
}

func (s Services) fetchEvidencePages(ctx context.Context, maxBytes int) (cases []*zuvarov1.EvidenceCase, err error) {
	var byteCount int
	var missingCount uint64
	for {
		// A removal of expired cases shifts the offsets. So a page starts with the last listed case, if that is committed.
		offset := len(cases)
		if offset > 0 && cases[offset-1].GetCommittedHeight() > 0 {
			offset--
		}
		page, err := s.Evidence.ListEvidence(ctx, connect.NewRequest(&zuvarov1.ListEvidenceRequest{Offset: uint32(offset)}))
		if err != nil {
			return nil, err
		}
		if count := page.Msg.GetDamagedCount(); count > 0 {
			return nil, fmt.Errorf("the node has %d damaged evidence records, so its list may be incomplete", count)
		}
		for _, entry := range page.Msg.GetCases() {
			if byteCount += proto.Size(entry) + messageOverheadBytes*(1+len(entry.GetCulprits())); byteCount > maxBytes {
				return nil, fmt.Errorf("the node lists %d cases, which exceed the limit of %d bytes", page.Msg.GetTotalCount(), maxBytes)
			}
		}
		entries, hasMoved := page.Msg.GetCases(), false
		if offset < len(cases) {
			if hasMoved = len(entries) == 0 || entries[0].GetId() != cases[offset].GetId(); !hasMoved {
				entries = entries[1:]
			}
		} else if hasMoved, err = s.hasLastCommittedCaseMoved(ctx, cases); err != nil {
			return nil, err
		}
		if hasMoved {
			cases = nil // byteCount bounds the restarts.
			continue
		}
		missingCount = max(missingCount, page.Msg.GetMissingHeightCount())
		if cases = append(cases, entries...); len(entries) == 0 || len(cases) >= int(page.Msg.GetTotalCount()) {
			if missingCount > 0 {
				err = fmt.Errorf("%w: the node has yet to fetch or to read %d blocks", ErrIncompleteEvidence, missingCount)
			}
			return cases, err
		}
	}
}

// hasLastCommittedCaseMoved reports whether the node has removed expired cases since it listed cases, which shifts the offsets of the others.
func (s Services) hasLastCommittedCaseMoved(ctx context.Context, cases []*zuvarov1.EvidenceCase) (bool, error) {
	for offset, entry := range slices.Backward(cases) {
		if entry.GetCommittedHeight() > 0 {
			page, err := unwrapResponse(s.Evidence.ListEvidence(ctx, connect.NewRequest(&zuvarov1.ListEvidenceRequest{Offset: uint32(offset)})))
			return len(page.GetCases()) == 0 || page.GetCases()[0].GetId() != entry.GetId(), err
		}
	}
	return false, nil
}

// NewVoteRequests splits votes into requests of SubmitEvidence that are within its limit.
func NewVoteRequests(votes []types.SignedStatement) (requests []*zuvarov1.SubmitEvidenceRequest) {
	for chunk := range slices.Chunk(votes, zuvarov1.MaxEvidenceVotes) {
		request := new(zuvarov1.SubmitEvidenceRequest)
		for _, vote := range chunk {
			request.Votes = append(request.Votes, vote.AppendTo(nil))
		}
		requests = append(requests, request)
	}
	return requests
}
