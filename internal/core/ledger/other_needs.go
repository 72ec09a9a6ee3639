package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// otherNeeds has what each queued instruction needs of the accounts other than the one at which it is queued.
type otherNeeds struct {
	// byAge has the account in the high half of a key, the sequence number in the low half, and the need as the value.
	byAge orderedIndex
	sums  queuedNeeds
}

// updateOtherNeeds adds the otherNeeds of the queued instruction if sign is 1, and removes them if sign is -1.
func (s *InstructionSet) updateOtherNeeds(instruction *Instruction, sign int) {
	if len(instruction.Legs) == 1 {
		return
	}
	for _, debit := range instruction.appendNetDebits(make([]netDebit, 0, 8)) {
		if debit.account != instruction.getQueueAccount() {
			s.updateOtherNeed(instruction.sequence, debit.account, debit.need.clamp(), sign)
		}
	}
}

func (s *InstructionSet) updateOtherNeed(sequence uint64, account types.AccountID, need uint64, sign int) {
	if need > 0 {
		s.updateEntry(&s.otherNeeds.byAge, indexKey{uint64(account), sequence}, need, sign)
		s.otherNeeds.sums.updateCount(s.editor, account, need, sign)
	}
}

// sumOtherNeeds returns the sum of the otherNeeds at account that are each at most maxNeed. It leaves out the instructions that are
// short where they are queued, unless it would have to examine more than maxScannedNeeds.
func (e *Execution) sumOtherNeeds(account types.AccountID, maxNeed uint64) (sum wideAmount) {
	needs, count := &e.instructions.otherNeeds, 0
	if needs.byAge.isEmpty() {
		return sum
	}
	needs.byAge.root.visitEntries(indexKey{high: uint64(account)}, maxNeed, func(entry indexEntry) bool {
		if entry.key.high != uint64(account) {
			return false
		}
		if count++; count > maxScannedNeeds {
			sum = needs.sums.sumNeeds(account, maxNeed)
			return false
		}
		instruction := e.instructions.table.findInstruction(entry.key.low)
		if instruction.queue.need <= uint64(e.getAvailable(e.accounts.peekAccount(instruction.getQueueAccount()))) {
			sum = sum.add(wideAmount{0, entry.value})
		}
		return true
	})
	return sum
}
