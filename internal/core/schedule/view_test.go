package schedule_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const validatorCount = 50

func newValidators() *types.ValidatorSet {
	var validators []types.Validator
	for index := range validatorCount {
		validators = append(validators, chaintest.NewValidator(fmt.Sprint("v", index), types.FirmID(index%10), modelscheme.Key(index), types.Power(1+index)))
	}
	return chaintest.Must(types.NewValidatorSet(validators))
}

func TestProposersAreProportionalToPowerAndChangeFirm(t *testing.T) {
	const heightCount = 20_000
	validators, counts, previousFirm := newValidators(), make([]float64, validatorCount), ""
	for height := range types.Height(heightCount) {
		view := &schedule.View{Context: types.Context{Height: height + 1}, Validators: validators}
		counts[view.GetProposer(0)]++
		firm := validators.GetValidator(view.GetProposer(0)).Firm
		if firm == previousFirm || firm == validators.GetValidator(view.GetProposer(1)).Firm {
			t.Fatalf("firm %s proposes twice in a row at height %d", firm, height+1)
		}
		previousFirm = firm
	}
	for index, count := range counts {
		if expected := heightCount * float64(index+1) / float64(validators.GetTotalPower()); math.Abs(count-expected) > 5 {
			t.Errorf("validator %d proposed %v times, expected %v", index, count, expected)
		}
	}
}

func TestAbsenceCountsOnlyInTheFirstThreeRounds(t *testing.T) {
	validators, hasAbsentProposed := newValidators(), false
	for height := range types.Height(500) {
		view := &schedule.View{
			Context: types.Context{Height: height + 1}, Validators: validators,
			Absent: types.NewBitmap(validatorCount, 49), Excluded: types.NewBitmap(validatorCount, 48),
		}
		for round := range types.Round(6) {
			roles := append(view.GetCollectors(round, 3), view.GetProposer(round))
			if slices.Contains(roles, 48) || (round < 3 && slices.Contains(roles, 49)) {
				t.Fatalf("height %d, round %d gives roles to %v", height+1, round, roles)
			}
			hasAbsentProposed = hasAbsentProposed || view.GetProposer(round) == 49
		}
	}
	if !hasAbsentProposed {
		t.Error("the absent validator is passed over after round 2")
	}
}

func TestCollectorsWidenToEveryoneEvenIfAllAreExcluded(t *testing.T) {
	validators := newValidators()
	for _, excluded := range []types.Bitmap{nil, slices.Repeat(types.Bitmap{0xff}, 7)} {
		view := &schedule.View{Context: types.Context{Height: 7}, Validators: validators, Excluded: excluded}
		all := view.GetCollectors(2, 2*validatorCount)
		if len(slices.Compact(slices.Sorted(slices.Values(all)))) != validatorCount || !slices.Equal(all[:9], view.GetCollectors(2, 9)) {
			t.Errorf("collectors %v are not everyone, or do not extend the shorter list", all)
		}
	}
}
