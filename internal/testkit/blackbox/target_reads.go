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
	targetReaderCount  = 2
	targetReadInterval = 50 * time.Millisecond
	// targetReadTimeout exceeds the time that the SDK gives a silent node for a read of history.
	targetReadTimeout = 15 * time.Second
	// maxListedHeights bounds the age of the first height of a past read.
	maxListedHeights = 4
	listingPageSize  = 64
	maxFeedPageCount = 3
)

// readAsTarget records the answer of one random read of the SDK, through the proxies of target.
func (f *clientFaults) readAsTarget(ctx context.Context, target *targetFirm, random *rand.Rand) {
	lastHeight, firstHeight := f.GetAcknowledgedHeight(), types.Height(f.firstAcknowledgedHeight.Load())
	if lastHeight == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, targetReadTimeout)
	defer cancel()
	c, id := target.getClient(), target.accountIDs[random.IntN(len(target.accountIDs))]
	height := lastHeight - types.Height(random.IntN(min(maxListedHeights, int(lastHeight-firstHeight)+1)))
	read := Read{Validator: "the client of " + f.cluster.Genesis.Firms[target.id].Name, Interval: Interval{Start: f.GetOffset()}}
	var account client.Account
	var err error
	switch random.IntN(8) {
	case 0:
		account, err = c.GetAccount(ctx, id)
	case 1:
		account, _, err = c.ProveBalance(ctx, id, 0)
	case 2:
		var accounts []client.Account
		if accounts, err = c.GetAccounts(ctx, []types.AccountID{id}); len(accounts) == 1 {
			account = accounts[0]
		}
	case 3:
		read.RequestedHeight = height
		account, err = c.GetBalance(ctx, id, height)
	case 4:
		f.addListing(f.readStatement(ctx, c, Listing{Interval: read.Interval, Firm: target.id, IsStatement: true, AccountID: id}, height))
		return
	case 5:
		f.addListing(f.readFeed(ctx, c, Listing{Interval: read.Interval, Firm: target.id}, height))
		return
	default:
		if submission := target.lastAcknowledged.Load(); submission != nil {
			err = f.lookUpRow(ctx, c, &read, submission.Rows[0])
			f.addTargetRead(read, err)
		}
		return
	}
	if errors.Is(err, client.ErrNotFound) { // The account exists, so Check rejects the zero answer.
		err = nil
	}
	read.describeAccount(id, account)
	f.addTargetRead(read, err)
}

func (r *Read) describeAccount(id types.AccountID, account client.Account) {
	r.Height, r.AccountIDs, r.Balances = account.Height, []types.AccountID{id}, []types.Amount{account.Balance}
	r.Owner = &Owner{account.ID, account.Firm, account.Asset.GetCode()}
}

func (f *clientFaults) addTargetRead(read Read, err error) {
	if err == nil {
		f.addRead(read)
		f.addFaultCount("target_reads", 1)
	} else {
		f.addFaultCount("target_reads_unanswered", 1)
	}
}

func (f *clientFaults) addListing(listing Listing, err error) {
	if listing.End = f.GetOffset(); err != nil && !errors.Is(err, client.ErrInconsistentStatement) {
		f.addFaultCount("target_reads_unanswered", 1)
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.record.Listings = append(f.record.Listings, listing)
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
