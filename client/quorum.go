package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// DefaultMinOtherFirms is the default and the lowest value of Config.MinOtherFirms.
const DefaultMinOtherFirms = types.MinWitnessFirms

// ErrNoQuorum means that neither the own firm nor enough other firms gave an answer that has no proof.
var ErrNoQuorum = errors.New("no quorum")

// firmQuorum is the rule for an answer without a proof: it needs a node of ownFirm, or nodes of minOtherFirms other
// firms that meet the types.WitnessRule. A node without Endpoint.Firm never counts, because any firm may operate it.
type firmQuorum struct {
	// ownFirm is empty for a client that has none.
	ownFirm       string
	minOtherFirms int
	witnesses     *witnessTracker
	// pinnedRule, if set, replaces the current rule of witnesses.
	pinnedRule *types.WitnessRule
}

// getQuorum returns the rule for the data of ownFirm, which may be empty.
func (c *Client) getQuorum(ownFirm string) firmQuorum {
	return firmQuorum{ownFirm: ownFirm, minOtherFirms: c.minOtherFirms, witnesses: &c.witnesses}
}

// pinRule returns q under the current rule, for judgements that must agree. A survey or an epoch proof can change the rule at any time.
func (q firmQuorum) pinRule() firmQuorum {
	if q.pinnedRule == nil {
		q.pinnedRule = q.witnesses.getRule()
	}
	return q
}

func (q firmQuorum) isOwnNode(n *node) bool { return n.isOwnedBy(q.ownFirm) }

// isReachedBy reports whether an answer that all of nodes gave is accepted.
func (q firmQuorum) isReachedBy(nodes []*node) bool {
	return slices.ContainsFunc(nodes, q.isOwnNode) || q.includesEveryKeyHolder(nodes) || q.isReachedByOtherFirms(nodes)
}

// includesEveryKeyHolder reports whether a client with the keys of several firms has a node of each among nodes.
func (q firmQuorum) includesEveryKeyHolder(nodes []*node) bool {
	firms := q.witnesses.client.firms
	for name := range firms {
		if !slices.ContainsFunc(nodes, func(n *node) bool { return n.Firm == name }) {
			return false
		}
	}
	return q.ownFirm == "" && len(firms) > 1
}

func (q firmQuorum) isReachedByOtherFirms(nodes []*node) bool {
	return q.pinRule().pinnedRule.IsMetBy(q.listOtherFirms(nodes), q.minOtherFirms)
}

// isReachableBy is isReachedBy for nodes that have not been asked, under a recent rule.
func (q firmQuorum) isReachableBy(ctx context.Context, nodes []*node) bool {
	if !slices.ContainsFunc(nodes, q.isOwnNode) {
		q.witnesses.startSurvey()(ctx)
	}
	return q.isReachedBy(nodes)
}

func (q firmQuorum) listOtherFirms(nodes []*node) (firms []string) {
	for _, n := range nodes {
		if !q.isOwnNode(n) {
			firms = append(firms, n.Firm)
		}
	}
	return firms
}

// newError returns an ErrNoQuorum that names the rule. It does not wrap cause, which is one node's claim.
func (q firmQuorum) newError(cause error) error {
	ownSetting := "own = true"
	if q.ownFirm != "" {
		ownSetting = fmt.Sprintf("firm = %q", q.ownFirm)
	}
	return fmt.Errorf("%w: expected an answer from an endpoint with %s, or equal answers from trusted endpoints of %d or more other firms "+
		"that hold more than a third of the power: %s", ErrNoQuorum, ownSetting, q.minOtherFirms, cause.Error())
}

// collectAnswers makes one pass over the candidates, and gives each successful answer to addAnswer until that
// returns true. It asks as many nodes at once as quorum needs, and a further one after each error or disagreement.
//
// A node with a wiped disk or a skewed clock refuses valid requests. So no refusal ends the pass, and the
// error is permanent only if a quorum of other firms refused with its code, or an own node did and no candidate is left.
func (r request[T]) collectAnswers(ctx context.Context, pool *nodePool, quorum firmQuorum, addAnswer func(*node, T) (isComplete bool)) error {
	var answeredNodes []*node
	var refusals []answer[T]
	var refusal, transientErr, historyErr error
	isComplete, send := false, r.send
	r.ownFirm = quorum.ownFirm
	r.send = func(ctx context.Context, n *node) (T, error) {
		if !quorum.isOwnNode(n) {
			defer quorum.witnesses.startSurvey()(ctx)
		}
		return send(ctx, n)
	}
	// The answers of other firms wait for a survey. That must not count against them in a comparison.
	if ctx.Value(nodeComparisonKey{}) != nil && len(quorum.listOtherFirms(r.getCandidates())) > 0 {
		quorum.witnesses.startSurvey()(ctx)
	}
	timeoutErr := r.askCandidates(ctx, pool, func(pendingNodes []*node) bool {
		return !quorum.isReachedBy(slices.Concat(answeredNodes, pendingNodes))
	}, func(answer answer[T]) passAction {
		switch {
		case answer.err == nil:
			if isComplete = addAnswer(answer.node, answer.value); isComplete {
				return acceptAnswer
			}
			if answeredNodes = appendNodeOnce(answeredNodes, answer.node); !quorum.isReachedBy(answeredNodes) {
				return awaitPendingNodes
			} else if r.repeatsDisagreements {
				return askNodesAgain
			}
		case isPermanent(answer.err):
			refusal, refusals = answer.err, append(refusals, answer)
		case lacksHistory(answer.err):
			if historyErr == nil { // Own nodes come first, and know most.
				historyErr = answer.err
			}
		default:
			transientErr = answer.err
		}
		return askNextNode
	})
	isExhausted := transientErr == nil && timeoutErr == nil && len(answeredNodes) == 0
	if isComplete {
		return nil
	}
	agreedRefusal := findAgreedRefusal(refusals, quorum.isReachedByOtherFirms)
	if agreedRefusal == nil && isExhausted {
		agreedRefusal = findAgreedRefusal(refusals, quorum.isReachedBy)
	}
	switch {
	case agreedRefusal != nil:
		return agreedRefusal
	case isExhausted && refusal == nil && historyErr != nil:
		return historyErr
	case refusal == nil && transientErr != nil && len(answeredNodes) == 0:
		return transientErr // It may name a retry delay.
	}
	return quorum.newError(cmp.Or(refusal, transientErr, timeoutErr, historyErr, fmt.Errorf("%d nodes answered", len(answeredNodes))))
}

// findAgreedRefusal returns the first of refusals whose code is that of nodes for which isReachedBy holds, or nil.
func findAgreedRefusal[T any](refusals []answer[T], isReachedBy func([]*node) bool) error {
	nodesByCode := map[zuvarov1.ErrorCode][]*node{}
	for _, refusal := range refusals {
		code := getErrorCode(refusal.err)
		nodesByCode[code] = append(nodesByCode[code], refusal.node)
	}
	for _, refusal := range refusals {
		if isReachedBy(nodesByCode[getErrorCode(refusal.err)]) {
			return refusal.err
		}
	}
	return nil
}
