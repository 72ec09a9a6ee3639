package ledger

import (
	"hash/maphash"
	"iter"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// MaxFirmOpenLegs bounds the legs of the open instructions that one firm has submitted.
	MaxFirmOpenLegs = 131_072
	// MaxFirmEndedPosts and maxFirmEndedLegs bound the last ended posts of one firm that the state keeps.
	MaxFirmEndedPosts = 512
	maxFirmEndedLegs  = 16_384
	// firstSequence leaves the lower numbers to the groups from before types.Protocol4, so that one cursor lists both.
	firstSequence = 1 << 32
)

// InstructionSet holds the open instructions and the last ended posts. It is immutable once sealed. An execution edits a copy,
// which shares all unchanged nodes, so a lost round and a snapshot cost nothing.
type InstructionSet struct {
	// editor is nil in a sealed set.
	editor *editor

	// openedCount, table and the cursors in firms are the replicated state. The rest is derived from them.
	openedCount uint64
	table       instructionTable
	// firms is indexed by types.FirmID.
	firms []firmInstructions

	// These indexes have the keys of getFirmKey. The value in queues is queuePosition.need, and in deadlines 0 if the instruction is queued.
	queues, deadlines, parties, endedPosts orderedIndex
	// cycleQueues replaces queues for the cycles if hasCycleQueues, which holds from types.Protocol5 on. Its keys have the house in place
	// of the account's owner, so that the closing step never visits a cycle at the cost of a member.
	cycleQueues    orderedIndex
	hasCycleQueues bool
	// needs has all or none of an account's instructions in queues and cycleQueues, and all if they exceed maxScannedNeeds. It also
	// has endedNeeds, those of endedRows, until the next edit.
	needs      queuedNeeds
	endedNeeds []indexKey
	otherNeeds otherNeeds
	// unapproved has each instruction that isReviewable, under each firm that has approved it.
	unapproved orderedIndex
	// lookups has a hash for each reference, for the id, and for what another post is compared with.
	lookups orderedIndex
	// credits has each queued instruction but the cycles, under the getCreditKey of each leg.
	credits orderedIndex
	// reservations has the reserved amount of each account that has one.
	reservations orderedIndex
	// endedRows holds the rows and groups that a closing step has ended, whose entries in lookups, parties and credits remain. The next edit
	// removes those, usually while its block is still being streamed.
	endedRows []*Instruction
	// uncheckedAccounts includes every account at which a queued instruction has its need. It is never modified in place.
	uncheckedAccounts []types.AccountID
}

// firmInstructions describes the instructions that one firm has submitted, and the queues of its accounts.
type firmInstructions struct {
	// offsetCursor is the key in InstructionSet.queues from which the next offsetting takes the firm's candidates.
	offsetCursor                            indexKey
	openLegCount, endedCount, endedLegCount int
}

// getFirmKey returns a key that sorts by firm, then by value, then by sequence.
func getFirmKey(firm types.FirmID, value, sequence uint64) indexKey {
	const firmBits = 64 - sequenceBits
	return indexKey{uint64(firm)<<sequenceBits | value>>firmBits, value<<sequenceBits | sequence}
}

func (k indexKey) getFirm() types.FirmID { return types.FirmID(k.high >> sequenceBits) }

func (k indexKey) getValue() uint64 { return k.high<<(64-sequenceBits) | k.low>>sequenceBits }

func (k indexKey) getSequence() uint64 { return k.low & sequenceMask }

// lookupSeed keeps a firm from choosing colliding hashes. No result depends on it, because each lookup compares the instruction.
var lookupSeed = maphash.MakeSeed()

func hashReference(firm types.FirmID, reference string) uint64 {
	return maphash.String(lookupSeed, reference) + mixBits(uint64(firm))
}

func hashRows(poster types.FirmID, class postClass, sortedRows []action.GroupRow) uint64 {
	hash := uint64(poster)<<8 | uint64(class)
	for _, row := range sortedRows {
		hash = maphash.Comparable(lookupSeed, [...]uint64{hash, uint64(row.Debit), uint64(row.Credit), uint64(row.Amount)})
	}
	return hash
}

// tradeKey identifies one firm's side of a trade.
type tradeKey struct {
	firm, counterparty types.FirmID
	// foldedID is equal for two trade ids whose trade references are lookalikes.
	foldedID string
}

// listTradeKeys returns the key of the folded form of tradeID, and from types.Protocol5 on that of its extended spelling, if it has one.
func listTradeKeys(protocol types.ProtocolVersion, firm, counterparty types.FirmID, tradeID string) []tradeKey {
	forms := lookalike.ListFoldedForms(types.GetTradeReference(0, tradeID))
	keys := []tradeKey{{firm, counterparty, forms[0]}}
	if protocol >= types.Protocol5 && forms[1] != forms[0] {
		keys = append(keys, tradeKey{firm, counterparty, forms[1]})
	}
	return keys
}

// postClass says which posts of the same legs an open post excludes.
type postClass uint8

const (
	postWithoutTradeID postClass = iota + 1
	unmatchedTrade
	matchedTrade
)

// getPostClass returns 0 unless the instruction is an open post whose legs another firm can post again.
func (i *Instruction) getPostClass() postClass {
	switch {
	case !i.IsOpen() || !i.Kind.IsPost() || i.Kind == CycleInstruction:
		return 0
	case i.Kind != TradeInstruction:
		return postWithoutTradeID
	case i.Match == nil:
		return unmatchedTrade
	}
	return matchedTrade
}

// appendLookupHashes appends the distinct hashes under which InstructionSet.lookups has the instruction.
func (i *Instruction) appendLookupHashes(hashes []uint64) []uint64 {
	for held := range i.getReferences() {
		hashes = append(hashes, hashReference(held.firm, held.reference))
	}
	if i.hasID {
		hashes = append(hashes, maphash.Comparable(lookupSeed, i.GetID()))
	}
	if i.Match != nil && i.Match.Reference != "" {
		hashes = append(hashes, maphash.Comparable(lookupSeed, i.Match.id))
	}
	if i.isUnmatched() {
		for _, key := range listTradeKeys(types.Protocol5, i.Firm, i.Counterparty, i.TradeID) { // The index outlasts an upgrade.
			hashes = append(hashes, maphash.Comparable(lookupSeed, key))
		}
	}
	if class := i.getPostClass(); class != 0 {
		hashes = append(hashes, hashRows(i.Firm, class, i.listSortedRows()))
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// beginEdit returns a modifiable copy. A later edit of the copy leaves s unchanged.
func (s *InstructionSet) beginEdit() *InstructionSet {
	edited := *s
	edited.editor, edited.firms = new(editor), slices.Clone(s.firms)
	for _, instruction := range s.endedRows {
		edited.updateSearchIndexes(instruction, -1)
	}
	for _, ended := range s.endedNeeds {
		edited.needs.updateCount(edited.editor, types.AccountID(ended.high), ended.low, -1)
	}
	edited.endedRows, edited.endedNeeds = nil, nil
	return &edited
}

// seal computes the missing hashes, and ends the edit.
func (s *InstructionSet) seal() *InstructionSet {
	if s.editor != nil {
		s.editor = nil
		s.table.getRoot()
		s.needs.cacheSums()
		s.otherNeeds.sums.cacheSums()
	}
	return s
}

func (s *InstructionSet) editFirm(firm types.FirmID) *firmInstructions {
	for int(firm) >= len(s.firms) {
		s.firms = append(s.firms, firmInstructions{})
	}
	return &s.firms[firm]
}

func (s *InstructionSet) getNextSequence() uint64 { return firstSequence + s.openedCount }

func (s *InstructionSet) takeSequence() uint64 {
	s.openedCount++
	return s.getNextSequence() - 1
}

// hasRoom reports whether firm may open an instruction with legCount legs.
func (s *InstructionSet) hasRoom(firm types.FirmID, legCount int) bool {
	return int(firm) >= len(s.firms) || s.firms[firm].openLegCount+legCount <= MaxFirmOpenLegs
}

// HasOpenInstructions reports whether a block has a closing step.
func (s *InstructionSet) HasOpenInstructions() bool { return !s.deadlines.isEmpty() }

// addInstruction takes an instruction that nothing else reads yet.
func (s *InstructionSet) addInstruction(instruction *Instruction) {
	if instruction.hasID {
		instruction.id = instruction.GetID()
	}
	s.table.setInstruction(s.editor, instruction.sequence, instruction)
	s.updateIndexes(instruction, 1, false)
	s.updateSearchIndexes(instruction, 1)
}

// removeInstruction leaves the search indexes to the next edit if isLazy. Then its sequence number must not be added again.
func (s *InstructionSet) removeInstruction(instruction *Instruction, isLazy bool) {
	s.table.setInstruction(s.editor, instruction.sequence, nil)
	if s.updateIndexes(instruction, -1, isLazy); isLazy {
		s.endedRows = append(s.endedRows, instruction)
	} else {
		s.updateSearchIndexes(instruction, -1)
	}
}

// updateEntry adds an entry to index if sign is 1, and removes it if sign is -1.
func (s *InstructionSet) updateEntry(index *orderedIndex, key indexKey, value uint64, sign int) {
	if sign > 0 {
		index.setValue(s.editor, key, value)
	} else {
		index.deleteKey(s.editor, key)
	}
}

// updateSearchIndexes is updateIndexes for lookups, parties and credits.
func (s *InstructionSet) updateSearchIndexes(instruction *Instruction, sign int) {
	for _, hash := range instruction.appendLookupHashes(make([]uint64, 0, 8)) {
		s.updateEntry(&s.lookups, indexKey{hash, instruction.sequence}, 0, sign)
	}
	for _, party := range instruction.appendParties(make([]types.FirmID, 0, 8)) {
		s.updateEntry(&s.parties, getFirmKey(party, 0, instruction.sequence), 0, sign)
	}
	if instruction.queue.isQueued && instruction.Kind != CycleInstruction {
		s.updateCredits(instruction, sign)
	}
}

// updateIndexes adds what the rules derive from instruction if sign is 1, and removes it if sign is -1. isLazy is as for updateQueueEntry.
func (s *InstructionSet) updateIndexes(instruction *Instruction, sign int, isLazy bool) {
	sequence, firm := instruction.sequence, s.editFirm(instruction.Firm)
	if !instruction.IsOpen() {
		s.updateEntry(&s.endedPosts, getFirmKey(instruction.Firm, uint64(instruction.End.Height), sequence), 0, sign)
		firm.endedCount, firm.endedLegCount = firm.endedCount+sign, firm.endedLegCount+sign*len(instruction.Legs)
		return
	}
	for _, expiryFirm := range instruction.appendExpiryFirms(make([]types.FirmID, 0, 8)) {
		s.updateEntry(&s.deadlines, getFirmKey(expiryFirm, uint64(instruction.GetEffectiveDeadline()), sequence), uint64(toInteger(!instruction.queue.isQueued)), sign)
	}
	if firm.openLegCount += sign * len(instruction.Legs); instruction.queue.isQueued {
		s.updateQueueEntry(instruction, sign, isLazy)
		s.updateOtherNeeds(instruction, sign)
	}
	if instruction.isReviewable() {
		for index, signer := range instruction.Approvals {
			if !slices.ContainsFunc(instruction.Approvals[:index], func(earlier types.Signer) bool { return earlier.Firm == signer.Firm }) {
				s.updateEntry(&s.unapproved, getFirmKey(signer.Firm, 0, sequence), 0, sign)
			}
		}
	}
	for index := range instruction.Legs {
		if leg := &instruction.Legs[index]; leg.IsReserved {
			key := indexKey{high: uint64(leg.Debit)}
			if reserved := s.reservations.getValue(key) + uint64(sign)*uint64(leg.Amount); reserved > 0 {
				s.reservations.setValue(s.editor, key, reserved)
			} else if sign < 0 {
				s.reservations.deleteKey(s.editor, key)
			}
		}
	}
}

// evictEndedPosts removes the posts of firm that ended first, until the limits hold.
func (s *InstructionSet) evictEndedPosts(firm types.FirmID) {
	for s.firms[firm].endedCount > MaxFirmEndedPosts || s.firms[firm].endedLegCount > maxFirmEndedLegs {
		entry, _ := s.endedPosts.findEntry(getFirmKey(firm, 0, 0), 0)
		s.removeInstruction(s.table.findInstruction(entry.key.getSequence()), false)
	}
}

// getReserved returns the amount that open instructions hold in the account with id.
func getReserved(reservations orderedIndex, id types.AccountID) types.Amount {
	return types.Amount(reservations.getValue(indexKey{high: uint64(id)}))
}

// getIndexedFirms iterates in order over the firms that have an entry in the index. That may change between the steps.
func getIndexedFirms(index *orderedIndex) iter.Seq[types.FirmID] {
	return func(yield func(types.FirmID) bool) {
		entry, isFound := index.findEntry(indexKey{}, math.MaxUint64)
		for isFound && yield(entry.key.getFirm()) {
			entry, isFound = index.findEntry(getFirmKey(entry.key.getFirm()+1, 0, 0), math.MaxUint64) // No firm has the highest id.
		}
	}
}

// getFirmEntries iterates over the entries of index that belong to the firm of first, from that key on.
func getFirmEntries(index orderedIndex, first indexKey) iter.Seq[indexEntry] {
	return func(yield func(indexEntry) bool) {
		for entry := range index.getEntriesFrom(first) {
			if entry.key.getFirm() != first.getFirm() || !yield(entry) {
				return
			}
		}
	}
}

// findByHash returns the oldest instruction with hash among its lookup hashes for which isMatch holds, or nil.
func (s *InstructionSet) findByHash(hash uint64, isMatch func(*Instruction) bool) *Instruction {
	for entry := range s.lookups.getEntriesFrom(indexKey{high: hash}) {
		if entry.key.high != hash {
			break
		}
		if instruction := s.table.findInstruction(entry.key.low); instruction != nil && isMatch(instruction) {
			return instruction
		}
	}
	return nil
}

func (s *InstructionSet) findByReference(firm types.FirmID, reference string) *Instruction {
	return s.findByHash(hashReference(firm, reference), func(instruction *Instruction) bool {
		_, isHeld := instruction.findReference(firm, reference)
		return isHeld
	})
}

func (s *InstructionSet) findByID(id action.GroupID) *Instruction {
	return s.findByHash(maphash.Comparable(lookupSeed, id), func(instruction *Instruction) bool {
		return (instruction.Match != nil && instruction.Match.Reference != "" && instruction.Match.id == id) || (instruction.hasID && instruction.GetID() == id)
	})
}

// findUnmatchedSide returns the side that firm has open against counterparty with tradeID or a lookalike, or nil.
func (s *InstructionSet) findUnmatchedSide(protocol types.ProtocolVersion, firm, counterparty types.FirmID, tradeID string) *Instruction {
	for _, key := range listTradeKeys(protocol, firm, counterparty, tradeID) {
		if side := s.findByHash(maphash.Comparable(lookupSeed, key), func(side *Instruction) bool {
			return side.isUnmatched() && slices.Contains(listTradeKeys(protocol, side.Firm, side.Counterparty, side.TradeID), key)
		}); side != nil {
			return side
		}
	}
	return nil
}

// findPostWithRows returns the oldest post of poster that has class and sortedRows, or nil.
func (s *InstructionSet) findPostWithRows(poster types.FirmID, class postClass, sortedRows []action.GroupRow) *Instruction {
	return s.findByHash(hashRows(poster, class, sortedRows), func(post *Instruction) bool {
		return post.getPostClass() == class && post.Firm == poster && slices.Equal(post.listSortedRows(), sortedRows)
	})
}

// IsOpen reports whether an open instruction holds the firm's reference.
func (s *InstructionSet) IsOpen(firm types.FirmID, reference string) bool {
	instruction := s.findByReference(firm, reference)
	return instruction != nil && instruction.IsOpen()
}

// GetOpenInstructions iterates over the open instructions, oldest first.
func (s *InstructionSet) GetOpenInstructions() iter.Seq[*Instruction] {
	return func(yield func(*Instruction) bool) {
		for instruction := range s.table.getInstructionsFrom(0) {
			if instruction.IsOpen() && !yield(instruction) {
				return
			}
		}
	}
}
