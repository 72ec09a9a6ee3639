package index

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// bucketHeights is the number of heights that one key of changeTable sums. The change over a year of
// heights then takes about 2,000 bucket keys and at most two buckets of entry keys.
const bucketHeights = 1 << 14

// ErrEntriesNotIndexed means that Config.FindAccount is nil.
var ErrEntriesNotIndexed = errors.New("this node does not index account entries")

// AccountEntry is one change of an account's balance.
type AccountEntry struct {
	types.Entry
	Position types.Position
	Time     types.Time
}

// IndexesEntries reports whether the index holds the entries of the accounts of its firms.
func (x *Index) IndexesEntries() bool { return x.config.FindAccount != nil }

// addEntries writes, for each account that a block changed, its entries and their sum, unless previous has them.
func (x *Index) addEntries(batch *pebble.Batch, header *types.Header, outcomes iter.Seq2[int, *types.Outcome], previous *coverage) error {
	height := header.Context.Height
	lacksFirm, isVisited := previous.selectFirmsWithout(height), previous.visitedHeights.Contains(height)
	var entries []AccountEntry
	for index, outcome := range outcomes {
		for entry := range outcome.GetEntries() {
			// The state can be behind the store, and then does not know the owner of a new account.
			if account, isKnown := x.config.FindAccount(entry.Account); !isKnown || lacksFirm(account.Firm) {
				entries = append(entries, AccountEntry{Entry: entry, Position: types.Position{Index: uint32(index)}})
			}
		}
	}
	order := make([]int, len(entries))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(left, right int) int {
		return cmp.Or(cmp.Compare(entries[left].Account, entries[right].Account), cmp.Compare(left, right))
	})
	var key, value []byte
	for len(order) > 0 {
		account, change := entries[order[0]].Account, int64(0)
		value = binary.AppendUvarint(binary.BigEndian.AppendUint64(value[:0], 0), uint64(header.Payload.Time))
		for ; len(order) > 0 && entries[order[0]].Account == account; order = order[1:] {
			entry := &entries[order[0]]
			value, change = entry.appendTo(value), change+entry.GetChange()
		}
		binary.BigEndian.PutUint64(value, uint64(change))
		key = appendAccountKey(key[:0], entryTable, account, height)
		// An earlier visit has written the accounts whose owner it did not know, and no change may be summed twice.
		if isVisited {
			if stored, err := readValue(x.database, key...); err != nil {
				return err
			} else if stored != nil {
				continue
			}
		}
		if err := batch.Set(key, value, nil); err != nil {
			return err
		}
		key = appendAccountKey(key[:0], changeTable, account, height/bucketHeights)
		if err := batch.Merge(key, value[:changeSize], nil); err != nil {
			return err
		}
	}
	return nil
}

// VisitEntries calls visit for the entries of account from position first up to lastHeight, in order,
// until it returns false. The entries are complete only inside the covered heights.
func (x *Index) VisitEntries(account *types.Account, first types.Position, lastHeight types.Height, visit func(AccountEntry) bool) (covered store.Range, err error) {
	return x.readAccount(account, func(iterator *pebble.Iterator) error {
		for height, value := range scanAccount(iterator, entryTable, account.ID, first.Height, lastHeight+1) {
			reader := codec.NewReader(value)
			reader.ReadFixed(changeSize)
			entry := AccountEntry{Entry: types.Entry{Account: account.ID, Asset: account.Asset}, Position: types.Position{Height: height}, Time: types.Time(reader.ReadUvarint())}
			for reader.GetOffset() < len(value) {
				if entry.read(reader); reader.GetError() != nil {
					return fmt.Errorf("entries of account %d at height %d: %w", account.ID, height, reader.GetError())
				}
				if entry.Position.Compare(first) >= 0 && !visit(entry) {
					return nil
				}
			}
		}
		return nil
	})
}

// SumChanges returns by how much the balance of account changed in heights. The sum is right only if
// the covered heights include them.
func (x *Index) SumChanges(account *types.Account, heights store.Range) (change int64, covered store.Range, err error) {
	covered, err = x.readAccount(account, func(iterator *pebble.Iterator) error {
		addChanges := func(table byte, first, end types.Height) {
			for _, value := range scanAccount(iterator, table, account.ID, first, end) {
				change += readChange(value)
			}
		}
		first, end := heights.First, heights.Last+1
		firstBucket, endBucket := (first+bucketHeights-1)/bucketHeights, end/bucketHeights
		if firstBucket >= endBucket {
			addChanges(entryTable, first, end)
			return nil
		}
		addChanges(entryTable, first, firstBucket*bucketHeights)
		addChanges(changeTable, firstBucket, endBucket)
		addChanges(entryTable, endBucket*bucketHeights, end)
		return nil
	})
	return change, covered, err
}

func (x *Index) readAccount(account *types.Account, read func(*pebble.Iterator) error) (store.Range, error) {
	if !x.IndexesEntries() {
		return store.Range{}, ErrEntriesNotIndexed
	}
	return x.readFirm(account.Firm, nil, read)
}

// scanAccount iterates over the values of account in table whose number is from first to end-1. It
// yields nothing after an error, which the iterator keeps.
func scanAccount(iterator *pebble.Iterator, table byte, account types.AccountID, first, end types.Height) iter.Seq2[types.Height, []byte] {
	return func(yield func(types.Height, []byte) bool) {
		if first >= end || iterator.Error() != nil {
			return
		}
		iterator.SetBounds(appendAccountKey(nil, table, account, first), appendAccountKey(nil, table, account, end))
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			key := iterator.Key()
			if !yield(types.Height(binary.BigEndian.Uint64(key[len(key)-8:])), iterator.Value()) {
				return
			}
		}
	}
}

func appendAccountKey(buffer []byte, table byte, account types.AccountID, number types.Height) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer, table), uint64(account)), uint64(number))
}

// appendTo omits the account, the asset, the height and the time, which all entries of a value share.
func (e *AccountEntry) appendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(binary.AppendUvarint(buffer, uint64(e.Position.Index)), e.IsDebit), e.HasCounterparty)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(e.Amount)), uint64(e.Counterparty))
	return codec.AppendBytes(binary.AppendUvarint(buffer, uint64(e.Firm)), e.Reference)
}

func (e *AccountEntry) read(reader *codec.Reader) {
	e.Position.Index, e.IsDebit, e.HasCounterparty = uint32(reader.ReadUvarint()), reader.ReadBool(), reader.ReadBool()
	e.Amount, e.Counterparty = types.Amount(reader.ReadUvarint()), types.AccountID(reader.ReadUvarint())
	e.Firm, e.Reference = types.FirmID(reader.ReadUvarint()), reader.ReadString(types.MaxReferenceLength)
}

// changeSize is the size of the signed sum that starts each value of entryTable and changeTable.
// Partial sums may wrap around; the sum over consecutive heights is a difference of balances, and fits.
const changeSize = 8

func readChange(value []byte) int64 { return int64(codec.NewReader(value).ReadUint64()) }

// changeSum merges the values of one key of changeTable.
type changeSum int64

func (s *changeSum) MergeNewer(value []byte) error {
	*s += changeSum(readChange(value))
	return nil
}

func (s *changeSum) MergeOlder(value []byte) error { return s.MergeNewer(value) }

func (s *changeSum) Finish(bool) ([]byte, io.Closer, error) {
	return binary.BigEndian.AppendUint64(nil, uint64(*s)), nil, nil
}
