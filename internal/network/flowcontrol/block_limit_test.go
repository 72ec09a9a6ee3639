package flowcontrol

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	mebibyte = 1 << 20
	// testFirmCount firms have two validators of power 1 each.
	testFirmCount = 10
	voteTime      = 50 * time.Millisecond
)

func getFirmName(index int) string { return fmt.Sprint("firm", index%testFirmCount) }

func getPeer(index int) crypto.Ed25519PublicKey {
	return crypto.NewEd25519PrivateKey(crypto.Seed{byte(index)}).GetPublicKey()
}

func newView() *schedule.View {
	validators := make([]types.Validator, 2*testFirmCount)
	for index := range validators {
		validators[index] = types.Validator{Name: fmt.Sprint("v", index), Firm: getFirmName(index), Power: 1, PublicKey: crypto.BLSPublicKey{byte(index)}, NodeKey: getPeer(index)}
	}
	return &schedule.View{Context: types.Context{Height: 1}, Parameters: types.NewDefaultParameters(), Validators: chaintest.Must(types.NewValidatorSet(validators))}
}

// chainModel has validators that process bytesPerSecond from the parent's commit on.
type chainModel struct {
	BlockLimiter
	view           *schedule.View
	bytesPerSecond float64
	decisionTime   time.Duration
	// isBroad says that all firms send equal parts. Otherwise one sends everything.
	isBroad bool
}

func (m *chainModel) getLimit() int { return m.GetLimit(&m.view.Parameters) }

// commitBlock commits as much of demand as the limit allows, and returns the cost.
func (m *chainModel) commitBlock(demand int, addedDelay time.Duration) int {
	cost, streamTime := min(demand, m.getLimit()), max(time.Second-m.decisionTime, 0)
	busyTime := time.Duration(float64(cost) / m.bytesPerSecond * float64(time.Second))
	m.decisionTime = max(busyTime-streamTime, 0) + voteTime + addedDelay
	sample := BlockSample{Cost: cost, BusyTime: busyTime, StreamTime: streamTime, DecisionTime: m.decisionTime}
	if m.isBroad {
		sample.BroadCost = cost * 2 / 3
	}
	m.AddSample(m.view, sample)
	m.view.Context.Height++
	return cost
}

func TestBacklogUsesMostOfTheCapacityAndKeepsBlocksTimely(t *testing.T) {
	for index, bytesPerSecond := range []float64{3 * mebibyte, 6 * mebibyte, 12 * mebibyte, 24 * mebibyte} {
		model, totalCost := &chainModel{view: newView(), bytesPerSecond: bytesPerSecond, isBroad: index%2 == 0}, 0
		for range 5 {
			model.commitBlock(math.MaxInt, 0)
		}
		const blockCount = 100
		// A broad load keeps the validators busy all the time, so that a backlog drains.
		maxDecisionTime := 600 * time.Millisecond
		if model.isBroad {
			maxDecisionTime += time.Second / 2
		}
		for range blockCount {
			if totalCost += model.commitBlock(math.MaxInt, 0); model.decisionTime > maxDecisionTime {
				t.Fatalf("at %.0f bytes a second, height %d took %v", bytesPerSecond, model.view.GetHeight(), model.decisionTime)
			}
		}
		if float64(totalCost) < 0.85*bytesPerSecond*blockCount {
			t.Errorf("the blocks cost %d bytes on average, expected nearly %.0f", totalCost/blockCount, bytesPerSecond)
		}
	}
}

func TestDelaysDoNotThrottleABroadLoadThatFits(t *testing.T) {
	for _, demand := range []int{mebibyte, 16 * mebibyte} {
		model := &chainModel{view: newView(), bytesPerSecond: 24 * mebibyte, isBroad: true}
		for index := range 200 {
			var addedDelay time.Duration
			if index%testFirmCount >= 7 {
				addedDelay = 1500 * time.Millisecond
			}
			if cost := model.commitBlock(demand, addedDelay); cost < demand {
				t.Fatalf("block %d has %d of %d bytes", index, cost, demand)
			}
		}
	}
}

func TestDelaysLeaveAQuarterOfTheCapacityToAnyLoad(t *testing.T) {
	model := &chainModel{view: newView(), bytesPerSecond: 24 * mebibyte}
	for range 20 {
		model.commitBlock(math.MaxInt, 3*time.Second)
	}
	if limit := model.getLimit(); limit < 6*mebibyte-1024 || limit > 6*mebibyte+1024 {
		t.Errorf("the limit is %d, expected 6 MiB", limit)
	}
}

func TestLimitReturnsAfterAnOverload(t *testing.T) {
	model := &chainModel{view: newView(), bytesPerSecond: mebibyte}
	for range 5 {
		model.commitBlock(math.MaxInt, 0)
	}
	if limit := model.getLimit(); limit != 2*mebibyte {
		t.Errorf("the limit is %d, expected the lowest", limit)
	}
	model.bytesPerSecond = 64 * mebibyte
	for range 15 {
		model.commitBlock(math.MaxInt, 0)
	}
	if limit := model.getLimit(); limit != 32*mebibyte {
		t.Errorf("the limit is %d, expected the highest", limit)
	}
}

func TestFewFirmsGetAQuarterOfTheCapacityWhileOthersSendToo(t *testing.T) {
	for _, test := range []struct{ broadCost, expectedLimit int }{{0, 32 * mebibyte}, {mebibyte / 2, 6 * mebibyte}, {2 * mebibyte, 8 * mebibyte}, {5 * mebibyte, 32 * mebibyte}} {
		limiter, view := new(BlockLimiter), newView()
		limiter.AddSample(view, BlockSample{Cost: 12 * mebibyte, BroadCost: test.broadCost, BusyTime: time.Second / 2, StreamTime: time.Second, DecisionTime: voteTime})
		if limit := limiter.GetLimit(&view.Parameters); limit != test.expectedLimit {
			t.Errorf("%+v: the limit is %d", test, limit)
		}
	}
}

func TestOnlyALargeLostBlockLowersTheLimit(t *testing.T) {
	limiter, view := new(BlockLimiter), newView()
	for _, test := range []struct{ cost, expectedLimit int }{{3 * mebibyte, 32 * mebibyte}, {16 * mebibyte, 8 * mebibyte}, {5 * mebibyte, 4 * mebibyte}} {
		if limiter.AddSample(view, BlockSample{Cost: test.cost, IsLost: true}); limiter.GetLimit(&view.Parameters) != test.expectedLimit {
			t.Errorf("%+v: the limit is %d", test, limiter.GetLimit(&view.Parameters))
		}
	}
}

func TestAThirdOfThePowerCannotCauseAnOverload(t *testing.T) {
	powers := []types.Power{10, 10, 10, 35, 35, 0}
	for _, test := range []struct {
		firmCosts            map[types.FirmID]int
		decisionTime         time.Duration
		isOverloadedExpected bool
	}{
		{map[types.FirmID]int{0: 5 * mebibyte, 1: 5 * mebibyte, 2: 5 * mebibyte, 3: mebibyte, 4: mebibyte, 5: 5 * mebibyte}, time.Second, false},
		{map[types.FirmID]int{0: mebibyte, 1: mebibyte, 3: 2 * mebibyte, 4: 2 * mebibyte}, time.Second, true},
		{map[types.FirmID]int{0: mebibyte, 1: mebibyte, 3: 2 * mebibyte, 4: 2 * mebibyte}, 100 * time.Millisecond, false},
	} {
		limiter, view := new(BlockLimiter), newView()
		limiter.AddSample(view, BlockSample{Cost: 16 * mebibyte, BroadCost: GetBroadCost(test.firmCosts, powers), DecisionTime: test.decisionTime})
		if view.Context.Height += overloadHeightCount; limiter.IsOverloaded(view) != test.isOverloadedExpected {
			t.Errorf("%+v: IsOverloaded is %v", test, limiter.IsOverloaded(view))
		}
		if view.Context.Height++; limiter.IsOverloaded(view) {
			t.Errorf("%+v: the overload does not end", test)
		}
	}
}

func TestAThirdOfThePowerMayFillHalfOfABlock(t *testing.T) {
	allocation, parameters := NewAllocation(0, []types.Power{1, 1, 1, 1, 1, 1}, nil), types.NewDefaultParameters()
	if cost := allocation.GetAcceptableCost(map[types.FirmID]int{0: 8 * mebibyte, 1: 7 * mebibyte, 2: mebibyte}, &parameters, 1); cost != 10*mebibyte {
		t.Errorf("the acceptable cost is %d, expected 10 MiB", cost)
	}
}

func TestAllocationLendsIdleSharesAndFavoursPower(t *testing.T) {
	powers := []types.Power{6, 2, 0, 0}
	if idle := NewAllocation(1000, powers, map[types.FirmID]int{0: 300}); idle.GetFirmCost(2) != math.MaxInt32 {
		t.Errorf("a firm is limited to %d although the parent was not full", idle.GetFirmCost(2))
	}
	contended := NewAllocation(1000, powers, map[types.FirmID]int{0: 800, 2: 200})
	if contended.GetFirmCost(0) != 800 || contended.GetFirmCost(1) != 400 || contended.GetFirmCost(3) != 200 {
		t.Errorf("the firms get %d, %d and %d, expected 800, 400 and 200", contended.GetFirmCost(0), contended.GetFirmCost(1), contended.GetFirmCost(3))
	}
	if !contended.IsBacklogged(2) || contended.IsBacklogged(3) {
		t.Error("a firm at its share is not backlogged, or an idle one is")
	}
	if contended.GetPriority(3) <= contended.GetPriority(2) {
		t.Error("an idle firm is not served before a backlogged one of the same weight")
	}
	if !contended.FitsBuffer(3, 100, 0, 1000, 1000) || contended.FitsBuffer(3, 100, 100, 1000, 1000) {
		t.Error("a firm does not get exactly its weight of a full buffer")
	}
}
