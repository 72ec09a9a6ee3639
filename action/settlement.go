package action

import (
	"fmt"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The bounds of SetDebitLimit.PeriodMs: one second and 366 days.
const (
	MinLimitPeriodMs = 1000
	MaxLimitPeriodMs = 366 * 24 * 3600 * 1000
)

// CancelWaiting withdraws the firm's row that waits for funds under Reference, with the other rows of its group.
type CancelWaiting struct {
	Reference string `json:"reference"`
}

func (a *CancelWaiting) visitAction(v *visitor) { v.visitText(&a.Reference, types.ValidateReference) }

func (a *CancelWaiting) String() string {
	return fmt.Sprintf("cancel the waiting transfer %+q", a.Reference)
}

// SetDebitLimit caps what Key, which must not be an admin key, debits of Asset in any interval of PeriodMs.
// types.MaxAmount removes the limit.
type SetDebitLimit struct {
	Key      crypto.Ed25519PublicKey `json:"key"`
	Amount   types.Amount            `json:"amount,string"`
	Asset    types.Asset             `json:"asset"`
	PeriodMs uint64                  `json:"period_ms"`
}

func (a *SetDebitLimit) visitAction(v *visitor) {
	v.visitBytes(a.Key[:])
	visitInteger(v, "amount", &a.Amount, 0, types.MaxAmount)
	v.visitAsset(&a.Asset)
	minPeriodMs := uint64(MinLimitPeriodMs)
	if a.Amount == types.MaxAmount {
		minPeriodMs = 0
	}
	visitInteger(v, "period_ms", &a.PeriodMs, minPeriodMs, MaxLimitPeriodMs)
}

func (a *SetDebitLimit) String() string {
	if a.Amount == types.MaxAmount {
		return fmt.Sprintf("remove the debit limit of key %s for %s", a.Key, a.Asset.GetCode())
	}
	return fmt.Sprintf("limit the debits of key %s to %s in any %s", a.Key, describeAmount(a.Amount, a.Asset), time.Duration(a.PeriodMs)*time.Millisecond)
}
