package ledger

import (
	"cmp"
	"slices"
	"sort"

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
	// shortPositions holds the indexes of the positions that may be short, in the order in which they became so.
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
	// surplus is its available balance after all candidates that are not dropped.
	surplus wideAmount
	// debits has the candidates that need its funds. If isSorted, they ascend by need, and for equal needs the newest is first.
	debits   []offsetDebit
	isSorted bool
	// isChanged says that InstructionSet.uncheckedAccounts has it.
	isChanged bool
}

type offsetDebit struct {
	need, sequence uint64
	candidate      int32
}

// offsetInstructions settles instructions of which none is funded by itself.
func (c *closingStep) offsetInstructions() {
	o := &offsetting{closingStep: c, positionIndexes: map[types.AccountID]int32{}}
	for firm := range getIndexedFirms(&c.instructions.queues) {
		o.addFirmCandidates(firm)
	}
	for index := range o.positions {
		if o.positions[index].surplus.isNegative() {
			o.shortPositions = append(o.shortPositions, int32(index))
		}
	}
	for _, index := range o.shortPositions {
		o.dropUnneededDebits(&o.positions[index])
	}
	o.dropUntilFunded()
	o.dropUnauthorized()
	o.dropUntilFunded()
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
			index, o.positions = int32(len(o.positions)), append(o.positions, offsetPosition{id: debit.account, surplus: toWideAmount(available)})
			o.positionIndexes[debit.account] = index
		}
		position := &o.positions[index]
		position.surplus, o.effects = position.surplus.add(debit.need.negate()), append(o.effects, offsetEffect{debit.need, index})
		if need := debit.need.clamp(); need > 0 {
			position.debits = append(position.debits, offsetDebit{need, instruction.sequence, int32(len(o.candidates))})
		}
	}
	o.candidates = append(o.candidates, offsetCandidate{instruction: instruction, firstEffect: firstEffect, endEffect: int32(len(o.effects))})
}

func (o *offsetting) getEffects(candidate *offsetCandidate) []offsetEffect {
	return o.effects[candidate.firstEffect:candidate.endEffect]
}

func (o *offsetting) dropCandidate(candidate *offsetCandidate) {
	candidate.isDropped = true
	for _, effect := range o.getEffects(candidate) {
		position := &o.positions[effect.position]
		wasShort := position.surplus.isNegative()
		if position.surplus = position.surplus.add(effect.need); !wasShort && position.surplus.isNegative() {
			o.shortPositions = append(o.shortPositions, effect.position)
		}
	}
}

func (p *offsetPosition) sortDebits() {
	if !p.isSorted {
		slices.SortFunc(p.debits, func(left, right offsetDebit) int {
			return cmp.Or(cmp.Compare(left.need, right.need), cmp.Compare(right.sequence, left.sequence))
		})
		p.isSorted = true
	}
}

// dropUnneededDebits drops, largest first, the debits of position that are within its shortfall and whose payees stay funded without them.
func (o *offsetting) dropUnneededDebits(position *offsetPosition) {
	position.sortDebits()
	for index := len(position.debits) - 1; index >= 0 && position.surplus.isNegative(); index-- {
		debit := position.debits[index]
		candidate := &o.candidates[debit.candidate]
		if !candidate.isDropped && debit.need <= position.surplus.negate().clamp() && !slices.ContainsFunc(o.getEffects(candidate), func(effect offsetEffect) bool {
			return effect.need.isNegative() && o.positions[effect.position].surplus.add(effect.need).isNegative()
		}) {
			o.dropCandidate(candidate)
		}
	}
}

// dropUntilFunded drops, for each short account in turn, the smallest debit that covers its shortfall, or else the largest.
// An account without debits is not short, so it ends.
func (o *offsetting) dropUntilFunded() {
	for ; len(o.shortPositions) > 0; o.shortPositions = o.shortPositions[1:] {
		position := &o.positions[o.shortPositions[0]]
		for position.surplus.isNegative() {
			position.sortDebits()
			shortfall := position.surplus.negate().clamp()
			index := sort.Search(len(position.debits)-1, func(index int) bool { return position.debits[index].need >= shortfall })
			if candidate := &o.candidates[position.debits[index].candidate]; !candidate.isDropped {
				o.dropCandidate(candidate)
			}
			position.debits = slices.Delete(position.debits, index, index+1)
		}
	}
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
