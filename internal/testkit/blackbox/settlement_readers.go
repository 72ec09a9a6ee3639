package blackbox

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/client"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/wait"
	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// readRandomly reads as firm until isDrained is closed. It also asks for what the firm must not see.
func (s *settlementClients) readRandomly(ctx context.Context, firm types.FirmID, isDrained <-chan struct{}) {
	random := rand.New(rand.NewPCG(s.options.Seed, 4<<32+uint64(firm)))
	for !isClosed(isDrained) && wait.ForDelay(ctx, targetReadInterval) == nil {
		s.mutex.Lock()
		keys := s.submittedKeys
		s.mutex.Unlock()
		if len(keys) > 0 {
			// A log-uniform age mostly selects a reference that is in flight or open.
			s.readOnce(ctx, firm, keys[len(keys)-int(math.Pow(float64(len(keys)), random.Float64()))], random)
		}
	}
}

// readOnce leaves the errors to runRead.
func (s *settlementClients) readOnce(ctx context.Context, firm types.FirmID, key ledgermodel.Key, random *rand.Rand) {
	read, kind := SettlementRead{Reader: firm, Interval: Interval{Start: s.GetOffset()}}, random.IntN(6)
	err := s.runRead(ctx, fmt.Sprintf("a settlement read of kind %d by firm %d, for %+v", kind, firm, key), readTimeout, func(ctx context.Context) error {
		switch kind {
		case 0:
			return s.lookUpKey(ctx, key, read.Start)
		case 1:
			return s.readAccounts(ctx, &read)
		case 2:
			return s.readInstructions(ctx, &read)
		case 3:
			return s.readPosition(ctx, &read, types.Position{Height: s.GetAcknowledgedHeight(), Index: uint32(random.IntN(64))})
		default:
			return s.readLegs(ctx, &read, key)
		}
	})
	if read.End = s.GetOffset(); err == nil && kind != 0 {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.record.Settlement.Reads = append(s.record.Settlement.Reads, read)
	}
}

func (s *settlementClients) lookUpKey(ctx context.Context, key ledgermodel.Key, start time.Duration) error {
	result, err := s.firmClients[key.Firm].GetTransfer(ctx, s.firmKeys[key.Firm].Firm, key.Reference)
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	s.addAnswer(LookupAnswer, key, start, &result)
	return nil
}

// isDenial reports whether err says that the reader has no such outcome.
func isDenial(err error) bool {
	nodeError, isNodeError := errors.AsType[*client.NodeError](err)
	return errors.Is(err, client.ErrNotFound) || (isNodeError && nodeError.Code == zuvarov1.ErrorCode_ERROR_CODE_PERMISSION_DENIED)
}

func (s *settlementClients) readPosition(ctx context.Context, read *SettlementRead, position types.Position) error {
	result, err := s.firmClients[read.Reader].GetTransferAt(ctx, position)
	if err == nil {
		read.Positions = []types.Position{newAnswer(&result).Position}
	} else if !isDenial(err) {
		return err
	}
	return nil
}

func (s *settlementClients) readLegs(ctx context.Context, read *SettlementRead, key ledgermodel.Key) error {
	legs, err := s.firmClients[read.Reader].GetLegs(ctx, s.firmKeys[key.Firm].Firm, key.Reference)
	if err != nil && !isDenial(err) {
		return err
	}
	for read.LegsOf = key; len(legs) > 0; legs = legs[1:] {
		read.Positions = append(read.Positions, newAnswer(&legs[0]).Position)
	}
	return nil
}

func (s *settlementClients) listAccountIDs(firm types.FirmID) (ids []types.AccountID) {
	for _, account := range s.accounts {
		if account.Firm == firm {
			ids = append(ids, account.ID)
		}
	}
	return ids
}

func (s *settlementClients) readAccounts(ctx context.Context, read *SettlementRead) error {
	accounts, err := s.firmClients[read.Reader].GetAccounts(ctx, s.listAccountIDs(read.Reader))
	for _, account := range accounts {
		read.Height, read.Accounts = account.Height, append(read.Accounts, AccountState{account.ID, account.Balance, account.Reserved})
	}
	return err
}

func (s *settlementClients) readInstructions(ctx context.Context, read *SettlementRead) error {
	read.IsInstructionList = true
	for instruction, err := range s.firmClients[read.Reader].ListInstructions(ctx, client.InstructionQuery{PageSize: 16}) {
		if err != nil {
			return err
		}
		firm, _ := s.cluster.Genesis.FindFirm(instruction.Firm)
		read.Instructions = append(read.Instructions, ListedInstruction{ledgermodel.Key{Firm: firm, Reference: instruction.Reference}, len(instruction.Legs)})
	}
	return nil
}

func newBookedEntry(entry client.Entry) BookedEntry {
	return BookedEntry{entry.Position, entry.Account, entry.IsDebit, entry.Amount}
}

// readListings follows the feed of firm through all faults until it is current after isDrained was closed, and then reads its statements.
func (s *settlementClients) readListings(ctx context.Context, firm types.FirmID, isDrained <-chan struct{}) (err error) {
	listings := []EntryListing{{Firm: firm, Until: types.Position{Height: 1}}}
	for feed, isComplete := &listings[0], false; !isComplete; {
		if wait.ForDelay(ctx, targetReadInterval) != nil {
			return errors.Join(fmt.Errorf("the feed of firm %d is incomplete at %+v", firm, feed.Until), err)
		}
		isLastPage, page := isClosed(isDrained), (*client.FeedPage)(nil)
		if page, err = s.firmClients[firm].ReadFeed(ctx, client.FeedRequest{Firm: s.firmKeys[firm].Firm, Cursor: feed.Until, PageSize: listingPageSize}); err == nil {
			for _, entry := range page.Entries {
				feed.Entries = append(feed.Entries, newBookedEntry(entry.Entry))
			}
			feed.Until, isComplete = page.NextCursor, isLastPage && page.IsCurrent
		}
	}
	for _, id := range s.listAccountIDs(firm) {
		statement, err := s.readStatement(ctx, firm, id)
		if err != nil {
			return fmt.Errorf("read the statement of account %d: %w", id, err)
		}
		listings = append(listings, statement)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.record.Settlement.Listings = append(s.record.Settlement.Listings, listings...)
	return nil
}

func (s *settlementClients) readStatement(ctx context.Context, firm types.FirmID, id types.AccountID) (EntryListing, error) {
	listing := EntryListing{Firm: firm, IsStatement: true, AccountID: id}
	statement, err := s.firmClients[firm].GetStatement(ctx, id, client.StatementRange{FirstHeight: 1}, listingPageSize)
	if err != nil {
		return listing, err
	}
	listing.Until.Height = statement.LastHeight + 1
	for line, err := range statement.ReadLines(ctx) {
		if err != nil {
			return listing, err
		}
		listing.Entries = append(listing.Entries, newBookedEntry(line.Entry))
	}
	return listing, nil
}
