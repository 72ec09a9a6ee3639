package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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

// ListEvidence returns the cases that the own firm's node holds, or every committed one that any of a quorum of other firms
// holds. Pending cases, fork proofs and expired cases differ between nodes, so one that no quorum holds is verified instead, and has the
// state "verified". If the nodes that answer are not current, or only the own firm's does and it lacks blocks, the cases come
// with ErrIncompleteEvidence.
func (c *Client) ListEvidence(ctx context.Context) ([]*zuvarov1.EvidenceCase, error) {
	ownFirm := c.selectOwnFirm("")
	read := &caseListRead{Client: c, verifiedCases: map[string]*zuvarov1.EvidenceCase{}}
	list, err := retryRead(ctx, c, ownFirm, func(ctx context.Context) (caseList, error) { return read.collectCaseLists(ctx, ownFirm) })
	slices.SortFunc(list.cases, compareCases)
	return list.cases, cmp.Or(err, list.incompleteErr)
}

// caseListRead is the state that the passes of one ListEvidence share.
type caseListRead struct {
	*Client
	// verifiedCases has the cases that were exported and verified, by id.
	verifiedCases map[string]*zuvarov1.EvidenceCase
	passCount     int
}

// caseList is the answer of one node, or the result of several.
type caseList struct {
	cases         []*zuvarov1.EvidenceCase
	incompleteErr error
	// barrierErr is set if the node could not show that it is current.
	barrierErr error
}

func compareCases(a, b *zuvarov1.EvidenceCase) int {
	return cmp.Or(cmp.Compare(a.GetHeight(), b.GetHeight()), cmp.Compare(a.GetId(), b.GetId()))
}

func isSameCase(a, b *zuvarov1.EvidenceCase) bool { return proto.Equal(a, b) }

// listCommitted returns the cases of the sorted list that a block holds.
func (l caseList) listCommitted() []*zuvarov1.EvidenceCase {
	return slices.DeleteFunc(slices.Clone(l.cases), func(entry *zuvarov1.EvidenceCase) bool { return entry.GetCommittedHeight() == 0 })
}

func (c *caseListRead) collectCaseLists(ctx context.Context, ownFirm string) (caseList, error) {
	quorum := c.getQuorum(ownFirm)
	var answers, agreeing, staleAnswers, staleAgreeing []answer[caseList]
	var partial caseList
	// Each group of agreeing lists is merged under the rule that accepted it.
	var agreeingQuorum, staleQuorum firmQuorum
	// An own node that is cut off can be the only one with a fork proof, and the pass does not wait for its barrier.
	var ownLists sync.Map
	passCtx, cancelPass := context.WithCancel(ctx)
	merger := c.startDelayedMerge(passCtx, cancelPass, quorum, &ownLists)
	err := request[caseList]{
		getCandidates: func() []*node { return c.getReadNodes(ownFirm) }, workTime: historyReadTime,
		send: func(ctx context.Context, n *node) (caseList, error) {
			if quorum.isOwnNode(n) {
				cases, _ := n.ListEvidence(ctx) // The second call reports errors.
				ownLists.Store(n, cases)
			}
			barrierErr := n.waitUntilCurrent(ctx)
			maxBytes := maxEvidenceListBytes
			if quorum.isOwnNode(n) {
				maxBytes = math.MaxInt // An offender can make the true list longer than any limit.
			}
			cases, err := n.fetchEvidencePages(ctx, maxBytes)
			if slices.SortFunc(cases, compareCases); errors.Is(err, ErrIncompleteEvidence) {
				return caseList{cases: cases, incompleteErr: err}, nil
			}
			return caseList{cases: cases, barrierErr: barrierErr}, err
		},
	}.collectAnswers(passCtx, c.pool, quorum, func(n *node, latest caseList) bool {
		if latest.incompleteErr != nil {
			if quorum.isOwnNode(n) {
				partial = latest
			}
			return false
		}
		if latest.barrierErr != nil {
			if staleAnswers = append(staleAnswers, answer[caseList]{node: n, value: latest}); staleAgreeing == nil {
				staleQuorum = quorum.pinRule()
				staleAgreeing = findAgreeingLists(staleQuorum, staleAnswers)
			}
			return false
		}
		answers = append(answers, answer[caseList]{node: n, value: latest})
		merger.setAnswers(answers)
		agreeingQuorum = quorum.pinRule()
		agreeing = findAgreeingLists(agreeingQuorum, answers)
		return agreeing != nil
	})
	cancelPass()
	merger.worker.Wait()
	ownAnswers := c.listOwnAnswers(&ownLists)
	if err == nil {
		return caseList{cases: c.mergeCaseLists(ctx, agreeingQuorum, slices.Concat(answers, ownAnswers), slices.Concat(agreeing, ownAnswers))}, nil
	}
	if merger.isComplete {
		return caseList{cases: merger.cases}, nil
	}
	// A second pass ends most differences.
	if c.passCount++; c.passCount > 1 {
		if cases, isComplete := c.mergeDifferingLists(ctx, quorum.pinRule(), answers, ownAnswers); isComplete {
			return caseList{cases: cases}, nil
		}
	}
	switch {
	case partial.incompleteErr != nil:
		return partial, nil
	case staleAgreeing != nil: // No node of a halted chain is current, and its evidence must stay readable.
		incompleteErr := fmt.Errorf("%w: %s", ErrIncompleteEvidence, staleAgreeing[0].value.barrierErr.Error())
		return caseList{cases: c.mergeCaseLists(ctx, staleQuorum, staleAnswers, staleAgreeing), incompleteErr: incompleteErr}, nil
	case c.passCount > 1 && len(staleAnswers) > 0 && !isConfirmed(quorum, answers, func(caseList) bool { return true }):
		if cases, isComplete := c.mergeDifferingLists(ctx, quorum.pinRule(), slices.Concat(answers, staleAnswers), ownAnswers); isComplete {
			return caseList{cases: cases, incompleteErr: fmt.Errorf("%w: %s", ErrIncompleteEvidence, staleAnswers[0].value.barrierErr.Error())}, nil
		}
	}
	return caseList{}, err
}

// listOwnAnswers returns the lists in ownLists, which has the cases of each own node that has answered.
func (c *caseListRead) listOwnAnswers(ownLists *sync.Map) (ownAnswers []answer[caseList]) {
	for _, n := range c.pool.nodes {
		stored, _ := ownLists.Load(n)
		if cases, isListed := stored.([]*zuvarov1.EvidenceCase); isListed {
			ownAnswers = append(ownAnswers, answer[caseList]{node: n, value: caseList{cases: slices.SortedFunc(slices.Values(cases), compareCases)}})
		}
	}
	return ownAnswers
}

// delayedMerge merges differing lists while their pass still waits for a node, which may be faulty and never answer.
type delayedMerge struct {
	timer   *time.Timer
	answers atomic.Pointer[[]answer[caseList]]
	worker  sync.WaitGroup
	// cases and isComplete are the result, once worker has ended.
	cases      []*zuvarov1.EvidenceCase
	isComplete bool
}

func (m *delayedMerge) setAnswers(answers []answer[caseList]) {
	m.answers.Store(&answers)
	m.timer.Reset(witnessTimeout)
}

// startDelayedMerge tries a merge after each witnessTimeout without a new answer, until ctx ends. A complete one calls cancelPass.
func (c *caseListRead) startDelayedMerge(ctx context.Context, cancelPass func(), quorum firmQuorum, ownLists *sync.Map) *delayedMerge {
	m := &delayedMerge{timer: time.NewTimer(witnessTimeout)}
	m.setAnswers(nil)
	m.worker.Go(func() {
		defer cancelPass()
		for !m.isComplete {
			select {
			case <-ctx.Done():
				return
			case <-m.timer.C:
			}
			m.cases, m.isComplete = c.mergeDifferingLists(ctx, quorum.pinRule(), *m.answers.Load(), c.listOwnAnswers(ownLists))
			// The end of ctx interrupts the exports, so uncommitted cases may be missing.
			m.isComplete = m.isComplete && ctx.Err() == nil
			m.timer.Reset(witnessTimeout)
		}
	})
	return m
}

func (l caseList) containsCase(entry *zuvarov1.EvidenceCase) bool {
	index, isFound := slices.BinarySearchFunc(l.cases, entry, compareCases)
	return isFound && isSameCase(l.cases[index], entry)
}

func isHeldByQuorum(quorum firmQuorum, answers []answer[caseList], entry *zuvarov1.EvidenceCase) bool {
	return isConfirmed(quorum, answers, func(witness caseList) bool { return witness.containsCase(entry) })
}

// findAgreeingLists returns the answers each of whose committed cases a quorum holds, or nil if they are no quorum. One of
// them is honest, so those cases are complete. The lists need not be equal: each node removes expired cases at its own heights.
func findAgreeingLists(quorum firmQuorum, answers []answer[caseList]) []answer[caseList] {
	confirmedCases := map[string]*zuvarov1.EvidenceCase{}
	isUnconfirmed := func(entry *zuvarov1.EvidenceCase) bool {
		if !isSameCase(confirmedCases[entry.GetId()], entry) && !isHeldByQuorum(quorum, answers, entry) {
			return true
		}
		confirmedCases[entry.GetId()] = entry
		return false
	}
	agreeing := slices.DeleteFunc(slices.Clone(answers), func(held answer[caseList]) bool {
		return slices.ContainsFunc(held.value.listCommitted(), isUnconfirmed)
	})
	if !isConfirmed(quorum, agreeing, func(caseList) bool { return true }) {
		return nil
	}
	return agreeing
}

// mergeDifferingLists verifies the cases on which answers differ, and reports whether the result has every committed case
// of a quorum of them.
func (c *caseListRead) mergeDifferingLists(ctx context.Context, quorum firmQuorum, answers, ownAnswers []answer[caseList]) (merged []*zuvarov1.EvidenceCase, isComplete bool) {
	if !isConfirmed(quorum, answers, func(caseList) bool { return true }) {
		return nil, false
	}
	merged = c.mergeCaseLists(ctx, quorum, slices.Concat(answers, ownAnswers), slices.Concat(answers, ownAnswers))
	isListed := map[string]bool{}
	for _, entry := range merged {
		isListed[entry.GetId()] = true
	}
	return merged, isConfirmed(quorum, answers, func(witness caseList) bool {
		return !slices.ContainsFunc(witness.listCommitted(), func(entry *zuvarov1.EvidenceCase) bool { return !isListed[entry.GetId()] })
	})
}

// mergeCaseLists returns each case of selected once: as it is if a quorum of answers holds it, and otherwise if its file verifies.
func (c *caseListRead) mergeCaseLists(ctx context.Context, quorum firmQuorum, answers, selected []answer[caseList]) (merged []*zuvarov1.EvidenceCase) {
	isListed := map[string]bool{}
	// Another quorum may still hold a committed case as pending.
	for _, isCommitted := range []bool{true, false} {
		for _, held := range selected {
			for _, entry := range held.value.cases {
				if (entry.GetCommittedHeight() > 0) == isCommitted && !isListed[entry.GetId()] && isHeldByQuorum(quorum, answers, entry) {
					merged, isListed[entry.GetId()] = append(merged, entry), true
				}
			}
		}
	}
	for _, held := range selected {
		// A faulty node can list any number of cases, and answer slowly. It gets a share of the time that remains.
		timeout := witnessTimeout
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			timeout = min(timeout, time.Until(deadline)/time.Duration(len(selected)+1))
		}
		exportCtx, cancel := context.WithTimeout(ctx, timeout)
		for _, entry := range held.value.cases {
			id := entry.GetId()
			if !isListed[id] && c.verifiedCases[id] == nil && exportCtx.Err() == nil {
				if verified, err := c.exportCase(exportCtx, held.node, id); err == nil {
					verified.ProofFile, c.verifiedCases[id] = "", verified
				}
			}
			if verified := c.verifiedCases[id]; verified != nil && !isListed[verified.GetId()] {
				merged, isListed[verified.GetId()] = append(merged, verified), true
			}
		}
		cancel()
	}
	return merged
}

// exportCase returns the verified case with id from n, without its state.
func (c *Client) exportCase(ctx context.Context, n *node, id string) (*zuvarov1.EvidenceCase, error) {
	response, err := unwrapResponse(n.Evidence.ExportEvidence(ctx, connect.NewRequest(&zuvarov1.ExportEvidenceRequest{Id: id})))
	if err != nil {
		return nil, err
	}
	verified, err := c.verifyCase(response.GetProofFile())
	if err == nil && !strings.EqualFold(verified.GetId(), id) {
		return nil, fmt.Errorf("%w: got case %s, expected %.64q", verify.ErrInvalid, verified.GetId(), id)
	}
	return verified.EvidenceCase, err
}

// ExportEvidence returns the verified file of the case with id, or ErrNotFound.
func (c *Client) ExportEvidence(ctx context.Context, id string) ([]byte, error) {
	return quorumRead[[]byte]{
		ownFirm: c.selectOwnFirm(""), workTime: historyReadTime, isProven: func([]byte) bool { return true },
		send: func(ctx context.Context, n *node) ([]byte, error) {
			verified, err := c.exportCase(ctx, n, id)
			if err != nil && errors.Is(n.convertError(err), ErrNotFound) {
				if err = n.waitUntilCurrent(ctx); err == nil {
					verified, err = c.exportCase(ctx, n, id)
				}
			}
			return []byte(verified.GetProofFile()), err
		},
	}.fetchAnswer(ctx, c)
}

// verifiedCase is a case that the client has derived from its file.
type verifiedCase struct {
	*zuvarov1.EvidenceCase
	// offenseKey is equal for the cases that prove the same offenses, and differs between a fork and a lesser proof.
	offenseKey string
}

// evidenceAnswer is one node's answer to all requests of a submission.
type evidenceAnswer struct {
	counts *zuvarov1.SubmitEvidenceResponse
	cases  []verifiedCase
}

// verifyCase returns the case that the file text proves, without its state.
func (c *Client) verifyCase(text string) (verifiedCase, error) {
	file, err := verify.DecodeEvidenceFile([]byte(text))
	if err != nil {
		return verifiedCase{}, err
	}
	verdict := file.Check(c.chain.lightClient.GetAnchor())
	if verdict.Result != verify.CulpritsNamed && verdict.Result != verify.ForkUnattributed {
		return verifiedCase{}, fmt.Errorf("%w: the node sent evidence with verdict %s: %s", verify.ErrInvalid, verdict.Result, verdict.Reason)
	}
	id := new(file.GetEvidence()).GetCaseID()
	verified := &zuvarov1.EvidenceCase{
		Id: hex.EncodeToString(id[:]), Class: verdict.Class, Height: uint64(verdict.Height), State: unconfirmedCaseState,
		CulpritPower: uint64(verdict.CulpritPower), TotalPower: uint64(verdict.TotalPower), ProofFile: text,
	}
	for _, culprit := range verdict.Culprits {
		verified.Culprits = append(verified.Culprits, &zuvarov1.Culprit{Validator: culprit.Validator, Firm: culprit.Firm, Power: uint64(culprit.Power)})
	}
	return verifiedCase{verified, getOffenseKey(&verdict)}, nil
}

func getOffenseKey(verdict *verify.Verdict) string {
	key := fmt.Appendf(nil, "%s %d %t %d", verdict.Class, verdict.Height, verdict.IsFork, verdict.TotalPower)
	for _, culprit := range verdict.Culprits {
		key = fmt.Appendf(key, " %x %d", culprit.PublicKey[:], culprit.Power)
	}
	return string(key)
}

// SubmitEvidence sends requests to the own firm's node or to a quorum of other firms, so that no accused firm can
// discard them. It returns the cases that result, verified, and each count as the highest that a node gave. Of the cases
// that prove the same offenses it returns one.
// Proof files that exceed the limit of a request are compared by the client, which submits the evidence instead.
func (c *Client) SubmitEvidence(ctx context.Context, requests []*zuvarov1.SubmitEvidenceRequest) (*zuvarov1.SubmitEvidenceResponse, error) {
	requests, err := c.replaceOversizedRequests(ctx, requests)
	if err != nil {
		return nil, err
	}
	ownFirm := c.selectOwnFirm("")
	quorum := c.getQuorum(ownFirm)
	submission := request[evidenceAnswer]{
		getCandidates: func() []*node {
			return moveToFront(c.pool.nodes, func(n *node) bool { return n.isTrustedBy(ownFirm) })
		},
		workTime: evidenceSubmissionTime,
		send: func(ctx context.Context, n *node) (evidenceAnswer, error) {
			return c.submitEvidenceTo(ctx, n, requests)
		},
	}
	return retryRead(ctx, c, ownFirm, func(ctx context.Context) (*zuvarov1.SubmitEvidenceResponse, error) {
		var answers []answer[evidenceAnswer]
		err := submission.collectAnswers(ctx, c.pool, quorum, func(n *node, response evidenceAnswer) bool {
			answers = append(answers, answer[evidenceAnswer]{node: n, value: response})
			return isConfirmed(quorum, answers, func(evidenceAnswer) bool { return true })
		})
		// A verified case needs no quorum, and an accuser must get it even if few firms answer.
		if merged := mergeEvidenceAnswers(quorum, answers); err == nil || (errors.Is(err, ErrNoQuorum) && len(merged.GetCases()) > 0) {
			return merged, nil
		}
		return nil, err
	})
}

// submitEvidenceTo sends every request, also after one has failed. As a node does for the items of one request, it
// reports a failure as an error only if there is no case, and otherwise in UnexaminedCount.
func (c *Client) submitEvidenceTo(ctx context.Context, n *node, requests []*zuvarov1.SubmitEvidenceRequest) (evidenceAnswer, error) {
	total := new(zuvarov1.SubmitEvidenceResponse)
	var cases []verifiedCase
	var firstErr error
	for _, request := range requests {
		response, err := unwrapResponse(n.Evidence.SubmitEvidence(ctx, connect.NewRequest(request)))
		if err != nil {
			firstErr = cmp.Or(firstErr, err)
			total.UnexaminedCount += uint32(len(request.GetVotes()) + len(request.GetProofFiles()))
			continue
		}
		total.DeferredCount += response.GetDeferredCount()
		total.UnexaminedCount += response.GetUnexaminedCount()
		total.ExpiredCount += response.GetExpiredCount()
		for _, claimed := range response.GetCases() {
			verified, err := c.verifyCase(claimed.GetProofFile())
			if err != nil {
				return evidenceAnswer{}, err
			}
			verified.State, verified.CommittedHeight = claimed.GetState(), claimed.GetCommittedHeight()
			cases = append(cases, verified)
		}
	}
	if firstErr != nil && len(cases) == 0 {
		return evidenceAnswer{}, firstErr
	}
	return evidenceAnswer{counts: total, cases: cases}, nil
}

// mergeEvidenceAnswers returns the highest counts of answers, and their merged cases. It returns nil if there is no answer.
func mergeEvidenceAnswers(quorum firmQuorum, answers []answer[evidenceAnswer]) (merged *zuvarov1.SubmitEvidenceResponse) {
	for _, answer := range answers {
		merged = &zuvarov1.SubmitEvidenceResponse{
			DeferredCount:   max(merged.GetDeferredCount(), answer.value.counts.GetDeferredCount()),
			UnexaminedCount: max(merged.GetUnexaminedCount(), answer.value.counts.GetUnexaminedCount()),
			ExpiredCount:    max(merged.GetExpiredCount(), answer.value.counts.GetExpiredCount()),
		}
	}
	if merged != nil {
		merged.Cases = mergeSubmittedCases(quorum, answers)
	}
	return merged
}

// mergeSubmittedCases returns one case for each offenseKey, because nodes prove the same offenses with different statements.
// It selects the case of which a quorum confirms the most.
func mergeSubmittedCases(quorum firmQuorum, answers []answer[evidenceAnswer]) (cases []*zuvarov1.EvidenceCase) {
	indexes, ranks := map[string]int{}, map[string]int{}
	for _, answer := range answers {
		for _, found := range answer.value.cases {
			confirmed, rank := confirmCaseState(quorum, answers, found)
			if index, isListed := indexes[found.offenseKey]; !isListed {
				indexes[found.offenseKey], ranks[found.offenseKey] = len(cases), rank
				cases = append(cases, confirmed)
			} else if rank > ranks[found.offenseKey] {
				cases[index], ranks[found.offenseKey] = confirmed, rank
			}
		}
	}
	return cases
}

// The ranks of a submitted case, by what a quorum confirms of it.
const (
	unconfirmedCaseRank = iota
	confirmedStateRank
	confirmedCaseRank
	committedCaseRank
)

// confirmCaseState returns a copy of found without the claims that no quorum of answers makes.
func confirmCaseState(quorum firmQuorum, answers []answer[evidenceAnswer], found verifiedCase) (confirmed *zuvarov1.EvidenceCase, rank int) {
	hasQuorum := func(isMatch func(verifiedCase) bool) bool {
		return isConfirmed(quorum, answers, func(witness evidenceAnswer) bool {
			return slices.ContainsFunc(witness.cases, func(other verifiedCase) bool { return other.State == found.State && isMatch(other) })
		})
	}
	confirmed = proto.CloneOf(found.EvidenceCase)
	if hasQuorum(func(other verifiedCase) bool {
		return other.Id == found.Id && other.CommittedHeight == found.CommittedHeight
	}) {
		if found.CommittedHeight > 0 {
			return confirmed, committedCaseRank
		}
		return confirmed, confirmedCaseRank
	}
	confirmed.CommittedHeight = 0
	if hasQuorum(func(other verifiedCase) bool { return other.offenseKey == found.offenseKey }) {
		return confirmed, confirmedStateRank
	}
	confirmed.State = unconfirmedCaseState
	return confirmed, unconfirmedCaseRank
}
