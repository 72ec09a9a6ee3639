package blackbox

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	targetReaderCount   = 2
	targetReadKindCount = 8
	targetReadInterval  = 50 * time.Millisecond
	// targetReadTimeout exceeds the time that the SDK gives a silent node for a read of history.
	targetReadTimeout = 15 * time.Second
	// maxListedHeights bounds the age of the first height of a past read.
	maxListedHeights = 4
	listingPageSize  = 64
	maxFeedPageCount = 3
)

// readAsTarget records one random read of the SDK, through the proxies of target. A key rotation closes a client
// and revokes its key, so the read then continues with the next client.
func (f *clientFaults) readAsTarget(runContext context.Context, target *targetFirm, random *rand.Rand) {
	if f.GetAcknowledgedHeight() == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(runContext, targetReadTimeout)
	defer cancel()
	for startOffset, kind := f.GetOffset(), random.IntN(targetReadKindCount); ; {
		c := target.getClient()
		err := f.runTargetRead(ctx, c, target, kind, random)
		if err == nil || runContext.Err() != nil {
			return
		}
		if ctx.Err() != nil || c == target.getClient() {
			f.addUnansweredRead(startOffset, err)
			return
		}
	}
}

// addUnansweredRead records a read that fails now.
func (r *Recorder) addUnansweredRead(startOffset time.Duration, cause error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.record.UnansweredReads = append(r.record.UnansweredReads, UnansweredRead{Interval{startOffset, r.GetOffset()}, cause.Error()})
}

// runTargetRead records the answer of a read of kind, which is below targetReadKindCount.
func (f *clientFaults) runTargetRead(ctx context.Context, c *client.Client, target *targetFirm, kind int, random *rand.Rand) (err error) {
	lastHeight, firstHeight := f.GetAcknowledgedHeight(), types.Height(f.firstAcknowledgedHeight.Load())
	id := target.accountIDs[random.IntN(len(target.accountIDs))]
	height := lastHeight - types.Height(random.IntN(min(maxListedHeights, int(lastHeight-firstHeight)+1)))
	read := Read{Validator: "the client of " + f.cluster.Genesis.Firms[target.id].Name, Interval: Interval{Start: f.GetOffset()}}
	var account client.Account
	switch {
	case kind == 0:
		account, err = c.GetAccount(ctx, id)
	case kind == 1:
		account, _, err = c.ProveBalance(ctx, id, 0)
	case kind == 2:
		var accounts []client.Account
		if accounts, err = c.GetAccounts(ctx, []types.AccountID{id}); len(accounts) == 1 {
			account = accounts[0]
		}
	case kind == 3 && f.hasStatements:
		read.RequestedHeight = height
		account, err = c.GetBalance(ctx, id, height)
	case kind == 4 && f.hasStatements:
		return f.addListing(f.readStatement(ctx, c, Listing{Interval: read.Interval, Firm: target.id, IsStatement: true, AccountID: id}, height))
	case kind == 5:
		return f.addListing(f.readFeed(ctx, c, Listing{Interval: read.Interval, Firm: target.id}, height))
	default:
		if submission := target.lastAcknowledged.Load(); submission != nil {
			err = f.lookUpRow(ctx, c, &read, submission.Rows[0])
			f.addTargetRead(read, err)
		}
		return err
	}
	if errors.Is(err, client.ErrNotFound) { // The account exists, so Check rejects the zero answer.
		err = nil
	}
	read.describeAccount(id, account)
	f.addTargetRead(read, err)
	return err
}

func (r *Read) describeAccount(id types.AccountID, account client.Account) {
	r.Height, r.AccountIDs, r.Balances = account.Height, []types.AccountID{id}, []types.Amount{account.Balance}
	r.Owner = &Owner{account.ID, account.Firm, account.Asset.GetCode()}
}

func (f *clientFaults) addTargetRead(read Read, err error) {
	if err == nil {
		f.addRead(read)
		f.addFaultCount("target_reads", 1)
	}
}

func (f *clientFaults) addListing(listing Listing, err error) error {
	if listing.End = f.GetOffset(); err != nil && !errors.Is(err, client.ErrInconsistentStatement) {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.record.Listings = append(f.record.Listings, listing)
	return nil
}

func newListedEntry(entry client.Entry) ListedEntry {
	listed := ListedEntry{
		Position: entry.Position, Account: entry.Account, IsDebit: entry.IsDebit, Amount: entry.Amount,
		AssetCode: entry.Asset.GetCode(), Firm: entry.Firm, Reference: entry.Reference,
	}
	if entry.Counterparty != nil {
		listed.Counterparty = *entry.Counterparty
	}
	return listed
}

// readStatement also records the opening and the closing balance as reads.
func (f *clientFaults) readStatement(ctx context.Context, c *client.Client, listing Listing, firstHeight types.Height) (Listing, error) {
	statement, err := c.GetStatement(ctx, listing.AccountID, client.StatementRange{FirstHeight: firstHeight}, listingPageSize)
	if err != nil {
		return listing, err
	}
	opening := Read{Validator: "a statement", Interval: listing.Interval}
	closing := opening
	opening.RequestedHeight = firstHeight - 1
	opening.describeAccount(listing.AccountID, statement.Opening)
	closing.describeAccount(listing.AccountID, statement.Closing)
	if opening.RequestedHeight > 0 {
		f.addRead(opening)
	}
	f.addRead(closing)
	listing.From, listing.Until, listing.IsCurrent = types.Position{Height: firstHeight}, types.Position{Height: statement.LastHeight + 1}, true
	for line, err := range statement.ReadLines(ctx) {
		if err != nil {
			return listing, err
		}
		listing.Entries = append(listing.Entries, newListedEntry(line.Entry))
	}
	return listing, nil
}

func (f *clientFaults) readFeed(ctx context.Context, c *client.Client, listing Listing, firstHeight types.Height) (Listing, error) {
	listing.From, listing.Until = types.Position{Height: firstHeight}, types.Position{Height: firstHeight}
	for pageCount := 0; pageCount < maxFeedPageCount && !listing.IsCurrent; pageCount++ {
		page, err := c.ReadFeed(ctx, client.FeedRequest{Firm: f.cluster.Genesis.Firms[listing.Firm].Name, Cursor: listing.Until, PageSize: listingPageSize})
		if err != nil {
			return listing, err
		}
		listing.Until, listing.IsCurrent = page.NextCursor, page.IsCurrent
		for _, entry := range page.Entries {
			listing.Entries = append(listing.Entries, newListedEntry(entry.Entry))
		}
	}
	return listing, nil
}
