package ledgermodel

import "slices"

// Conditions say when and how an instruction may settle. Times are block times in milliseconds.
type Conditions struct {
	// Deadline is 0 for none.
	Deadline             uint64
	WaitsForFunds, IsNet bool
}

// Key is one signing key of Firm.
type Key struct {
	Firm   uint16
	Number uint32
}

// Row is a transfer with the key that signed it, whose firm must own the debit account.
type Row struct {
	Transfer
	Signer    Key
	Reference string
}

// Outcome is one that ends a waiting row or a trade, after the outcome that first used Firm's Reference.
type Outcome struct {
	Transfer
	Firm              uint16
	Reference, Status string
	// Deadline is the one that applied to the row.
	Deadline uint64
	// IsNotice marks the outcome of a matching post, which has no Transfer.
	IsNotice bool
}

// Chain executes blocks: StartBlock, then instructions and actions in their order, then CloseBlock. It assumes that
// each reference is new, and knows no suspensions or approval thresholds.
type Chain struct {
	Accounts Ledger

	firmCount                              int
	blockIntervalMs, parentTime, blockTime uint64
	// queues holds the waiting instructions of each account, oldest first.
	queues map[uint64][]*instruction
	// open holds the instructions that wait for funds or for an approval.
	open map[*instruction]bool
	// waitingRows has those of open that are no trade, under each row's reference.
	waitingRows      map[firmReference]*instruction
	waitingRowCounts map[uint16]int
	lastSequence     uint64

	// tradesByKey holds the open and the settled trades, and tradesByPost every trade.
	tradesByKey  map[string]*instruction
	tradesByPost map[firmReference]*instruction
	limits       map[limitKey]*debitLimit
	revokedKeys  map[Key]bool
}

type firmReference struct {
	firm      uint16
	reference string
}

// instruction is a single row, a co-signed group or a trade.
type instruction struct {
	Conditions
	rows []Row
	// trade is nil unless the rows were posted.
	trade *trade
	// sequence orders instructions by the position at which they began to wait; before that, by their first post.
	sequence uint64
	// While isWaiting, the instruction is in the queue of account.
	isWaiting              bool
	account, neededBalance uint64
}

// NewChain returns a chain that changes accounts. Its last block has parentTime.
func NewChain(accounts Ledger, firmCount int, blockIntervalMs, parentTime uint64) *Chain {
	return &Chain{
		Accounts: accounts, firmCount: firmCount, blockIntervalMs: blockIntervalMs, blockTime: parentTime,
		queues: map[uint64][]*instruction{}, open: map[*instruction]bool{}, waitingRows: map[firmReference]*instruction{}, waitingRowCounts: map[uint16]int{},
		tradesByKey: map[string]*instruction{}, tradesByPost: map[firmReference]*instruction{}, limits: map[limitKey]*debitLimit{}, revokedKeys: map[Key]bool{},
	}
}

// StartBlock begins the next block, which has blockTime.
func (c *Chain) StartBlock(blockTime uint64) { c.parentTime, c.blockTime = c.blockTime, blockTime }

// CloseBlock returns the outcomes that follow the block's last batch.
func (c *Chain) CloseBlock() []Outcome {
	outcomes := c.expireInstructions()
	outcomes = append(outcomes, c.releaseInstructions()...)
	c.recordCharges()
	return outcomes
}

// Execute applies a single transfer or a co-signed group, and returns each row's status.
func (c *Chain) Execute(rows []Row, conditions Conditions) []string {
	next := instruction{Conditions: conditions, rows: rows, sequence: c.lastSequence + 1}
	result := verdict{status: Expired, rowIndex: allRows}
	if conditions.Deadline == 0 || c.parentTime < conditions.Deadline {
		result = c.judgeInstruction(&next)
	}
	switch result.status {
	case Settled:
		c.settleInstruction(&next)
	case Waiting:
		waiting := next
		waiting.rows = slices.Clone(rows)
		c.startWaiting(&waiting, result)
	}
	statuses := make([]string, len(rows))
	for index := range statuses {
		statuses[index] = result.getStatus(index)
	}
	return statuses
}

// allRows is the rowIndex of a verdict whose status every row gets.
const allRows = -1

// verdict is what an instruction can do now.
type verdict struct {
	status string
	// rowIndex is the row that has status, while the others have GroupFailed.
	rowIndex int
	// account and neededBalance belong to the status Waiting.
	account, neededBalance uint64
}

func (v verdict) getStatus(rowIndex int) string {
	if v.rowIndex == allRows || v.rowIndex == rowIndex {
		return v.status
	}
	return GroupFailed
}

// judgeInstruction changes nothing.
func (c *Chain) judgeInstruction(next *instruction) verdict {
	isShort := func(index int) bool {
		return c.Accounts[next.rows[index].Debit].Balance < getNeededBalance(next.rows, index, next.IsNet)
	}
	for index, row := range next.rows {
		switch status := c.Accounts.checkAccounts(row.Transfer); {
		case status != "":
			return verdict{status: status, rowIndex: index}
		case c.exceedsDebitLimit(next, index):
			return verdict{status: DebitLimitExceeded, rowIndex: index}
		case !next.WaitsForFunds && !next.IsNet && isShort(index):
			return verdict{status: InsufficientFunds, rowIndex: index}
		}
	}
	if account, isBlocked := c.findBlockingQueue(next); isBlocked {
		if len(next.rows) == 1 {
			return c.judgeWaiting(next, account, next.rows[0].Amount)
		}
		return c.judgeWaiting(next, account, 0)
	}
	for index, row := range next.rows {
		if !isShort(index) {
			continue
		}
		if next.WaitsForFunds {
			return c.judgeWaiting(next, row.Debit, getNeededBalance(next.rows, index, next.IsNet))
		}
		return verdict{status: InsufficientFunds, rowIndex: index}
	}
	return verdict{status: Settled, rowIndex: allRows}
}

func (c *Chain) settleInstruction(settled *instruction) {
	c.Accounts.bookRows(settled.rows)
	c.chargeDebitLimits(settled)
}

// endInstruction removes ended from the open instructions, and returns its final outcomes.
func (c *Chain) endInstruction(ended *instruction, result verdict) (outcomes []Outcome) {
	if ended.isWaiting {
		c.stopWaiting(ended)
	}
	delete(c.open, ended)
	for index, row := range ended.rows {
		outcomes = append(outcomes, Outcome{
			Transfer: row.Transfer, Firm: row.Signer.Firm, Reference: row.Reference, Status: result.getStatus(index), Deadline: ended.Deadline,
		})
	}
	if ended.trade != nil {
		outcomes = append(outcomes, c.endTrade(ended, result)...)
	}
	return outcomes
}
