package action

import (
	"fmt"
	"strings"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// SetKeys gives each of Keys its roles in the firm, all at once. A key with no role is revoked.
type SetKeys struct {
	Keys []types.FirmKey `json:"keys"`
}

func (a *SetKeys) visitAction(v *visitor) { v.visitKeys(&a.Keys) }

func (a *SetKeys) String() string { return "set the keys " + describeKeys(a.Keys) }

func describeKeys(keys []types.FirmKey) string {
	return describeList(keys, func(key types.FirmKey) string { return fmt.Sprintf("%s (%s)", key.PublicKey, FormatRoles(key.Roles)) })
}

func describeList[T any](elements []T, describe func(T) string) string {
	descriptions := make([]string, len(elements))
	for index, element := range elements {
		descriptions[index] = describe(element)
	}
	return strings.Join(descriptions, "; ")
}

// NewAccount is an account to open.
type NewAccount struct {
	ID    types.AccountID `json:"id,string"`
	Asset types.Asset     `json:"asset"`
}

// OpenAccounts opens all of Accounts for the firm, or none.
type OpenAccounts struct {
	Accounts []NewAccount `json:"accounts"`
}

func (a *OpenAccounts) visitAction(v *visitor) {
	visitList(v, "accounts", &a.Accounts, 1, MaxOpenedAccounts, func(account *NewAccount, v *visitor) {
		v.visitAccount(&account.ID)
		v.visitAsset(&account.Asset)
	})
}

func (a *OpenAccounts) String() string {
	return "open the accounts " + describeList(a.Accounts, func(account NewAccount) string {
		return fmt.Sprintf("%d (%s)", account.ID, account.Asset.GetCode())
	})
}

// CloseAccount closes an empty account of the firm for good.
type CloseAccount struct {
	Account types.AccountID `json:"account,string"`
}

func (a *CloseAccount) visitAction(v *visitor) { v.visitAccount(&a.Account) }

func (a *CloseAccount) String() string { return fmt.Sprintf("close account %d", a.Account) }

// Movement is an amount that enters or leaves one account.
type Movement struct {
	Account types.AccountID `json:"account,string"`
	Amount  types.Amount    `json:"amount,string"`
	Asset   types.Asset     `json:"asset"`
}

func (m *Movement) visitFields(v *visitor) {
	v.visitAccount(&m.Account)
	visitInteger(v, "amount", &m.Amount, 1, types.MaxAmount)
	v.visitAsset(&m.Asset)
}

func describeAmount(amount types.Amount, asset types.Asset) string {
	return asset.FormatAmount(amount) + " " + asset.GetCode()
}

func (m *Movement) formatMovement(format string) string {
	return fmt.Sprintf(format, describeAmount(m.Amount, m.Asset), m.Account)
}

// Mint creates an amount of an asset that the firm issues, in any firm's account.
type Mint struct{ Movement }

func (a *Mint) visitAction(v *visitor) { a.visitFields(v) }

func (a *Mint) String() string { return a.formatMovement("mint %s into account %d") }

// Burn destroys an amount of an asset that the firm issues, in an account of its own.
type Burn struct{ Movement }

func (a *Burn) visitAction(v *visitor) { a.visitFields(v) }

func (a *Burn) String() string { return a.formatMovement("burn %s from account %d") }

// PostBond moves an amount from an account of the firm to its bond.
type PostBond struct{ Movement }

func (a *PostBond) visitAction(v *visitor) { a.visitFields(v) }

func (a *PostBond) String() string { return a.formatMovement("post a bond of %s from account %d") }

// WithdrawBond moves an amount from the firm's bond to an account of its own. From types.Protocol3 on, a removed
// firm may also name an account of an active firm.
type WithdrawBond struct{ Movement }

func (a *WithdrawBond) visitAction(v *visitor) { a.visitFields(v) }

func (a *WithdrawBond) String() string {
	return a.formatMovement("withdraw %s of the bond into account %d")
}

// RotateValidator replaces the keys and the address of the firm's validator with the same name, from
// the next epoch whose set is not yet fixed. The validator keeps its power; Validator.Power is not used.
type RotateValidator struct {
	Validator types.Validator `json:"validator"`
	// OwnershipProof is needed from types.Protocol3 on, unless both keys stay.
	OwnershipProof *OwnershipProof `json:"ownership_proof,omitempty"`
}

func (a *RotateValidator) visitAction(v *visitor) {
	if v.visitValidator(&a.Validator); v.hasUnreadBytes() {
		a.OwnershipProof = new(OwnershipProof)
	}
	if a.OwnershipProof != nil {
		a.OwnershipProof.visitFields(v)
	}
}

func (a *RotateValidator) String() string { return "rotate to " + describeValidator(&a.Validator) }

func describeValidator(validator *types.Validator) string {
	return fmt.Sprintf("validator %s of firm %s at %s, with consensus key %s and node key %s",
		validator.Name, validator.Firm, validator.Address, validator.PublicKey, validator.NodeKey)
}

// RetireValidator removes a validator of the firm from the next epoch whose set is not yet fixed.
type RetireValidator struct {
	Validator string `json:"validator"`
}

func (a *RetireValidator) visitAction(v *visitor) { v.visitName(&a.Validator) }

func (a *RetireValidator) String() string { return "retire validator " + a.Validator }

// SetApprovalThreshold makes a row that debits the firm by more than Amount of Asset need a pending
// group and two of its keys. types.MaxAmount removes the threshold. It bounds no sum of rows; SetDailyThreshold does.
type SetApprovalThreshold struct {
	Amount types.Amount `json:"amount,string"`
	Asset  types.Asset  `json:"asset"`
}

func (a *SetApprovalThreshold) visitAction(v *visitor) {
	visitInteger(v, "amount", &a.Amount, 0, types.MaxAmount)
	v.visitAsset(&a.Asset)
}

func (a *SetApprovalThreshold) String() string {
	if a.Amount == types.MaxAmount {
		return "remove the approval threshold for " + a.Asset.GetCode()
	}
	return "require two keys for a debit above " + describeAmount(a.Amount, a.Asset)
}

// SetDailyThreshold bounds the sum of the firm's debits of Asset that single keys authorize in one UTC day. A debit beyond
// Amount needs a pending group and two of its keys. It replaces either kind of threshold, and needs protocol 3.
type SetDailyThreshold SetApprovalThreshold

func (a *SetDailyThreshold) visitAction(v *visitor) { (*SetApprovalThreshold)(a).visitAction(v) }

func (a *SetDailyThreshold) String() string {
	if a.Amount == types.MaxAmount {
		return (*SetApprovalThreshold)(a).String()
	}
	return "require two keys for debits beyond " + describeAmount(a.Amount, a.Asset) + " in total on one UTC day"
}
