package action

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Change is one step of a proposal. Changes to validators take effect in the next epoch whose set is
// not yet fixed, parameters at the next height, and all others at once.
type Change interface {
	fmt.Stringer
	visitChange(*visitor)
}

// changeKinds is indexed by the kind byte. New kinds are appended; a number never changes.
var changeKinds = kindTable[Change]{
	1:  {name: "admit_firm", create: newValue[AdmitFirm, Change]},
	2:  {name: "suspend_firm", create: newValue[SuspendFirm, Change]},
	3:  {name: "reinstate_firm", create: newValue[ReinstateFirm, Change]},
	4:  {name: "remove_firm", create: newValue[RemoveFirm, Change]},
	5:  {name: "add_validator", create: newValue[AddValidator, Change]},
	6:  {name: "set_power", create: newValue[SetPower, Change]},
	7:  {name: "register_asset", create: newValue[RegisterAsset, Change]},
	8:  {name: "set_auditor", create: newValue[SetAuditor, Change]},
	9:  {name: "replace_admin_keys", create: newValue[ReplaceAdminKeys, Change]},
	10: {name: "set_parameter", create: newValue[SetParameter, Change]},
	11: {name: "schedule_stop", create: newValue[ScheduleStop, Change]},
	12: {name: "resolve_bond", create: newValue[ResolveBond, Change]},
	13: {name: "set_account_allowance", create: newValue[SetAccountAllowance, Change]},
	14: {name: "resolve_offenses", create: newValue[ResolveOffenses, Change]},
	15: {name: "set_bic", create: newValue[SetBIC, Change]},
}

// AdmitFirm adds a firm without validators, accounts or bond. One of Keys must have the admin role.
type AdmitFirm struct {
	Firm string          `json:"firm"`
	Keys []types.FirmKey `json:"keys"`
}

func (c *AdmitFirm) visitChange(v *visitor) {
	v.visitName(&c.Firm)
	v.visitKeys(&c.Keys)
	if slices.ContainsFunc(c.Keys, func(key types.FirmKey) bool { return key.Roles == 0 }) {
		v.recordError(fmt.Errorf("a key of firm %q has no role", c.Firm))
	}
}

func (c *AdmitFirm) String() string {
	return fmt.Sprintf("admit firm %s with the keys %s", c.Firm, describeKeys(c.Keys))
}

// SuspendFirm stops a firm's payments, receipts and votes, and takes its validators out of the set.
type SuspendFirm struct {
	Firm string `json:"firm"`
}

func (c *SuspendFirm) visitChange(v *visitor) { v.visitName(&c.Firm) }

func (c *SuspendFirm) String() string { return "suspend firm " + c.Firm }

// ReinstateFirm makes a suspended or removed firm active again.
type ReinstateFirm struct {
	Firm string `json:"firm"`
}

func (c *ReinstateFirm) visitChange(v *visitor) { v.visitName(&c.Firm) }

func (c *ReinstateFirm) String() string { return "reinstate firm " + c.Firm }

// RemoveFirm removes a firm's validators and its vote. It may still move its money out.
type RemoveFirm struct {
	Firm string `json:"firm"`
}

func (c *RemoveFirm) visitChange(v *visitor) { v.visitName(&c.Firm) }

func (c *RemoveFirm) String() string { return "remove firm " + c.Firm + " and its validators" }

// AddValidator adds a validator that an admin key of its firm has registered.
type AddValidator struct {
	Validator types.Validator `json:"validator"`
}

func (c *AddValidator) visitChange(v *visitor) { v.visitValidator(&c.Validator) }

func (c *AddValidator) String() string {
	return fmt.Sprintf("add, with power %d, %s", c.Validator.Power, describeValidator(&c.Validator))
}

// SetPower changes the power of a validator. Power 0 removes it.
type SetPower struct {
	Validator string      `json:"validator"`
	Power     types.Power `json:"power"`
}

func (c *SetPower) visitChange(v *visitor) {
	v.visitName(&c.Validator)
	visitInteger(v, "power", &c.Power, 0, types.MaxTotalPower)
}

func (c *SetPower) String() string {
	if c.Power == 0 {
		return "remove validator " + c.Validator
	}
	return fmt.Sprintf("set the power of validator %s to %d", c.Validator, c.Power)
}

// RegisterAsset adds an asset, or gives an existing one another issuer.
type RegisterAsset struct {
	Asset  types.Asset `json:"asset"`
	Issuer string      `json:"issuer"`
}

func (c *RegisterAsset) visitChange(v *visitor) {
	v.visitAsset(&c.Asset)
	v.visitName(&c.Issuer)
}

func (c *RegisterAsset) String() string {
	return fmt.Sprintf("make firm %s the issuer of asset %s, with %d decimal places", c.Issuer, c.Asset.GetCode(), c.Asset.GetDecimals())
}

// SetAuditor grants or revokes a key's access to every account and transfer.
type SetAuditor struct {
	PublicKey crypto.Ed25519PublicKey `json:"public_key"`
	IsGranted bool                    `json:"is_granted"`
}

func (c *SetAuditor) visitChange(v *visitor) {
	v.visitBytes(c.PublicKey[:])
	v.visitBool(&c.IsGranted)
}

func (c *SetAuditor) String() string {
	if c.IsGranted {
		return fmt.Sprintf("let auditor key %s read every account and transfer", c.PublicKey)
	}
	return fmt.Sprintf("revoke auditor key %s", c.PublicKey)
}

// ReplaceAdminKeys revokes every admin key of a firm, and adds PublicKey with the admin role.
type ReplaceAdminKeys struct {
	Firm      string                  `json:"firm"`
	PublicKey crypto.Ed25519PublicKey `json:"public_key"`
}

func (c *ReplaceAdminKeys) visitChange(v *visitor) {
	v.visitName(&c.Firm)
	v.visitBytes(c.PublicKey[:])
}

func (c *ReplaceAdminKeys) String() string {
	return fmt.Sprintf("replace every admin key of firm %s by %s", c.Firm, c.PublicKey)
}

// SetParameter changes the field of types.Parameters whose JSON name is Name.
type SetParameter struct {
	Name  string `json:"name"`
	Value uint64 `json:"value"`
}

func (c *SetParameter) visitChange(v *visitor) {
	v.visitName(&c.Name)
	visitInteger(v, "value", &c.Value, 0, types.MaxExactInteger)
	if c.Name == "epoch_length" || c.Name == "reference_window" {
		v.recordError(fmt.Errorf("parameter %s never changes after genesis", c.Name))
	}
	v.recordError(new(types.NewDefaultParameters()).SetValue(c.Name, c.Value))
}

func (c *SetParameter) String() string { return fmt.Sprintf("set parameter %s to %d", c.Name, c.Value) }

// ScheduleStop makes every node refuse the block at Height until its operator has declared Upgrade
// completed. It replaces a schedule of the same Upgrade, and Height 0 cancels one.
type ScheduleStop struct {
	Height  types.Height `json:"height"`
	Upgrade string       `json:"upgrade"`
}

func (c *ScheduleStop) visitChange(v *visitor) {
	visitInteger(v, "height", &c.Height, 0, types.MaxExactInteger)
	v.visitName(&c.Upgrade)
}

func (c *ScheduleStop) String() string {
	if c.Height == 0 {
		return "cancel the scheduled stop"
	}
	return fmt.Sprintf("stop before height %d for upgrade %s", c.Height, c.Upgrade)
}

// ResolveBond forfeits Amount of a frozen bond to Account, and releases the rest. With Amount 0 it
// releases all, and Account is not used. It must be the only change of its proposal, on which the
// accused firm does not vote. From types.Protocol3 on, it is ResolveOffenses with an OffenseCount of 1.
type ResolveBond struct {
	Firm string `json:"firm"`
	Movement
}

func (c *ResolveBond) visitChange(v *visitor) {
	v.visitName(&c.Firm)
	v.visitAccount(&c.Account)
	visitInteger(v, "amount", &c.Amount, 0, types.MaxAmount)
	v.visitAsset(&c.Asset)
}

func (c *ResolveBond) String() string {
	if c.Amount == 0 {
		return "release the frozen bond of firm " + c.Firm
	}
	return c.formatMovement("forfeit %s to account %d") + " from the frozen bond of firm " + c.Firm + ", and release the rest"
}

// ResolveOffenses is ResolveBond for the first OffenseCount committed offenses of the firm. After a further one, a release
// fails and a forfeiture leaves the rest frozen. OffenseCount must exceed that of every enacted resolution. It needs types.Protocol3.
type ResolveOffenses struct {
	ResolveBond
	OffenseCount uint64 `json:"offense_count"`
}

func (c *ResolveOffenses) visitChange(v *visitor) {
	c.ResolveBond.visitChange(v)
	visitInteger(v, "offense_count", &c.OffenseCount, 1, types.MaxExactInteger)
}

func (c *ResolveOffenses) String() string {
	return fmt.Sprintf("%s, for its first %d offenses", &c.ResolveBond, c.OffenseCount)
}

// GetBondResolution returns change as a ResolveOffenses, or nil if it resolves no bond.
func GetBondResolution(change Change) *ResolveOffenses {
	if resolution, isResolution := change.(*ResolveBond); isResolution {
		return &ResolveOffenses{ResolveBond: *resolution, OffenseCount: 1}
	}
	resolution, _ := change.(*ResolveOffenses)
	return resolution
}

// SetAccountAllowance sets how many more accounts a firm may open.
type SetAccountAllowance struct {
	Firm         string `json:"firm"`
	AccountCount uint64 `json:"account_count"`
}

func (c *SetAccountAllowance) visitChange(v *visitor) {
	v.visitName(&c.Firm)
	visitInteger(v, "account_count", &c.AccountCount, 0, types.MaxExactInteger)
}

func (c *SetAccountAllowance) String() string {
	return fmt.Sprintf("let firm %s open %d more accounts", c.Firm, c.AccountCount)
}
