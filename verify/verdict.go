package verify

import (
	"errors"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Result is the conclusion of a check.
type Result string

// The results. The first four are successes.
const (
	// Valid is a verified receipt or commit proof.
	Valid Result = "valid"
	// CulpritsNamed is verified evidence against at least one validator.
	CulpritsNamed Result = "culprits_named"
	// ForkUnattributed is a verified conflict that names nobody, such as amnesia or a broken parent link.
	ForkUnattributed Result = "fork_unattributed"
	// DoublePaid is a pair of receipts that settle one reference twice, on two branches or on one chain, and whose
	// certificates do not contradict each other.
	DoublePaid Result = "double_payment"
	// Invalid is a malformed or falsified proof.
	Invalid Result = "invalid"
	// NoConflict is a pair of verified statements or proofs that do not contradict each other.
	NoConflict Result = "no_conflict"
	// Undetermined is a pair of verified proofs that are too far apart to show whether they are of one branch.
	Undetermined Result = "undetermined"
	// Untrusted is a proof that is not reachable from the trust anchor.
	Untrusted Result = "untrusted"
)

// Culprit is a validator that signed both statements of a contradictory pair.
type Culprit struct {
	// Validator is a name only if the anchor attests it. Otherwise it is "key:" and the start of
	// PublicKey, and ClaimedValidator has the name in the validator set.
	Validator        string `json:"validator"`
	ClaimedValidator string `json:"claimed_validator,omitempty"`
	// Firm is empty unless Anchor.IsFirmAttested holds; ClaimedFirm then has the name in the validator set.
	Firm        string              `json:"firm"`
	ClaimedFirm string              `json:"claimed_firm,omitempty"`
	Power       types.Power         `json:"power"`
	PublicKey   crypto.BLSPublicKey `json:"public_key"`
}

// NewCulprit describes validator. A faulty quorum can certify a set that gives an honest validator's
// name or firm to a key of its own, so both are attached only if the anchor attests them.
func (a *Anchor) NewCulprit(validator *types.Validator) Culprit {
	culprit := Culprit{Validator: validator.Name, Firm: validator.Firm, Power: validator.Power, PublicKey: validator.PublicKey}
	pinnedSet := a.checkpoint.Validators
	if index, isPinned := pinnedSet.FindPublicKey(validator.PublicKey); isPinned {
		culprit.Validator, culprit.Firm = pinnedSet.GetValidator(index).Name, pinnedSet.GetValidator(index).Firm
		return culprit
	}
	isNameOfOtherFirm := slices.ContainsFunc(pinnedSet.GetValidators(), func(pinned types.Validator) bool {
		return pinned.Name == validator.Name && pinned.Firm != validator.Firm
	})
	isAttested := a.IsFirmAttested(validator)
	if !isAttested {
		culprit.Firm, culprit.ClaimedFirm = "", validator.Firm
	}
	if !isAttested || isNameOfOtherFirm {
		culprit.Validator, culprit.ClaimedValidator = "key:"+validator.PublicKey.String()[:16], validator.Name
	}
	return culprit
}

// VerifiedBlock describes the block of a valid proof.
type VerifiedBlock struct {
	Hash        types.Hash  `json:"hash"`
	Time        types.Time  `json:"time"`
	CommitPower types.Power `json:"commit_power"`
	// ConfirmPower is 0 for a commit proof, and if the commit of SuccessorHeight stands in for the confirm certificate.
	ConfirmPower    types.Power  `json:"confirm_power,omitempty"`
	SuccessorHeight types.Height `json:"successor_height,omitempty"`
}

// VerifiedOutcome describes the outcome of a valid receipt. A valid receipt can prove a failure;
// Status, which is that of Outcome.GetReportedStatus, says whether the transfer settled.
type VerifiedOutcome struct {
	types.Outcome
	Index uint32 `json:"index"`
	// FirmName is empty for a firm that the trust anchor does not list.
	FirmName string `json:"firm_name,omitempty"`
	// CreditFirmName is that of the transfer's option credit_firm, likewise.
	CreditFirmName string `json:"credit_firm_name,omitempty"`
}

// Verdict is the answer to an auditor.
type Verdict struct {
	Result Result `json:"verdict"`
	// Class is the name of a types.EvidenceClass, DoublePaymentClass, or empty if there is no conflict.
	Class        string       `json:"class"`
	Height       types.Height `json:"height"`
	Culprits     []Culprit    `json:"culprits"`
	CulpritPower types.Power  `json:"culprit_power"`
	TotalPower   types.Power  `json:"total_power"`
	// Basis is set by CheckProofs, CompareProofs and an Audit, unless the result is Invalid or Untrusted.
	Basis *Basis `json:"basis,omitempty"`
	// IsFork is set if the statements are conflicting commit or confirm certificates.
	IsFork bool `json:"is_fork,omitempty"`
	// Reason is the rule that the statements break, or the cause of a failed check.
	Reason string `json:"reason,omitempty"`
	// Statements are the two statements that contradict each other.
	Statements []types.SignedStatement `json:"statements,omitempty"`
	Block      *VerifiedBlock          `json:"block,omitempty"`
	Outcome    *VerifiedOutcome        `json:"outcome,omitempty"`
	Account    *VerifiedAccount        `json:"account,omitempty"`
	// DoublePayment is set for two receipts that settle one reference twice, whether or not their certificates conflict.
	DoublePayment *DoublePayment `json:"double_payment,omitempty"`
	// FurtherProof is set if the certificates of two proofs leave open whether they are of one branch, or name
	// no more than a third of the power although their certificates have different heights.
	FurtherProof *FurtherProof `json:"further_proof,omitempty"`
}

// NewErrorVerdict returns Untrusted if err is ErrUntrusted, and otherwise Invalid.
func NewErrorVerdict(err error) Verdict {
	if errors.Is(err, ErrUntrusted) {
		return Verdict{Result: Untrusted, Reason: err.Error()}
	}
	return Verdict{Result: Invalid, Reason: err.Error()}
}

// NamesOverAThird reports whether the culprits hold more than a third of the power.
func (v Verdict) NamesOverAThird() bool { return 3*v.CulpritPower > v.TotalPower }

// GetExitCode returns 0 if the input proves something, and otherwise 1.
func (v Verdict) GetExitCode() int {
	if v.Result == Valid || v.Result == CulpritsNamed || v.Result == ForkUnattributed || v.Result == DoublePaid {
		return 0
	}
	return 1
}

// EncodeJSON returns the verdict as indented JSON, in which culprits is always an array.
func (v Verdict) EncodeJSON() []byte {
	if v.Culprits == nil {
		v.Culprits = []Culprit{}
	}
	return EncodeFile(v)
}
