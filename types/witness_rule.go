package types

import "slices"

// MinWitnessFirms is the lowest number of other firms whose equal answers replace a proof.
const MinWitnessFirms = 2

// WitnessRule says when a firm may accept an answer without a proof, such as "this reference is unused", from other
// firms. They must hold more than a third of the power, so one of them is honest within the fault budget. One node
// answers for its whole firm, so a firm with one lying node counts as faulty. A WitnessRule is immutable.
type WitnessRule struct {
	powerByFirm    map[string]Power
	totalPower     Power
	convictedFirms []string
}

// NewWitnessRule returns the rule under validators, which is the current set. convictedFirms names the firms that
// have a convicted validator. Their answers do not count, and their power stays in the total.
func NewWitnessRule(validators *ValidatorSet, convictedFirms []string) *WitnessRule {
	return &WitnessRule{powerByFirm: validators.powerByFirm, totalPower: validators.GetTotalPower(), convictedFirms: slices.Clone(convictedFirms)}
}

// GetFirmPower returns the power with which the answer of firm counts.
func (r *WitnessRule) GetFirmPower(firm string) Power {
	if slices.Contains(r.convictedFirms, firm) {
		return 0
	}
	return r.powerByFirm[firm]
}

// GetTotalPower returns the power of the validator set.
func (r *WitnessRule) GetTotalPower() Power { return r.totalPower }

// CountWitnesses returns the number and the power of the distinct firms that count. It ignores empty names.
func (r *WitnessRule) CountWitnesses(firms []string) (firmCount int, power Power) {
	for index, firm := range firms {
		if firm != "" && !slices.Contains(firms[:index], firm) && !slices.Contains(r.convictedFirms, firm) {
			firmCount, power = firmCount+1, power+r.powerByFirm[firm]
		}
	}
	return firmCount, power
}

// IsMetBy reports whether the equal answers of firms are accepted: at least minFirmCount of them, and never fewer than
// MinWitnessFirms, hold more than a third of the power. firms may repeat a name, and must not include the asking firm.
func (r *WitnessRule) IsMetBy(firms []string, minFirmCount int) bool {
	firmCount, power := r.CountWitnesses(firms)
	return firmCount >= max(minFirmCount, MinWitnessFirms) && 3*power > r.totalPower
}

// AcceptsAttesters reports whether the attestations of firms, which must not include the paying firm, replace that of its own
// validator. One firm that is a quorum by itself suffices: it can commit any block, and there may be no second one.
func (r *WitnessRule) AcceptsAttesters(firms []string) bool {
	_, power := r.CountWitnesses(firms)
	return 3*power > 2*r.totalPower || r.IsMetBy(firms, 0)
}
