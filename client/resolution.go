package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
	"github.com/zuvaro-exchange-union/zuvaro/verify"
)

// interimOutcome is a verified outcome that a later one with the same firm and reference, its resolution, supersedes.
type interimOutcome struct {
	outcome  types.Outcome
	position types.Position
}

func newInterimOutcome(result *Result) interimOutcome {
	return interimOutcome{outcome: *result.GetOutcome(), position: result.getPosition()}
}

// isResolvedBy needs no trust in the sender of candidate, because a firm uses a reference once.
func (o *interimOutcome) isResolvedBy(candidate *Result) bool {
	final := candidate.GetOutcome()
	if final.Firm != o.outcome.Firm || final.GetReference() != o.outcome.GetReference() ||
		!final.Status.UsesReference() || final.Status.IsInterim() || candidate.getPosition().Compare(o.position) <= 0 {
		return false
	}
	if o.outcome.Kind == types.ActionOutcome {
		return final.GroupSize > 0 && (final.Kind == types.ActionOutcome || final.GroupIndex == 0)
	}
	return o.outcome.FindDifferingField(final) == ""
}

// resolutionPage is one node's verified resolutions. Only ReadResolutions sets the unproven nextCursor and height.
type resolutionPage struct {
	results    []Result
	nextCursor types.Position
	height     types.Height
}

func (c *Client) verifyResolutions(ctx context.Context, n *node, message *zuvarov1.Resolutions, maxCount int) (*resolutionPage, error) {
	if proofCount := len(message.GetProofs()); proofCount > maxCount || len(message.GetBlocks()) > proofCount {
		return nil, fmt.Errorf("%w: %d resolutions and %d blocks, expected at most %d", verify.ErrInvalid, proofCount, len(message.GetBlocks()), maxCount)
	}
	results, err := c.verifyResults(ctx, n, message.GetBlocks(), message.GetProofs()...)
	return &resolutionPage{results: results}, err
}

// collectResolutions makes one pass, and gives each page to addPage. A node can omit a resolution but not forge one, so
// the pages of a quorum together are complete.
func (c *Client) collectResolutions(ctx context.Context, f *firm, read request[*resolutionPage], addPage func(*resolutionPage)) error {
	quorum, candidates := c.getQuorum(f.Firm), c.getReadNodes(f.Firm)
	isQuorumPossible := quorum.isReachedBy(candidates)
	read.getCandidates = func() []*node { return candidates }
	var answeredNodes []*node
	return read.collectAnswers(ctx, c.pool, quorum, func(n *node, page *resolutionPage) bool {
		addPage(page)
		answeredNodes = append(answeredNodes, n)
		return !isQuorumPossible || quorum.isReachedBy(answeredNodes)
	})
}

// findResolutions calls report, concurrently and possibly again, for each of f's outcomes that has a resolution up to
// minHeight, or for 0 up to the present.
func (c *Client) findResolutions(ctx context.Context, f *firm, outcomes []*interimOutcome, minHeight types.Height, report func(*Result)) error {
	slices.SortFunc(outcomes, func(left, right *interimOutcome) int { return left.position.Compare(right.position) })
	var group errgroup.Group
	for chunk := range slices.Chunk(outcomes, maxReceiptRequestRows) {
		message := &zuvarov1.FindResolutionsRequest{Firm: f.Firm, MinHeight: uint64(minHeight)}
		for _, interim := range chunk {
			message.Outcomes = append(message.Outcomes,
				&zuvarov1.InterimOutcome{Reference: interim.outcome.GetReference(), Position: convertPosition(interim.position)})
		}
		read := request[*resolutionPage]{workTime: receiptReadTime, send: func(ctx context.Context, n *node) (*resolutionPage, error) {
			response, err := callAs(ctx, c, n, n.Waiting.FindResolutions, message, f.FirmKey)
			if err != nil {
				return nil, err
			}
			return c.verifyResolutions(ctx, n, response.GetResolutions(), len(chunk))
		}}
		group.Go(func() error {
			_, err := read.retryPasses(ctx, func() (*resolutionPage, error) {
				if err := c.receiptRequests.Acquire(ctx, 1); err != nil {
					return nil, err
				}
				defer c.receiptRequests.Release(1)
				return nil, c.collectResolutions(ctx, f, read, func(page *resolutionPage) {
					for index := range page.results {
						report(&page.results[index])
					}
				})
			})
			return err
		})
	}
	return group.Wait()
}

// GetLatestResults returns results with each one that has a final outcome by now replaced by it, as GetTransfer does for
// one reference: a row that waited, or a post whose group has ended. A result whose lookup fails becomes StatusUnknown.
func (c *Client) GetLatestResults(ctx context.Context, results []Result) []Result {
	latest := slices.Clone(results)
	indexesByFirm, outcomesByFirm := map[*firm]map[string][]int{}, map[*firm][]*interimOutcome{}
	for index := range results {
		outcome := results[index].GetOutcome()
		if outcome == nil || !mayHaveResolution(outcome) {
			continue
		}
		f := c.findFirm(outcome.Firm)
		if f == nil {
			latest[index] = Result{Status: StatusUnknown, Err: errNoIndexAccess}
			continue
		}
		if indexesByFirm[f] == nil {
			indexesByFirm[f] = map[string][]int{}
		}
		indexesByFirm[f][outcome.GetReference()] = append(indexesByFirm[f][outcome.GetReference()], index)
		outcomesByFirm[f] = append(outcomesByFirm[f], new(newInterimOutcome(&results[index])))
	}
	var mutex sync.Mutex
	var lookups sync.WaitGroup
	for f, outcomes := range outcomesByFirm {
		lookups.Go(func() {
			err := c.findResolutions(ctx, f, outcomes, 0, func(final *Result) {
				mutex.Lock()
				defer mutex.Unlock()
				for _, index := range indexesByFirm[f][final.GetOutcome().GetReference()] {
					if first := newInterimOutcome(&results[index]); first.isResolvedBy(final) {
						latest[index] = *final
						latest[index].IsRepeat, latest[index].InterimPosition = results[index].IsRepeat, first.position
					}
				}
			})
			for _, indexes := range indexesByFirm[f] {
				for _, index := range indexes {
					if err != nil && latest[index].InterimPosition.Height == 0 {
						latest[index] = Result{Status: StatusUnknown, Err: fmt.Errorf("find out whether the row still waits: %w", err)}
					}
				}
			}
		})
	}
	lookups.Wait()
	return latest
}

// mayHaveResolution reports whether outcome is interim, or may be that of a post which has settled its group.
func mayHaveResolution(outcome *types.Outcome) bool {
	return outcome.Status.IsInterim() || (outcome.Kind == types.ActionOutcome && outcome.Status == types.StatusSettled)
}

// resolveWaitingRows replaces the result of each waiting row in firstResults with its resolution, if it has one by now.
func (j *job) resolveWaitingRows(entries []*entry, firstResults map[*row]Result) {
	var rows []*row
	var waiting []Result
	for _, e := range entries {
		for index := range e.rows {
			if first := firstResults[&e.rows[index]]; first.IsInterim() && first.GetOutcome().Kind == types.TransferOutcome {
				rows, waiting = append(rows, &e.rows[index]), append(waiting, first)
			}
		}
	}
	for index, latest := range j.GetLatestResults(j.ctx, waiting) {
		firstResults[rows[index]] = latest
	}
}

// isPartlyResolved reports whether a group ended between the lookups of two of its rows.
func (e *entry) isPartlyResolved(firstResults map[*row]Result) bool {
	hasInterim, hasResolved := false, false
	for index := range e.rows {
		first := firstResults[&e.rows[index]]
		hasInterim, hasResolved = hasInterim || first.IsInterim(), hasResolved || first.InterimPosition.Height != 0
	}
	return hasInterim && hasResolved
}
