package ledger

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// offsetting selects a set of queued instructions whose joint net effect fits. It starts from all candidates, and drops debits of
// short accounts until none is left. journal/offsetting.md compares the rules for what to drop.
type offsetting struct {
	*closingStep
	candidates []offsetCandidate
	effects    []offsetEffect
	// positions is in the order of first use, and positionIndexes finds an account's.
	positions       []offsetPosition
	positionIndexes map[types.AccountID]int32
	// shortPositions holds the indexes of the short positions that dropDebits has yet to visit.
	shortPositions []int32
}

type offsetCandidate struct {
	instruction *Instruction
	// Its elements of offsetting.effects are those from firstEffect to endEffect.
	firstEffect, endEffect int32
	isDropped              bool
}

// offsetEffect is a netDebit of a candidate.
type offsetEffect struct {
	need     wideAmount
	position int32
}

// offsetPosition is one account.
type offsetPosition struct {
	id types.AccountID
	// surplus is its available balance after all candidates that are not dropped, and capacity that after only their credits.
	surplus, capacity wideAmount
	// debits has the candidates that need its funds, and may have dropped ones.
	debits []offsetDebit
	// isListed says that shortPositions has it, and isChanged that InstructionSet.uncheckedAccounts does.
	isSorted, isListed, isChanged bool
}

type offsetDebit struct {
	need      wideAmount
	sequence  uint64
	candidate int32
}

// offsetInstructions settles instructions of which none is funded by itself.
func (c *closingStep) offsetInstructions() {
	o := &offsetting{closingStep: c, positionIndexes: map[types.AccountID]int32{}}
	for firm := range getIndexedFirms(&c.instructions.queues) {
		o.addFirmCandidates(firm)
	}
	o.dropDebits(o.dropUnfundable)
	o.dropDebits(o.dropSmallest)
	o.dropUnauthorized()
	o.dropDebits(o.dropSmallest)
	for _, candidate := range o.listSelected() {
		c.moveAmounts(candidate.instruction)
		c.endInstruction(candidate.instruction, types.StatusSettled)
		o.markUnchecked(candidate)
	}
}

// addFirmCandidates takes the firm's share from the queues of its accounts, starting at its cursor, and advances that.
func (o *offsetting) addFirmCandidates(firm types.FirmID) {
	state, legCount := o.instructions.editFirm(firm), 0
	start, cursor := getFirmKey(firm, 0, 0), state.offsetCursor
	if cursor.isLess(start) {
		cursor = start
	}
	state.offsetCursor = indexKey{}
	for lap, first := range [...]indexKey{cursor, start} {
		for entry := range getFirmEntries(o.instructions.queues, first) {
			if lap == 1 && !entry.key.isLess(cursor) {
				break
			}
			if legCount >= o.legBudget/2 {
				state.offsetCursor = entry.key
				return
			}
			// A cycle is net already, and is larger than a firm's share.
			if instruction := o.instructions.table.findInstruction(entry.key.getSequence()); instruction.Kind == CycleInstruction || instruction.GetEffectiveDeadline() <= o.horizon {
				legCount++
			} else {
				legCount += len(instruction.Legs)
				o.addCandidate(instruction)
			}
		}
	}
}

func (o *offsetting) addCandidate(instruction *Instruction) {
	firstEffect := int32(len(o.effects))
	o.buffers.netDebits = instruction.appendNetDebits(o.buffers.netDebits[:0])
	for _, debit := range o.buffers.netDebits {
		index, isKnown := o.positionIndexes[debit.account]
		if !isKnown {
			o.accounts.reserveAccounts(1)
			available := o.getAvailable(&o.accounts.resolveAccount(debit.account).accountRecord)
			index, o.positions = int32(len(o.positions)), append(o.positions, offsetPosition{id: debit.account, surplus: toWideAmount(available), capacity: toWideAmount(available)})
			o.positionIndexes[debit.account] = index
		}
		position := &o.positions[index]
		position.surplus, o.effects = position.surplus.add(debit.need.negate()), append(o.effects, offsetEffect{debit.need, index})
		if debit.need.clamp() > 0 {
			position.debits = append(position.debits, offsetDebit{debit.need, instruction.sequence, int32(len(o.candidates))})
		} else {
			position.capacity = position.capacity.add(debit.need.negate())
		}
	}
	o.candidates = append(o.candidates, offsetCandidate{instruction: instruction, firstEffect: firstEffect, endEffect: int32(len(o.effects))})
}

func (o *offsetting) getEffects(candidate *offsetCandidate) []offsetEffect {
	return o.effects[candidate.firstEffect:candidate.endEffect]
}

func (o *offsetting) dropCandidate(candidate *offsetCandidate) {
	if candidate.isDropped {
		return
	}
	candidate.isDropped = true
	for _, effect := range o.getEffects(candidate) {
		position := &o.positions[effect.position]
		if position.surplus = position.surplus.add(effect.need); effect.need.isNegative() {
			position.capacity = position.capacity.add(effect.need)
			o.listIfShort(effect.position)
		}
	}
}

func (o *offsetting) listIfShort(index int32) {
	if position := &o.positions[index]; position.surplus.isNegative() && !position.isListed {
		position.isListed, o.shortPositions = true, append(o.shortPositions, index)
	}
}

// dropDebits calls drop for each short position, and again whenever one that is short has lost a credit.
func (o *offsetting) dropDebits(drop func(*offsetPosition)) {
	for index := range o.positions {
		o.listIfShort(int32(index))
	}
	for ; len(o.shortPositions) > 0; o.shortPositions = o.shortPositions[1:] {
		position := &o.positions[o.shortPositions[0]]
		position.isListed = false
		drop(position)
	}
}

// dropUnfundable drops the debits that exceed all that the account has and receives.
func (o *offsetting) dropUnfundable(position *offsetPosition) {
	if !position.isSorted {
		slices.SortFunc(position.debits, func(left, right offsetDebit) int {
			return cmp.Or(left.need.compare(right.need), cmp.Compare(right.sequence, left.sequence))
		})
		position.isSorted = true
	}
	for last := len(position.debits) - 1; last >= 0 && position.debits[last].need.compare(position.capacity) > 0; last-- {
		o.dropCandidate(&o.candidates[position.debits[last].candidate])
		position.debits = position.debits[:last]
	}
}

// dropSmallest keeps each debit that fits after the larger ones that it has kept. Of equal ones it keeps the oldest, but first those
// without which another account would be short.
func (o *offsetting) dropSmallest(position *offsetPosition) {
	o.dropUnfundable(position)
	// Only the shortest prefix that covers the shortfall can lose a debit. remainder is the surplus without that prefix.
	count, remainder := 0, position.surplus
	for ; remainder.isNegative(); count++ {
		if debit := position.debits[count]; !o.candidates[debit.candidate].isDropped {
			remainder = remainder.add(debit.need)
		}
	}
	for index := count - 1; index >= 0; index-- {
		debit := &position.debits[index]
		if o.candidates[debit.candidate].isDropped {
			continue
		}
		if debit.need.compare(remainder) <= 0 {
			remainder = remainder.add(debit.need.negate())
			continue
		}
		if other := index + 1; other < len(position.debits) && position.debits[other].need == debit.need && o.isNeeded(debit) && !o.isNeeded(&position.debits[other]) {
			*debit, position.debits[other] = position.debits[other], *debit
		}
		o.dropCandidate(&o.candidates[debit.candidate])
	}
	// The kept debits move to the end of the prefix, so the cost does not depend on the others.
	first := count
	for index := count - 1; index >= 0; index-- {
		if !o.candidates[position.debits[index].candidate].isDropped {
			first--
			position.debits[first] = position.debits[index]
		}
	}
	position.debits = position.debits[first:]
}

// isNeeded reports whether an account would be short without the credits of the candidate of debit. It holds for a dropped one.
func (o *offsetting) isNeeded(debit *offsetDebit) bool {
	candidate := &o.candidates[debit.candidate]
	return candidate.isDropped || slices.ContainsFunc(o.getEffects(candidate), func(effect offsetEffect) bool {
		return effect.need.isNegative() && o.positions[effect.position].surplus.add(effect.need).isNegative()
	})
}

// listSelected returns the candidates that are not dropped, oldest first.
func (o *offsetting) listSelected() (selected []*offsetCandidate) {
	for index := range o.candidates {
		if !o.candidates[index].isDropped {
			selected = append(selected, &o.candidates[index])
		}
	}
	slices.SortFunc(selected, func(left, right *offsetCandidate) int {
		return cmp.Compare(left.instruction.sequence, right.instruction.sequence)
	})
	return selected
}

// dropUnauthorized ends the selected instructions that fail the checks at settlement, and drops those that exceed a daily threshold
// only together with older ones.
func (o *offsetting) dropUnauthorized() {
	var sums dailySums
	for _, candidate := range o.listSelected() {
		if status := o.checkSettlement(candidate.instruction, o.blockTime); status != types.StatusSettled {
			o.dropCandidate(candidate)
			o.endInstruction(candidate.instruction, status)
			o.markUnchecked(candidate)
		} else if len(o.directory.listMissingFirms(candidate.instruction, &sums)) > 0 {
			o.dropCandidate(candidate)
		}
	}
}

// markUnchecked leaves the queues at the accounts of the ended candidate to the next block's release.
func (o *offsetting) markUnchecked(candidate *offsetCandidate) {
	for _, effect := range o.getEffects(candidate) {
		if position := &o.positions[effect.position]; !position.isChanged {
			position.isChanged, o.instructions.uncheckedAccounts = true, append(o.instructions.uncheckedAccounts, position.id)
		}
	}
}
