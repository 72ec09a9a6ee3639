package chain

import (
	"fmt"
	"slices"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// deriveAbsence sets the Reports and the Absent of next, the view that follows block, once its validators are set.
func deriveAbsence(view, next *schedule.View, block *types.Block) {
	if view.Protocol == types.Protocol1 {
		next.Absent = getVersion1Absent(view, block)
	} else if next.Validators.GetHash() == view.Validators.GetHash() {
		next.Reports, next.Absent = view.GetAbsenceAfter(block)
	}
}

// getVersion1Absent returns the validators that the epoch's latest participation data omits, or nil if there is
// none. The state roots of version 1 cover them.
func getVersion1Absent(view *schedule.View, block *types.Block) types.Bitmap {
	if view.Parameters.EpochLength.IsFirstHeight(view.GetHeight() + 1) {
		return nil
	}
	if block.Participation == nil {
		return view.Absent
	}
	signers, validatorCount := block.Participation.Signers, view.Validators.GetCount()
	if signers.GetCount() == validatorCount {
		return nil
	}
	absent := types.NewBitmap(validatorCount)
	for index := range validatorCount {
		if !signers.Contains(index) {
			absent.Add(index)
		}
	}
	return absent
}

func checkScheduleReport(view *schedule.View, scheme types.Scheme, report *types.ScheduleReport) error {
	switch {
	case report == nil || (view.IsUpgradeDue() && report.IsUpgradeMarker()):
		return nil
	case view.Protocol == types.Protocol1:
		return fmt.Errorf("height %d follows protocol version 1, which has no schedule report", view.GetHeight())
	case (len(report.Missing) > 0 || len(report.Complaints) == 0) && !report.Missing.Fits(view.Validators.GetCount()):
		return fmt.Errorf("bitmap of the schedule report does not fit %d validators", view.Validators.GetCount())
	}
	for index, complaint := range report.Complaints {
		if slices.ContainsFunc(report.Complaints[:index], func(earlier types.Complaint) bool { return earlier.Firm == complaint.Firm }) {
			return fmt.Errorf("two complaints name %q", complaint.Firm)
		}
		if err := view.CheckComplaint(&complaint); err != nil {
			return err
		}
		if err := complaint.VerifyQuorum(scheme, view.ChainID, view.Validators); err != nil {
			return err
		}
	}
	return nil
}
