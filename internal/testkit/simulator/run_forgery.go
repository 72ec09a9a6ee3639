package simulator

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// cooperativeStrategy follows the protocol, so that the honest validators beside a faulty quorum sign.
var cooperativeStrategy = strategy{voteRate: 1, certificateRate: 1, reachRate: 1, proposalRate: 1, answerRate: 1, isCompliant: true, forgesHistory: true}

// drawFaultyQuorumConfig leaves one or two honest validators beside a byzantine quorum.
func drawFaultyQuorumConfig(scheduler *simnet.Scheduler) clusterConfig {
	config := drawConfig(scheduler)
	order, honestCount := scheduler.Random.Perm(4), 1+scheduler.Random.IntN(2)
	config.powers, config.byzantine, config.twinned = slices.Repeat([]types.Power{3}, len(order)), order[honestCount:], nil
	for _, identity := range order[:honestCount] {
		config.powers[identity] = 1
	}
	config.candidateCount, config.followerCount, config.stateSyncLag = 0, 0, drawElement[types.Height](scheduler, 1, 3)
	config.isOnlyNamingChecked, config.diskAuditRate = true, 0
	return config
}

// runFaultyQuorum lets the quorum build a chain with the honest validators, serve them forged histories,
// and collect whatever they sign about those.
func (c *cluster) runFaultyQuorum() {
	injector := drawInjector(c)
	c.adversary.strategy = cooperativeStrategy
	c.tracef("%+v", c.config)
	c.startAll()
	if c.drawChance(0.5) {
		injector.start()
	}
	c.adversary.requestConfirms()
	for range 1 + c.Random.IntN(3) {
		lastHeight := c.commits.tip + types.Height(1+c.Random.IntN(4))
		c.adversary.strategy = cooperativeStrategy
		c.runUntil(5*time.Second, func() bool { return c.commits.tip >= lastHeight })
		// The victim then stays on the forged history's prefix, but signs nothing on top of it until the next iteration.
		if c.drawChance(0.7) {
			c.adversary.strategy = strategy{answerRate: 1, forgesHistory: true}
		}
		c.runFor(c.DrawDuration(0, c.config.parameters.GetBlockInterval()))
		victim := drawElement(c.Scheduler, c.getHonestNodes()...)
		if victim.view != nil {
			c.adversary.serveRandomForgery(victim.view)
		}
		if c.drawChance(0.2) {
			c.Schedule(c.DrawDuration(0, 2*time.Second), victim.pruneHistory)
		}
		c.runFor(c.DrawDuration(time.Second, 6*time.Second))
	}
	injector.heal()
	c.runFor(2 * time.Second)
	c.counts["run with a faulty quorum"]++
	c.checkHeldEvidence()
}

// pruneHistory removes old heights as the archiver does, which can also remove a gap that backfill has not closed.
func (n *node) pruneHistory() {
	if n.isRunning() && n.getTip() > 1 {
		_ = n.replica.Store.Prune(1 + types.Height(n.cluster.Random.IntN(int(n.getTip())-1))) // A fault of the disk may be injected.
	}
}
