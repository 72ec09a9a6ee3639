package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	targetReaderCount   = 2
	finalReaderCount    = 16
	finalReadsPerClient = 4
	targetReadInterval  = 50 * time.Millisecond
	// finalReadsPerKind is the number of further reads of each kind and target after the load.
	finalReadsPerKind = 3
	// maxListedHeights bounds the age of the first height of a past read.
	maxListedHeights = 4
	listingPageSize  = 64
	maxFeedPageCount = 3
)

// readKind selects the call of a targetRead.
type readKind int

const (
	accountRead readKind = iota
	balanceProofRead
	accountListRead
	pastBalanceRead
	statementRead
	feedRead
	// transferRead and the next value are lookups.
	transferRead
	readKindCount = transferRead + 2
)

// targetRead is one read of the SDK through the proxies of target.
type targetRead struct {
	target    *targetFirm
	kind      readKind
	accountID types.AccountID
	height    types.Height
	row       Row
}

// drawRead returns false if target has nothing to read with kind.
func (f *clientFaults) drawRead(target *targetFirm, kind readKind, random *rand.Rand) (request targetRead, isPossible bool) {
	lastHeight, firstHeight := f.GetAcknowledgedHeight(), types.Height(f.firstAcknowledgedHeight.Load())
	if lastHeight == 0 {
		return request, false
	}
	request = targetRead{
		target: target, kind: kind, accountID: target.accountIDs[random.IntN(len(target.accountIDs))],
		height: lastHeight - types.Height(random.IntN(min(maxListedHeights, int(lastHeight-firstHeight)+1))),
	}
	submission := target.lastAcknowledged.Load()
	if submission != nil {
		request.row = submission.Rows[0]
	}
	return request, (kind < transferRead || submission != nil) && (f.hasStatements || (kind != pastBalanceRead && kind != statementRead))
}

// readAsTarget records the answer of one random read, or keeps the read for runFinalReads.
func (f *clientFaults) readAsTarget(ctx context.Context, target *targetFirm, random *rand.Rand) {
	ctx, cancel := context.WithTimeout(ctx, maxReadDuration)
	defer cancel()
	if request, isPossible := f.drawRead(target, readKind(random.IntN(int(readKindCount))), random); isPossible && f.runTargetRead(ctx, target.getClient(), request) != nil {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		target.failedReads = append(target.failedReads, request)
	}
}

// runFinalReads repeats each failed read, and adds some of each kind. A rotation or a node fault can explain a first
// failure, and both have ended, so each has one attempt. The faulty firm still lies, and own nodes are still slow.
func (f *clientFaults) runFinalReads(ctx context.Context) error {
	random := rand.New(rand.NewPCG(f.options.Seed, 5<<32))
	var group errgroup.Group
	group.SetLimit(finalReaderCount)
	for _, target := range f.targets {
		f.addFaultCount("target_reads_repeated", len(target.failedReads))
		requests := target.failedReads
		for index := range finalReadsPerKind * readKindCount {
			if request, isPossible := f.drawRead(target, index%readKindCount, random); isPossible {
				requests = append(requests, request)
			}
		}
		for chunk := range slices.Chunk(requests, finalReadsPerClient) {
			config := f.drawConfig(target, random)
			group.Go(func() error { return f.requireTargetAnswers(ctx, config, chunk) })
		}
	}
	return group.Wait()
}

// requireTargetAnswers uses a new client, which does not yet distrust the faulty firm.
func (f *clientFaults) requireTargetAnswers(ctx context.Context, config client.Config, requests []targetRead) error {
	c, err := client.New(config, client.Options{})
	if err != nil {
		return err
	}
	for ; len(requests) > 0 && ctx.Err() == nil; requests = requests[1:] {
		request := requests[0]
		description := fmt.Sprintf("a target's read of kind %d, account %d, height %d and reference %d", request.kind, request.accountID, request.height, request.row.ReferenceNumber)
		_ = f.requireAnswer(ctx, description, func(ctx context.Context) error { return f.runTargetRead(ctx, c, request) }) // Check reports it.
	}
	return errors.Join(ctx.Err(), c.Close())
}

// runTargetRead records the answer to request, unless it returns an error.
func (f *clientFaults) runTargetRead(ctx context.Context, c *client.Client, request targetRead) (err error) {
	firm, id := request.target.id, request.accountID
	read := Read{Validator: "the client of " + f.cluster.Genesis.Firms[firm].Name, Interval: Interval{Start: f.GetOffset()}}
	var account client.Account
	switch request.kind {
	case accountRead:
		account, err = c.GetAccount(ctx, id)
	case balanceProofRead:
		account, _, err = c.ProveBalance(ctx, id, 0)
	case accountListRead:
		var accounts []client.Account
		if accounts, err = c.GetAccounts(ctx, []types.AccountID{id}); len(accounts) == 1 {
			account = accounts[0]
		}
	case pastBalanceRead:
		read.RequestedHeight = request.height
		account, err = c.GetBalance(ctx, id, request.height)
	case statementRead:
		return f.addListing(f.readStatement(ctx, c, Listing{Interval: read.Interval, Firm: firm, IsStatement: true, AccountID: id}, request.height))
	case feedRead:
		return f.addListing(f.readFeed(ctx, c, Listing{Interval: read.Interval, Firm: firm}, request.height))
	default:
		err = f.lookUpRow(ctx, c, &read, request.row)
		return f.addTargetRead(read, err)
	}
	if errors.Is(err, client.ErrNotFound) { // The account exists, so Check rejects the zero answer.
		err = nil
	}
	read.describeAccount(id, account)
	return f.addTargetRead(read, err)
}

func (r *Read) describeAccount(id types.AccountID, account client.Account) {
	r.Height, r.AccountIDs, r.Balances = account.Height, []types.AccountID{id}, []types.Amount{account.Balance}
	r.Owner = &Owner{account.ID, account.Firm, account.Asset.GetCode()}
}

func (f *clientFaults) addTargetRead(read Read, err error) error {
	if err == nil {
		f.addRead(read)
		f.addFaultCount("target_reads", 1)
	}
	return err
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
