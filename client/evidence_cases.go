package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// unconfirmedCaseState replaces a case's state if no quorum gave the same one.
const unconfirmedCaseState = "verified"

// evidenceSubmissionTime is how long a node may examine submitted votes, beyond the timeout of a trivial request.
const evidenceSubmissionTime = 8 * time.Second

// ListEvidence returns the cases that the own firm's node holds, or a list that a quorum of other firms hold alike.
func (c *Client) ListEvidence(ctx context.Context) ([]*zuvarov1.EvidenceCase, error) {
	return quorumRead[[]*zuvarov1.EvidenceCase]{
		ownFirm: c.selectOwnFirm(""), workTime: historyReadTime,
		send: func(ctx context.Context, n *node) ([]*zuvarov1.EvidenceCase, error) {
			cases, err := n.ListEvidence(ctx)
			slices.SortFunc(cases, func(a, b *zuvarov1.EvidenceCase) int {
				return cmp.Or(cmp.Compare(a.GetHeight(), b.GetHeight()), cmp.Compare(a.GetId(), b.GetId()))
			})
			return cases, err
		},
		confirms: func(witness, candidate []*zuvarov1.EvidenceCase) bool {
			return slices.EqualFunc(witness, candidate, func(a, b *zuvarov1.EvidenceCase) bool { return proto.Equal(a, b) })
		},
	}.fetchAnswer(ctx, c)
}

// ExportEvidence returns the verified file of the case with id, or ErrNotFound.
func (c *Client) ExportEvidence(ctx context.Context, id string) ([]byte, error) {
	return quorumRead[[]byte]{
		ownFirm: c.selectOwnFirm(""), workTime: historyReadTime, isProven: func([]byte) bool { return true },
		send: func(ctx context.Context, n *node) ([]byte, error) {
			response, err := unwrapResponse(n.Evidence.ExportEvidence(ctx, connect.NewRequest(&zuvarov1.ExportEvidenceRequest{Id: id})))
			if err != nil {
				return nil, err
			}
			verified, err := c.verifyCase(response.GetProofFile())
			if err == nil && !strings.EqualFold(verified.GetId(), id) {
				err = fmt.Errorf("%w: got case %s, expected %.64q", verify.ErrInvalid, verified.GetId(), id)
			}
			return []byte(verified.GetProofFile()), err
		},
	}.fetchAnswer(ctx, c)
}

// verifyCase returns the case that the file text proves, without its state.
func (c *Client) verifyCase(text string) (*zuvarov1.EvidenceCase, error) {
	file, err := verify.DecodeEvidenceFile([]byte(text))
	if err != nil {
		return nil, err
	}
	verdict := file.Check(c.chain.lightClient.GetAnchor())
	if verdict.Result != verify.CulpritsNamed && verdict.Result != verify.ForkUnattributed {
		return nil, fmt.Errorf("%w: the node sent evidence with verdict %s: %s", verify.ErrInvalid, verdict.Result, verdict.Reason)
	}
	id := new(file.GetEvidence()).GetCaseID()
	verified := &zuvarov1.EvidenceCase{
		Id: hex.EncodeToString(id[:]), Class: verdict.Class, Height: uint64(verdict.Height), State: unconfirmedCaseState,
		CulpritPower: uint64(verdict.CulpritPower), TotalPower: uint64(verdict.TotalPower), ProofFile: text,
	}
	for _, culprit := range verdict.Culprits {
		verified.Culprits = append(verified.Culprits, &zuvarov1.Culprit{Validator: culprit.Validator, Firm: culprit.Firm, Power: uint64(culprit.Power)})
	}
	return verified, nil
}

// SubmitEvidence sends requests to the own firm's node or to a quorum of other firms, so that no accused firm can
// discard them. It returns every case that results, verified, and each count as the highest that a node gave.
func (c *Client) SubmitEvidence(ctx context.Context, requests []*zuvarov1.SubmitEvidenceRequest) (*zuvarov1.SubmitEvidenceResponse, error) {
	ownFirm := c.selectOwnFirm("")
	quorum := c.getQuorum(ownFirm)
	submission := request[*zuvarov1.SubmitEvidenceResponse]{
		getCandidates: func() []*node {
			return moveToFront(c.pool.nodes, func(n *node) bool { return n.isTrustedBy(ownFirm) })
		},
		workTime: evidenceSubmissionTime,
		send: func(ctx context.Context, n *node) (*zuvarov1.SubmitEvidenceResponse, error) {
			return c.submitEvidenceTo(ctx, n, requests)
		},
	}
	return retryRead(ctx, c, ownFirm, func(ctx context.Context) (*zuvarov1.SubmitEvidenceResponse, error) {
		var answers []answer[*zuvarov1.SubmitEvidenceResponse]
		err := submission.collectAnswers(ctx, c.pool, quorum, func(n *node, response *zuvarov1.SubmitEvidenceResponse) bool {
			answers = append(answers, answer[*zuvarov1.SubmitEvidenceResponse]{node: n, value: response})
			return isConfirmed(quorum, answers, func(*zuvarov1.SubmitEvidenceResponse) bool { return true })
		})
		// A verified case needs no quorum, and an accuser must get it even if few firms answer.
		if merged := mergeEvidenceAnswers(quorum, answers); err == nil || (errors.Is(err, ErrNoQuorum) && len(merged.GetCases()) > 0) {
			return merged, nil
		}
		return nil, err
	})
}

func (c *Client) submitEvidenceTo(ctx context.Context, n *node, requests []*zuvarov1.SubmitEvidenceRequest) (*zuvarov1.SubmitEvidenceResponse, error) {
	total := new(zuvarov1.SubmitEvidenceResponse)
	for _, request := range requests {
		response, err := unwrapResponse(n.Evidence.SubmitEvidence(ctx, connect.NewRequest(request)))
		if err != nil {
			return nil, err
		}
		total.DeferredCount += response.GetDeferredCount()
		total.UnexaminedCount += response.GetUnexaminedCount()
		total.ExpiredCount += response.GetExpiredCount()
		for _, claimed := range response.GetCases() {
			verified, err := c.verifyCase(claimed.GetProofFile())
			if err != nil {
				return nil, err
			}
			verified.State, verified.CommittedHeight = claimed.GetState(), claimed.GetCommittedHeight()
			total.Cases = append(total.Cases, verified)
		}
	}
	return total, nil
}

// mergeEvidenceAnswers lists each case of answers once. It returns nil if there is no answer.
func mergeEvidenceAnswers(quorum firmQuorum, answers []answer[*zuvarov1.SubmitEvidenceResponse]) (merged *zuvarov1.SubmitEvidenceResponse) {
	var cases []*zuvarov1.EvidenceCase
	isListed := map[string]bool{}
	for _, answer := range answers {
		merged = &zuvarov1.SubmitEvidenceResponse{
			DeferredCount:   max(merged.GetDeferredCount(), answer.value.GetDeferredCount()),
			UnexaminedCount: max(merged.GetUnexaminedCount(), answer.value.GetUnexaminedCount()),
			ExpiredCount:    max(merged.GetExpiredCount(), answer.value.GetExpiredCount()),
		}
		for _, found := range answer.value.GetCases() {
			if isListed[found.GetId()] {
				continue
			}
			if !isConfirmed(quorum, answers, func(witness *zuvarov1.SubmitEvidenceResponse) bool {
				return slices.ContainsFunc(witness.GetCases(), func(other *zuvarov1.EvidenceCase) bool {
					return other.GetId() == found.GetId() && other.GetState() == found.GetState() && other.GetCommittedHeight() == found.GetCommittedHeight()
				})
			}) {
				found.State, found.CommittedHeight = unconfirmedCaseState, 0
			}
			cases, isListed[found.GetId()] = append(cases, found), true
		}
	}
	if merged != nil {
		merged.Cases = cases
	}
	return merged
}
