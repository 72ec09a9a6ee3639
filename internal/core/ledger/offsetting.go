package ledger

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// maxFirmCandidateLegs bounds a firm's share of the candidates. The cost of dropSmallest can grow with its square.
const maxFirmCandidateLegs = 2048

// backlogShareDivisor reduces the share of a firm if the release has used up both its budget and the block's. Its candidates are
// then mostly funded, and would only add to the work of a full block.
const backlogShareDivisor = 4

// offsetting selects a set of queued instructions whose joint net effect fits. It starts from all candidates, and drops debits of
// short accounts until none is left. journal/offsetting.md compares the rules for what to drop.
type offsetting struct {
	*closingStep
	candidates []offsetCandidate
	effects    []offsetEffect
	// unapproved has the instructions that are no candidates, because each is above a threshold by itself.
	unapproved    []*Instruction
	partialQueues map[types.FirmID]*partialQueue
	// positions has each account that a candidate needs funds of, in the order of the first such candidate.
	positions       []offsetPosition
	positionIndexes map[types.AccountID]int32
	// shortPositions holds the indexes of the short positions that dropDebits has yet to visit.
	shortPositions []int32
	// debits is the memory of those of all positions, and entries and ids are scratch space.
	debits  []offsetDebit
	entries []indexEntry
	ids     []types.AccountID
}

var idleOffsettings = sync.Pool{New: func() any {
	return &offsetting{positionIndexes: map[types.AccountID]int32{}, partialQueues: map[types.FirmID]*partialQueue{}}
}}

type offsetCandidate struct {
	instruction *Instruction
	sequence    uint64
	// Its elements of offsetting.effects are those from firstEffect to endEffect.
	firstEffect, endEffect int32
	isDropped              bool
}

// offsetEffect is a netDebit of a candidate. position is -1 for an account that cannot be short.
type offsetEffect struct {
	need     wideAmount
	account  types.AccountID
	position int32
}

// offsetPosition is one account.
type offsetPosition struct {
	// surplus is its available balance after all candidates that are not dropped, and capacity that after only their credits.
	surplus, capacity wideAmount
	// debits has the candidates that need its funds, and may have dropped ones. It starts with debitCount elements.
	debits     []offsetDebit
	debitCount int32
	// isListed says that shortPositions has it.
	isSorted, isListed bool
}

type offsetDebit struct {
	need      wideAmount
	candidate int32
}

// offsetInstructions settles instructions of which none is funded by itself.
func (c *closingStep) offsetInstructions() {
	o := idleOffsettings.Get().(*offsetting)
	defer o.release()
	o.closingStep = c
	for firm := range getIndexedFirms(&c.instructions.queues) {
		o.addFirmCandidates(firm)
	}
	o.addCreditCandidates()
	for _, instruction := range o.unapproved {
		o.accounts.reserveAccounts(2 * len(instruction.Legs))
		o.returnToUnapproved(instruction)
	}
	o.addEffects()
	o.sumPositions()
	o.dropDebits(o.dropUnfundable)
	o.dropDebits(o.dropSmallest)
	o.dropUnauthorized()
	o.dropDebits(o.dropSmallest)
	for _, candidate := range o.listSelected() {
		o.endCandidate(candidate, types.StatusSettled)
	}
}

func (o *offsetting) release() {
	clear(o.candidates)
	clear(o.positionIndexes)
	clear(o.partialQueues)
	o.unapproved = nil
	o.closingStep, o.candidates, o.effects, o.positions, o.ids = nil, o.candidates[:0], o.effects[:0], o.positions[:0], o.ids[:0]
	idleOffsettings.Put(o)
}

// addFirmCandidates takes the firm's share from the queues of its accounts, starting at its cursor, and advances that by a
// pseudorandom part of the share. With equal steps, two rows in two long queues might never be candidates in the same block.
func (o *offsetting) addFirmCandidates(firm types.FirmID) {
	state, maxLegCount := o.instructions.editFirm(firm), min(o.firmShare, maxFirmCandidateLegs)
	creditLegCount := maxLegCount / creditShareDivisor
	if o.view.Protocol >= types.Protocol5 && !o.releaseBudget.canStart(firm) && o.releaseBudget.totalCount >= blockLegBudget {
		maxLegCount, creditLegCount = maxLegCount/backlogShareDivisor, 0
	}
	o.entries = o.entries[:0]
	start, cursor := getFirmKey(firm, 0, 0), state.offsetCursor
	if cursor.isLess(start) {
		cursor = start
	}
	for lap, first := range [...]indexKey{cursor, start} {
		for entry := range getFirmEntries(o.instructions.queues, first) {
			if len(o.entries) > maxLegCount || (lap == 1 && !entry.key.isLess(cursor)) {
				break
			}
			o.entries = append(o.entries, entry)
		}
	}
	state.offsetCursor = indexKey{}
	legCount, entryCount := 0, 0
	for entries := range slices.Chunk(o.entries, prefetchInstructionCount) {
		var instructions [prefetchInstructionCount]*Instruction
		for index, entry := range entries {
			instructions[index] = o.instructions.table.findInstruction(entry.key.getSequence())
		}
		prefetchInstructions(instructions[:len(entries)])
		for _, instruction := range instructions[:len(entries)] {
			if legCount >= maxLegCount {
				state.offsetCursor = o.entries[1+o.drawNumber(firm)%uint64(entryCount)].key
				o.partialQueues[firm] = &partialQueue{o.entries[0].key, o.entries[entryCount].key, creditLegCount}
				return
			}
			legCount, entryCount = legCount+o.examineInstruction(instruction), entryCount+1
		}
	}
}

// examineInstruction makes the queued instruction a candidate if it can be one, and returns the number of legs that this costs.
func (o *offsetting) examineInstruction(instruction *Instruction) int {
	switch {
	case instruction.Kind == CycleInstruction || instruction.GetEffectiveDeadline() <= o.horizon: // A cycle is net already, and can exceed a firm's share.
		return 1
	case o.needsSecondKey(instruction):
		o.unapproved = append(o.unapproved, instruction)
	default:
		o.addCandidate(instruction)
	}
	return len(instruction.Legs)
}

// needsSecondKey reports whether the queued instruction returns to the unapproved ones. As a candidate it could displace authorized ones.
func (o *offsetting) needsSecondKey(instruction *Instruction) bool {
	// These conditions load no account.
	if !o.canAwaitApproval(instruction, types.StatusApprovalRequired) || !o.directory.mayExceedThreshold(instruction) || o.directory.isAuthorized(instruction) {
		return false
	}
	o.accounts.reserveAccounts(2 * len(instruction.Legs))
	return o.checkSettlement(instruction, o.blockTime) == types.StatusApprovalRequired
}

func (o *offsetting) drawNumber(firm types.FirmID) uint64 {
	return xxhash.Sum64(appendFirmID(binary.BigEndian.AppendUint64(nil, uint64(o.view.GetHeight())), firm))
}

func (o *offsetting) addCandidate(instruction *Instruction) {
	firstEffect := int32(len(o.effects))
	o.buffers.netDebits = instruction.appendNetDebits(o.buffers.netDebits[:0])
	for _, debit := range o.buffers.netDebits {
		effect := offsetEffect{debit.need, debit.account, -1}
		if debit.need.clamp() > 0 {
			effect.position = o.getPositionIndex(debit.account)
			o.positions[effect.position].debitCount++
		}
		o.effects = append(o.effects, effect)
	}
	o.candidates = append(o.candidates, offsetCandidate{instruction: instruction, sequence: instruction.sequence, firstEffect: firstEffect, endEffect: int32(len(o.effects))})
}

// getPositionIndex adds the position of the account with id unless it exists.
func (o *offsetting) getPositionIndex(id types.AccountID) int32 {
	if last := len(o.ids) - 1; last >= 0 && o.ids[last] == id { // The queues are in the order of their accounts.
		return int32(last)
	}
	index, isKnown := o.positionIndexes[id]
	if !isKnown {
		index, o.positions, o.ids = int32(len(o.positions)), append(o.positions, offsetPosition{}), append(o.ids, id)
		o.positionIndexes[id] = index
	}
	return index
}

// addEffects gives each position its debits, and the sums of its effects.
func (o *offsetting) addEffects() {
	o.debits = slices.Grow(o.debits[:0], len(o.effects))
	unused := o.debits[:len(o.effects)]
	for index := range o.positions {
		o.positions[index].debits = takePrefix(&unused, int(o.positions[index].debitCount))[:0]
	}
	for candidateIndex := range o.candidates {
		effects := o.getEffects(&o.candidates[candidateIndex])
		for index := range effects {
			effect := &effects[index]
			if effect.position >= 0 {
				position := &o.positions[effect.position]
				position.surplus, position.debits = position.surplus.add(effect.need.negate()), append(position.debits, offsetDebit{effect.need, int32(candidateIndex)})
			} else if positionIndex, isKnown := o.positionIndexes[effect.account]; isKnown {
				position := &o.positions[positionIndex]
				effect.position, position.capacity = positionIndex, position.capacity.add(effect.need.negate())
			}
		}
	}
}

// sumPositions adds the available balances, and completes the surpluses.
func (o *offsetting) sumPositions() {
	o.accounts.reserveAccounts(len(o.ids))
	var accounts [2 * prefetchRowCount]*overlayAccount
	for first := 0; first < len(o.ids); first += len(accounts) {
		ids := o.ids[first:min(first+len(accounts), len(o.ids))]
		o.accounts.resolveAccounts(accounts[:len(ids)], ids)
		for offset, account := range accounts[:len(ids)] {
			position := &o.positions[first+offset]
			position.capacity = position.capacity.add(toWideAmount(o.getAvailable(&account.accountRecord)))
			position.surplus = position.surplus.add(position.capacity)
		}
	}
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
		if effect.position < 0 {
			continue
		}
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
			if order := left.need.compare(right.need); order != 0 {
				return order
			}
			return cmp.Compare(o.candidates[right.candidate].sequence, o.candidates[left.candidate].sequence)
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
		return effect.position >= 0 && effect.need.isNegative() && o.positions[effect.position].surplus.add(effect.need).isNegative()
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
		return cmp.Compare(left.sequence, right.sequence)
	})
	return selected
}

// dropUnauthorized ends the selected instructions that fail the checks at settlement, and drops those that exceed a daily threshold
// only together with older ones.
func (o *offsetting) dropUnauthorized() {
	var sums dailySums
	for _, candidate := range o.listSelected() {
		o.accounts.reserveAccounts(2 * len(candidate.instruction.Legs))
		if status := o.checkSettlement(candidate.instruction, o.blockTime); status != types.StatusSettled {
			o.dropCandidate(candidate)
			o.endCandidate(candidate, status)
		} else if len(o.directory.listMissingFirms(candidate.instruction, &sums)) > 0 {
			o.dropCandidate(candidate)
		}
	}
}

// endCandidate also leaves the queues at the candidate's accounts to the next block's release.
func (o *offsetting) endCandidate(candidate *offsetCandidate, status types.Status) {
	o.endQueued(candidate.instruction, status)
	for _, effect := range o.getEffects(candidate) {
		if o.accounts.resolveAccount(effect.account).mayHaveQueue {
			o.instructions.uncheckedAccounts = append(o.instructions.uncheckedAccounts, effect.account)
		}
	}
}
