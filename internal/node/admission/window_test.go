package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func newStepClient(rowRateBefore float64, stepTime time.Duration, rowRateAfter float64) *modelClient {
	return &modelClient{getRowRate: func(now time.Duration) float64 {
		if now < stepTime {
			return rowRateBefore
		}
		return rowRateAfter
	}}
}

func TestLoadBelowCapacityIsNotThrottled(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, configure := range map[string]func(*modelNetwork){
		"cold start":     func(*modelNetwork) {},
		"fivefold step":  func(n *modelNetwork) { n.clients[0] = newStepClient(20_000, 10*time.Second, 100_000) },
		"distance":       func(n *modelNetwork) { n.hopTime, n.decisionTime = 200*time.Millisecond, 500*time.Millisecond },
		"one empty turn": func(n *modelNetwork) { n.isEmptyHeight = func(height int) bool { return height == 10 } },
		"30% empty turns": func(n *modelNetwork) {
			random := rand.New(rand.NewPCG(1, 2))
			n.clients[0], n.isEmptyHeight = newSteadyClient(0, 0, 15_000), func(int) bool { return random.IntN(10) < 3 }
		},
		"30% slow turns": func(n *modelNetwork) {
			random := rand.New(rand.NewPCG(1, 2))
			n.clients[0], n.getProposerDelay = newSteadyClient(0, 0, 15_000), func() time.Duration { return time.Duration(random.IntN(10)/7) * time.Second / 2 }
		},
		"30% lost turns": func(n *modelNetwork) {
			random := rand.New(rand.NewPCG(1, 2))
			n.clients[0], n.getProposerDelay = newSteadyClient(0, 0, 15_000), func() time.Duration { return time.Duration(random.IntN(10)/7) * time.Second }
		},
		"slow heights": func(n *modelNetwork) {
			n.clients[0], n.decisionTime = newStepClient(0, 10*time.Second, 15_000), 2*time.Second
		},
	} {
		var latencies [2]time.Duration
		for index := range latencies {
			network := &modelNetwork{
				clients: []*modelClient{newSteadyClient(0, 0, 100_000)}, rowCapacity: 300_000, decisionTime: 100 * time.Millisecond, isUngated: index == 0,
			}
			configure(network)
			network.runFor(2 * time.Minute)
			latencies[index] = network.clients[0].getPercentile(99)
		}
		if t.Logf("%s: p99 without and with the gate: %v", name, latencies); latencies[1] > latencies[0]*11/10 {
			t.Errorf("%s: the gate raises the p99 from %v to %v, expected at most 10%% more", name, latencies[0], latencies[1])
		}
	}
}

func TestOverloadWaitsAtItsSources(t *testing.T) {
	slowtest.SkipIfShort(t)
	const rowCapacity, duration = 15_000, 90 * time.Second
	for name, testCase := range map[string]struct{ clientCount, firmCount, nodeCount int }{
		"one client": {1, 1, 1}, "a firm at each node": {16, 16, 16}, "one firm at many nodes": {16, 1, 16},
		"many clients of one firm": {48, 1, 1}, "many firms at one node": {16, 16, 1}, "every firm at every node": {35, 5, 7},
	} {
		quiet := newSteadyClient(63, 0, 200)
		network := &modelNetwork{clients: []*modelClient{quiet}, rowCapacity: rowCapacity, hopTime: 50 * time.Millisecond, decisionTime: 200 * time.Millisecond}
		for index := range testCase.clientCount {
			network.clients = append(network.clients,
				newSteadyClient(types.FirmID(index%testCase.firmCount), index%testCase.nodeCount, 5*rowCapacity/float64(testCase.clientCount)))
		}
		network.runFor(duration)
		var goodput float64
		for _, client := range network.clients {
			clientGoodput := client.getGoodput(warmUpTime, duration)
			if goodput += clientGoodput; client != quiet && clientGoodput < rowCapacity/float64(testCase.clientCount)/2 {
				t.Errorf("%s: a client of firm %d commits %.0f rows a second, expected at least half of an equal share", name, client.firm, clientGoodput)
			}
		}
		t.Logf("%s: goodput %.0f, longest time in the network %v, quiet p99 %v", name, goodput, network.maxNetworkTime, quiet.getPercentile(99))
		if goodput < 0.95*rowCapacity || network.maxNetworkTime > 4*time.Second || quiet.getPercentile(99) > 1500*time.Millisecond {
			t.Errorf("%s: expected a goodput of at least 95%% of %d, at most 4 s in the network and a quiet p99 of at most 1.5 s", name, rowCapacity)
		}
	}
}

func TestWindowRecoversAfterAnOverload(t *testing.T) {
	network := &modelNetwork{clients: []*modelClient{newStepClient(75_000, 4*time.Second, 1000)}, rowCapacity: 15_000}
	if network.runFor(10 * time.Second); !network.gates[0].IsCongested() {
		t.Error("the gate is not congested during the overload")
	}
	network = &modelNetwork{clients: []*modelClient{newStepClient(75_000, 4*time.Second, 1000)}, rowCapacity: 15_000}
	network.runFor(35 * time.Second)
	gate, initialWork := network.gates[0], NewGate(0, getNodeKey(0), &testParameters).GetUsage(0).LimitWork
	if usage := gate.GetUsage(0); gate.IsCongested() || usage.LimitWork < initialWork || usage.QueuedWork > 0 {
		t.Errorf("usage = %+v and IsCongested = %t, expected a limit of at least %d, no queue and false", usage, gate.IsCongested(), initialWork)
	}
}

func TestOverloadIsCongestionAtAnyCapacity(t *testing.T) {
	for _, rowCapacity := range []float64{15_000, 150_000} {
		for loadFactor, expected := range map[float64]bool{0.6: false, 2: true} {
			network := &modelNetwork{clients: []*modelClient{newSteadyClient(0, 0, loadFactor*rowCapacity)}, rowCapacity: rowCapacity, decisionTime: 200 * time.Millisecond}
			if network.runFor(8 * time.Second); network.gates[0].IsCongested() != expected {
				t.Errorf("IsCongested = %t at %v times a capacity of %.0f rows a second, expected %t", !expected, loadFactor, rowCapacity, expected)
			}
		}
	}
}

func TestWindowDoublesInEachHeightOfALargeStep(t *testing.T) {
	client := newStepClient(80_000, 10*time.Second, 400_000)
	(&modelNetwork{clients: []*modelClient{client}, rowCapacity: 1_000_000, decisionTime: 100 * time.Millisecond}).runFor(20 * time.Second)
	if slowest := client.getPercentile(100); slowest > 1600*time.Millisecond {
		t.Errorf("the slowest batch took %v, expected at most 1.6 s", slowest)
	}
}

func TestFailedMachinesDoNotThrottleALoadBelowCapacity(t *testing.T) {
	slowtest.SkipIfShort(t)
	const failureTime = 10 * time.Second
	for name, cutDelays := range map[string]map[int]time.Duration{
		"no lost round": nil, "one lost round": {11: 2 * time.Second}, "two heights": {11: time.Second, 12: time.Second},
	} {
		var latencies [2]time.Duration
		for index := range latencies {
			network := &modelNetwork{rowCapacity: 200_000, hopTime: 100 * time.Millisecond, decisionTime: 200 * time.Millisecond, cutDelays: cutDelays, isUngated: index == 0}
			// The largest firm moves from three nodes to four others.
			for node := range 7 {
				if node < 3 {
					network.clients = append(network.clients, newStepClient(24_000/3, failureTime, 0))
				} else {
					network.clients = append(network.clients, newStepClient(0, failureTime, 24_000/4))
				}
				network.clients[node].node = node
			}
			for firm := range types.FirmID(7) {
				network.clients = append(network.clients, newSteadyClient(firm+1, 7+int(firm), 11_000))
			}
			network.runFor(2 * failureTime)
			for _, client := range network.clients {
				latencies[index] = max(latencies[index], client.getPercentile(100))
			}
		}
		if t.Logf("%s: slowest batch without and with the gate: %v", name, latencies); latencies[1] > latencies[0]*11/10 {
			t.Errorf("%s: the gate raises the slowest batch from %v to %v, expected at most 10%% more", name, latencies[0], latencies[1])
		}
	}
}

// Slow relays and proposers delay all work by more than a height, whatever the load. One height in eight also loses a round.
func TestDelayThatLoadDoesNotCauseHoldsNoFirmBelowTheCapacity(t *testing.T) {
	slowtest.SkipIfShort(t)
	const rowCapacity = 200_000
	for _, firmCount := range []int{1, 10} {
		network := &modelNetwork{rowCapacity: rowCapacity, hopTime: 1200 * time.Millisecond, decisionTime: 200 * time.Millisecond, cutDelays: map[int]time.Duration{}}
		for height := 3; height < 30; height += 8 {
			network.cutDelays[height] = time.Second
		}
		for index := range firmCount {
			network.clients = append(network.clients, newSteadyClient(types.FirmID(index), index, 1.5*rowCapacity/float64(firmCount)))
		}
		network.runFor(30 * time.Second)
		var goodput float64
		for _, client := range network.clients {
			goodput += client.getGoodput(10*time.Second, 30*time.Second)
		}
		if t.Logf("%d firms: goodput %.0f", firmCount, goodput); goodput < 0.9*rowCapacity {
			t.Errorf("%d firms commit %.0f rows a second, expected 90%% of %d", firmCount, goodput, rowCapacity)
		}
	}
}
