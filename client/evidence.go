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

// casePager reads the pages of one node's list. Offsets shift between pages, but the committed cases, which come first,
// keep their relative order, and so do the others. So each page must overlap the cases that are read already.
type casePager struct {
	Services
	// byteCount includes the cases that are read again, so maxBytes also bounds the number of pages.
	byteCount, maxBytes int
	missingHeightCount  uint64
	maxPageLength       int
	committed           []*zuvarov1.EvidenceCase
}

type casePage struct {
	cases  []*zuvarov1.EvidenceCase
	offset int
	isLast bool
}

func isCommittedCase(entry *zuvarov1.EvidenceCase) bool { return entry.GetCommittedHeight() > 0 }

func (p casePage) countCommitted() (count int) {
	for count < len(p.cases) && isCommittedCase(p.cases[count]) {
		count++
	}
	return count
}

// fetchEvidencePages returns every case that the node holds throughout the call.
func (s Services) fetchEvidencePages(ctx context.Context, maxBytes int) ([]*zuvarov1.EvidenceCase, error) {
	pager := &casePager{Services: s, maxBytes: maxBytes}
	page, err := pager.fetchCommitted(ctx)
	if err != nil {
		return nil, err
	}
	uncommitted := page.cases[page.countCommitted():]
	if !page.isLast {
		if uncommitted, err = pager.fetchUncommitted(ctx, page); err != nil {
			return nil, err
		}
		// A block may have taken a pending case before its page was read.
		if _, err = pager.fetchCommitted(ctx); err != nil {
			return nil, err
		}
		isCommitted := map[string]bool{}
		for _, entry := range pager.committed {
			isCommitted[entry.GetId()] = true
		}
		uncommitted = slices.DeleteFunc(uncommitted, func(entry *zuvarov1.EvidenceCase) bool { return isCommitted[entry.GetId()] })
	}
	if pager.missingHeightCount > 0 {
		err = fmt.Errorf("%w: the node has yet to fetch or to read %d blocks", ErrIncompleteEvidence, pager.missingHeightCount)
	}
	return append(pager.committed, uncommitted...), err
}

func (p *casePager) fetchPage(ctx context.Context, offset int) (casePage, error) {
	response, err := unwrapResponse(p.Evidence.ListEvidence(ctx, connect.NewRequest(&zuvarov1.ListEvidenceRequest{Offset: uint32(offset)})))
	if err != nil {
		return casePage{}, err
	}
	if count := response.GetDamagedCount(); count > 0 {
		return casePage{}, fmt.Errorf("the node has %d damaged evidence records, so its list may be incomplete", count)
	}
	cases := response.GetCases()
	for _, entry := range cases {
		if p.byteCount += proto.Size(entry) + messageOverheadBytes*(1+len(entry.GetCulprits())); p.byteCount > p.maxBytes {
			return casePage{}, fmt.Errorf("the node lists %d cases, which exceed the limit of %d bytes", response.GetTotalCount(), p.maxBytes)
		}
	}
	p.missingHeightCount, p.maxPageLength = max(p.missingHeightCount, response.GetMissingHeightCount()), max(p.maxPageLength, len(cases))
	return casePage{cases: cases, offset: offset, isLast: len(cases) == 0 || offset+len(cases) >= int(response.GetTotalCount())}, nil
}

// fetchCommitted brings committed up to date, and returns the page in which the committed cases end.
func (p *casePager) fetchCommitted(ctx context.Context) (casePage, error) {
	for {
		page, err := p.fetchPage(ctx, max(len(p.committed)-1, 0))
		if err != nil {
			return casePage{}, err
		}
		count := page.countCommitted()
		if len(p.committed) > 0 && (count == 0 || page.cases[0].GetId() != p.committed[page.offset].GetId()) {
			p.committed = nil // The node has removed expired cases, or read older blocks.
			continue
		}
		if p.committed = append(p.committed[:page.offset], page.cases[:count]...); page.isLast || count < len(page.cases) {
			return page, nil
		}
	}
}

// fetchUncommitted returns the cases that no block holds, of which page has the first.
func (p *casePager) fetchUncommitted(ctx context.Context, page casePage) (cases []*zuvarov1.EvidenceCase, err error) {
	isListed := map[string]bool{}
	for err == nil {
		// Unless the page overlaps, the cases have moved to lower offsets.
		offset := max(page.offset-(p.maxPageLength+1)/2, 0)
		if page.offset == 0 || (len(page.cases) > 0 && (isCommittedCase(page.cases[0]) || isListed[page.cases[0].GetId()])) {
			for _, entry := range page.cases[page.countCommitted():] {
				if !isListed[entry.GetId()] {
					cases, isListed[entry.GetId()] = append(cases, entry), true
				}
			}
			if page.isLast {
				return cases, nil
			}
			offset = page.offset + max(len(page.cases)-1, 1)
		}
		page, err = p.fetchPage(ctx, offset)
	}
	return nil, err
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
