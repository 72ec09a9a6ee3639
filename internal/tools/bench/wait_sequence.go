package bench

import (
	"strconv"

	"github.com/zuvaro-exchange-union/zuvaro/internal/tools/tablefile"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// sequenceStepMs is the time between two rows of a waitSequence.
	sequenceStepMs = 700
	// There is one queue account for this many others. Each opens empty, so a row that debits it waits, unless another sequence has left money in it.
	accountsPerQueueAccount = 5
	// brokenSequenceShare of the sequences lack their last row, so that the others expire.
	brokenSequenceShare = 0.05
)

// waitSequence is equal payments along a path of queue accounts. The last one either closes a ring, which only
// offsetting settles, or is an ordinary row that funds the first account, and so releases the others in turn.
type waitSequence struct {
	rows     []sequenceRow
	offsetMs int
}

type sequenceRow struct {
	types.Transfer
	wait string
}

func (g *rowGenerator) getQueueAccountsPerFirm() int {
	return max(1, g.options.AccountCount/accountsPerQueueAccount/len(g.population.firms))
}

func (g *rowGenerator) getQueueAccount(firm, rank int) types.AccountID {
	return getAccountID(g.options.AccountCount + unknownAccountCount + firm*g.getQueueAccountsPerFirm() + rank)
}

func (g *rowGenerator) writeQueueAccounts(writer *tablefile.Writer) {
	if g.options.WaitShare == 0 {
		return
	}
	for firm, name := range g.population.firms {
		for rank := range g.getQueueAccountsPerFirm() {
			writer.WriteRow(formatUint(g.getQueueAccount(firm, rank)), name, g.population.assets[0].GetCode(), "0")
		}
	}
}

func (g *rowGenerator) drawSequence() (sequence waitSequence) {
	p, amount := g.population, g.drawAmount()
	path := make([]types.AccountID, 2+g.random.IntN(3))
	for index := range path {
		path[index] = g.getQueueAccount(p.drawFirm(g.random), g.random.IntN(g.getQueueAccountsPerFirm()))
	}
	lastAccount, isRing := path[0], g.random.IntN(2) == 0
	if !isRing {
		lastAccount = p.drawAccount(p.drawFirm(g.random), 0)
	}
	addRow := func(debit, credit types.AccountID, wait string) {
		sequence.rows = append(sequence.rows, sequenceRow{types.Transfer{Debit: debit, Credit: credit, Amount: amount, Asset: p.assets[0]}, wait})
	}
	path = append(path, lastAccount)
	for index := range path[1:] {
		addRow(path[index], path[index+1], "yes")
	}
	if !isRing {
		addRow(p.drawAccount(p.drawFirm(g.random), 0), path[0], "")
	}
	if g.random.Float64() < brokenSequenceShare {
		sequence.rows = sequence.rows[:len(sequence.rows)-1]
	}
	return sequence
}

// writeSequenceRow writes the row of a sequence that is due, or the first of a new one if too few rows wait.
func (g *rowGenerator) writeSequenceRow(writer *tablefile.Writer, offsetMs int) (isWritten bool) {
	var sequence waitSequence
	switch {
	case len(g.sequences) > 0 && g.sequences[0].offsetMs <= offsetMs:
		sequence, g.sequences = g.sequences[0], g.sequences[1:]
	case float64(g.waitingCount) < g.options.WaitShare*float64(g.rowCount):
		sequence = g.drawSequence()
	default:
		return false
	}
	row := sequence.rows[0]
	if g.writeRow(writer, row.Transfer, "", strconv.Itoa(offsetMs), row.wait); row.wait != "" {
		g.waitingCount++
	}
	if len(sequence.rows) > 1 {
		g.sequences = append(g.sequences, waitSequence{sequence.rows[1:], offsetMs + sequenceStepMs})
	}
	return true
}
