package chain

import (
	"fmt"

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

func checkScheduleReport(view *schedule.View, report *types.ScheduleReport) error {
	switch {
	case report == nil:
	case view.Protocol == types.Protocol1:
		return fmt.Errorf("height %d follows protocol version 1, which has no schedule report", view.GetHeight())
	case !report.Missing.Fits(view.Validators.GetCount()):
		return fmt.Errorf("bitmap of the schedule report does not fit %d validators", view.Validators.GetCount())
	}
	return nil
}
