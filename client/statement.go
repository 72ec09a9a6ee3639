package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"math/big"
	"math/bits"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// ErrInconsistentStatement means that the entries that nodes sent do not lead from the opening balance
// to the closing balance.
var ErrInconsistentStatement = errors.New("statement does not add up")

// ErrBeforeGenesis means that a period begins while a predecessor of the chain held the accounts.
var ErrBeforeGenesis = errors.New("the period begins before the genesis")

// Entry is one debit or credit. A transfer has one of each, at the same position.
type Entry struct {
	Position types.Position
	Time     time.Time
	Account  types.AccountID
	IsDebit  bool
	Amount   types.Amount
	Asset    types.Asset
	// Counterparty is nil for a mint, a burn, a bond and a position of a cycle.
	Counterparty *types.AccountID
	// Firm is the name of the firm that owns Reference.
	Firm      string
	Reference string
	// Status is StatusSettled, except in a feed with IncludesUnbooked. An entry with another status has changed no balance.
	Status string
	// EndToEndID, MessageHash and TradeID are the optional fields of the row.
	EndToEndID  string
	MessageHash types.Hash
	TradeID     string
}

func newEntry(message *zuvarov1.Entry) (Entry, error) {
	asset, err := parseAsset(message.GetAsset(), message.GetDecimals())
	messageHash, hashErr := parseOptionalHash(message.GetMessageHash())
	return Entry{
		Position: parsePosition(message.GetPosition()), Time: types.Time(message.GetTimeMs()).ToTime(), Account: types.AccountID(message.GetAccount()),
		IsDebit: message.GetDirection() == "debit", Amount: types.Amount(message.GetAmountMinorUnits()), Asset: asset,
		Counterparty: (*types.AccountID)(message.CounterpartyAccount), Firm: message.GetFirm(), Reference: message.GetReference(),
		Status: StatusSettled, EndToEndID: message.GetEndToEndId(), MessageHash: messageHash, TradeID: message.GetTradeId(),
	}, cmp.Or(err, hashErr)
}

// StatementRange bounds each end of a statement by a height, by a time, or not at all.
type StatementRange struct {
	// FirstHeight and LastHeight are included.
	FirstHeight, LastHeight types.Height
	// StartTime is included and EndTime is not.
	StartTime, EndTime time.Time
}

// Statement is the history of one account over a range of heights. The own firm or a quorum of others sent every page.
type Statement struct {
	// FirstHeight is LastHeight+1 if the range has no block.
	FirstHeight, LastHeight types.Height
	// Opening is the account before FirstHeight, and Closing after LastHeight.
	Opening, Closing Account
	// IsProvisional says that a bound of the range is in the future, so that later blocks may add entries or change Opening.
	IsProvisional bool
	// EndTime is the time before which the statement omits no entry, and so the start of the next one. If the range reaches
	// the present, it is just after the time of the block at LastHeight. It is zero if the range ends at a height.
	EndTime time.Time

	client    *Client
	ownFirm   string
	pageSize  uint32
	firstPage *zuvarov1.GetStatementResponse
}

// StatementLine is an entry with the balance after it.
type StatementLine struct {
	Entry
	// Balance is the low 64 bits of the balance. Entries that settled on their net effect are listed gross, so between
	// them the balance can be negative or above types.MaxAmount. FormatBalance is exact there too.
	Balance     types.Amount
	balanceHigh int64
}

// addEntry applies l.Entry to the balance.
func (l *StatementLine) addEntry() {
	low, carry := bits.Add64(uint64(l.Balance), uint64(l.Amount), 0)
	if l.IsDebit {
		low, carry = bits.Sub64(uint64(l.Balance), uint64(l.Amount), 0)
		carry = -carry
	}
	l.Balance, l.balanceHigh = types.Amount(low), l.balanceHigh+int64(carry)
}

// FormatBalance returns the balance as a decimal, such as "12.50" or "-0.01".
func (l *StatementLine) FormatBalance() string {
	if l.balanceHigh == 0 && l.Balance <= types.MaxAmount {
		return l.Asset.FormatAmount(l.Balance)
	}
	balance, decimals := new(big.Int).Lsh(big.NewInt(l.balanceHigh), 64), int(l.Asset.GetDecimals())
	balance.Add(balance, new(big.Int).SetUint64(uint64(l.Balance)))
	return new(big.Rat).SetFrac(balance, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(decimals)), nil)).FloatString(decimals)
}

// GetStatement returns the statement of an account. A range without an end reaches the current height.
// For a StartTime or an EndTime that has passed, it waits for a block that reaches it.
// pageSize is the number of outcomes in one request; with 0 it follows the speed of the link.
func (c *Client) GetStatement(ctx context.Context, id types.AccountID, bounds StatementRange, pageSize uint32) (*Statement, error) {
	firstTimeMs := cmp.Or(convertBound(bounds.StartTime), convertBound(bounds.EndTime))
	if firstTimeMs != 0 && firstTimeMs < int64(c.genesis.Time) && c.genesis.HasPredecessor() {
		return nil, fmt.Errorf("%w at %s; ask the earlier chain for that part", ErrBeforeGenesis, c.genesis.Time.ToTime().UTC().Format(time.RFC3339Nano))
	}
	ownFirm, err := c.findOwnFirm(ctx, id)
	if err != nil {
		return nil, err
	}
	message := &zuvarov1.GetStatementRequest{
		Id: uint64(id), FirstHeight: uint64(bounds.FirstHeight), LastHeight: uint64(bounds.LastHeight),
		StartTimeMs: convertBound(bounds.StartTime), EndTimeMs: convertBound(bounds.EndTime), PageSize: pageSize,
	}
	endTime, isProvisional, err := c.closeStatementRange(ctx, message)
	if err != nil {
		return nil, err
	}
	page, err := c.readStatementPage(ctx, ownFirm, message)
	if err != nil {
		return nil, err
	}
	first, last := page.GetRange().GetFirstHeight(), page.GetRange().GetLastHeight()
	opening, openingErr := newAccount(page.GetOpening(), first-1, 0)
	closing, closingErr := newAccount(page.GetClosing(), last, 0)
	if err := errors.Join(openingErr, closingErr); err != nil {
		return nil, err
	}
	return &Statement{
		FirstHeight: types.Height(first), LastHeight: types.Height(last), Opening: opening, Closing: closing, IsProvisional: isProvisional, EndTime: endTime,
		client: c, ownFirm: ownFirm, pageSize: pageSize, firstPage: page,
	}, nil
}

// closeStatementRange ends a range that reaches the present at the current height, so that every node selects the same heights.
func (c *Client) closeStatementRange(ctx context.Context, message *zuvarov1.GetStatementRequest) (endTime time.Time, isProvisional bool, err error) {
	if message.LastHeight != 0 || (message.EndTimeMs != 0 && message.StartTimeMs > message.EndTimeMs) {
		return time.Time{}, false, nil // The nodes refuse a start after the end.
	}
	var height types.Height
	var endTimeMs int64
	for {
		var isClosed bool
		if height, isClosed, err = c.waitForPeriodEnd(ctx, types.AccountID(message.Id), message.EndTimeMs); err != nil || isClosed {
			return types.Time(message.EndTimeMs).ToTime(), false, err
		}
		if endTimeMs, err = c.fetchPeriodEnd(ctx, height); err != nil {
			return time.Time{}, false, err
		}
		if message.StartTimeMs <= endTimeMs || message.StartTimeMs > convertBound(time.Now()) {
			break
		}
		// A block that commits later can still have a time before the start.
		if _, _, err = c.waitForPeriodEnd(ctx, types.AccountID(message.Id), message.StartTimeMs); err != nil {
			return time.Time{}, false, err
		}
	}
	isProvisional = message.EndTimeMs != 0 || message.StartTimeMs > endTimeMs || message.FirstHeight > uint64(height)+1
	if height > 0 {
		message.LastHeight, message.EndTimeMs = uint64(height), 0
		if message.FirstHeight > message.LastHeight && message.StartTimeMs == 0 {
			message.FirstHeight, message.StartTimeMs = 0, math.MaxInt64 // Selects the empty range after LastHeight.
		}
	}
	return types.Time(endTimeMs).ToTime(), isProvisional, nil
}

// fetchPeriodEnd returns the earliest time that a block above height can have.
func (c *Client) fetchPeriodEnd(ctx context.Context, height types.Height) (timeMs int64, err error) {
	if height == 0 {
		return int64(c.genesis.Time), nil
	}
	commit, err := c.GetCommitProof(ctx, height)
	if err != nil {
		return 0, err
	}
	return int64(commit.Header.Payload.Time) + 1, nil
}

// waitForPeriodEnd returns the current height, and whether no later block can have a time before endTimeMs. A block
// commits well after its time, so for an end that has passed it waits until that holds.
func (c *Client) waitForPeriodEnd(ctx context.Context, id types.AccountID, endTimeMs int64) (height types.Height, isClosed bool, err error) {
	ctx, cancel := c.newCallContext(ctx)
	defer cancel()
	isClosedBy := func(header *types.Header) bool { return int64(header.Payload.Time)+1 >= endTimeMs }
	// A stopped chain has a latest commit, but no current balance.
	if endTimeMs != 0 && endTimeMs <= convertBound(time.Now()) {
		commit, commitErr := c.readCommitProof(ctx, 0, isClosedBy)
		if commitErr == nil && isClosedBy(&commit.Header) {
			return commit.GetHeight(), true, nil
		}
		defer func() {
			if errors.Is(err, ErrTimeout) {
				err = fmt.Errorf("no known block closes the period, and the latest has height %d; "+
					"if the chain has stopped, bound the statement by that height: %w", c.chain.getHeight(), err)
			}
		}()
	}
	for waitCount := 0; ; waitCount++ {
		account, err := c.GetAccount(ctx, id)
		if err != nil || endTimeMs == 0 {
			return account.Height, false, err
		}
		if account.Height > 0 {
			commit, err := c.GetCommitProof(ctx, account.Height)
			if err != nil {
				return 0, false, err
			}
			isClosed = isClosedBy(&commit.Header)
		}
		if isClosed || endTimeMs > convertBound(time.Now()) {
			return account.Height, isClosed, nil
		}
		if wait.ForDelay(ctx, getBackoff(waitCount)) != nil {
			return 0, false, context.Cause(ctx)
		}
	}
}

// convertBound rounds up to the milliseconds of block times, which keeps both comparisons exact. The
// API reads 0 as no bound.
func convertBound(bound time.Time) int64 {
	if bound.IsZero() {
		return 0
	}
	return max(bound.Add(time.Millisecond-1).UnixMilli(), 1)
}

func (c *Client) readStatementPage(ctx context.Context, ownFirm string, message *zuvarov1.GetStatementRequest) (*zuvarov1.GetStatementResponse, error) {
	page, err := retryRead(ctx, c, ownFirm, func(ctx context.Context) (page *zuvarov1.GetStatementResponse, err error) {
		c.statementPages.readPage(ctx, &c.pool.downloads, func(ctx context.Context, pageSize uint32) (entryCount int) {
			sized := proto.CloneOf(message)
			sized.PageSize = cmp.Or(message.PageSize, pageSize)
			page, err = c.runStatementPass(ctx, ownFirm, sized)
			if page.GetNextCursor() != nil { // A page also ends at a number of blocks, which grows with its size.
				return int(sized.PageSize)
			}
			return len(page.GetEntries())
		})
		return page, err
	})
	return page, explainMissingHistory(err)
}

func (c *Client) runStatementPass(ctx context.Context, ownFirm string, message *zuvarov1.GetStatementRequest) (*zuvarov1.GetStatementResponse, error) {
	return quorumRead[*zuvarov1.GetStatementResponse]{
		ownFirm: ownFirm, workTime: historyReadTime, readsHistory: true,
		send: func(ctx context.Context, n *node) (*zuvarov1.GetStatementResponse, error) {
			page, err := callAuthorized(ctx, c, n, n.Query.GetStatement, message)
			if page.GetOpening() != nil && page.GetClosing() != nil {
				page.Opening.IsClosed, page.Closing.IsClosed = false, false // They depend on the node's current height.
			}
			return page, err
		},
		confirms: func(witness, candidate *zuvarov1.GetStatementResponse) bool { return proto.Equal(witness, candidate) },
	}.runPass(ctx, c)
}

// ReadLines iterates over the entries in order, fetching the further pages. An error is the last
// item. Without one, the entries lead from Opening to Closing.
func (s *Statement) ReadLines(ctx context.Context) iter.Seq2[StatementLine, error] {
	return func(yield func(StatementLine, error) bool) {
		if err := s.visitLines(ctx, func(line StatementLine) bool { return yield(line, nil) }); err != nil {
			yield(StatementLine{}, err)
		}
	}
}

func (s *Statement) visitLines(ctx context.Context, visit func(StatementLine) bool) (err error) {
	line := StatementLine{Balance: s.Opening.Balance}
	for page := s.firstPage; ; {
		previous := line.Position
		for _, message := range page.GetEntries() {
			if line.Entry, err = newEntry(message); err != nil {
				return err
			}
			if line.Position.Compare(previous) <= 0 {
				return fmt.Errorf("%w: a page repeats height %d, index %d", ErrInconsistentStatement, line.Position.Height, line.Position.Index)
			}
			if line.addEntry(); !visit(line) {
				return nil
			}
		}
		if page.GetNextCursor() == nil || len(page.GetEntries()) == 0 {
			break
		}
		message := &zuvarov1.GetStatementRequest{Id: uint64(s.Opening.ID), PageSize: s.pageSize, Cursor: page.GetNextCursor()}
		if page, err = s.client.readStatementPage(ctx, s.ownFirm, message); err != nil {
			return err
		}
	}
	if line.Balance != s.Closing.Balance || line.balanceHigh != 0 {
		return fmt.Errorf("%w: the entries end at %d minor units, the closing balance is %d", ErrInconsistentStatement, line.Balance, s.Closing.Balance)
	}
	return nil
}
