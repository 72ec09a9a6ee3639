package statements

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/ledger"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	maxInsertionSortLength = 24
	// filterChunkLength keeps the entries that wait for their owners within the L1 cache.
	filterChunkLength = 256
)

// block is what the index reads of a committed height.
type block struct {
	header  *types.Header
	results *ledger.Results
}

// entry is one debit or credit in a buffer.
type entry struct {
	account             types.AccountID
	change              int64
	heightOffset, index uint32
}

// buffer holds consecutive heights until they are a file. The entries of each account are in the order of their positions.
type buffer struct {
	coverage
	entries []entry
	times   []types.Time
	// scratch has no content between calls.
	scratch []entry
}

// reset makes the buffer empty, before firstHeight.
func (b *buffer) reset(firstHeight types.Height) {
	b.coverage, b.entries, b.times = coverage{heights: store.Range{First: firstHeight, Last: firstHeight - 1}}, b.entries[:0], b.times[:0]
}

// addBlock adds the next height. It keeps an account that the state does not know, because the state can be behind the log.
func (b *buffer) addBlock(added block, config *Config) {
	if len(b.times) == 0 {
		b.parentHash = added.header.Context.ParentHash
	}
	heightOffset, filter := uint32(len(b.times)), entryFilter{buffer: b, config: config}
	b.heights.Last, b.lastHash, b.times = b.heights.Last+1, added.header.GetHash(), append(b.times, added.header.Payload.Time)
	for index, outcome := range added.results.GetPartyOutcomes(filter.mayKeepFirm) {
		creditFirm, isKnown := added.results.FindCreditFirm(index)
		for change := range outcome.GetEntries() {
			if filter.owners[filter.count], filter.lacksOwner = int32(creditFirm), filter.lacksOwner || !isKnown; change.IsDebit {
				filter.owners[filter.count] = int32(outcome.Firm)
			}
			filter.ids[filter.count], filter.entries[filter.count] = change.Account, entry{change.Account, change.GetChange(), heightOffset, uint32(index)}
			if filter.count++; filter.count == filterChunkLength {
				filter.flushEntries()
			}
		}
	}
	filter.flushEntries()
}

// entryFilter passes the entries of the selected firms to a buffer. It looks up count owners at once.
type entryFilter struct {
	buffer  *buffer
	config  *Config
	count   int
	entries [filterChunkLength]entry
	ids     [filterChunkLength]types.AccountID
	owners  [filterChunkLength]int32
	// lacksOwner says that the results have not given each of owners.
	lacksOwner bool
	// selections caches Config.IndexesFirm by owner+1.
	selections []selection
}

// selection has the number of entries that are kept in its lowest bit. Its zero value is unknown.
type selection uint8

const omittedSelection, keptSelection selection = 2, 3

// mayKeepFirm reports false only once the buffer has recorded that it omits firm.
func (f *entryFilter) mayKeepFirm(firm types.FirmID) bool {
	return int(firm)+1 >= len(f.selections) || f.selections[int(firm)+1] != omittedSelection
}

func (f *entryFilter) flushEntries() {
	if f.lacksOwner {
		f.config.FindOwners(f.owners[:f.count], f.ids[:f.count])
		f.lacksOwner = false
	}
	keptCount := 0
	for offset, owner := range f.owners[:f.count] {
		if int(owner+1) >= len(f.selections) || f.selections[owner+1] == 0 {
			f.selectOwner(owner)
		}
		f.entries[keptCount] = f.entries[offset]
		keptCount += int(f.selections[owner+1] & 1)
	}
	f.buffer.entries, f.count = append(f.buffer.entries, f.entries[:keptCount]...), 0
}

func (f *entryFilter) selectOwner(owner int32) {
	f.selections = append(f.selections, make([]selection, max(int(owner)+2-len(f.selections), 0))...)
	if f.selections[owner+1] = keptSelection; owner >= 0 && !f.config.IndexesFirm(types.FirmID(owner)) {
		f.selections[owner+1] = omittedSelection
		f.buffer.omitFirm(types.FirmID(owner))
	}
}

func (b *buffer) sortEntries() {
	b.scratch = slices.Grow(b.scratch[:0], len(b.entries))[:len(b.entries)]
	sortByAccount(b.entries, b.scratch)
}

// sortByAccount is a stable radix sort from the highest bit in which the accounts differ, so that only its first pass leaves the cache.
func sortByAccount(entries, scratch []entry) {
	if len(entries) <= maxInsertionSortLength {
		for next := 1; next < len(entries); next++ {
			moved, index := entries[next], next
			for ; index > 0 && entries[index-1].account > moved.account; index-- {
				entries[index] = entries[index-1]
			}
			entries[index] = moved
		}
		return
	}
	var differingBits types.AccountID
	for index := range entries {
		differingBits |= entries[index].account ^ entries[0].account
	}
	if differingBits == 0 {
		return
	}
	shift := max(bits.Len64(uint64(differingBits))-8, 0) & 63
	var offsets [256]uint32
	for index := range entries {
		offsets[byte(entries[index].account>>shift)]++
	}
	var start uint32
	for digit, count := range &offsets {
		offsets[digit], start = start, start+count
	}
	for index := range entries {
		digit := byte(entries[index].account >> shift)
		scratch[offsets[digit]] = entries[index]
		offsets[digit]++
	}
	start = 0
	for _, end := range &offsets {
		if end-start > 1 {
			sortByAccount(scratch[start:end], entries[start:end])
		}
		start = end
	}
	copy(entries, scratch[:len(entries)])
}

// groupEntries calls add for the postings of entries, which are sorted. Each call overwrites the same posting.
func groupEntries(entries []entry, firstHeight types.Height, add func(*posting)) {
	var group posting
	for len(entries) > 0 {
		first := entries[0]
		group.key, group.change = key{first.account, firstHeight + types.Height(first.heightOffset)}, first.change
		group.indexDeltas = binary.AppendUvarint(group.indexDeltas[:0], uint64(first.index))
		count := 1
		for ; count < len(entries) && entries[count].account == first.account && entries[count].heightOffset == first.heightOffset; count++ {
			// A transfer to the same account has two entries at one index.
			if delta := entries[count].index - entries[count-1].index; delta > 0 {
				group.indexDeltas = binary.AppendUvarint(group.indexDeltas, uint64(delta))
			}
			group.change += entries[count].change
		}
		add(&group)
		entries = entries[count:]
	}
}

// listPostings returns the postings of account in heights.
func (b *buffer) listPostings(account types.AccountID, heights store.Range) (postings []posting) {
	var selected []entry
	for index := range b.entries {
		if candidate := &b.entries[index]; candidate.account == account && heights.Contains(b.heights.First+types.Height(candidate.heightOffset)) {
			selected = append(selected, *candidate)
		}
	}
	groupEntries(selected, b.heights.First, func(group *posting) {
		postings = append(postings, posting{group.key, group.change, slices.Clone(group.indexDeltas)})
	})
	return postings
}

// writeBuffer writes a buffer that is sorted and has at least one height.
func (x *Index) writeBuffer(b *buffer) (*file, error) {
	return x.writeFile(b.coverage, func(add func(*posting)) error {
		groupEntries(b.entries, b.heights.First, add)
		return nil
	}, func(add func(*posting)) error {
		for offset, time := range b.times {
			add(&posting{key{height: b.heights.First + types.Height(offset)}, int64(time), []byte{0}})
		}
		return nil
	})
}

func (x *Index) isBufferFull(b *buffer) bool {
	return len(b.entries) >= x.limits.bufferEntryCount || len(b.times) >= x.limits.bufferHeightCount
}
