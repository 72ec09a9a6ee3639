package ledgermodel

import (
	"cmp"
	"maps"
	"slices"
)

// The bounds on the waiting rows of one firm, and on the rows that one block ends or retries.
const (
	maxFirmWaitingRows = 65_536
	maxExpiredRows     = 16_384
	maxRetriedRows     = 16_384
	maxFirmRetriedRows = 8_192
)

func compareSequences(a, b *instruction) int { return cmp.Compare(a.sequence, b.sequence) }

// insertInOrder adds added to instructions, which are oldest first, unless they have it.
func insertInOrder(instructions []*instruction, added *instruction) []*instruction {
	index, isPresent := slices.BinarySearchFunc(instructions, added, compareSequences)
	if isPresent {
		return instructions
	}
	return slices.Insert(instructions, index, added)
}

// findBlockingQueue returns the first debited account of next at which an older instruction waits.
func (c *Chain) findBlockingQueue(next *instruction) (account uint64, isBlocked bool) {
	if !next.WaitsForFunds {
		return 0, false
	}
	for index, row := range next.rows {
		isPayer := !next.IsNet || getNeededBalance(next.rows, index, true) > 0
		if queue := c.queues[row.Debit]; isPayer && len(queue) > 0 && queue[0].sequence < next.sequence {
			return row.Debit, true
		}
	}
	return 0, false
}

// judgeWaiting lets next wait in the queue of account, unless that would exceed a firm's bound.
func (c *Chain) judgeWaiting(next *instruction, account, neededBalance uint64) verdict {
	addedCounts := map[uint16]int{}
	for _, row := range next.rows {
		firm := c.Accounts[row.Debit].Firm
		if addedCounts[firm]++; !next.isWaiting && c.waitingRowCounts[firm]+addedCounts[firm] > maxFirmWaitingRows {
			return verdict{status: QueueFull, rowIndex: allRows}
		}
	}
	return verdict{status: Waiting, rowIndex: allRows, account: account, neededBalance: neededBalance}
}

func (c *Chain) startWaiting(waiting *instruction, result verdict) {
	c.lastSequence = max(c.lastSequence, waiting.sequence)
	waiting.isWaiting, waiting.account, waiting.neededBalance = true, result.account, result.neededBalance
	c.queues[result.account], c.open[waiting] = insertInOrder(c.queues[result.account], waiting), true
	for _, row := range waiting.rows {
		if c.waitingRowCounts[c.Accounts[row.Debit].Firm]++; waiting.trade == nil {
			c.waitingRows[firmReference{row.Signer.Firm, row.Reference}] = waiting
		}
	}
}

func (c *Chain) stopWaiting(waiting *instruction) {
	waiting.isWaiting = false
	queue := c.queues[waiting.account]
	index, _ := slices.BinarySearchFunc(queue, waiting, compareSequences)
	if c.queues[waiting.account] = slices.Delete(queue, index, index+1); len(queue) == 1 {
		delete(c.queues, waiting.account)
	}
	for _, row := range waiting.rows {
		if c.waitingRowCounts[c.Accounts[row.Debit].Firm]--; waiting.trade == nil {
			delete(c.waitingRows, firmReference{row.Signer.Firm, row.Reference})
		}
	}
}

// CancelWaiting returns the action's status, and the outcomes that follow it.
func (c *Chain) CancelWaiting(firm uint16, reference string) (string, []Outcome) {
	waiting := c.waitingRows[firmReference{firm, reference}]
	if waiting == nil {
		return NotFound, nil
	}
	return Withdrawn, c.endInstruction(waiting, verdict{status: Withdrawn, rowIndex: allRows})
}

func (c *Chain) expireInstructions() (outcomes []Outcome) {
	due := slices.DeleteFunc(slices.Collect(maps.Keys(c.open)), func(open *instruction) bool { return open.Deadline > c.blockTime })
	slices.SortFunc(due, func(a, b *instruction) int {
		return cmp.Or(cmp.Compare(a.Deadline, b.Deadline), compareSequences(a, b))
	})
	for rowCount := 0; len(due) > 0 && rowCount < maxExpiredRows; due = due[1:] {
		rowCount += len(due[0].rows)
		outcomes = append(outcomes, c.endInstruction(due[0], verdict{status: Expired, rowIndex: allRows})...)
	}
	return outcomes
}

// findReady returns the oldest instruction of account's queue if it is to be retried, or nil.
func (c *Chain) findReady(account uint64) *instruction {
	gap := c.blockTime - c.parentTime
	horizon := c.blockTime + gap - min(gap, 2*c.blockIntervalMs)
	if queue := c.queues[account]; len(queue) > 0 && c.Accounts[account].Balance >= queue[0].neededBalance && queue[0].Deadline > horizon {
		return queue[0]
	}
	return nil
}

// releaseInstructions retries the oldest ready instruction until there is none.
func (c *Chain) releaseInstructions() (outcomes []Outcome) {
	// candidates holds every ready instruction, and some that were ready.
	var candidates []*instruction
	addCandidate := func(account uint64) {
		if ready := c.findReady(account); ready != nil {
			candidates = insertInOrder(candidates, ready)
		}
	}
	for account := range c.queues {
		addCandidate(account)
	}
	for rowCount, firmRowCounts := 0, map[uint16]int{}; len(candidates) > 0; {
		next := candidates[0]
		candidates = candidates[1:]
		firm := c.Accounts[next.account].Firm
		isOverBudget := firmRowCounts[firm] >= maxFirmRetriedRows || (rowCount >= maxRetriedRows && firmRowCounts[firm] >= maxRetriedRows/c.firmCount)
		if c.findReady(next.account) != next || isOverBudget {
			continue
		}
		rowCount, firmRowCounts[firm] = rowCount+len(next.rows), firmRowCounts[firm]+len(next.rows)
		outcomes = append(outcomes, c.retryInstruction(next)...)
		for _, row := range next.rows {
			addCandidate(row.Debit)
			addCandidate(row.Credit)
		}
	}
	return outcomes
}

func (c *Chain) retryInstruction(next *instruction) []Outcome {
	if index := c.findUnauthorizedRow(next); index >= 0 {
		return c.endInstruction(next, verdict{status: KeyRevoked, rowIndex: index})
	}
	result := c.judgeInstruction(next)
	switch result.status {
	case Waiting:
		c.stopWaiting(next)
		c.startWaiting(next, result)
		return nil
	case Settled:
		c.settleInstruction(next)
	}
	return c.endInstruction(next, result)
}
