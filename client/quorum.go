package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// DefaultMinOtherFirms is the default and the lowest value of Config.MinOtherFirms.
const DefaultMinOtherFirms = 2

// ErrNoQuorum means that neither the own firm nor enough other firms gave an answer that has no proof.
var ErrNoQuorum = errors.New("no quorum")

// firmQuorum is the rule for an answer without a proof: it needs a node of ownFirm, or nodes of
// minOtherFirms other firms. A node without Endpoint.Firm never counts, because any firm may operate it.
type firmQuorum struct {
	// ownFirm is empty for a client that has none.
	ownFirm       string
	minOtherFirms int
}

// getQuorum returns the rule for the data of ownFirm, which may be empty.
func (c *Client) getQuorum(ownFirm string) firmQuorum {
	return firmQuorum{ownFirm: ownFirm, minOtherFirms: c.minOtherFirms}
}

func (q firmQuorum) isOwnNode(n *node) bool { return n.isOwnedBy(q.ownFirm) }

// isReachedBy reports whether an answer that all of nodes gave is accepted.
func (q firmQuorum) isReachedBy(nodes []*node) bool {
	return slices.ContainsFunc(nodes, q.isOwnNode) || q.countOtherFirms(nodes) >= q.minOtherFirms
}

func (q firmQuorum) countOtherFirms(nodes []*node) (firmCount int) {
	for index, n := range nodes {
		if n.Firm != "" && !q.isOwnNode(n) && !slices.ContainsFunc(nodes[:index], func(other *node) bool { return other.Firm == n.Firm }) {
			firmCount++
		}
	}
	return firmCount
}

// newError returns an ErrNoQuorum that names the rule. It does not wrap cause, which is one node's claim.
func (q firmQuorum) newError(cause error) error {
	ownSetting := "own = true"
	if q.ownFirm != "" {
		ownSetting = fmt.Sprintf("firm = %q", q.ownFirm)
	}
	return fmt.Errorf("%w: expected an answer from an endpoint with %s, or equal answers from trusted endpoints of %d other firms: %s",
		ErrNoQuorum, ownSetting, q.minOtherFirms, cause.Error())
}

// collectAnswers makes one pass over the candidates, and gives each successful answer to addAnswer until that
// returns true. It asks as many nodes at once as quorum needs, and a further one after each error or disagreement.
//
// A node with a wiped disk or a skewed clock refuses valid requests. So no refusal ends the pass, and the
// error is permanent only if quorum.minOtherFirms other firms refused, or an own node did and no candidate is left.
func (r request[T]) collectAnswers(ctx context.Context, pool *nodePool, quorum firmQuorum, addAnswer func(*node, T) (isComplete bool)) error {
	var answeredNodes, refusingNodes []*node
	var refusal, transientErr, historyErr error
	isComplete := false
	timeoutErr := r.askCandidates(ctx, pool, func(pendingNodes []*node) bool {
		return !quorum.isReachedBy(slices.Concat(answeredNodes, pendingNodes))
	}, func(answer answer[T]) passAction {
		switch {
		case answer.err == nil:
			if isComplete = addAnswer(answer.node, answer.value); isComplete {
				return acceptAnswer
			}
			if answeredNodes = append(answeredNodes, answer.node); !quorum.isReachedBy(answeredNodes) {
				return awaitPendingNodes
			}
		case isPermanent(answer.err):
			refusal, refusingNodes = answer.err, append(refusingNodes, answer.node)
		case lacksHistory(answer.err):
			historyErr = answer.err
		default:
			transientErr = answer.err
		}
		return askNextNode
	})
	isExhausted := transientErr == nil && timeoutErr == nil && len(answeredNodes) == 0
	switch {
	case isComplete:
		return nil
	case quorum.countOtherFirms(refusingNodes) >= quorum.minOtherFirms, isExhausted && quorum.isReachedBy(refusingNodes):
		return refusal
	case isExhausted && refusal == nil && historyErr != nil:
		return historyErr
	case refusal == nil && transientErr != nil && len(answeredNodes) == 0:
		return transientErr // It may name a retry delay.
	}
	return quorum.newError(cmp.Or(refusal, transientErr, timeoutErr, historyErr, fmt.Errorf("%d nodes answered", len(answeredNodes))))
}
