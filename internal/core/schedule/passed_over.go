package schedule

import (
	"cmp"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// PassedOverFirm is the part of a firm that has no turns in the first rounds, for one cause.
type PassedOverFirm struct {
	Firm string `json:"firm"`
	// Cause is "absent" or "demoted".
	Cause string      `json:"cause"`
	Power types.Power `json:"power"`
	// EndHeight is the first height after a demotion, and 0 for an absence.
	EndHeight types.Height `json:"end_height"`
}

// ListPassedOverFirms returns the firms with absent or demoted validators, by descending power. It is never nil.
func (v *View) ListPassedOverFirms() []PassedOverFirm {
	firms := []PassedOverFirm{}
	for index, validator := range v.Validators.GetValidators() {
		entry := PassedOverFirm{Firm: validator.Firm, Cause: "absent"}
		if v.Demoted.Contains(index) {
			entry.Cause, entry.EndHeight = "demoted", v.Penalties[v.Penalties.findFirm(validator.Firm)].EndHeight
		} else if !v.Absent.Contains(index) {
			continue
		}
		offset := slices.IndexFunc(firms, func(listed PassedOverFirm) bool { return listed.Firm == entry.Firm && listed.Cause == entry.Cause })
		if offset < 0 {
			offset, firms = len(firms), append(firms, entry)
		}
		firms[offset].Power += validator.Power
	}
	slices.SortStableFunc(firms, func(left, right PassedOverFirm) int { return cmp.Compare(right.Power, left.Power) })
	return firms
}
