package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// referenceLookupTime is the time allowed to an index for each reference of a check.
	referenceLookupTime = 20 * time.Microsecond
	// A pass also asks maxUnlistedNodes nodes whose status did not list the firm, in case that has changed.
	maxUnlistedNodes = 3
	// secondAnswerHedgeCount hedge delays bound the wait for a second operator's answer.
	secondAnswerHedgeCount = 4
)

// indexAnswer is what trusted indexes say about a list of references.
type indexAnswer struct {
	// firstUses has a zero position for each reference that is unused in heights 1 to coveredHeight.
	firstUses     []types.Position
	coveredHeight types.Height
	// operator is the Endpoint.Firm of the node that answered first.
	operator string
}

// getIndexNodes returns the trusted nodes that keep the index of f, and then a few of the others.
func (f *firm) getIndexNodes() []*node {
	var listed, unlisted []*node
	for _, n := range f.trustedNodes {
		if n.mayIndex(f.Firm) {
			listed = append(listed, n)
		} else {
			unlisted = append(unlisted, n)
		}
	}
	if excess := len(unlisted) - maxUnlistedNodes; excess > 0 {
		unlisted = unlisted[rand.IntN(excess+1):][:maxUnlistedNodes]
	}
	return append(listed, unlisted...)
}

// lookUpReferences makes one pass over the index nodes of f. The answer of another firm's node is
// combined with that of a second operator, if one is up, so that neither alone can hide a used reference.
func (c *Client) lookUpReferences(ctx context.Context, f *firm, references []string, minHeight types.Height) (*indexAnswer, error) {
	verifiedHeight := c.chain.getHeight()
	minHeight = max(minHeight, verifiedHeight-min(verifiedHeight, c.getHeightSlack()))
	message := &zuvarov1.CheckReferencesRequest{Firm: f.Firm, References: references, MinHeight: uint64(minHeight)}
	lookup := request[*indexAnswer]{
		getCandidates: f.getIndexNodes, workTime: time.Duration(len(references)) * referenceLookupTime,
		send: func(ctx context.Context, n *node) (*indexAnswer, error) { return c.askIndex(ctx, n, f, message) },
	}
	answer, err := lookup.runPass(ctx, c.pool)
	if err != nil || answer.operator == f.Firm {
		return answer, err
	}
	lookup.getCandidates = func() []*node {
		return slices.DeleteFunc(f.getIndexNodes(), func(n *node) bool { return n.Firm == answer.operator || !n.isHealthy() || !n.mayIndex(f.Firm) })
	}
	ctx, cancel := context.WithTimeout(ctx, secondAnswerHedgeCount*(c.pool.getHedgeDelay()+lookup.workTime))
	defer cancel()
	// Without a second answer the first one stands, because the config trusts its node.
	if second, err := lookup.runPass(ctx, c.pool); err == nil && second != nil {
		answer.merge(second)
	}
	return answer, nil
}

// merge keeps a reference unused only in the heights for which both answers say so.
func (a *indexAnswer) merge(other *indexAnswer) {
	a.coveredHeight = min(a.coveredHeight, other.coveredHeight)
	for index, position := range other.firstUses {
		if known := a.firstUses[index]; position.Height != 0 && (known.Height == 0 || position.Compare(known) < 0) {
			a.firstUses[index] = position
		}
	}
}

func (c *Client) askIndex(ctx context.Context, n *node, f *firm, message *zuvarov1.CheckReferencesRequest) (*indexAnswer, error) {
	c.counters.referenceChecks.Add(1)
	call := connect.NewRequest(message)
	if err := n.addCredentials(call.Header(), c.chainID, f.FirmKey); err != nil {
		return nil, err
	}
	response, err := n.Ledger.CheckReferences(ctx, call)
	if err != nil {
		return nil, err
	}
	covered := response.Msg.GetCoveredRange()
	if covered.GetFirstHeight() != 1 || covered.GetLastHeight() < message.GetMinHeight() {
		// A NodeError leaves the node healthy: it can take batches while it rebuilds its index.
		return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf(
			"index covers heights %d to %d, expected 1 to at least %d", covered.GetFirstHeight(), covered.GetLastHeight(), message.GetMinHeight())}
	}
	answer := &indexAnswer{firstUses: make([]types.Position, len(message.GetReferences())), coveredHeight: types.Height(covered.GetLastHeight()), operator: n.Firm}
	for _, used := range response.Msg.GetUsedReferences() {
		if int(used.GetReferenceIndex()) >= len(answer.firstUses) || used.GetPosition().GetHeight() == 0 {
			return nil, fmt.Errorf("%w: used reference %d of %d has position %v", verify.ErrInvalid, used.GetReferenceIndex(), len(answer.firstUses), used.GetPosition())
		}
		answer.firstUses[used.GetReferenceIndex()] = parsePosition(used.GetPosition())
	}
	return answer, nil
}
