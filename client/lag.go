package client

import (
	"slices"
	"sync"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A node that is short of CPU commits later than the others, which delays its receipts and the return of its admission
// window. The client measures that lag against verified heights, so no node can make another seem slow. See journal/lagging-entry-nodes.md.
const (
	// From minWatchLag on, another node is asked for the receipts. From maxEntryLag on, another one gets the batches.
	minWatchLag, maxEntryLag = 100 * time.Millisecond, 200 * time.Millisecond
	// minOverloadLag replaces both for the batches of an overloaded firm.
	minOverloadLag = time.Second
	// burstProcessingTime is what a healthy node may take for the requests that follow a block.
	burstProcessingTime = 300 * time.Millisecond
	// maxLagHeights bounds the rises that a heightClock remembers, and how far a lag lowers the checked height.
	maxLagHeights = 8
)

// heightClock records when the verified height rose. It is safe for concurrent use.
type heightClock struct {
	mutex sync.Mutex
	rises []heightRise
}

type heightRise struct {
	height types.Height
	time   time.Time
}

func (c *heightClock) recordRise(height types.Height) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.rises = append(c.rises[max(len(c.rises)+1-maxLagHeights, 0):], heightRise{height, time.Now()})
}

// getTimeAbove returns a lower bound of how long the verified height had been above height at now.
func (c *heightClock) getTimeAbove(height types.Height, now time.Time) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if index := slices.IndexFunc(c.rises, func(rise heightRise) bool { return rise.height > height }); index >= 0 {
		return max(now.Sub(c.rises[index].time), 0)
	}
	return 0
}

// recordHeight applies the answer to a probe that was sent at sendTime, so that a slow link or client is no lag.
func (c *Client) recordHeight(n *node, height types.Height, sendTime time.Time) {
	n.claimedHeight.Store(uint64(height))
	n.lag.recordDelay(c.chain.clock.getTimeAbove(height, sendTime) - time.Duration(c.pool.networkDelay.Load()))
}

// recordProcessingTime applies the claim of n about one submission. An entry node without spare CPU can commit in time, because
// its queue of requests throttles its firm.
func (n *node) recordProcessingTime(claim time.Duration) {
	n.queueDelay.recordDelay(claim - burstProcessingTime)
}

func (n *node) hasLag() bool { return n.lag.getDelay() >= minWatchLag }

// getEntryDelay estimates how much later than at a prompt node the batches that n admits get their receipts.
func (n *node) getEntryDelay() time.Duration { return max(n.lag.getDelay(), n.queueDelay.getDelay()) }

func (n *node) hasEntryDelay() bool { return n.getEntryDelay() >= minWatchLag }

func (n *node) isTooSlowAsEntry() bool { return n.getEntryDelay() >= maxEntryLag }

// isWorthLeaving reports whether the firm of window should send its new batches to other firms' nodes instead of n. Saturated links
// make nodes lag too, and the attestations of an overloaded firm's batches would then only add to their load.
func (n *node) isWorthLeaving(window *commitWindow) bool {
	return n.isTooSlowAsEntry() && (!window.getProgress().isOverloaded() || n.lag.getDelay() >= minOverloadLag || n.queueDelay.getDelay() >= maxEntryLag)
}

// isLagWorthCopies reports whether n lags so far that the batches which it has should go to a second node. The rows of an
// overloaded firm wait anyway, and so does every node's work while the chain is saturated.
func (d *delivery) isLagWorthCopies(n *node, minLag time.Duration) bool {
	if d.queue.commits.getProgress().isOverloaded() {
		minLag = minOverloadLag
	}
	return n.lag.getDelay() >= minLag
}

func (n *node) isPromptEntry() bool {
	return n.isHealthy() && !n.isAvoidedAsEntry() && !n.hasEntryDelay()
}

// isDelayedByLag reports whether the batches of a should leave a node that is too slow as an entry: a block that began after
// they were sent lacks them, and a watch has had time to show that. It holds for only the first stall of a delivery.
func (d *delivery) isDelayedByLag(a *attempt) bool {
	return d.stallCount == 0 && d.isLagWorthCopies(a.node, maxEntryLag) && a.hasPendingBatch() && time.Since(a.sendTime) > d.stalls.blockInterval+a.upload.allowance &&
		d.chain.clock.getTimeAbove(a.sendHeight+1, time.Now()) > d.pool.getHedgeDelay()+time.Duration(d.pool.networkDelay.Load()) &&
		slices.ContainsFunc(d.pool.nodes, (*node).isPromptEntry)
}

// preferPromptNodes returns those of nodes that have no delay, or else those that are not too slow as an entry, or else all.
func preferPromptNodes(nodes []*node) []*node {
	for _, isExcluded := range []func(*node) bool{(*node).hasEntryDelay, (*node).isTooSlowAsEntry} {
		if prompt := slices.DeleteFunc(slices.Clone(nodes), isExcluded); len(prompt) > 0 {
			return prompt
		}
	}
	return nodes
}

// limitCheckedHeight lowers height to what the lagging own nodes of the firms of entries have committed. An entry node or
// attester holds a batch until it has committed the checked block. The reference window covers the heights that this leaves out.
func (c *Client) limitCheckedHeight(entries []*entry, height types.Height) types.Height {
	verifiedHeight := c.chain.getHeight()
	minHeight := max(verifiedHeight-min(verifiedHeight, maxLagHeights, c.getHeightSlack()), c.chain.saved.getHeight(), 1)
	var previous *firm
	for _, e := range entries {
		if f := e.rows[0].firm; f != nil && f != previous {
			previous = f
			for _, n := range f.ownNodes {
				if claimedHeight := types.Height(n.claimedHeight.Load()); claimedHeight >= minHeight && claimedHeight < height && n.hasLag() {
					height = claimedHeight
				}
			}
		}
	}
	return height
}
