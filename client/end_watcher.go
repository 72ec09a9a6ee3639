package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// WatchEnd calls done once with the verified end of result, or at once with result if that is not open. If ctx ends, the client
// is closed or the nodes refuse the key, done gets result unchanged and the cause; the instruction may still settle.
// Options.Timeout does not apply. WatchEnd never blocks, and the callback of Submit may call it; done must not block either.
//
// The results of the client's own firms share one request for each firm and block. Those of other firms are polled singly.
func (c *Client) WatchEnd(ctx context.Context, result Result, done func(Result, error)) {
	if !result.IsOpen() {
		done(result, nil)
	} else if f := c.findFirm(result.GetOutcome().Firm); f != nil {
		f.ends.addWatch(ctx, &endWatch{result: result, done: done})
	} else {
		go func() {
			end, err := pollEnd(ctx, c, result.GetOutcome())
			done(result.replaceByEnd(end), err)
		}()
	}
}

// WaitForEnds replaces each open element of results by its end, as WatchEnd does. After an error, the results that are still open are unchanged.
func (c *Client) WaitForEnds(ctx context.Context, results []Result) error {
	causes := make(chan error, len(results))
	for index := range results {
		c.WatchEnd(ctx, results[index], func(end Result, err error) {
			results[index] = end
			causes <- err
		})
	}
	var firstErr error
	for range results {
		firstErr = cmp.Or(firstErr, <-causes)
	}
	return firstErr
}

// FindEnds is WaitForEnds without the wait: a result stays open if its instruction had not ended when the call began.
func (c *Client) FindEnds(ctx context.Context, results []Result) error {
	var firstErr error
	references := map[*firm][]string{}
	for index := range results {
		if result := &results[index]; !result.IsOpen() {
			continue
		} else if f := c.findFirm(result.GetOutcome().Firm); f != nil {
			references[f] = append(references[f], result.GetOutcome().GetReference())
		} else if latest, err := fetchLatestResult(ctx, c, result.GetOutcome()); err == nil {
			*result = result.replaceByEnd(latest)
		} else {
			firstErr = cmp.Or(firstErr, err)
		}
	}
	for f := range references {
		ends, _, err := f.ends.fetchEnds(ctx, references[f])
		for index := range results {
			if result := &results[index]; result.IsOpen() && result.GetOutcome().Firm == f.signer.Firm {
				end := ends[result.GetOutcome().GetReference()]
				*result, firstErr = result.replaceByEnd(end), cmp.Or(firstErr, err, end.Err)
			}
		}
	}
	return firstErr
}

// fetchLatestResult returns the end of another firm's open outcome, or that outcome.
func fetchLatestResult(ctx context.Context, c *Client, open *types.Outcome) (Result, error) {
	name, isKnown := c.resolveFirmName(open.Firm, "")
	if !isKnown {
		firms, err := c.ListFirms(ctx)
		if err != nil || int(open.Firm) >= len(firms) {
			return Result{}, cmp.Or(err, fmt.Errorf("firm %d: %w", open.Firm, ErrNotFound))
		}
		name = firms[open.Firm].Name
	}
	return c.GetTransfer(ctx, name, open.GetReference())
}

func pollEnd(ctx context.Context, c *Client, open *types.Outcome) (Result, error) {
	for {
		if latest, err := fetchLatestResult(ctx, c, open); !latest.IsOpen() && !errors.Is(err, ErrTimeout) {
			return latest, err
		}
		if wait.ForDelay(ctx, c.genesis.Parameters.GetBlockInterval()/2) != nil {
			return Result{}, context.Cause(ctx)
		}
	}
}

type endWatch struct {
	result Result
	done   func(Result, error)
	// detach stops the watch of the caller's context.
	detach func() bool
}

// endWatcher learns of the ends of one firm's open references. Each is looked up once, after it was added, and from
// then on the firm's feed of ends covers it. So an open reference costs nothing in a block. See journal/instruction-ends.md.
type endWatcher struct {
	client *Client
	firm   *firm

	mutex   sync.Mutex
	watches map[string][]*endWatch
	// uncheckedReferences wait for their lookup.
	uncheckedReferences            []string
	isLookupRunning, isFeedRunning bool
}

func (w *endWatcher) addWatch(ctx context.Context, watch *endWatch) {
	reference := watch.result.GetOutcome().GetReference()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watches[reference] = append(w.watches[reference], watch)
	watch.detach = context.AfterFunc(ctx, func() { w.finishWatches(reference, watch, Result{}, context.Cause(ctx)) })
	w.requestLookup(reference)
}

// requestLookup requires the mutex.
func (w *endWatcher) requestLookup(references ...string) {
	if w.uncheckedReferences = append(w.uncheckedReferences, references...); !w.isLookupRunning {
		w.isLookupRunning = true
		go w.runLookups()
	}
}

// finishWatches gives end or err to the watches of reference, or to selected alone unless that is nil.
func (w *endWatcher) finishWatches(reference string, selected *endWatch, end Result, err error) {
	var finished []*endWatch
	w.mutex.Lock()
	w.watches[reference] = slices.DeleteFunc(w.watches[reference], func(watch *endWatch) bool {
		if selected != nil && watch != selected {
			return false
		}
		finished = append(finished, watch)
		return true
	})
	if len(w.watches[reference]) == 0 {
		delete(w.watches, reference)
	}
	w.mutex.Unlock()
	for _, watch := range finished {
		watch.detach()
		watch.done(watch.result.replaceByEnd(end), err)
	}
}

// takeUncheckedReferences ends the lookups if it returns none.
func (w *endWatcher) takeUncheckedReferences() []string {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	references := slices.DeleteFunc(w.uncheckedReferences, func(reference string) bool { return w.watches[reference] == nil })
	w.uncheckedReferences, w.isLookupRunning = nil, len(references) > 0
	return references
}

func (w *endWatcher) runLookups() {
	for references := w.takeUncheckedReferences(); len(references) > 0; references = w.takeUncheckedReferences() {
		ends, height, err := w.fetchEnds(w.client.lifetime, references)
		var retries []string
		for _, reference := range references {
			end := ends[reference]
			if cause := cmp.Or(err, end.Err); errors.Is(cause, ErrTimeout) { // An outage ends no wait.
				retries = append(retries, reference)
			} else if cause != nil || end.HasReceipt() {
				w.finishWatches(reference, nil, end, cause)
			}
		}
		w.mutex.Lock()
		if w.requestLookup(retries...); err == nil && !w.isFeedRunning {
			w.isFeedRunning = true
			go w.runFeed(types.Position{Height: height + 1})
		}
		w.mutex.Unlock()
	}
}

// runFeed reads the ends from cursor on, while there are watches. After an error, such as a pruned cursor, lookups start it again.
func (w *endWatcher) runFeed(cursor types.Position) {
	for err := error(nil); w.continueFeed(err); {
		var page *FeedPage
		page, err = w.client.readSelectedFeed(w.client.lifetime, FeedRequest{Firm: w.firm.Firm, Cursor: cursor, Follow: true}, zuvarov1.FeedSelection_FEED_SELECTION_ENDS)
		if err != nil {
			_ = wait.ForDelay(w.client.lifetime, maxBackoff) // The lookups report the end of the client.
			continue
		}
		for _, entry := range page.Entries {
			if reference := entry.Receipt.GetOutcome().GetReference(); isEndOf(entry.Receipt, w.firm, reference) {
				w.finishWatches(reference, nil, *entry.Receipt, nil)
			}
		}
		if page.NextCursor == cursor {
			_ = wait.ForDelay(w.client.lifetime, minRetryDelay)
		}
		cursor = page.NextCursor
	}
}

// continueFeed reports whether the feed goes on after a read with err.
func (w *endWatcher) continueFeed(err error) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isFeedRunning = err == nil && len(w.watches) > 0; !w.isFeedRunning {
		w.requestLookup(slices.Collect(maps.Keys(w.watches))...)
	}
	return w.isFeedRunning
}
