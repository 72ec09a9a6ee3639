package blackbox

import (
	"cmp"
	"maps"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/ledgermodel"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// modelStep is an execution or an action.
type modelStep struct {
	types.Position
	execution *Submission
	action    *Action
}

func (c *checker) listModelSteps() []modelStep {
	steps := make([]modelStep, 0, len(c.executions)+len(c.record.Actions))
	for _, execution := range c.executions {
		steps = append(steps, modelStep{Position: execution.Answers[0].Position, execution: execution})
	}
	for _, action := range c.record.Actions {
		steps = append(steps, modelStep{Position: action.Answer.Position, action: action})
	}
	slices.SortStableFunc(steps, func(a, b modelStep) int { return a.Compare(b.Position) })
	return steps
}

// checkModel replays the executions and actions in the model, block by block with the stored times, and compares every
// status, read and final balance. A row that executed twice, or after its refusal, makes the balances differ.
func (c *checker) checkModel() {
	record := c.record
	model := make(ledgermodel.Ledger, len(record.Accounts))
	for index, account := range record.Accounts {
		model[uint64(account.ID)] = ledgermodel.Account{
			Asset: record.AssetCodes[account.AssetIndex], Balance: uint64(record.OpeningBalances[index]), Firm: uint16(account.Firm),
		}
	}
	c.findEarliestVotes()
	reads := slices.SortedFunc(slices.Values(record.Reads), func(a, b Read) int { return cmp.Compare(a.Height, b.Height) })
	steps, chain := c.listModelSteps(), ledgermodel.NewChain(model, len(c.genesis.Firms), c.genesis.Parameters.BlockIntervalMs, 0)
	for _, height := range c.listModelHeights(steps) {
		for ; len(reads) > 0 && reads[0].Height < height; reads = reads[1:] {
			c.compareRead(model, reads[0])
		}
		block := c.chain[height]
		chain.StartBlock(uint64(block.Time))
		for ; len(steps) > 0 && steps[0].Height == height; steps = steps[1:] {
			if steps[0].action != nil {
				c.replayAction(chain, steps[0].action)
			} else {
				c.replayExecution(chain, steps[0].execution)
			}
		}
		closing := chain.CloseBlock()
		c.addLaterOutcomes(types.Position{Height: height, Index: uint32(block.OutcomeCount - len(closing))}, closing)
	}
	for _, read := range reads {
		c.compareRead(model, read)
	}
	if len(record.FinalBalances) != len(record.Accounts) {
		c.addViolation(CompleteRecord, "%d final balances for %d accounts", len(record.FinalBalances), len(record.Accounts))
		return
	}
	c.Counts["final_balances"] = len(record.Accounts)
	for index, account := range record.Accounts {
		if expected := model[uint64(account.ID)].Balance; uint64(record.FinalBalances[index]) != expected {
			c.addViolation(ModelAgreement, "account %d has the final balance %d, expected %d", account.ID, record.FinalBalances[index], expected)
		}
	}
}

// listModelHeights returns the heights with a step or a stored block. Those without a block break Durability.
func (c *checker) listModelHeights(steps []modelStep) []types.Height {
	heights := slices.Collect(maps.Keys(c.chain))
	for _, step := range steps {
		if _, isStored := c.chain[step.Height]; !isStored {
			heights = append(heights, step.Height)
		}
	}
	slices.Sort(heights)
	return slices.Compact(heights)
}

func (c *checker) replayExecution(chain *ledgermodel.Chain, execution *Submission) {
	rows, conditions := make([]ledgermodel.Row, len(execution.Rows)), execution.Rows[0].Conditions
	for index, row := range execution.Rows {
		if rows[index] = (ledgermodel.Row{Transfer: c.record.getTransfer(row), Signer: row.getSigner()}); conditions.WaitsForFunds {
			rows[index].Reference = c.record.getReference(row)
		}
	}
	for index, expected := range chain.Execute(rows, conditions) {
		if answer := execution.Answers[index]; answer.Status != expected {
			c.addViolation(ModelAgreement, "%+v has the answer %+v, expected %s", execution.Rows[index], answer, expected)
		}
	}
	if c.checkDeadline(execution.Answers[0], conditions.Deadline); conditions.IsNet {
		c.Counts["net_groups_"+execution.Answers[0].Status]++
	}
}

func (c *checker) compareRead(model ledgermodel.Ledger, read Read) {
	expected := make([]types.Amount, len(read.AccountIDs))
	for index, id := range read.AccountIDs {
		expected[index] = types.Amount(model[uint64(id)].Balance)
	}
	if !slices.Equal(read.Balances, expected) {
		c.addViolation(ModelAgreement, "%s gave accounts %v at height %d the balances %v, expected %v",
			read.Validator, read.AccountIDs, read.Height, read.Balances, expected)
	}
}

// checkConservation compares each asset's opening and final totals with the genesis.
func (c *checker) checkConservation() {
	record := c.record
	for _, balances := range [][]types.Amount{record.OpeningBalances, record.FinalBalances} {
		if len(balances) != len(record.Accounts) {
			continue
		}
		differences := make([]int64, len(record.AssetCodes))
		for index, account := range record.Accounts {
			differences[account.AssetIndex] += int64(balances[index]) - int64(account.GenesisBalance)
		}
		for assetIndex, difference := range differences {
			if difference != 0 {
				c.addViolation(Conservation, "the total of %s differs from the genesis by %d minor units", record.AssetCodes[assetIndex], difference)
			}
		}
	}
}
