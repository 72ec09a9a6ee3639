package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

const (
	// referenceLookupTime is the time allowed to an index for each reference of a check.
	referenceLookupTime = 20 * time.Microsecond
	// A pass also asks maxUnlistedNodes nodes whose status did not list the firm, in case that has changed.
	maxUnlistedNodes = 3
	// disputeTimeout is how long the receipt of a use may take if a quorum denies that use.
	disputeTimeout = time.Second
)

// errTooFewEndpoints ends a reference check at once, because no retry can reach a quorum.
var errTooFewEndpoints = errors.New("the client config lists too few trusted endpoints with a firm")

// getIndexNodes returns the trusted nodes that keep the index of f, and then a few of the others. The two nearest healthy own
// nodes are first however far they are, because other firms answer only in its absence. The nearest other firms follow.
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
	listed = moveToFront(moveToFront(sortByDistance(listed), func(n *node) bool { return n.isOwnedBy(f.Firm) }), (*node).isHealthy)
	if len(listed) > 0 {
		alternateOperators(listed[1:])
	}
	// A lagging own node still saves the requests to a quorum, unless its answers are slow too.
	hasSlowOwnChecks := f.ownCheckDelay.getDelay() >= maxEntryLag
	listed = moveToFront(listed, func(n *node) bool { return !n.isTooSlowAsEntry() || (n.isOwnedBy(f.Firm) && !hasSlowOwnChecks) })
	return append(listed, unlisted...)
}

// lookUpReferences makes one pass over the index nodes of f. It fails unless it decides at least one reference.
func (c *Client) lookUpReferences(ctx context.Context, f *firm, transfers []types.Transfer, minHeight types.Height) (*indexAnswer, error) {
	verifiedHeight := c.chain.getHeight()
	minHeight = max(minHeight, verifiedHeight-min(verifiedHeight, c.getHeightSlack()))
	upload := f.queue.uploads.startUpload(getLookupBytes(transfers))
	defer upload.releaseBytes()
	lookup := request[*indexAnswer]{
		getCandidates: f.getIndexNodes, workTime: max(time.Duration(len(transfers))*referenceLookupTime, upload.allowance),
		send: func(ctx context.Context, n *node) (*indexAnswer, error) {
			n.openRequestCount.Add(1)
			defer n.openRequestCount.Add(-1)
			startTime := time.Now()
			answer, err := c.askIndexInParts(ctx, n, f, transfers, minHeight)
			if n.isOwnedBy(f.Firm) {
				f.ownCheckDelay.recordDelay(time.Since(startTime) - n.getTransitTime())
			}
			if err != nil {
				if refusal := n.convertError(err); isPermanent(refusal) {
					f.checks.recordRefusal(ctx, c.getQuorum(f.Firm).newError(refusal))
				}
				return nil, err
			}
			upload.recordAnswer(n.getRoundTrip())
			// On another branch, a reference that an earlier run paid is unused.
			if _, err = c.chain.compareSavedBlocks(ctx, n, answer.coveredHeight); err != nil || !n.isOwnedBy(f.Firm) {
				return answer, err
			}
			if slices.ContainsFunc(answer.firstUses, isUsedPosition) {
				f.ownChecks.recordFailure()
			} else {
				f.ownChecks.missTime.advanceTo(upload.startTime)
			}
			return answer, nil
		},
	}
	tally := &referenceTally{quorum: c.getQuorum(f.Firm), referenceCount: len(transfers), provenUses: map[int]types.Position{}}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var proofs sync.WaitGroup
	err := lookup.collectAnswers(ctx, c.pool, tally.quorum, func(n *node, claim *indexAnswer) (isComplete bool) {
		if isComplete = tally.addClaim(n, claim); !isComplete && slices.ContainsFunc(claim.firstUses, isUsedPosition) {
			proofs.Go(func() {
				if c.examineClaim(ctx, f, transfers, tally, indexClaim{node: n, indexAnswer: claim}) {
					cancel()
				}
			})
		}
		return isComplete
	})
	if err != nil {
		proofs.Wait()
	}
	if answer := tally.getAnswer(); answer.hasDecidedReference() {
		return answer, nil
	}
	if err == nil {
		err = tally.quorum.newError(errors.New("a new witness rule or a late receipt voided the answers"))
	}
	if !tally.quorum.isReachableBy(c.lifetime, f.trustedNodes) {
		return nil, fmt.Errorf("%w: %w", errTooFewEndpoints, err)
	}
	return nil, err
}

// examineClaim gives tally the receipts of the uses that claim names, and reports whether every reference is decided.
// A claim without receipts delays the quorum's "unused" for at most disputeTimeout.
func (c *Client) examineClaim(ctx context.Context, f *firm, transfers []types.Transfer, tally *referenceTally, claim indexClaim) (isComplete bool) {
	// A further index usually decides sooner, and costs less than the receipts.
	if wait.ForDelay(ctx, c.pool.getHedgeDelay()) != nil {
		return false
	}
	proven := make(chan map[int]types.Position, 1)
	go func() { proven <- c.proveUses(ctx, f, transfers, claim) }()
	select {
	case uses := <-proven:
		return tally.addProvenUses(claim.node, uses)
	case <-time.After(disputeTimeout):
		return tally.addProvenUses(claim.node, nil) || tally.addProvenUses(claim.node, <-proven)
	}
}

func isUsedPosition(position types.Position) bool { return position.Height != 0 }

// proveUses returns those uses of claim that a receipt proves within one pass, by their index.
func (c *Client) proveUses(ctx context.Context, f *firm, transfers []types.Transfer, claim indexClaim) map[int]types.Position {
	var indexes []int
	claimedUses := claim.firstUses
	for index, position := range claimedUses {
		if isUsedPosition(position) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(a, b int) int { return claimedUses[a].Compare(claimedUses[b]) })
	provenUses := map[int]types.Position{}
	for chunk := range splitReceiptRequests(indexes, func(index int) types.Height { return claimedUses[index].Height }) {
		rows := make([]*row, len(chunk))
		for offset, index := range chunk {
			rows[offset] = &row{transfer: transfers[index], firstUse: claimedUses[index]}
		}
		// The node that made the claim is asked first: it answers, while others may be silent.
		receipts := c.newReceiptRequest(f, rows)
		candidates := moveToFront(receipts.getCandidates(), func(n *node) bool { return n == claim.node })
		receipts.getCandidates = func() []*node { return candidates }
		results, err := receipts.runPass(ctx, c.pool)
		if err != nil {
			break
		}
		for offset, index := range chunk {
			// The receipt of a pending post does not show its rows, so it proves no use by a lookalike.
			if first := results[offset]; first.HasReceipt() && !mayHideUse(first.GetOutcome(), &transfers[index]) &&
				transfers[index].GetReferenceQuery().IsDuplicateOf(first.GetOutcome().GetReferenceQuery()) {
				if provenUses[index] = (types.Position{}); isFirstUse(first.GetOutcome(), &transfers[index]) {
					provenUses[index] = claimedUses[index]
				}
			}
		}
	}
	return provenUses
}

// mayHideUse reports whether the receipt of outcome cannot show that it answers the query for transfer. For payee terms,
// a lookalike may have failed or paid another firm, and then a later one is the use.
func mayHideUse(outcome *types.Outcome, transfer *types.Transfer) bool {
	return getLookupQuery(transfer).HasPayeeTerms() && outcome.GetReference() != transfer.Reference
}

// isFirstUse reports whether outcome, which uses the reference of transfer, decides its result. An action shares its reference
// with the outcomes that follow from it, and the rows of a posted group share theirs. So a row of a group decides only if it paid transfer.
func isFirstUse(outcome *types.Outcome, transfer *types.Transfer) bool {
	return outcome.Kind == types.ActionOutcome || (outcome.Kind == types.ReferenceOutcome && outcome.Status.IsInterim()) ||
		(outcome.Kind == types.TransferOutcome && (outcome.GroupSize == 0 || (outcome.Status == types.StatusSettled && hasSameContent(outcome.Transfer, *transfer))))
}

// getLookupBytes returns about the size of a CheckReferencesRequest.
func getLookupBytes(transfers []types.Transfer) (byteCount int) {
	const termsAndFramingBytes = 10
	for index := range transfers {
		byteCount += len(transfers[index].Reference) + termsAndFramingBytes
	}
	return byteCount
}

// askIndexInParts is askIndex in as many requests as the body limit of n requires.
func (c *Client) askIndexInParts(ctx context.Context, n *node, f *firm, transfers []types.Transfer, minHeight types.Height) (*indexAnswer, error) {
	if getLookupBytes(transfers) <= n.bodyLimit.getBytes() {
		if answer, err := c.askIndex(ctx, n, f, transfers, minHeight); !errors.Is(err, errBodyTooLarge) || len(transfers) == 1 {
			return answer, err
		}
	}
	merged := &indexAnswer{coveredHeight: noHeightLimit}
	for half := range slices.Chunk(transfers, (len(transfers)+1)/2) {
		answer, err := c.askIndexInParts(ctx, n, f, half, minHeight)
		if err != nil {
			return nil, err
		}
		merged.firstUses, merged.coveredHeight = append(merged.firstUses, answer.firstUses...), min(merged.coveredHeight, answer.coveredHeight)
		merged.isUnconfirmed = append(merged.isUnconfirmed, answer.isUnconfirmed...)
	}
	return merged, nil
}

func (c *Client) askIndex(ctx context.Context, n *node, f *firm, transfers []types.Transfer, minHeight types.Height) (*indexAnswer, error) {
	message := &zuvarov1.CheckReferencesRequest{
		Firm: f.Firm, References: make([]string, len(transfers)), Terms: make([]uint64, len(transfers)), MinHeight: uint64(minHeight),
	}
	for index := range transfers {
		message.References[index], message.Terms[index] = transfers[index].Reference, getLookupQuery(&transfers[index]).Terms
	}
	c.counters.referenceChecks.Add(1)
	call := connect.NewRequest(message)
	if err := n.addCredentials(call.Header(), c.chainID, f.FirmKey); err != nil {
		return nil, err
	}
	response, err := n.Ledger.CheckReferences(ctx, call)
	if err != nil {
		return nil, err
	}
	if rule := response.Msg.GetReferenceRule(); rule < types.ReferenceRule {
		return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf(
			"the answer has reference_rule %d, expected at least %d, so it may omit lookalikes; upgrade the node", rule, types.ReferenceRule)}
	}
	covered := response.Msg.GetCoveredRange()
	if covered.GetFirstHeight() != 1 || covered.GetLastHeight() < message.GetMinHeight() {
		// A NodeError leaves the node healthy: it can take batches while it rebuilds its index.
		return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf(
			"index covers heights %d to %d, expected 1 to at least %d", covered.GetFirstHeight(), covered.GetLastHeight(), message.GetMinHeight())}
	}
	answer := &indexAnswer{
		firstUses: make([]types.Position, len(transfers)), isUnconfirmed: make([]bool, len(transfers)), coveredHeight: types.Height(covered.GetLastHeight()),
	}
	for _, used := range response.Msg.GetUsedReferences() {
		if int(used.GetReferenceIndex()) >= len(answer.firstUses) || used.GetPosition().GetHeight() == 0 {
			return nil, fmt.Errorf("%w: used reference %d of %d has position %v", verify.ErrInvalid, used.GetReferenceIndex(), len(answer.firstUses), used.GetPosition())
		}
		answer.firstUses[used.GetReferenceIndex()], answer.isUnconfirmed[used.GetReferenceIndex()] = parsePosition(used.GetPosition()), used.GetIsUnconfirmed()
	}
	for index := 0; index < len(transfers) && !response.Msg.GetComparesPayeeTerms(); index++ {
		if getLookupQuery(&transfers[index]).HasPayeeTerms() && !isUsedPosition(answer.firstUses[index]) {
			return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND,
				Message: "the answer lacks compares_payee_terms, so it may omit a payment to an earlier default account; upgrade the node, or state the credit account"}
		}
	}
	// A receipt of an earlier protocol does not show its batch, so the client only looks up repeats there.
	if protocol := response.Msg.GetProtocol(); protocol < uint32(types.Protocol3) && slices.Contains(answer.firstUses, types.Position{}) {
		return nil, &NodeError{URL: n.URL, Code: zuvarov1.ErrorCode_ERROR_CODE_NODE_BEHIND, Message: fmt.Sprintf(
			"the chain runs protocol %d, expected at least %d; with release 0.4.0, vote for --stop-for-upgrade protocol-3=HEIGHT and pass that stop", protocol, types.Protocol3)}
	}
	return answer, nil
}
