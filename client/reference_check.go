package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/referencefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// checkEarlierChains fails if the row's firm used its reference on a predecessor of the chain.
func (r *row) checkEarlierChains() error {
	if r.firm == nil {
		return nil
	}
	err := r.firm.earlierReferences.CheckUnused(r.transfer.GetReferenceQuery())
	for _, transfer := range r.getFurtherTransfers() {
		err = cmp.Or(err, r.firm.earlierReferences.CheckUnused(transfer.GetReferenceQuery()))
	}
	if err == nil || errors.Is(err, referencefile.ErrDamaged) { // checkReferences then fails too, which makes the row unknown.
		return err
	}
	return fmt.Errorf("%w: %w", ErrReferenceUsed, err)
}

// recordEarlierUses skips a co-signed batch, which another firm may hold and execute all the same. SignDraft has checked it.
func (e *entry) recordEarlierUses() {
	for index := 0; index < len(e.rows) && !e.isCosigned(); index++ {
		e.rows[index].earlierUseErr = e.rows[index].checkEarlierChains()
	}
}

// addEarlierUse returns earlierUseErr, and the use on this chain that current shows, if any.
func (r *row) addEarlierUse(current Result) error {
	switch {
	case current.HasReceipt():
		return fmt.Errorf("%w; on this chain it has the status %s", r.earlierUseErr, current.Status)
	case current.Status == StatusRefused:
		return fmt.Errorf("%w; on this chain, %w", r.earlierUseErr, current.Err)
	}
	return r.earlierUseErr
}

// checkReferenceDamage fails if an unused reference may be what a spreadsheet left of a used one. It skips an entry that
// is signed already, which may execute all the same.
func (e *entry) checkReferenceDamage() error {
	if e.isCosigned() || e.requiredHeight > 0 {
		return nil
	}
	for index := range e.rows {
		if err := e.rows[index].checkReferenceDamage(); err != nil {
			return err
		}
	}
	return nil
}

func (r *row) checkReferenceDamage() error {
	checkText := func(name, text string) error {
		// An exponent keeps its apostrophe in every interface, so that a node can refuse it without a lookup.
		if r.isReferenceOriginal && !lookalike.HasExponent(text) {
			return nil
		}
		if err := lookalike.CheckDamage(text); err != nil {
			return fmt.Errorf("%s %q %w", name, text, err)
		}
		return nil
	}
	if err := checkText("reference", r.transfer.Reference); err != nil || r.post == nil || r.post.tradeID == "" {
		return err
	}
	return checkText("trade id", r.post.tradeID)
}

// getHeightSlack is how far a checked height may trail the chain: a quarter of the window.
func (c *Client) getHeightSlack() types.Height {
	return types.Height(c.genesis.Parameters.ReferenceWindow / 4)
}

// checkReferences asks the indexes that f trusts about rows, and sets firstUse or isUndecided. It returns the last
// height of the range, from genesis, that the answer covers. That is at least minHeight, which must
// not be above the verified height: other checks of f may share the request.
func (c *Client) checkReferences(ctx context.Context, f *firm, rows []*row, minHeight types.Height) (types.Height, error) {
	if err := f.earlierReferences.CheckCoverage(); err != nil {
		return 0, fmt.Errorf("check the references of firm %q: %w", f.Firm, err)
	}
	transfers := make([]types.Transfer, 0, len(rows))
	for _, row := range rows {
		transfers = append(append(transfers, row.transfer), row.getFurtherTransfers()...)
	}
	answer, err := f.checks.fetchAnswer(ctx, c.lifetime, transfers, minHeight)
	if err != nil {
		return 0, fmt.Errorf("check the references of firm %q, which needs trusted nodes that index it: %w", f.Firm, err)
	}
	offset := 0
	for _, row := range rows {
		offset = row.takeAnswer(answer, offset)
	}
	return answer.coveredHeight, nil
}

// verifyHeight returns once the client has verified a commit at or above height.
func (c *Client) verifyHeight(ctx context.Context, height types.Height) error {
	if c.chain.getHeight() >= height {
		return nil
	}
	return c.fetchLatestCommit(ctx, height)
}

// fetchLatestCommit verifies the latest commit of a node that has reached minHeight.
func (c *Client) fetchLatestCommit(ctx context.Context, minHeight types.Height) error {
	_, err := c.newLatestCommitRequest(minHeight).fetchAnswer(ctx, c.pool)
	return err
}

// fetchCurrentCommit verifies the latest commits of a quorum of current nodes, so that one node cannot make the verified height stale.
// If a pass ends without a quorum, the commits that it got have to do.
func (c *Client) fetchCurrentCommit(ctx context.Context, quorum firmQuorum) error {
	latest := c.newLatestCommitRequest(c.chain.getHeight())
	send := latest.send
	var hasCommit atomic.Bool
	latest.send = func(ctx context.Context, n *node) (*provenBlock, error) {
		barrierErr := n.waitUntilCurrent(ctx)
		block, err := send(ctx, n)
		hasCommit.CompareAndSwap(false, err == nil)
		return block, cmp.Or(err, barrierErr)
	}
	var answeredNodes []*node
	_ = latest.collectAnswers(ctx, c.pool, quorum, func(n *node, _ *provenBlock) bool { // hasCommit shows a failure.
		answeredNodes = append(answeredNodes, n)
		return quorum.isReachedBy(answeredNodes)
	})
	if hasCommit.Load() {
		return nil
	}
	return c.fetchLatestCommit(ctx, c.chain.getHeight())
}

func (c *Client) newLatestCommitRequest(minHeight types.Height) request[*provenBlock] {
	return request[*provenBlock]{getCandidates: c.pool.getAllNodes, send: func(ctx context.Context, n *node) (*provenBlock, error) {
		block, err := c.chain.fetchCommit(ctx, n, 0)
		if err != nil {
			return nil, demoteRefusal(n.convertError(err))
		}
		if block.GetHeight() < minHeight {
			return nil, fmt.Errorf("latest commit has height %d, expected at least %d", block.GetHeight(), minHeight)
		}
		return block, nil
	}}
}

var errUnprovenRefusal = errors.New("unproven refusal")

// demoteRefusal makes a permanent error retryable. An untrusted node cannot refuse a request for all others.
func demoteRefusal(err error) error {
	if isPermanent(err) {
		return fmt.Errorf("%w: %s", errUnprovenRefusal, err.Error())
	}
	return err
}

// chooseCheckedBlock returns a recent verified block up to coveredHeight, which must not be below the saved blocks.
func (c *Client) chooseCheckedBlock(ctx context.Context, coveredHeight types.Height) (checkedBlock, error) {
	minHeight := max(coveredHeight-min(coveredHeight, c.getHeightSlack()), c.chain.saved.getHeight())
	if err := c.verifyHeight(ctx, minHeight); err != nil {
		return checkedBlock{}, err
	}
	return c.blocks.selectBlock(ctx, minHeight, min(coveredHeight, c.chain.getHeight()))
}
