package action

import (
	"fmt"
	"math/big"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Position is the net debit or credit of one account in a cycle.
type Position struct {
	Account types.AccountID `json:"account,string"`
	Amount  types.Amount    `json:"amount,string"`
	Asset   types.Asset     `json:"asset"`
	IsDebit bool            `json:"is_debit"`
}

// PostCycle posts a clearing cycle: positions of distinct accounts that sum to zero in each asset, and settle atomically. Each
// debit of another firm needs its mandate.
type PostCycle struct {
	Positions []Position `json:"positions"`
	// Deadline is the block time from which the cycle does not settle.
	Deadline types.Time `json:"deadline"`
}

func (a *PostCycle) visitAction(v *visitor) {
	visitList(v, "positions", &a.Positions, 2, types.MaxLegs, func(position *Position, v *visitor) {
		v.visitAccount(&position.Account)
		visitInteger(v, "amount", &position.Amount, 1, types.MaxAmount)
		v.visitAsset(&position.Asset)
		v.visitBool(&position.IsDebit)
	})
	visitInteger(v, "deadline", &a.Deadline, 1, types.MaxExactInteger)
	v.recordError(a.checkPositions())
}

// checkPositions sums without a bound, because positions are unfunded, and a sum of 64 bits can wrap to zero.
func (a *PostCycle) checkPositions() error {
	isListed, sums := make(map[types.AccountID]bool, len(a.Positions)), map[types.Asset]*big.Int{}
	var change big.Int
	for _, position := range a.Positions {
		if isListed[position.Account] {
			return fmt.Errorf("account %d has more than one position", position.Account)
		}
		if isListed[position.Account] = true; sums[position.Asset] == nil {
			sums[position.Asset] = new(big.Int)
		}
		if change.SetUint64(uint64(position.Amount)); position.IsDebit {
			change.Neg(&change)
		}
		sums[position.Asset].Add(sums[position.Asset], &change)
	}
	for _, position := range a.Positions {
		if sum := sums[position.Asset]; sum.Sign() != 0 {
			return fmt.Errorf("the credits minus the debits of %s are %s minor units, expected 0", position.Asset, sum)
		}
	}
	return nil
}

func (a *PostCycle) String() string {
	return fmt.Sprintf("post a cycle until %s: %s", formatTime(a.Deadline), describeList(a.Positions, func(position Position) string {
		direction := "to"
		if position.IsDebit {
			direction = "from"
		}
		return fmt.Sprintf("%s %s account %d", describeAmount(position.Amount, position.Asset), direction, position.Account)
	}))
}

// ListTransfers returns the legs of the cycle that is posted with reference. A debit has Credit 0, and a credit Debit 0. Since 0
// is also an account id, only Position.IsDebit or the kind of the leg's outcome gives the direction.
func (a *PostCycle) ListTransfers(reference string) []types.Transfer {
	transfers := make([]types.Transfer, len(a.Positions))
	for index, position := range a.Positions {
		transfer := types.Transfer{Credit: position.Account, Amount: position.Amount, Asset: position.Asset, Reference: reference}
		if position.IsDebit {
			transfer.Debit, transfer.Credit = position.Account, 0
		}
		transfers[index] = transfer
	}
	return transfers
}

// GrantMandate lets the cycles of House debit an account of the firm by DailyCap in total on each UTC day, until Expiry. It
// replaces an earlier mandate for that house and account, and keeps the day's sum.
type GrantMandate struct {
	House    types.FirmID    `json:"house"`
	Account  types.AccountID `json:"account,string"`
	DailyCap types.Amount    `json:"daily_cap,string"`
	Expiry   types.Time      `json:"expiry"`
}

func (a *GrantMandate) visitAction(v *visitor) {
	v.visitFirm(&a.House)
	v.visitAccount(&a.Account)
	visitInteger(v, "daily_cap", &a.DailyCap, 1, types.MaxAmount)
	visitInteger(v, "expiry", &a.Expiry, 1, types.MaxExactInteger)
}

func (a *GrantMandate) String() string {
	return fmt.Sprintf("let firm number %d debit account %d by %d minor units a day until %s", a.House, a.Account, a.DailyCap, formatTime(a.Expiry))
}

// RevokeMandate ends a mandate at once, also for the cycles that are open.
type RevokeMandate struct {
	House   types.FirmID    `json:"house"`
	Account types.AccountID `json:"account,string"`
}

func (a *RevokeMandate) visitAction(v *visitor) {
	v.visitFirm(&a.House)
	v.visitAccount(&a.Account)
}

func (a *RevokeMandate) String() string {
	return fmt.Sprintf("revoke the mandate of firm number %d for account %d", a.House, a.Account)
}
