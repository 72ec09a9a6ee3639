package client

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// probeInterval applies to the entry nodes; nodes that are down get every slowProbeFactor-th probe.
	probeInterval   = 100 * time.Millisecond
	slowProbeFactor = 10
	// Every node gets initialProbeCount probes. The first includes the handshakes, which are no part of its round trip.
	initialProbeCount = 3
	// A tick starts at most maxInitialProbeCount of those, own nodes first, so that the handshakes do not delay the first batches.
	maxInitialProbeCount = 64
	// probeTimeout bounds a probe, and the fetch of a commit that it announced.
	probeTimeout = 3 * time.Second
)

// probe is the monitor's record of one node.
type probe struct {
	// startTime is zero while no probe is in flight. It is delayed by the allowance of the uploads before the probe.
	startTime time.Time
	// claimedHeight is the unproven height of the previous answer.
	claimedHeight types.Height
	count         int
}

type probeAnswer struct {
	node   *node
	height types.Height
}

// monitorNodes probes nodes while rows are pending. A node that holds batches says nothing until
// their block is confirmed, so only probes show in time that it is dead, paused or cut off.
func (c *Client) monitorNodes() {
	probes, answers := map[*node]*probe{}, make(chan probeAnswer, len(c.pool.nodes))
	for _, n := range c.pool.nodes {
		probes[n] = new(probe)
	}
	probeTicker, crossCheckTicker := time.NewTicker(probeInterval), time.NewTicker(c.options.CrossCheckInterval)
	defer probeTicker.Stop()
	defer crossCheckTicker.Stop()
	for tickCount, crossCheckCount := 0, 0; ; {
		select {
		case <-c.lifetime.Done():
			return
		case answer := <-answers:
			*probes[answer.node] = probe{claimedHeight: answer.height, count: probes[answer.node].count + 1}
		case <-crossCheckTicker.C:
			if c.pendingRowCount.Load() > 0 {
				crossCheckCount++
				witness := c.pool.nodes[len(c.pool.nodes)-1-crossCheckCount%len(c.pool.nodes)]
				c.tasks.Go(func() { _ = c.compareLatestBlock(c.lifetime, witness) }) // A fork stops the client; other errors prove nothing.
			}
		case <-probeTicker.C:
			c.detectChainStall()
			uploadDelay, isLinkFull := c.pool.uplink.getProbeDelay()
			if tickCount++; c.pendingRowCount.Load() > 0 {
				c.startProbes(probes, answers, tickCount, uploadDelay, isLinkFull)
				c.witnesses.renewSurvey()
			}
		}
	}
}

func (c *Client) detectChainStall() {
	if c.stalls.observeChain(c.chain.getHeight(), c.pendingRowCount.Load() > 0); c.stalls.isStalled.Load() {
		for _, f := range c.firms {
			f.queue.commits.recordChainStall()
		}
	}
}

// startProbes probes the entry nodes, their standbys, lagging own nodes, and those with open requests or few probes. Every slowProbeFactor-th
// tick adds those that are down, and one more in turn, whose distance may have changed. Behind slow uploads, only that tick sends probes.
func (c *Client) startProbes(probes map[*node]*probe, answers chan<- probeAnswer, tickCount int, uploadDelay time.Duration, isLinkFull bool) {
	c.pool.updateNetworkDelay()
	selected, _ := rankEntryNodes(preferPromptNodes(c.pool.getEntryCandidates()))
	selected = selected[:min(len(selected), 1+standbyNodeCount)]
	includesDownNodes := len(selected) < 2 || tickCount%slowProbeFactor == 0
	if tickCount%slowProbeFactor == 0 {
		selected = append(selected, c.pool.nodes[tickCount/slowProbeFactor%len(c.pool.nodes)])
	}
	initialCount := 0
	for _, n := range c.pool.nodes {
		probe := probes[n]
		isNeeded := slices.Contains(selected, n) || n.openRequestCount.Load() > 0 || n.needsProbe.Load() ||
			(includesDownNodes && !n.isHealthy()) || (n.hasLag() && c.isOwnNode(n))
		switch {
		case !probe.startTime.IsZero():
			// A probe fits any congestion window, so it needs only one round trip.
			if silence := time.Since(probe.startTime) - n.getRoundTrip(); silence >= c.pool.getSilenceLimit(n)-probeInterval/10 {
				c.pool.markSilent(n)
			}
		case isLinkFull && tickCount%slowProbeFactor != 0:
		case isNeeded || (probe.count < initialProbeCount && initialCount < maxInitialProbeCount):
			if !isNeeded {
				initialCount++
			}
			n.needsProbe.Store(false)
			probe.startTime = time.Now().Add(uploadDelay)
			claimedHeight := probe.claimedHeight
			c.tasks.Go(func() { answers <- probeAnswer{node: n, height: c.probeNode(n, claimedHeight, uploadDelay)} })
		}
	}
}

// isOwnNode reports whether n is an own node of one of the client's firms.
func (c *Client) isOwnNode(n *node) bool { return n.IsOwn || c.firms[n.Firm] != nil }

// probeNode updates the health of n, and returns the height that it claims.
func (c *Client) probeNode(n *node, previousClaim types.Height, uploadDelay time.Duration) types.Height {
	ctx, cancel := context.WithTimeout(c.lifetime, probeTimeout+uploadDelay)
	defer cancel()
	verifiedHeight, startTime := c.chain.getHeight(), time.Now()
	response, err := n.Chain.GetStatus(ctx, connect.NewRequest(&zuvarov1.GetStatusRequest{}))
	if err != nil || response.Msg.GetChainId() != c.chainID.String() {
		n.markDown(failurePenalty)
		return 0
	}
	if n.getRoundTrip() > 0 { // The first probe includes the handshakes.
		n.peakDelay.recordDelay(time.Since(startTime) - n.getRoundTrip() - uploadDelay)
	}
	n.recordRoundTrip(time.Since(startTime))
	c.recordHeight(n, types.Height(response.Msg.GetHeight()), startTime)
	n.recordStatus(response.Msg, verifiedHeight, c.pool.getMaxLag(n)-probeInterval/10)
	// No receipt has shown this height for a whole probe interval. Proving it exposes the nodes that lag.
	if previousClaim > c.chain.getHeight() {
		if _, err := c.chain.fetchCommit(ctx, n, 0); err != nil {
			n.recordFailure(n.convertError(err))
		}
	}
	return types.Height(response.Msg.GetHeight())
}
