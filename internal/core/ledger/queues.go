package ledger

import (
	"math"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// getQueueAccount returns the account at which the instruction is queued.
func (i *Instruction) getQueueAccount() types.AccountID { return i.Legs[i.queue.leg].Debit }

// getQueueEntry returns the index that has the queued instruction, and its key there.
func (s *InstructionSet) getQueueEntry(instruction *Instruction) (*orderedIndex, indexKey) {
	leg := &instruction.Legs[instruction.queue.leg]
	if s.hasCycleQueues && instruction.Kind == CycleInstruction {
		return &s.cycleQueues, getFirmKey(instruction.Firm, uint64(leg.Debit), instruction.sequence)
	}
	return &s.queues, getFirmKey(leg.DebitFirm, uint64(leg.Debit), instruction.sequence)
}

// updateQueueEntry adds the queued instruction to its queue if sign is 1, and removes it if sign is -1. isLazy leaves
// the removal from needs to the next edit.
func (s *InstructionSet) updateQueueEntry(instruction *Instruction, sign int, isLazy bool) {
	index, key := s.getQueueEntry(instruction)
	s.updateEntry(index, key, instruction.queue.need, sign)
	switch leg, need := &instruction.Legs[instruction.queue.leg], instruction.queue.need; {
	case !s.needs.hasAccount(leg.Debit):
		if sign > 0 {
			s.indexLongQueue(leg.DebitFirm, leg.Debit)
		}
	case isLazy:
		s.endedNeeds = append(s.endedNeeds, indexKey{uint64(leg.Debit), need})
	default:
		s.needs.updateCount(s.editor, leg.Debit, need, sign)
	}
}

// indexLongQueue adds the account of owner to needs, which lacks it, if it has more than maxScannedNeeds.
func (s *InstructionSet) indexLongQueue(owner types.FirmID, account types.AccountID) {
	if needs := s.appendNeeds(make([]uint64, 0, maxScannedNeeds+1), owner, account); len(needs) > maxScannedNeeds {
		for _, need := range needs {
			s.needs.updateCount(s.editor, account, need, 1)
		}
	}
}

// appendNeeds appends the need of each instruction in the queues of the account of owner.
func (s *InstructionSet) appendNeeds(needs []uint64, owner types.FirmID, account types.AccountID) []uint64 {
	appendQueue := func(index orderedIndex, firm types.FirmID) {
		for entry := range index.getEntriesFrom(getFirmKey(firm, uint64(account), 0)) {
			if entry.key.getFirm() != firm || entry.key.getValue() != uint64(account) {
				return
			}
			needs = append(needs, entry.value)
		}
	}
	appendQueue(s.queues, owner)
	for house := range getIndexedFirms(&s.cycleQueues) {
		appendQueue(s.cycleQueues, house)
	}
	return needs
}

// sumNeeds returns the sum of the queued needs at account that are each at most maxNeed. The set must have no endedNeeds.
func (s *InstructionSet) sumNeeds(account *accountRecord, maxNeed uint64) (sum wideAmount) {
	if s.needs.hasAccount(account.id) {
		return s.needs.sumNeeds(account.id, maxNeed)
	}
	for _, need := range s.appendNeeds(make([]uint64, 0, maxScannedNeeds), account.firm, account.id) {
		if need <= maxNeed {
			sum = sum.add(wideAmount{0, need})
		}
	}
	return sum
}

// separateCycleQueues moves the queued cycles to cycleQueues, before the first block of types.Protocol5.
func (s *InstructionSet) separateCycleQueues() {
	var cycles []*Instruction
	for instruction := range s.GetOpenInstructions() {
		if instruction.Kind == CycleInstruction && instruction.queue.isQueued {
			s.updateQueueEntry(instruction, -1, false)
			cycles = append(cycles, instruction)
		}
	}
	s.hasCycleQueues = true
	for _, cycle := range cycles {
		s.updateQueueEntry(cycle, 1, false)
	}
}

// moveInQueues gives the queued instruction another position.
func (s *InstructionSet) moveInQueues(instruction *Instruction, position queuePosition) {
	moved := instruction.clone()
	moved.queue = position
	s.updateQueueEntry(instruction, -1, false)
	s.updateQueueEntry(moved, 1, false)
	s.updateOtherNeed(moved.sequence, instruction.getQueueAccount(), instruction.queue.need, 1)
	s.updateOtherNeed(moved.sequence, moved.getQueueAccount(), position.need, -1)
	s.table.setInstruction(s.editor, moved.sequence, moved)
}

func findQueueHead(index orderedIndex, firm types.FirmID, account types.AccountID, maxNeed uint64) uint64 {
	entry, isFound := index.findEntry(getFirmKey(firm, uint64(account), 0), maxNeed)
	if !isFound || entry.key.getFirm() != firm || entry.key.getValue() != uint64(account) {
		return 0
	}
	return entry.key.getSequence()
}

// findQueued returns the sequence number of the oldest instruction in the queues of account whose need is at most maxNeed, or 0.
// isHouseIncluded may be nil. It is called for each house that has such a cycle in cycleQueues.
func (s *InstructionSet) findQueued(account *accountRecord, maxNeed uint64, isHouseIncluded func(types.FirmID) bool) uint64 {
	oldest := findQueueHead(s.queues, account.firm, account.id, maxNeed)
	for house := range getIndexedFirms(&s.cycleQueues) {
		sequence := findQueueHead(s.cycleQueues, house, account.id, maxNeed)
		if sequence != 0 && (isHouseIncluded == nil || isHouseIncluded(house)) && (oldest == 0 || sequence < oldest) {
			oldest = sequence
		}
	}
	return oldest
}

// listQueueAccounts returns the accounts at which an instruction is queued. It can repeat one.
func (s *InstructionSet) listQueueAccounts() (ids []types.AccountID) {
	for _, index := range []orderedIndex{s.queues, s.cycleQueues} {
		for entry, isFound := index.findEntry(indexKey{}, math.MaxUint64); isFound && entry.key.getSequence() < sequenceMask; {
			ids = append(ids, types.AccountID(entry.key.getValue()))
			entry, isFound = index.findEntry(indexKey{entry.key.high, entry.key.low | sequenceMask}, math.MaxUint64)
		}
	}
	return ids
}
