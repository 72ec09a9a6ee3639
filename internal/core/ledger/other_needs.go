package ledger

import "github.com/zuvaro-exchange-union/zuvaro/types"

// maxFirmScannedNeeds bounds the otherNeeds that the rows of one firm examine in a block, for which they count no work.
const maxFirmScannedNeeds = MaxFirmOpenLegs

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

// exceedsOtherNeeds reports whether the otherNeeds at account that are each at most available leave less than need. It leaves out the
// instructions that are short where they are queued, unless it would have to examine more than maxScannedNeeds, or maxFirmScannedNeeds.
func (e *Execution) exceedsOtherNeeds(account *accountRecord, need wideAmount, available uint64) bool {
	needs, count, isExceeded := &e.instructions.otherNeeds, 0, need.clamp() > available
	if isExceeded || needs.sums.sumNeeds(account.id, available).add(need).clamp() <= available {
		return isExceeded
	}
	if e.scannedNeedCounts == nil {
		e.scannedNeedCounts = map[types.FirmID]int{}
	}
	maxCount := min(maxScannedNeeds, maxFirmScannedNeeds-e.scannedNeedCounts[account.firm])
	needs.byAge.root.visitEntries(indexKey{high: uint64(account.id)}, available, func(entry indexEntry) bool {
		if isExceeded = entry.key.high == uint64(account.id); !isExceeded || count == maxCount {
			return false
		}
		count++
		instruction := e.instructions.table.findInstruction(entry.key.low)
		if instruction.queue.need <= uint64(e.getAvailable(e.accounts.peekAccount(instruction.getQueueAccount()))) {
			need = need.add(wideAmount{0, entry.value})
		}
		isExceeded = need.clamp() > available
		return !isExceeded
	})
	e.scannedNeedCounts[account.firm] += count
	return isExceeded
}
