package cli

import (
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/health"
)

func TestStatusListsTheFirmsThatOmitTransfersOrArePassedOver(t *testing.T) {
	var output strings.Builder
	err := writeReport(&output, &health.Report{Verdict: health.Settling, TotalPower: 100, PassedOverFirms: []schedule.PassedOverFirm{
		{Firm: "firm02", Cause: "demoted", Power: 20, EndHeight: 140}, {Firm: "firm03", Cause: "absent", Power: 5},
	}, OmissionCounts: map[string]int{"firm01": 1, "firm02": 3}})
	const expected = "start: firm02 (3), firm01 (1) PASSED OVER POWER CAUSE firm02 20.0% demoted until height 140 for a wasted turn firm03 5.0% absent"
	if actual := strings.Join(strings.Fields(output.String()), " "); err != nil || !strings.Contains(actual, expected) {
		t.Errorf("output is %q with error %v, expected it to contain %q", actual, err, expected)
	}
}
