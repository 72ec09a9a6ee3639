package payment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// selectPosters decides which firm posts each matched trade: the only one of the config, or the only one of those that it debits.
func (f *File) selectPosters() error {
	f.posters = map[string]string{}
	for _, legs := range f.splitGroups() {
		if !legs[0].IsMatched {
			continue
		}
		candidates := slices.DeleteFunc(slices.Clone(f.firms), func(firm string) bool {
			return len(f.firms) > 1 && f.owners != nil && !slices.ContainsFunc(legs, func(leg tablefile.TransferRow) bool { return f.owners[leg.Debit] == firm })
		})
		if len(candidates) != 1 && f.owners != nil {
			return &tablefile.LineError{Line: legs[0].Line, Cause: fmt.Errorf(
				"trade %q debits %d firms of the client config; select the one that instructs it with --firm", legs[0].Reference, len(candidates))}
		}
		f.posters[legs[0].Group] = candidates[0]
	}
	return nil
}

// CheckRelativeDeadline refuses a matched trade with deadline, which a rerun would change. A post covers its deadline.
func (f *File) CheckRelativeDeadline(deadline types.Time) error {
	index := slices.IndexFunc(f.Rows, func(row tablefile.TransferRow) bool { return row.IsMatched && row.Deadline == deadline })
	if index < 0 {
		return nil
	}
	return tablefile.AddPath(f.Path, &tablefile.LineError{Line: f.Rows[index].Line, Cause: errors.New(
		"a matched trade needs a time as its deadline, because a duration would make a rerun a different instruction")})
}

const (
	// maxPostsInFlight bounds the posts without a first result, each of which has a goroutine.
	maxPostsInFlight = 8192
	// readTimeout bounds one bulk read of what follows from posts.
	readTimeout = 3 * time.Minute
)

// postResult is a result of a post on its way to the next step.
type postResult struct {
	result client.Result
	legs   []tablefile.TransferRow
	done   func([]client.Result)
}

// tradePoster posts matched trades. It reads what follows from the posts in bulk, which decodes each block once.
type tradePoster struct {
	client       *client.Client
	slots        chan struct{}
	latest, rows coalescer[postResult]
}

// newTradePoster returns a poster whose reads end with ctx, or each after readTimeout.
func newTradePoster(ctx context.Context, c *client.Client) *tradePoster {
	p := &tradePoster{client: c, slots: make(chan struct{}, maxPostsInFlight)}
	p.latest.process = func(posts []postResult) { p.readLatestResults(ctx, posts) }
	p.rows.process = func(posts []postResult) { p.readLegResults(ctx, posts) }
	return p
}

// postTrade posts legs for matching, and calls done with the latest result of the post.
func (p *tradePoster) postTrade(ctx context.Context, firm string, legs []tablefile.TransferRow, done func([]client.Result)) {
	post := &action.PostGroup{Deadline: legs[0].Deadline, WaitsForFunds: legs[0].WaitsForFunds, IsNet: legs[0].IsNet}
	for _, leg := range legs {
		post.Rows = append(post.Rows, action.GroupRow{Debit: leg.Debit, Credit: leg.Credit, Amount: leg.Amount, Asset: leg.Asset})
	}
	p.slots <- struct{}{}
	go func() {
		result, err := p.client.ExecuteAction(ctx, firm, legs[0].Reference, post)
		<-p.slots
		switch {
		case err != nil:
			done([]client.Result{{Status: client.StatusUnknown, Err: err}})
		case result.IsInterim() && !result.IsRepeat:
			done([]client.Result{result})
		default:
			p.latest.addItem(postResult{result: result, done: done})
		}
	}()
}

func getResults(posts []postResult) []client.Result {
	results := make([]client.Result, len(posts))
	for index := range posts {
		results[index] = posts[index].result
	}
	return results
}

func (p *tradePoster) readLatestResults(ctx context.Context, posts []postResult) {
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, client.ErrTimeout)
	defer cancel()
	for index, latest := range p.client.GetLatestResults(ctx, getResults(posts)) {
		posts[index].done([]client.Result{latest})
	}
}

// readLegResults gives each leg of a trade that has ended its own outcome. Every other leg, and one whose outcome no node
// has sent, has the result of the post.
func (p *tradePoster) readLegResults(ctx context.Context, posts []postResult) {
	ctx, cancel := context.WithTimeoutCause(ctx, readTimeout, client.ErrTimeout)
	defer cancel()
	rowsByPost, err := p.client.GetGroupRows(ctx, getResults(posts))
	for index, post := range posts {
		results := slices.Repeat([]client.Result{post.result}, len(post.legs))
		for leg := 0; err == nil && leg < len(results); leg++ {
			rows := rowsByPost[index]
			if row := slices.IndexFunc(rows, func(row client.Result) bool {
				return row.HasReceipt() && row.GetOutcome().Transfer == post.legs[leg].Transfer
			}); row >= 0 {
				results[leg], rows[row] = rows[row], client.Result{}
				results[leg].IsRepeat, results[leg].InterimPosition = post.result.IsRepeat, post.result.InterimPosition
			}
		}
		post.done(results)
	}
}
