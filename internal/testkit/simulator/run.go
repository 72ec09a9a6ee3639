package simulator

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// topologyRate is the share of the runs whose links have a distance, a bandwidth and a congestion window.
const topologyRate = 0.3

// Result describes one run.
type Result struct {
	Seed uint64
	// Violation is the first broken promise, or nil.
	Violation error
	// Digest covers every message and its time. Runs of one seed and one program have the same.
	Digest uint64
	// Counts holds how often each fault and each notable condition occurred.
	Counts        map[string]int
	SimulatedTime time.Duration
}

// Run simulates the kind of run, the deployment and the faults that seed selects. If trace is not nil, it receives every message, fault and log line.
func Run(seed uint64, trace io.Writer) Result {
	scheduler := simnet.NewScheduler(seed)
	if seed >= FirstSettlementSeed {
		config := drawConfig(scheduler)
		config.parameters.ReferenceWindow = settlementReferenceWindow
		return newCluster(scheduler, config, trace).runSteps(seed, (*cluster).runSettlement)
	}
	switch scheduler.Random.IntN(10) {
	case 0:
		return newCluster(scheduler, drawTimelyConfig(scheduler), trace).runSteps(seed, (*cluster).runTimely)
	case 1:
		return newCluster(scheduler, drawFaultyQuorumConfig(scheduler), trace).runSteps(seed, (*cluster).runFaultyQuorum)
	default:
		return newCluster(scheduler, drawConfig(scheduler), trace).runSteps(seed, (*cluster).runRandomFaults)
	}
}

// runSteps runs steps on a new cluster whose scheduler has seed.
func (c *cluster) runSteps(seed uint64, steps func(*cluster)) (result Result) {
	defer func() {
		if cause := recover(); cause != nil {
			c.fail("panic: %v\n%s", cause, debug.Stack())
		}
		c.counts["height"] = int(c.commits.tip)
		result = Result{Seed: seed, Violation: c.violation, Digest: c.digest, Counts: c.counts, SimulatedTime: c.GetTime()}
	}()
	steps(c)
	return result
}

// runRandomFaults injects faults, heals them, and requires full recovery.
func (c *cluster) runRandomFaults() {
	injector := drawInjector(c)
	if c.drawChance(topologyRate) {
		c.placeNodes(drawElement(c.Scheduler, simnet.NewLocalTopology, simnet.NewRegionalTopology, simnet.NewGlobalTopology)())
	}
	c.adversary.strategy = drawStrategy(c.Scheduler)
	c.tracef("%+v\n%+v", c.config, c.adversary.strategy)
	c.startAll()
	injector.start()
	if c.canFork() && c.drawChance(0.7) {
		c.adversary.strategy = strategy{isSplitting: true, proposalRate: 1, splitRate: 1, answerRate: 1}
		c.Schedule(c.DrawDuration(0, 4*time.Second), func() { c.partition(injector.drawGroup(c.getHonestNodes()[0]), linkSilent, linkSilent) })
	}
	c.adversary.scheduleDeviations()
	if c.config.candidateCount > 0 {
		if planned := c.drawReconfiguration(); planned != nil {
			c.workload.submitReconfiguration(planned)
		}
	}
	c.workload.makeRequests(2 * c.config.parameters.GetBlockInterval() / 3)
	lastHeight := types.Height(3 + c.Random.IntN(16))
	c.runUntil(c.DrawDuration(5*time.Second, 30*time.Second), func() bool { return c.commits.tip >= lastHeight })
	c.workload.isStopped = true
	if c.drawChance(0.3) {
		c.retireNodes()
	}
	injector.heal()
	if c.canFork() {
		c.counts["run with a third or more faulty"]++
		c.checkForkAccountability()
	} else {
		c.checkRecovery()
	}
}

// scheduleDeviations lets the adversary offend after junk, and serve a forged history to nodes that synchronize.
func (a *adversary) scheduleDeviations() {
	c := a.cluster
	if len(a.nodes) == 0 {
		return
	}
	if c.drawChance(0.1) {
		c.Schedule(c.DrawDuration(0, 8*time.Second), func() { a.commitOffense(a.drawNode(), func(types.Offense) {}) })
	}
	// With a third of the power, it could certify a history, after which only runFaultyQuorum's checks apply.
	if a.strategy.forgesHistory = !c.canFork() && c.drawChance(0.3); a.strategy.forgesHistory {
		for range 2 {
			c.Schedule(c.DrawDuration(time.Second, 12*time.Second), func() { a.serveRandomForgery(c.commits.views[c.commits.tip+1]) })
		}
	}
}

func drawConfig(scheduler *simnet.Scheduler) clusterConfig {
	random := scheduler.Random
	config := clusterConfig{
		powers: make([]types.Power, drawElement(scheduler, 4, 4, 4, 4, 5, 5, 6, 7)), parameters: types.NewDefaultParameters(),
		followerCount: drawElement(scheduler, 0, 0, 0, 1), diskAuditRate: drawElement(scheduler, 0.005, 0.005, 0.005, 0.1),
		snapshotInterval: drawElement[types.Height](scheduler, 2, 5, 1000), stateSyncLag: drawElement[types.Height](scheduler, 1, 1, 3, 1000),
		segmentBytes: drawElement[int64](scheduler, 4<<10, 16<<10, 1<<20),
	}
	// Equal powers make sums of exactly two thirds likely, which tests the quorum's strictness.
	maxPower := drawElement[uint64](scheduler, 1, 1, 3, 100, 1<<40)
	for index := range config.powers {
		config.powers[index] = types.Power(1 + random.Uint64N(maxPower))
	}
	config.parameters.BlockIntervalMs = drawElement[uint64](scheduler, 200, 500, 1000)
	config.parameters.EpochLength = drawElement[types.EpochLength](scheduler, 4, 5, 8, 1000)
	if config.parameters.EpochLength < 1000 {
		config.candidateCount = drawElement(scheduler, 0, 0, 1, 3)
	}
	config.parameters.ReferenceWindow = drawElement[uint64](scheduler, 4, 120)
	config.parameters.BondPerPower = 0
	if random.IntN(4) == 0 {
		config.parameters.EvidenceMaxAgeHeights, config.parameters.EvidenceMaxAgeMs = 8, 1000
	}
	drawFaultyValidators(scheduler, &config)
	return config
}

// drawFaultyValidators makes nobody faulty in a quarter of the runs, a third of the power or more in
// an eighth, and otherwise as many validators as stay below a third.
func drawFaultyValidators(scheduler *simnet.Scheduler, config *clusterConfig) {
	var totalPower, faultyPower types.Power
	for _, power := range config.powers {
		totalPower += power
	}
	mode, areTwins := scheduler.Random.IntN(8), scheduler.Random.IntN(4) == 0
	// Two validators stay honest, so that there can be a fork between them.
	for _, identity := range scheduler.Random.Perm(len(config.powers))[2:] {
		isBelowThird := 3*(faultyPower+config.powers[identity]) < totalPower
		if mode < 2 || (!isBelowThird && (mode > 2 || 2*faultyPower >= totalPower)) {
			continue
		}
		faultyPower += config.powers[identity]
		if areTwins {
			config.twinned = append(config.twinned, identity)
		} else {
			config.byzantine = append(config.byzantine, identity)
		}
	}
}

// drawInjector enables a random subset of the faults, because one fault often masks another.
func drawInjector(c *cluster) *faultInjector {
	share := drawElement(c.Scheduler, 0.1, 0.25, 0.6)
	enabled := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return !c.drawChance(share) })
	// These faults lead to split locks, forks and state sync, so they are enabled more often.
	for _, kind := range faults {
		if slices.Contains([]string{"loss of one step", "contested height", "partition", "disk wipe"}, kind.name) && c.drawChance(0.25) {
			enabled = append(enabled, kind)
		}
	}
	return &faultInjector{
		cluster: c, enabledFaults: enabled, meanGap: drawElement(c.Scheduler, 300*time.Millisecond, time.Second, 2*time.Second),
		maxDuration: drawElement(c.Scheduler, 2*time.Second, 6*time.Second, 15*time.Second),
		baseDelay:   drawElement(c.Scheduler, time.Millisecond, 10*time.Millisecond, 50*time.Millisecond),
	}
}

func drawStrategy(scheduler *simnet.Scheduler) strategy {
	drawRate := func() float64 { return drawElement(scheduler, 0, 0.5, 1, 1) }
	drawn := strategy{
		voteRate: drawRate(), certificateRate: drawRate(), reachRate: drawElement(scheduler, 0.3, 0.6, 1),
		isSplitting: scheduler.Random.IntN(5) == 0, maxWithholding: drawElement(scheduler, 0, 500*time.Millisecond, 5*time.Second),
		proposalRate: drawRate(), splitRate: drawRate(), answerRate: drawRate(), overstatementRate: drawRate() / 2,
		forgeryRate: drawElement(scheduler, 0, 0, 0, 0.02), exclusionRate: drawElement(scheduler, 0, 0, 0, 0.5),
		timesOutEarly: scheduler.Random.IntN(8) == 0,
	}
	drawn.lagsToSome = drawn.overstatementRate == 0
	drawn.drawChoices(scheduler)
	return drawn
}

// describeNodes summarizes every node for the message of a stall.
func (c *cluster) describeNodes() string {
	var description string
	for _, described := range c.nodes {
		if !described.isByzantine {
			description += fmt.Sprintf("\n  %v: honest %t, running %t, %+v", described, described.isHonest(), described.isRunning(), described.status)
		}
	}
	return description
}
