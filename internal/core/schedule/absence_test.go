package schedule_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	firmCount      = 40
	consortiumSize = 5 * firmCount
)

// newConsortium returns 200 validators. The largest of the 40 firms has 11% of the power, and the smallest 1.2%.
func newConsortium() *types.ValidatorSet {
	var validators []types.Validator
	for index := range consortiumSize {
		firm := index / 5
		power := types.Power(1000 * math.Pow(float64(1+firm*7%firmCount), -0.6))
		validators = append(validators, chaintest.NewValidator(fmt.Sprint("v", index), types.FirmID(firm), modelscheme.Key(index), power))
	}
	return chaintest.Must(types.NewValidatorSet(validators))
}

func selectValidators(count int, isSelected func(index int) bool) types.Bitmap {
	selected := types.NewBitmap(count)
	for index := range count {
		if isSelected(index) {
			selected.Add(index)
		}
	}
	return selected
}

// newBlock returns a block that reports missing. Its participation data lists signers, unless that is nil.
func newBlock(proposer int, missing, signers types.Bitmap) *types.Block {
	block := &types.Block{Header: types.Header{Payload: types.Payload{Proposer: uint16(proposer)}}, Report: &types.ScheduleReport{Missing: missing}}
	if signers != nil {
		block.Participation = &types.Aggregate{Signers: signers}
	}
	return block
}

func applyBlock(view *schedule.View, block *types.Block) *schedule.View {
	next := &schedule.View{Context: types.Context{Height: view.GetHeight() + 1}, Validators: view.Validators, Excluded: view.Excluded}
	next.Reports, next.Absent = view.GetAbsenceAfter(block)
	return next
}

// findBuilder returns the first proposer of the view's height that is not in stopped.
func findBuilder(view *schedule.View, stopped types.Bitmap) int {
	for round := types.Round(0); ; round++ {
		if proposer := view.GetProposer(round); !stopped.Contains(proposer) {
			return proposer
		}
	}
}

// chooseFirms returns the validators of whole firms, taken from the front of order, with less than maxPower.
func chooseFirms(validators *types.ValidatorSet, order []int, maxPower types.Power) (chosen types.Bitmap, remainingOrder []int) {
	chosen = types.NewBitmap(consortiumSize)
	for ; ; order = order[1:] {
		extended := selectValidators(consortiumSize, func(index int) bool { return chosen.Contains(index) || index/5 == order[0] })
		if validators.SumPower(extended) >= maxPower {
			return chosen, order
		}
		chosen = extended
	}
}

// Faulty firms report every honest validator, and no stopped one. Blocks have no participation data, as with distant
// sites and short intervals, so no report is ever refuted.
func TestFaultyFirmsBuildTheirShareOfAnyThousandBlocks(t *testing.T) {
	const windowLength, heightCount = 1000, 1500
	validators := newConsortium()
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Adjacent firms share one arc of the circle, which is the worst case for a draw that rotates.
		order := random.Perm(firmCount)
		if seed%2 == 0 {
			for offset := range order {
				order[offset] = (int(seed) + offset) % firmCount
			}
		}
		stopped, order := chooseFirms(validators, order, validators.GetTotalPower()*types.Power(seed%3)/6)
		runningPower := validators.GetTotalPower() - validators.SumPower(stopped)
		faulty, _ := chooseFirms(validators, order[random.IntN(4):], runningPower/3)
		honest := selectValidators(consortiumSize, func(index int) bool { return !faulty.Contains(index) && !stopped.Contains(index) })

		view := &schedule.View{Context: types.Context{Height: types.Height(1 + random.IntN(1<<30))}, Validators: validators}
		faultyCounts := []int{0}
		for range heightCount {
			builder, missing, faultyCount := findBuilder(view, stopped), stopped, faultyCounts[len(faultyCounts)-1]
			if faulty.Contains(builder) {
				missing, faultyCount = honest, faultyCount+1
			}
			view, faultyCounts = applyBlock(view, newBlock(builder, missing, nil)), append(faultyCounts, faultyCount)
			if slices.ContainsFunc(slices.Collect(view.Absent.GetIndexes()), honest.Contains) {
				t.Fatalf("seed %d: an honest validator is absent at height %d", seed, view.GetHeight())
			}
		}
		if view.Absent.GetCount() != stopped.GetCount() {
			t.Errorf("seed %d: %d of %d stopped validators are absent", seed, view.Absent.GetCount(), stopped.GetCount())
		}
		powerShare := float64(validators.SumPower(faulty)) / float64(runningPower)
		for end := windowLength; end <= heightCount; end++ {
			if blockShare := float64(faultyCounts[end]-faultyCounts[end-windowLength]) / windowLength; blockShare > powerShare+0.05 {
				t.Fatalf("seed %d: firms with %.3f of the running power built %.3f of the blocks", seed, powerShare, blockShare)
			}
		}
	}
}

func TestTurnsOfAbsentFirmsAreSharedInProportionToPower(t *testing.T) {
	const heightCount = 1000
	validators := newConsortium()
	view := &schedule.View{Validators: validators, Absent: selectValidators(consortiumSize, func(index int) bool { return index < 50 })}
	runningPower, turnCounts := validators.GetTotalPower()-validators.SumPower(view.Absent), make([]float64, consortiumSize)
	for height := range types.Height(heightCount) {
		turnCounts[view.PredictProposer(height, 0)]++
	}
	// The cumulative excess bounds that of every run of adjacent firms.
	var excess, minExcess, maxExcess float64
	for index := 50; index < consortiumSize; index++ {
		excess += turnCounts[index]/heightCount - float64(validators.GetValidator(index).Power)/float64(runningPower)
		minExcess, maxExcess = min(minExcess, excess), max(maxExcess, excess)
	}
	if maxExcess-minExcess > 0.03 {
		t.Errorf("adjacent firms get a share of the turns that is %.3f off their share of the running power", maxExcess-minExcess)
	}
}

func TestStoppedValidatorsAreAbsentSoonAndReturnWithOneConfirm(t *testing.T) {
	const maxBlockCount = 20
	validators := newConsortium()
	stopped := selectValidators(consortiumSize, func(index int) bool { return index%10 == 0 })
	running := selectValidators(consortiumSize, func(index int) bool { return !stopped.Contains(index) })
	for firstHeight := range types.Height(200) {
		view := &schedule.View{Context: types.Context{Height: firstHeight}, Validators: validators}
		for view.Absent == nil && view.GetHeight() < firstHeight+maxBlockCount {
			view = applyBlock(view, newBlock(findBuilder(view, stopped), stopped, running))
		}
		if !slices.Equal(view.Absent, stopped) {
			t.Fatalf("%d validators are absent %d blocks after height %d, expected %d", view.Absent.GetCount(), maxBlockCount, firstHeight, stopped.GetCount())
		}
		everyone := selectValidators(consortiumSize, func(int) bool { return true })
		if view = applyBlock(view, newBlock(0, stopped, everyone)); view.Absent != nil || view.Reports != nil {
			t.Fatalf("%d validators are absent after their confirms", view.Absent.GetCount())
		}
	}
}

func TestLaterReportOfAFirmReplacesItsEarlierOne(t *testing.T) {
	view, missing := &schedule.View{Validators: newConsortium()}, types.NewBitmap(consortiumSize, 199)
	for range 20 {
		for proposer := range 5 {
			view = applyBlock(view, newBlock(proposer, missing, nil))
		}
	}
	if view.Absent != nil {
		t.Fatal("the repeated reports of one firm made a validator absent")
	}
	for _, reported := range []types.Bitmap{missing, types.NewBitmap(consortiumSize)} {
		for firm := range firmCount {
			view = applyBlock(view, newBlock(5*firm, reported, nil))
		}
		if view.Absent.GetCount() != reported.GetCount() {
			t.Fatalf("%d validators are absent, expected %d", view.Absent.GetCount(), reported.GetCount())
		}
	}
}

func TestAbsentPowerStaysUnderOneThird(t *testing.T) {
	view := &schedule.View{Validators: newConsortium()}
	for firm := range firmCount {
		view = applyBlock(view, newBlock(5*firm, selectValidators(consortiumSize, func(int) bool { return true }), nil))
	}
	if power, totalPower := view.Validators.SumPower(view.Absent), view.Validators.GetTotalPower(); 3*power >= totalPower || 4*power < totalPower {
		t.Errorf("absent power is %d of %d, expected just under a third", power, totalPower)
	}
}

func TestPredictionFollowsTheBlocksChangesOfAbsence(t *testing.T) {
	view, changeCount := &schedule.View{Validators: newConsortium(), Excluded: types.NewBitmap(consortiumSize, 0)}, 0
	for height := range 400 {
		missing := selectValidators(consortiumSize, func(index int) bool { return index%4 == height/20%4 })
		block := newBlock(view.GetProposer(0), missing, selectValidators(consortiumSize, func(index int) bool { return !missing.Contains(index) }))
		next := applyBlock(view, block)
		for round := range types.Round(2) {
			if predicted := view.PredictProposerAfter(block, round); predicted != next.GetProposer(round) {
				t.Fatalf("height %d, round %d: predicted %d, expected %d", height+1, round, predicted, next.GetProposer(round))
			} else if predicted != view.PredictNextProposer(round) {
				changeCount++
			}
		}
		view = next
	}
	if changeCount == 0 {
		t.Error("the blocks changed no prediction")
	}
}
