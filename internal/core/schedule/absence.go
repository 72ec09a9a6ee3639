package schedule

import (
	"encoding/binary"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// absenceThresholdPercent is the share of the power that the firms which report a validator must exceed. Faulty
// firms hold under 1/3, and the honest firms of a running quorum over 4/9, so the first cannot reach it and the
// second need no help. See journal/fair-schedule.md.
const absenceThresholdPercent = 40

// Reports holds each firm's latest report, oldest first, without the validators whose confirm a block has
// carried since. An empty report is left out. It is immutable.
type Reports []firmReport

type firmReport struct {
	// proposer is the index of the validator that reported for its firm.
	proposer uint16
	missing  types.Bitmap
}

// AppendTo appends the canonical encoding.
func (r Reports) AppendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(r)))
	for _, report := range r {
		buffer = codec.AppendBytes(binary.BigEndian.AppendUint16(buffer, report.proposer), report.missing)
	}
	return buffer
}

// ReadReports reads the reports of a set of validatorCount validators.
func ReadReports(reader *codec.Reader, validatorCount int) (reports Reports) {
	for range reader.ReadCount(validatorCount, 1) {
		report := firmReport{proposer: reader.ReadUint16(), missing: slices.Clone(reader.ReadBytes(types.MaxBitmapBytes))}
		if int(report.proposer) >= validatorCount || !report.missing.Fits(validatorCount) {
			reader.Fail("schedule report of proposer %d does not fit %d validators", report.proposer, validatorCount)
			return nil
		}
		reports = append(reports, report)
	}
	return reports
}

// GetAbsenceAfter returns the Reports and the Absent of the view that follows block, which is a valid block of this
// view's height, provided that the set does not change.
func (v *View) GetAbsenceAfter(block *types.Block) (Reports, types.Bitmap) {
	reports := slices.Clone(v.Reports)
	if proposer := block.Header.Payload.Proposer; block.Report != nil && len(block.Report.Missing) > 0 {
		reports = slices.DeleteFunc(reports, func(report firmReport) bool { return v.getFirm(int(report.proposer)) == v.getFirm(int(proposer)) })
		reports = append(reports, firmReport{proposer: proposer, missing: block.Report.Missing})
	}
	if block.Participation != nil {
		for offset, report := range reports {
			reports[offset].missing = slices.Clone(report.missing)
			for index := range report.missing.GetIndexes() {
				if block.Participation.Signers.Contains(index) {
					reports[offset].missing.Remove(index)
				}
			}
		}
	}
	if reports = slices.DeleteFunc(reports, func(report firmReport) bool { return report.missing.GetCount() == 0 }); len(reports) == 0 {
		return nil, nil
	}
	return reports, v.selectAbsent(reports)
}

// selectAbsent returns the validators that enough firms report, as far as they stay under a third of the power,
// or nil if there is none.
func (v *View) selectAbsent(reports Reports) types.Bitmap {
	validatorCount, totalPower := v.Validators.GetCount(), v.Validators.GetTotalPower()
	firmPowers, reportingPowers := v.Validators.SumPowerByFirm(), make([]types.Power, validatorCount)
	for _, report := range reports {
		firmPower := firmPowers[v.getFirm(int(report.proposer))]
		for index := range report.missing.GetIndexes() {
			reportingPowers[index] += firmPower
		}
	}
	absent, absentPower := types.NewBitmap(validatorCount), types.Power(0)
	for index, reportingPower := range reportingPowers {
		power := v.Validators.GetValidator(index).Power
		if 100*reportingPower > absenceThresholdPercent*totalPower && 3*(absentPower+power) < totalPower {
			absent.Add(index)
			absentPower += power
		}
	}
	if absentPower == 0 {
		return nil
	}
	return absent
}

func (v *View) getFirm(index int) string { return v.Validators.GetValidator(index).Firm }
