package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// A run on timely links has minTimelyHeights. It goes on, up to maxTimelyHeights, while the faulty validators
	// are ahead of their share. fullRunRate of the runs have the full length anyway.
	minTimelyHeights = 24
	maxTimelyHeights = fairnessWindow + 100
	fullRunRate      = 0.005
	// maxTimelyDelay is half of the round trip for which the default timing is made.
	maxTimelyDelay = 50 * time.Millisecond
	// timelyHeightTimeout allows several consecutive rounds of faulty proposers.
	timelyHeightTimeout = 15 * time.Second
)

// drawTimelyConfig gives the byzantine validators up to a third of the power. The first may be small, so that
// its conviction leaves the others their share.
func drawTimelyConfig(scheduler *simnet.Scheduler) clusterConfig {
	random := scheduler.Random
	config := clusterConfig{
		powers: make([]types.Power, drawElement(scheduler, 4, 5, 7, 7, 10, 14, 24)), parameters: types.NewDefaultParameters(),
		snapshotInterval: 1 << 20, stateSyncLag: 1000, segmentBytes: 1 << 20,
	}
	config.parameters.BondPerPower, config.parameters.BlockIntervalMs = 0, drawElement[uint64](scheduler, 200, 500, 1000)
	config.parameters.ReferenceWindow = drawElement[uint64](scheduler, 16, 120)
	config.parameters.EpochLength = drawElement[types.EpochLength](scheduler, 16, 10_000, 10_000)
	config.byzantine = random.Perm(len(config.powers))[:1+random.IntN(min(4, len(config.powers)/2))]
	var honestPower types.Power
	spread := drawElement[uint64](scheduler, 1, 1000, 8000)
	for identity := range config.powers {
		if !slices.Contains(config.byzantine, identity) {
			config.powers[identity] = types.Power(1000 + random.Uint64N(spread))
			honestPower += config.powers[identity]
		}
	}
	percent, sharing := drawElement[types.Power](scheduler, 10, 20, 30, 33, 33), config.byzantine
	if len(sharing) > 1 && random.IntN(4) > 0 {
		config.powers[sharing[0]], sharing = 1, sharing[1:]
	}
	for _, identity := range sharing {
		config.powers[identity] = honestPower * percent / (100 - percent) / types.Power(len(sharing))
	}
	return config
}

// drawCompliantStrategy returns a strategy that deviates only in ways that leave no evidence.
func drawCompliantStrategy(scheduler *simnet.Scheduler) strategy {
	random := scheduler.Random
	drawn := strategy{isCompliant: true, voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, answerRate: drawElement(scheduler, 0.0, 1)}
	drawn.abstainsForOthers, drawn.timesOutEarly, drawn.claimsToBeAhead = random.IntN(3) == 0, random.IntN(3) == 0, random.IntN(2) == 0
	drawn.lagsToSome = drawn.abstainsForOthers && !drawn.claimsToBeAhead
	if drawn.drawChoices(scheduler); random.IntN(2) == 0 {
		drawn.participation = steeringParticipation
	}
	// Withholding costs the adversary its own speed, so it is an alternative to proposing at once.
	switch random.IntN(3) {
	case 0:
		drawn.timing = immediateTiming
	case 1:
		drawn.voteRate, drawn.proposalRate = drawElement(scheduler, 0.5, 1), drawElement(scheduler, 0.7, 1)
		drawn.reachRate, drawn.maxWithholding = drawElement(scheduler, 0.5, 1), drawElement(scheduler, 0, 2*time.Second)
		drawn.exclusionRate = drawElement(scheduler, 0.0, 1)
	default:
		drawn.exclusionRate = drawElement(scheduler, 0.0, 1)
	}
	drawn.withholdsSlice = drawn.exclusionRate > 0 && random.IntN(2) == 0
	drawn.showsToOne = drawn.exclusionRate > 0 && random.IntN(4) == 0
	return drawn
}

func (s *strategy) drawDataPathChoices(scheduler *simnet.Scheduler) {
	s.relay, s.partialBatchRate = drawRelayStrategy(scheduler), drawElement(scheduler, 0.0, 1)
	s.censorshipRate = drawElement(scheduler, 0, 0, 0.3, 1)
}

// runTimely has no fault but the adversary and validators that are down throughout. Only then do the fair
// schedule and the deadline of an offense hold.
func (c *cluster) runTimely() {
	delay := drawElement(c.Scheduler, 100*time.Microsecond, 100*time.Microsecond, time.Millisecond, 10*time.Millisecond, maxTimelyDelay)
	c.network.MinDelay, c.network.MaxDelay = delay/2, delay
	for _, member := range c.nodes {
		member.diskDelay = min(member.diskDelay, delay)
	}
	c.adversary.strategy = drawCompliantStrategy(c.Scheduler)
	if c.drawChance(0.3) {
		c.retireNodes()
	}
	if distant := drawElement(c.Scheduler, c.getHonestNodes()...); delay < maxTimelyDelay && c.drawChance(topologyRate) {
		roundTrip := 2 * (maxTimelyDelay - delay)
		c.placeNodes(simnet.NewStockTopology(roundTrip/4, roundTrip/2, roundTrip))
		c.network.Topology.PacketLossRate = 0
	} else if c.drawChance(0.5) {
		distant.extraLinkDelay = maxTimelyDelay - delay
	}
	if c.drawChance(0.5) {
		c.adversary.strategy.drawDataPathChoices(c.Scheduler)
		c.adversary.drawVictims()
		c.workload.submitAuditedBatches(c.config.parameters.GetBlockInterval() / 2)
	}
	c.tracef("%+v\n%+v\nlink delay %v", c.config, c.adversary.strategy, delay)
	minHeight, offenseHeight := types.Height(minTimelyHeights), types.Height(c.Random.IntN(minTimelyHeights))
	if c.drawChance(fullRunRate) {
		minHeight = maxTimelyHeights
	}
	c.counts["run on timely links"]++
	c.startAll()
	c.checkTimelyHeights(minHeight, offenseHeight)
}

// checkTimelyHeights runs at least to minHeight. Unless offenseHeight is 0, the first byzantine validator offends after
// that height and every minTimelyHeights later.
func (c *cluster) checkTimelyHeights(minHeight, offenseHeight types.Height) {
	var fairness fairnessAudit
	c.complainers = map[complaintKey]keySet{}
	for height := types.Height(1); height <= minHeight || len(c.offenses.shown) > 0 || (fairness.isSuspect() && height <= maxTimelyHeights); height++ {
		if !c.waitUntil(timelyHeightTimeout, fmt.Sprint("height ", height, " commits on timely links"), func() bool { return c.commits.proofs[height] != nil }) {
			return
		}
		if offenseHeight > 0 && height%minTimelyHeights == offenseHeight {
			c.adversary.commitOffense(c.adversary.nodes[0], c.expectOffense)
		}
		c.checkFairness(&fairness, height)
		c.checkShownOffenses()
	}
}
