package ledgermodel

import (
	"math/big"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/lookalike"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The kinds of instruction, as Chain.Counts names them.
const (
	rowKind         = "row"
	groupKind       = "group"
	postedGroupKind = "posted_group"
	postKind        = "post"
	tradeKind       = "trade"
	cycleKind       = "cycle"
)

// leg is an outcome without its status.
type leg struct {
	types.Outcome
	// debit and credit are nil for an unknown account, and for the absent side of a cycle's position.
	debit, credit *account
	isReserved    bool
	// isMandateVoid says that the mandate under which the cycle was opened has ended.
	isMandateVoid bool
}

func (l leg) isMandated() bool {
	return l.Kind == types.DebitOutcome && l.debit != nil && l.debit.firm != l.Firm
}

type tradeKey struct {
	lowFirm, highFirm    types.FirmID
	foldedID, extendedID string
}

func newTradeKey(poster types.FirmID, post *action.PostInstruction) tradeKey {
	forms := lookalike.ListFoldedForms(post.TradeID)
	return tradeKey{min(poster, post.Counterparty), max(poster, post.Counterparty), forms[0], forms[1]}
}

// isSameTrade reports whether sides with the two keys match.
func (c *Chain) isSameTrade(left, right tradeKey) bool {
	return left.lowFirm == right.lowFirm && left.highFirm == right.highFirm &&
		(left.foldedID == right.foldedID || (c.isProtocol5 && left.extendedID == right.extendedID))
}

type instruction struct {
	kind      string
	legs      []leg
	deadline  types.Time
	approvals []types.Signer
	// id and secondID, which is that of a matched side, are zero if absent.
	id, secondID action.GroupID
	// references are the reference outcomes that follow the legs of a trade.
	references                []types.Outcome
	trade                     tradeKey
	reserves                  bool
	isUnmatched, isAuthorized bool
}

func (i *instruction) getOwner() types.FirmID { return i.legs[0].Firm }

func (i *instruction) isDebiting(firm types.FirmID) bool {
	return slices.ContainsFunc(i.legs, func(l leg) bool { return l.debit != nil && l.debit.firm == firm })
}

// isApprover reports whether firm is debited, or is the house of a cycle.
func (i *instruction) isApprover(firm types.FirmID) bool {
	if i.kind == cycleKind {
		return i.getOwner() == firm
	}
	return i.isDebiting(firm)
}

func (i *instruction) hasParty(firm types.FirmID) bool {
	return i.isDebiting(firm) || slices.ContainsFunc(i.legs, func(l leg) bool { return l.credit != nil && l.credit.firm == firm })
}

func (i *instruction) listKeys() []Key {
	var keys []Key
	for _, outcome := range i.references {
		keys = append(keys, Key{outcome.Firm, outcome.GetReference()})
	}
	for _, l := range i.legs {
		keys = append(keys, Key{l.Firm, l.Transfer.Reference})
	}
	return keys
}

// newLegs returns transfers as the legs of one group of firm.
func (c *Chain) newLegs(firm types.FirmID, transfers []types.Transfer) []leg {
	legs := make([]leg, len(transfers))
	for index, transfer := range transfers {
		legs[index] = leg{debit: c.accounts[transfer.Debit], credit: c.accounts[transfer.Credit], Outcome: types.Outcome{
			Kind: types.TransferOutcome, Firm: firm, GroupSize: uint16(len(transfers)), GroupIndex: uint16(index), Transfer: transfer,
		}}
	}
	return legs
}

// listAccounts returns the accounts that l names, with nil for an unknown one.
func (l leg) listAccounts() []*account {
	switch l.Kind {
	case types.DebitOutcome:
		return []*account{l.debit}
	case types.CreditOutcome:
		return []*account{l.credit}
	default:
		return []*account{l.debit, l.credit}
	}
}

// listAccountFailures returns a status for each account of legs that is unknown, holds another asset, or is suspended.
func (c *Chain) listAccountFailures(legs ...leg) (failures []types.Status) {
	for _, l := range legs {
		for _, a := range l.listAccounts() {
			if a == nil || a.isClosed {
				failures = append(failures, types.StatusUnknownAccount)
				continue
			}
			if c.firms[a.firm].isSuspended {
				failures = append(failures, types.StatusSuspended)
			}
			if a.asset != l.Transfer.Asset {
				failures = append(failures, types.StatusAssetMismatch)
			}
		}
	}
	return failures
}

// findShortLeg returns the index of the first leg that debits an account which the net effect of legs overdraws, or -1.
// The reservations of legs count as available.
func findShortLeg(legs []leg) int {
	remainders := map[*account]*big.Int{}
	getRemainder := func(a *account) *big.Int {
		if remainders[a] == nil {
			remainders[a] = a.getAvailable()
		}
		return remainders[a]
	}
	for _, l := range legs {
		if l.debit != nil && !l.isReserved {
			getRemainder(l.debit).Sub(getRemainder(l.debit), toWide(l.Transfer.Amount))
		}
		if l.credit != nil {
			getRemainder(l.credit).Add(getRemainder(l.credit), toWide(l.Transfer.Amount))
		}
	}
	return slices.IndexFunc(legs, func(l leg) bool { return l.debit != nil && getRemainder(l.debit).Sign() < 0 })
}

// findGrossShortLeg returns the index of the first leg that is unfunded after the earlier ones, or -1.
func findGrossShortLeg(legs []leg) int {
	for index, l := range legs {
		l.credit = nil
		if findShortLeg(append(slices.Clone(legs[:index]), l)) >= 0 {
			return index
		}
	}
	return -1
}

// findUnreservableLeg returns the index of the first selected leg whose debit is not available after the earlier ones, or -1.
func findUnreservableLeg(legs []leg, isSelected func(leg) bool) int {
	var debits []leg
	for index, l := range legs {
		if l.credit = nil; isSelected(l) {
			if debits = append(debits, l); findShortLeg(debits) >= 0 {
				return index
			}
		}
	}
	return -1
}

func setReservations(legs []leg, isSelected func(leg) bool) {
	for index, l := range legs {
		if isSelected(l) && !l.isReserved {
			l.debit.reserved.Add(&l.debit.reserved, toWide(l.Transfer.Amount))
			legs[index].isReserved = true
		}
	}
}

func releaseReservations(legs []leg) {
	for index, l := range legs {
		if l.isReserved {
			l.debit.reserved.Sub(&l.debit.reserved, toWide(l.Transfer.Amount))
			legs[index].isReserved = false
		}
	}
}

// bookLegs moves the amounts of i, and charges them to mandates and, unless two keys approved, to daily thresholds.
func (c *Chain) bookLegs(i *instruction) {
	for _, l := range i.legs {
		amount := toWide(l.Transfer.Amount)
		if bound := c.findLimit(l); bound != nil && bound.isDaily && (l.isMandated() || c.countApprovals(i, l.debit.firm) < 2) {
			c.getDailySum(bound).Add(c.getDailySum(bound), amount)
		}
		if l.debit != nil {
			l.debit.balance.Sub(&l.debit.balance, amount)
		}
		if l.credit != nil {
			l.credit.balance.Add(&l.credit.balance, amount)
		}
	}
}

// indexInstruction makes i findable by its present references and ids.
func (c *Chain) indexInstruction(i *instruction) {
	for _, key := range i.listKeys() {
		c.openByKey[key] = i
	}
	c.openByID[i.id], c.openByID[i.secondID] = i, i
	delete(c.openByID, action.GroupID{})
}

func (c *Chain) openInstruction(i *instruction) {
	c.open = append(c.open, i)
	c.openedLegCounts[i.getOwner()] += len(i.legs)
	c.indexInstruction(i)
}

// expectEnd consumes the outcomes that end i with status, and applies them.
func (c *Chain) expectEnd(i *instruction, status types.Status) {
	outcomes := make([]types.Outcome, len(i.legs))
	for index, l := range i.legs {
		outcomes[index] = l.Outcome
	}
	for _, outcome := range i.references {
		outcome.GroupSize, outcome.GroupIndex = uint16(len(i.legs)), uint16(len(outcomes))
		outcomes = append(outcomes, outcome)
	}
	for _, outcome := range outcomes {
		key := Key{outcome.Firm, outcome.GetReference()}
		if use := c.Uses[key]; use.FirstStatus.IsInterim() && use.EndStatus == 0 {
			use.End, use.EndStatus = c.getPosition(), status
		}
		outcome.Status = status
		c.expectOutcome(AllLegsRule, outcome)
		delete(c.openByKey, key)
	}
	delete(c.openByID, i.id)
	delete(c.openByID, i.secondID)
	c.open = slices.DeleteFunc(c.open, func(other *instruction) bool { return other == i })
	c.Counts[i.kind+" ended as "+status.String()]++
	if releaseReservations(i.legs); status != types.StatusSettled {
		return
	}
	if c.bookLegs(i); i.kind == tradeKind {
		if c.settledTrades[i.trade] {
			c.fail(TradeOnceRule, "trade %+v settled again", i.trade)
		}
		c.settledTrades[i.trade] = true
	}
}
