package ledger

import (
	"container/heap"
	"math"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The budgets of each phase of the closing step. journal/instructions.md has the time that they allow.
const (
	blockLegBudget = 32_768
	// A firm's equal share of blockLegBudget is within these bounds.
	minFirmLegBudget = 32
	maxFirmLegBudget = 8192
	// maxPhaseLegCount bounds the results also if dozens of firms each exceed their share by a cycle.
	maxPhaseLegCount = 4 * blockLegBudget
)

// legBudget counts the legs of one phase. No other firm can use a firm's share. Beyond it, a firm may use what the others have left.
type legBudget struct {
	share, totalCount int
	// firmCounts is indexed by types.FirmID.
	firmCounts []int
}

// canStart reports whether the phase may start another instruction for firm.
func (b *legBudget) canStart(firm types.FirmID) bool {
	return (b.firmCounts[firm] < b.share && b.totalCount < maxPhaseLegCount) || (b.firmCounts[firm] < maxFirmLegBudget && b.totalCount < blockLegBudget)
}

func (b *legBudget) chargeLegs(firm types.FirmID, count int) {
	b.firmCounts[firm], b.totalCount = b.firmCounts[firm]+count, b.totalCount+count
}

// closingStep expires and settles open instructions after the block's batches.
type closingStep struct {
	*Execution
	blockTime, horizon types.Time
	// firmShare is legBudget.share.
	firmShare int
	// releaseBudget is what releaseInstructions has left, or nil if nothing is queued.
	releaseBudget *legBudget
}

func (c *closingStep) newBudget() *legBudget {
	return &legBudget{share: c.firmShare, firmCounts: make([]int, len(c.directory.Firms))}
}

func (e *Execution) closeBlock(blockTime types.Time) {
	if !e.instructions.HasOpenInstructions() {
		return
	}
	// A new edit leaves the set after the batches as it is, for GetInstructions.
	e.instructions, e.results.isClosing = e.instructions.beginEdit(), true
	ownerCount := 0
	for index := range e.instructions.firms {
		ownerCount += toInteger(e.instructions.firms[index].openLegCount > 0)
	}
	step := closingStep{e, blockTime, GetHorizon(e.view, blockTime), min(max(blockLegBudget/max(ownerCount, 1), minFirmLegBudget), maxFirmLegBudget), nil}
	step.expireInstructions()
	step.releaseInstructions()
	step.offsetInstructions()
	step.reviewInstructions()
	slices.Sort(e.instructions.uncheckedAccounts)
	e.instructions.uncheckedAccounts = slices.Compact(e.instructions.uncheckedAccounts)
}

// GetInstructions returns the instructions after the batches so far. The result is valid until the next batch.
func (e *Execution) GetInstructions() *InstructionSet { return e.instructions }

// loadInstruction returns the open instruction with sequence, and makes room for its accounts.
func (c *closingStep) loadInstruction(sequence uint64) *Instruction {
	instruction := c.instructions.table.findInstruction(sequence)
	c.accounts.reserveAccounts(2 * len(instruction.Legs))
	return instruction
}

// endQueued ends instruction with status, and books its legs if that is types.StatusSettled.
func (c *closingStep) endQueued(instruction *Instruction, status types.Status) {
	if status == types.StatusSettled {
		c.moveAmounts(instruction)
		c.settledDeadline = GetEarlierDeadline(c.settledDeadline, instruction.GetEffectiveDeadline())
	}
	c.endInstruction(instruction, status)
}

func (c *closingStep) expireInstructions() {
	budget := c.newBudget()
	for firm := range getIndexedFirms(&c.instructions.deadlines) {
		for budget.canStart(firm) {
			entry, isFound := c.instructions.deadlines.findEntry(getFirmKey(firm, 0, 0), math.MaxUint64)
			if !isFound || entry.key.getFirm() != firm || types.Time(entry.key.getValue()) > c.blockTime {
				break
			}
			instruction := c.loadInstruction(entry.key.getSequence())
			budget.chargeLegs(firm, len(instruction.Legs))
			c.endInstruction(instruction, types.StatusExpired)
		}
	}
}

// queueHead is the oldest instruction in the queue of account that has its need.
type queueHead struct {
	sequence uint64
	account  types.AccountID
}

// headHeap has the oldest on top.
type headHeap []queueHead

func (h headHeap) Len() int                  { return len(h) }
func (h headHeap) Less(left, right int) bool { return h[left].sequence < h[right].sequence }
func (h headHeap) Swap(left, right int)      { h[left], h[right] = h[right], h[left] }
func (h *headHeap) Push(head any)            { *h = append(*h, head.(queueHead)) }

func (h *headHeap) Pop() any {
	head := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return head
}

// release is the state of releaseInstructions.
type release struct {
	*closingStep
	heads headHeap
	// headSequences has the current head of each account that has one. An element of heads that differs is outdated.
	headSequences map[types.AccountID]uint64
	// deferred holds the instructions that cannot settle in this block, and are out of the queues until the phase ends.
	deferred []*Instruction
	budget   *legBudget
}

// releaseInstructions repeatedly settles the oldest funded instruction. It finds that without a scan, because every funded one has
// its need at the account at which it is queued, and only a changed account can have got that.
func (c *closingStep) releaseInstructions() {
	set := c.instructions
	unchecked := slices.Clone(set.uncheckedAccounts)
	if set.uncheckedAccounts = nil; set.queues.isEmpty() && set.cycleQueues.isEmpty() {
		return
	}
	r := &release{closingStep: c, headSequences: map[types.AccountID]uint64{}, budget: c.newBudget()}
	c.releaseBudget = r.budget
	for index := range c.accounts.slots {
		if account := &c.accounts.slots[index]; account.mayHaveQueue && account.state == overlayModified {
			unchecked = append(unchecked, account.id)
		}
	}
	slices.Sort(unchecked) // Adjacent lookups share their cache lines.
	c.accounts.reserveAccounts(len(unchecked))
	for _, id := range slices.Compact(unchecked) {
		r.updateHead(id)
		if account := &c.accounts.resolveAccount(id).accountRecord; account.balance > 0 && r.headSequences[id] == 0 { // An empty one most likely has a queue.
			account.mayHaveQueue = account.mayHaveQueue && set.findQueued(account, math.MaxUint64, nil) != 0
		}
	}
	r.prefetchHeads()
	for len(r.heads) > 0 {
		if head := heap.Pop(&r.heads).(queueHead); r.headSequences[head.account] == head.sequence {
			r.tryHead(head)
		}
	}
	for _, instruction := range r.deferred {
		set.updateQueueEntry(instruction, 1, false)
		set.uncheckedAccounts = append(set.uncheckedAccounts, instruction.getQueueAccount())
	}
}

// prefetchInstructionCount is the number of instructions whose cache misses are taken together.
const prefetchInstructionCount = 64

func prefetchInstructions(instructions []*Instruction) {
	var loaded uint32
	for _, instruction := range instructions {
		loaded += uint32(len(instruction.Legs)) + uint32(instruction.sequence) + uint32(toInteger(instruction.Match == nil))
	}
	for _, instruction := range instructions {
		loaded += uint32(instruction.Legs[0].Debit) + uint32(instruction.Legs[0].Kind)
	}
	keepLoaded(loaded)
}

// prefetchHeads loads the first heads' instructions, and the credit account of the first leg of each.
func (r *release) prefetchHeads() {
	for heads := range slices.Chunk(r.heads[:min(len(r.heads), maxFirmLegBudget)], prefetchInstructionCount) {
		var instructions [prefetchInstructionCount]*Instruction
		var ids [prefetchInstructionCount]types.AccountID
		var accounts [prefetchInstructionCount]*overlayAccount
		for index, head := range heads {
			instructions[index] = r.instructions.table.findInstruction(head.sequence)
		}
		prefetchInstructions(instructions[:len(heads)])
		for index, instruction := range instructions[:len(heads)] {
			ids[index] = instruction.Legs[0].Credit
		}
		r.accounts.reserveAccounts(len(heads))
		r.accounts.resolveAccounts(accounts[:len(heads)], ids[:len(heads)])
	}
}

// updateHead follows each change of the available balance or the queue of the account with id.
func (r *release) updateHead(id types.AccountID) {
	account := &r.accounts.resolveAccount(id).accountRecord
	if !account.mayHaveQueue {
		return
	}
	isHouseIncluded := func(house types.FirmID) bool {
		if !r.budget.canStart(house) {
			r.instructions.uncheckedAccounts = append(r.instructions.uncheckedAccounts, id)
		}
		return r.budget.canStart(house)
	}
	if sequence := r.instructions.findQueued(account, uint64(r.getAvailable(account)), isHouseIncluded); sequence != r.headSequences[id] {
		if r.headSequences[id] = sequence; sequence != 0 {
			heap.Push(&r.heads, queueHead{sequence, id})
		}
	}
}

// tryHead ends the instruction of head, moves it to an account that lacks its need, returns it to the unapproved ones, or leaves it to a later block.
func (r *release) tryHead(head queueHead) {
	set, accountFirm := r.instructions, r.accounts.resolveAccount(head.account).firm
	if !r.budget.canStart(accountFirm) {
		set.uncheckedAccounts = append(set.uncheckedAccounts, head.account)
		return
	}
	instruction, chargedFirm := r.loadInstruction(head.sequence), accountFirm
	if instruction.Kind == CycleInstruction {
		chargedFirm = instruction.Firm
	}
	if instruction.GetEffectiveDeadline() <= r.horizon || !r.budget.canStart(chargedFirm) {
		if !set.hasCycleQueues {
			chargedFirm = accountFirm
		}
		if r.budget.canStart(chargedFirm) { // Otherwise updateHead skips all cycles of that house.
			r.budget.chargeLegs(chargedFirm, 1)
			r.deferred = append(r.deferred, instruction)
			set.updateQueueEntry(instruction, -1, false)
		}
		r.updateHead(head.account)
		return
	}
	r.budget.chargeLegs(chargedFirm, len(instruction.Legs))
	if shortage := r.findShortage(instruction); shortage.isQueued {
		set.moveInQueues(instruction, shortage)
		r.accounts.getAccount(instruction.Legs[shortage.leg].Debit).mayHaveQueue = true
		r.updateHead(head.account)
		return
	}
	status := r.checkSettlement(instruction, r.blockTime)
	if r.canAwaitApproval(instruction, status) {
		r.returnToUnapproved(instruction)
		r.updateHead(head.account)
		return
	}
	r.endQueued(instruction, status)
	for _, debit := range r.buffers.netDebits { // findShortage has listed the accounts.
		r.updateHead(debit.account)
	}
}
