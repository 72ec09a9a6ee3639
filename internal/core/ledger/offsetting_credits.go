package ledger

import (
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A firm's share of the candidates can be a small part of its queues. From types.Protocol5 on, offsetting then also takes the
// instructions that pay the accounts which the candidates need. See journal/offsetting.md.
const (
	// Those add at most 1/creditShareDivisor to a firm's share.
	creditShareDivisor = 4
	// maxCreditLookups bounds the search, which also visits the entries that it cannot take.
	maxCreditLookups = blockLegBudget
)

// getCreditKey returns a key of InstructionSet.credits. It sorts by account, then by payer, then by sequence.
func getCreditKey(account types.AccountID, payer types.FirmID, sequence uint64) indexKey {
	return indexKey{uint64(account), uint64(payer)<<sequenceBits | sequence}
}

func (k indexKey) getPayer() types.FirmID { return types.FirmID(k.low >> sequenceBits) }

// updateCredits adds the queued instruction to credits if sign is 1, and removes it if sign is -1.
func (s *InstructionSet) updateCredits(instruction *Instruction, sign int) {
	for index := range instruction.Legs {
		leg := &instruction.Legs[index]
		if !slices.ContainsFunc(instruction.Legs[:index], func(earlier Leg) bool { return earlier.Credit == leg.Credit && earlier.DebitFirm == leg.DebitFirm }) {
			s.updateEntry(&s.credits, getCreditKey(leg.Credit, leg.DebitFirm, instruction.sequence), 0, sign)
		}
	}
}

// partialQueue describes a firm whose queues exceed its share.
type partialQueue struct {
	// The share has the keys from firstKey to before endKey, and wraps around unless firstKey is the lower.
	firstKey, endKey indexKey
	// remainingLegCount is what the creditSearch may still take.
	remainingLegCount int
}

func (q *partialQueue) hasVisited(key indexKey) bool {
	if q.firstKey.isLess(q.endKey) {
		return !key.isLess(q.firstKey) && key.isLess(q.endKey)
	}
	return !key.isLess(q.firstKey) || key.isLess(q.endKey)
}

// creditSearch is the state of addCreditCandidates.
type creditSearch struct {
	*offsetting
	// nextKeys has a key for each account and payer that may have further entries in credits, in the order of their turns.
	nextKeys    []indexKey
	isTaken     map[uint64]bool
	lookupCount int
	// payerCount counts the partialQueues with remaining legs.
	payerCount int
}

// addCreditCandidates takes one instruction from each payer of each position in turn, so that a long list hides no short one.
// The positions that those add come first, which completes a ring.
func (o *offsetting) addCreditCandidates() {
	if o.view.Protocol < types.Protocol5 {
		return
	}
	search := creditSearch{offsetting: o, isTaken: map[uint64]bool{}}
	for firm := range o.partialQueues {
		search.payerCount += toInteger(search.hasBudget(firm))
	}
	for positionIndex := 0; search.isActive() && (positionIndex < len(o.ids) || len(search.nextKeys) > 0); {
		if positionIndex < len(o.ids) {
			search.visitPayers(o.ids[positionIndex])
			positionIndex++
			continue
		}
		first := search.nextKeys[0]
		if search.nextKeys = search.nextKeys[1:]; !search.hasBudget(first.getPayer()) {
			continue
		}
		if key, instruction := search.findCredit(first); instruction != nil && key.getPayer() == first.getPayer() {
			search.takeCredit(key, instruction)
		}
	}
}

func (s *creditSearch) isActive() bool { return s.payerCount > 0 && s.lookupCount < maxCreditLookups }

func (s *creditSearch) hasBudget(payer types.FirmID) bool {
	queue := s.partialQueues[payer]
	return queue != nil && queue.remainingLegCount > 0
}

// visitPayers takes the oldest instruction of each payer of account.
func (s *creditSearch) visitPayers(account types.AccountID) {
	for first := getCreditKey(account, 0, 0); s.isActive(); {
		key, instruction := s.findCredit(first)
		if instruction == nil {
			return
		}
		if s.hasBudget(key.getPayer()) {
			s.takeCredit(key, instruction)
		}
		first = getCreditKey(account, key.getPayer()+1, 0) // No firm has the highest id.
	}
}

// findCredit returns the next open instruction that credits the account of first, or nil.
func (s *creditSearch) findCredit(first indexKey) (key indexKey, instruction *Instruction) {
	s.lookupCount++
	if !s.instructions.credits.isEmpty() {
		s.instructions.credits.root.visitEntries(first, math.MaxUint64, func(entry indexEntry) bool {
			if key = entry.key; key.high == first.high {
				instruction = s.instructions.table.findInstruction(key.getSequence()) // It is nil for one of endedRows.
			}
			return key.high == first.high && instruction == nil
		})
	}
	return key, instruction
}

// takeCredit makes instruction, which has key in credits, a candidate unless it has been examined.
func (s *creditSearch) takeCredit(key indexKey, instruction *Instruction) {
	s.nextKeys = append(s.nextKeys, indexKey{key.high, key.low + 1})
	_, queueKey := s.instructions.getQueueEntry(instruction)
	if queue := s.partialQueues[queueKey.getFirm()]; queue == nil || queue.hasVisited(queueKey) || s.isTaken[instruction.sequence] {
		return
	}
	payer := s.partialQueues[key.getPayer()]
	if payer.remainingLegCount -= len(instruction.Legs); payer.remainingLegCount <= 0 {
		s.payerCount--
	}
	s.isTaken[instruction.sequence] = true
	s.examineInstruction(instruction)
}
