package settlementload

import (
	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// addRow appends a row to operation. It sometimes names the payee, rightly or wrongly, and the original message.
func (g *Generator) addRow(operation *Operation, debit, credit types.Account, amount types.Amount, fields types.OptionalFields) {
	row := types.Transfer{Debit: debit.ID, Credit: credit.ID, Amount: amount, Asset: debit.Asset, Reference: g.newReference()}
	if g.drawChance(0.3) {
		fields.CreditFirm, fields.EndToEndID, fields.MessageHash = &credit.Firm, "message of "+row.Reference, types.Hash{1}
	} else if g.drawChance(0.05) {
		fields.CreditFirm = new(g.drawAccount().Firm)
	}
	var err error
	if row.Options, err = types.NewRowOptions(fields); err != nil {
		panic(err)
	}
	signer := g.drawSigner(debit.Firm)
	for _, earlier := range operation.Signers {
		if earlier.Firm == debit.Firm {
			signer = earlier
		}
	}
	operation.Rows, operation.Signers = append(operation.Rows, row), append(operation.Signers, signer)
	operation.Reference = operation.Rows[0].Reference
}

func (g *Generator) newRow(debit, credit types.Account, amount types.Amount, fields types.OptionalFields) (operation Operation) {
	g.addRow(&operation, debit, credit, amount, fields)
	return operation
}

func (g *Generator) drawPlainRow() Operation {
	debit, fields := g.drawAccount(), types.OptionalFields{}
	if g.drawChance(0.3) {
		fields.Deadline = g.drawDeadline()
	}
	return g.newRow(debit, g.drawPayee(debit), g.drawAmount(1), fields)
}

func (g *Generator) drawWaitingRow() Operation {
	debit, fields := g.drawAccount(), types.OptionalFields{CanWait: true, Deadline: g.drawDeadline(), Reserves: g.drawChance(0.25)}
	operation := g.newRow(debit, g.drawPayee(debit), g.drawAmount(2), fields)
	if g.addRowFollowUps(operation, fields.Deadline); operation.Signers[0].IsSecond {
		g.addFollowUp(0.7, g.newSecondKeyChange(debit.Firm, 0))
	}
	return operation
}

func (g *Generator) addRowFollowUps(operation Operation, deadline types.Time) {
	var rows []action.GroupRow
	var firms []types.FirmID
	for index, row := range operation.Rows {
		rows, firms = append(rows, action.GroupRow{Debit: row.Debit, Credit: row.Credit, Amount: row.Amount, Asset: row.Asset}), append(firms, operation.Signers[index].Firm)
	}
	g.addInstructionFollowUps(action.GetInstructionID(firms[0], operation.Reference, rows, deadline, ""), operation.Reference, 0.1, firms...)
}

// drawGridlockAmount returns more than an account holds, and sometimes so much that a sum of three wraps in 64 bits.
func (g *Generator) drawGridlockAmount() types.Amount {
	if g.drawChance(0.2) {
		return types.MaxAmount - g.options.Accounts[0].Balance
	}
	return 4*g.options.Accounts[0].Balance + g.drawAmount(1)
}

// drawRing returns one of several waiting rows or groups that can only settle together.
func (g *Generator) drawRing() Operation {
	first, amount := g.drawAccount(), g.drawGridlockAmount()
	debit, fields := first, types.OptionalFields{CanWait: true, Deadline: g.now + g.options.Lifetime}
	for range 1 + g.random.IntN(3) {
		credit := g.drawPayee(debit)
		g.addFollowUp(1, g.newRow(debit, credit, amount+g.drawAmount(0.1), fields))
		debit = credit
	}
	operation := g.newRow(debit, first, amount, fields)
	if g.drawChance(0.3) {
		g.addRow(&operation, debit, g.drawPayee(debit), 1, types.OptionalFields{})
	}
	return operation
}

// drawGroup returns rows that pass an amount along, and often back to the first account.
func (g *Generator) drawGroup() (operation Operation) {
	first, amount, deadline, isNet := g.drawAccount(), g.drawAmount(1.5), g.drawDeadline(), g.drawChance(0.4)
	if g.drawChance(0.2) {
		amount = g.drawGridlockAmount()
	}
	debit, rowCount, canWait := first, 2+g.random.IntN(3), g.drawChance(0.6)
	for index := range rowCount {
		credit, fields := g.drawPayee(debit), types.OptionalFields{IsNet: isNet && index == 1}
		if index == rowCount-1 && g.drawChance(0.6) {
			credit = first
		}
		if canWait && (index == 0 || g.drawChance(0.5)) {
			fields.CanWait, fields.Deadline, fields.Reserves = true, deadline+types.Time(index), g.drawChance(0.2)
		}
		g.addRow(&operation, debit, credit, amount+g.drawAmount(0.3), fields)
		if debit = credit; !g.options.AllowsCosigning && debit.Firm != first.Firm {
			debit = g.drawAccountOf(first.Firm, first.Asset)
		}
	}
	if canWait {
		g.addRowFollowUps(operation, deadline)
	}
	return operation
}
