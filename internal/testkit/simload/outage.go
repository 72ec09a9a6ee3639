package simload

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

const (
	// linkTimeout is how long package p2p lets sent bytes stay unacknowledged before it closes the link.
	linkTimeout = 4 * time.Second
	// maxRedialDelay is the time in which package p2p reconnects a healed partition.
	maxRedialDelay = time.Second
	// A client leaves a silent entry node after clientFailoverDelay, and comes back clientReturnDelay after its return.
	clientFailoverDelay, clientReturnDelay = 200 * time.Millisecond, 10 * time.Second
)

// link is an ordered pair of nodes.
type link struct{ from, to *Node }

// outage is the state of a CutOff.
type outage struct {
	isCutOff map[*Node]bool
	// isClosed has a key for each link that has lost a message, which is true once the link has timed out.
	isClosed map[link]bool
}

// CutOff silently separates the nodes that isAffected selects from all others, until Reconnect. A link closes linkTimeout after
// its first lost message. After clientFailoverDelay, their unconfirmed batches and the new load go to the other nodes.
func (c *Cluster) CutOff(isAffected func(*Node) bool) {
	c.outage = outage{isCutOff: map[*Node]bool{}, isClosed: map[link]bool{}}
	c.Network.IsLinkDown = func(from, to *simnet.Endpoint) bool {
		return c.outage.isClosed[link{c.Nodes[from.Label], c.Nodes[to.Label]}]
	}
	for _, node := range c.Nodes {
		c.outage.isCutOff[node] = isAffected(node)
	}
	c.Schedule(clientFailoverDelay, func() {
		var orphans []*submission
		for _, node := range c.Nodes {
			if c.outage.isCutOff[node] {
				orphans, node.pending, node.backlog, node.TakesNoLoad = append(orphans, node.pending...), nil, nil, true
			}
		}
		for _, orphan := range orphans {
			c.resubmitBatch(c.drawEntryNode(), orphan)
		}
	})
}

// Reconnect ends the CutOff. Each pair of nodes that it separated has a new link within maxRedialDelay.
func (c *Cluster) Reconnect() {
	for _, returning := range c.Nodes {
		if !c.outage.isCutOff[returning] {
			continue
		}
		c.Schedule(clientReturnDelay, func() { returning.TakesNoLoad = false })
		for _, peer := range c.Nodes {
			if !c.outage.isCutOff[peer] {
				c.Schedule(c.DrawDuration(0, maxRedialDelay), func() { c.reopenLinks(returning, peer) })
			}
		}
	}
	c.outage.isCutOff = nil
}

func (c *Cluster) reopenLinks(first, second *Node) {
	for _, reopened := range []link{{first, second}, {second, first}} {
		if isClosed := c.outage.isClosed[reopened]; !isClosed {
			reopened.from.HandleLinkChange(reopened.to.Endpoint.ID, false)
		}
		delete(c.outage.isClosed, reopened)
		reopened.from.HandleLinkChange(reopened.to.Endpoint.ID, true)
	}
}

// crossesCut reports whether message is lost to CutOff, and starts the timeout of its link.
func (c *Cluster) crossesCut(message *simnet.Message) bool {
	lost := link{c.Nodes[message.From.Label], c.Nodes[message.To.Label]}
	if _, isClosing := c.outage.isClosed[lost]; isClosing || c.outage.isCutOff[lost.from] == c.outage.isCutOff[lost.to] {
		return isClosing
	}
	c.outage.isClosed[lost] = false
	c.Schedule(linkTimeout, func() {
		if _, isClosing := c.outage.isClosed[lost]; isClosing {
			c.outage.isClosed[lost] = true
			lost.from.HandleLinkChange(lost.to.Endpoint.ID, false)
		}
	})
	return true
}

// resubmitBatch acts as the API does: it admits the batch, or answers for the block that already has it.
func (c *Cluster) resubmitBatch(entry *Node, orphan *submission) {
	if slices.Contains(entry.pending, orphan) {
		return
	}
	entry.pending = append(entry.pending, orphan)
	if orphan.height == 0 || orphan.height >= entry.State.GetView().GetHeight() {
		c.sendSubmission(entry, orphan)
	} else if confirm, _ := entry.Store.ReadConfirm(orphan.height); confirm != nil {
		c.handleConfirm(entry, orphan.height)
	} else {
		entry.RequestConfirm(orphan.height)
	}
}
