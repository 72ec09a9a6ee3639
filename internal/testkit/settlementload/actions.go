package settlementload

import (
	"slices"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// drawExchange returns two firms, with a leg from the first to the second and mostly one back.
func (g *Generator) drawExchange() (first, second types.FirmID, rows []action.GroupRow) {
	first = g.drawAccount().Firm
	second = g.drawAccountWhere(func(account types.Account) bool { return account.Firm != first }).Firm
	for _, firms := range [][2]types.FirmID{{first, second}, {second, first}}[:drawElement(g, 1, 2, 2, 2)] {
		asset := g.drawAccount().Asset
		debit, credit := g.drawAccountOf(firms[0], asset), g.drawAccountOf(firms[1], asset)
		if g.drawChance(0.03) {
			credit = g.drawAccount()
		}
		rows = append(rows, action.GroupRow{Debit: debit.ID, Credit: credit.ID, Amount: g.drawAmount(1), Asset: asset})
	}
	if g.drawChance(0.5) {
		first, second = second, first
	}
	return first, second, rows
}

func reverseRows(rows []action.GroupRow) []action.GroupRow {
	rows = slices.Clone(rows)
	slices.Reverse(rows)
	return rows
}

// newPost returns a post without a trade id, of either kind, and queues its follow-ups.
func (g *Generator) newPost(poster, other types.FirmID, rows []action.GroupRow) Operation {
	deadline := g.drawDeadline()
	operation := g.newAction(g.drawSigner(poster), drawElement[action.Action](g,
		&action.PostGroup{Rows: rows, Deadline: deadline}, &action.PostInstruction{Rows: rows, Deadline: deadline, Reserves: g.drawChance(0.4)}))
	g.addInstructionFollowUps(action.GetInstructionID(poster, operation.Reference, rows, deadline, ""), operation.Reference, 0.8, other)
	return operation
}

// drawPost sometimes has both firms post the same legs.
func (g *Generator) drawPost() Operation {
	poster, other, rows := g.drawExchange()
	if g.drawChance(0.2) {
		g.addFollowUp(1, g.newPost(other, poster, reverseRows(rows)))
	}
	return g.newPost(poster, other, rows)
}

// newTradeSide returns a side, and queues the counterparty's affirmation, cancellations, and the side again under a new reference.
func (g *Generator) newTradeSide(poster, counterparty types.FirmID, tradeID string, rows []action.GroupRow, affirmationChance float64) Operation {
	post := &action.PostInstruction{Rows: rows, Deadline: g.drawDeadline(), Reserves: g.drawChance(0.4), TradeID: tradeID, Counterparty: counterparty}
	operation := g.newAction(g.drawSigner(poster), post)
	id := post.GetID(poster, operation.Reference)
	g.addInstructionFollowUps(id, drawElement(g, operation.Reference, types.GetTradeReference(counterparty, tradeID)), affirmationChance, counterparty)
	g.addFollowUp(0.2, g.newAction(Signer{poster, true}, &action.ApproveGroup{Group: id}))
	again := *post
	again.TradeID = g.respellTradeID(tradeID)
	g.addFollowUp(0.4, g.newAction(Signer{Firm: poster}, &again))
	return operation
}

// respellTradeID sometimes returns a lookalike of tradeID.
func (g *Generator) respellTradeID(tradeID string) string {
	return drawElement(g, tradeID, tradeID, strings.ToUpper(tradeID), strings.TrimLeft(tradeID, "0"))
}

// addOffsettingRow makes leg too large for its account, and queues the row that offsets it.
func (g *Generator) addOffsettingRow(leg *action.GroupRow) {
	findAccount := func(id types.AccountID) types.Account {
		return g.drawAccountWhere(func(account types.Account) bool { return account.ID == id })
	}
	leg.Amount = g.drawGridlockAmount()
	g.addFollowUp(1, g.newRow(findAccount(leg.Credit), findAccount(leg.Debit), leg.Amount, types.OptionalFields{CanWait: true, Deadline: g.now + g.options.Lifetime}))
}

func (g *Generator) drawTrade() Operation {
	first, second, rows := g.drawExchange()
	if g.drawChance(0.1) {
		g.addOffsettingRow(&rows[0])
	}
	tradeID, otherRows, affirmationChance := g.newReference(), reverseRows(rows), 0.1
	if g.drawChance(0.3) {
		tradeID = "000" + strings.TrimPrefix(tradeID, g.options.ReferencePrefix)
	}
	if g.drawChance(0.4) {
		otherRows[0].Amount, affirmationChance = g.drawAmount(1), 0.9
	}
	if g.drawChance(0.9) {
		g.addFollowUp(1, g.newTradeSide(second, first, g.respellTradeID(tradeID), otherRows, affirmationChance))
	} else {
		g.addFollowUp(0.5, g.newPost(second, first, otherRows))
	}
	return g.newTradeSide(first, second, tradeID, rows, affirmationChance)
}

func (g *Generator) getHouse() types.FirmID { return g.options.Accounts[0].Firm }

func (g *Generator) newMandate(account types.Account) Operation {
	return g.newAction(Signer{Firm: account.Firm}, &action.GrantMandate{
		House: g.getHouse(), Account: account.ID, DailyCap: g.drawAmount(8), Expiry: g.now + 4*g.options.Lifetime - types.Time(g.random.Uint64N(uint64(4*g.options.Lifetime))),
	})
}

// drawCycle returns a mandate for a cycle that it queues, with the other mandates and sometimes a revocation.
func (g *Generator) drawCycle() Operation {
	post, isListed := &action.PostCycle{Deadline: g.drawDeadline()}, map[types.AccountID]bool{}
	var debits []types.Account
	var rows []action.GroupRow
	for attempt := 0; attempt < 3 || len(debits) == 0; attempt++ {
		debit := g.drawAccount()
		credit, amount := g.drawPayee(debit), g.drawAmount(1.2)
		if debit.ID != credit.ID && !isListed[debit.ID] && !isListed[credit.ID] && (len(debits) == 0 || g.drawChance(0.5)) {
			isListed[debit.ID], isListed[credit.ID], debits = true, true, append(debits, debit)
			post.Positions = append(post.Positions,
				action.Position{Account: debit.ID, Amount: amount, Asset: debit.Asset, IsDebit: true}, action.Position{Account: credit.ID, Amount: amount, Asset: debit.Asset})
			rows = append(rows, action.GroupRow{Debit: debit.ID, Amount: amount, Asset: debit.Asset}, action.GroupRow{Credit: credit.ID, Amount: amount, Asset: debit.Asset})
		}
	}
	operation := g.newAction(g.drawSigner(g.getHouse()), post)
	g.addFollowUp(1, operation)
	g.addInstructionFollowUps(action.GetInstructionID(g.getHouse(), operation.Reference, rows, post.Deadline, ""), operation.Reference, 0.1, g.getHouse())
	for _, debit := range debits[1:] {
		g.addFollowUp(0.7, g.newMandate(debit))
	}
	g.addFollowUp(0.2, g.newAction(Signer{Firm: debits[0].Firm}, &action.RevokeMandate{House: g.getHouse(), Account: debits[0].ID}))
	return g.newMandate(debits[0])
}

// drawAdministration adds a second key, changes a threshold or the supply, or opens an account that is closed while a row waits for it.
func (g *Generator) drawAdministration() Operation {
	account := g.drawAccount()
	admin := Signer{Firm: account.Firm}
	switch g.random.IntN(8) {
	case 0:
		return g.newAction(admin, &action.SetApprovalThreshold{Asset: account.Asset, Amount: drawElement(g, g.drawAmount(2), types.MaxAmount, types.MaxAmount)})
	case 1:
		return g.newAction(admin, &action.SetDailyThreshold{Asset: account.Asset, Amount: g.drawAmount(12)})
	case 2:
		movement := action.Movement{Account: account.ID, Amount: g.drawAmount(1), Asset: account.Asset}
		return g.newAction(admin, drawElement[action.Action](g, &action.Mint{Movement: movement}, &action.Burn{Movement: movement}))
	case 3:
		opened, debit := account, g.drawPayee(account)
		opened.ID = FirstOpenedAccountID + types.AccountID(g.sequence)
		g.addFollowUp(1, g.newRow(debit, opened, g.drawAmount(0.1)+debit.Balance, types.OptionalFields{CanWait: true, Deadline: g.now + g.options.Lifetime}))
		g.addFollowUp(1, g.newAction(admin, &action.CloseAccount{Account: opened.ID}))
		return g.newAction(admin, &action.OpenAccounts{Accounts: []action.NewAccount{{ID: opened.ID, Asset: opened.Asset}}})
	}
	return g.newSecondKeyChange(account.Firm, types.RoleSubmit|types.RoleApprove|types.RoleRead)
}

func (g *Generator) newSecondKeyChange(firm types.FirmID, roles types.Roles) Operation {
	key := types.FirmKey{PublicKey: g.options.GetKey(Signer{firm, true}).GetPublicKey(), Roles: roles}
	return g.newAction(Signer{Firm: firm}, &action.SetKeys{Keys: []types.FirmKey{key}})
}
