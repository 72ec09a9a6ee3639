package schedule_test

import (
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// applyComplaints returns the view after a block at height that records a complaint against each proposer's firm.
func applyComplaints(view *schedule.View, height types.Height, proposers ...int) *schedule.View {
	block := &types.Block{Report: new(types.ScheduleReport)}
	for _, proposer := range proposers {
		block.Report.Complaints = append(block.Report.Complaints, types.Complaint{Height: height, Firm: view.Validators.GetValidator(proposer).Firm})
	}
	current := &schedule.View{Context: types.Context{Height: height}, Validators: view.Validators, Penalties: view.Penalties}
	next := &schedule.View{Context: types.Context{Height: height + 1}, Validators: view.Validators, Absent: view.Absent, Penalties: current.GetPenaltiesAfter(block)}
	next.Demoted = next.SelectDemoted()
	return next
}

func TestPenaltiesDoubleUpToACapAndDecay(t *testing.T) {
	view, height := &schedule.View{Validators: newConsortium()}, types.Height(10)
	for _, step := range []struct{ pause, expectedLength types.Height }{
		{0, 128}, {0, 256}, {0, 512}, {0, 1024}, {0, 2048}, {0, 4096}, {0, 8192}, {0, 8192}, {3 * 4096, 2048}, {5 * 4096, 128},
	} {
		view = applyComplaints(view, height+step.pause, 7)
		height = view.GetHeight() + step.expectedLength
		expected := []schedule.PassedOverFirm{{Firm: view.Penalties[0].Firm, Cause: "demoted", Power: 5 * view.Validators.GetValidator(7).Power, EndHeight: height}}
		if actual := view.ListPassedOverFirms(); !slices.Equal(actual, expected) {
			t.Fatalf("passed over are %+v, expected %+v", actual, expected)
		}
		if last, after := applyComplaints(view, height-2), applyComplaints(view, height-1); last.IsAvailable(5) || !after.IsAvailable(5) {
			t.Fatalf("the demotion does not end at height %d", height)
		}
	}
	if view = applyComplaints(view, height+4096); len(view.Penalties) > 0 {
		t.Errorf("penalties %+v remain after their decay", view.Penalties)
	}
}

func TestAbsentAndDemotedPowerStayUnderOneThirdAndRepeatOffendersComeFirst(t *testing.T) {
	view := &schedule.View{Validators: newConsortium(), Absent: selectValidators(consortiumSize, func(index int) bool { return index%10 == 0 })}
	for firm := range firmCount {
		view = applyComplaints(view, types.Height(1+firm), 5*firm)
	}
	view = applyComplaints(view, 1+firmCount, consortiumSize-1)
	power, totalPower := view.Validators.SumPower(view.Absent)+view.Validators.SumPower(view.Demoted), view.Validators.GetTotalPower()
	if 3*power >= totalPower || 4*power < totalPower || !view.Demoted.Contains(consortiumSize-1) {
		t.Errorf("passed over power is %d of %d, and the demoted validators are %x", power, totalPower, view.Demoted)
	}
}
