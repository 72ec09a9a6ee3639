package simload

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

const (
	// linkTimeout is how long package p2p lets sent bytes stay unacknowledged before it closes the link.
	linkTimeout = 4 * time.Second
	// clientFailoverDelay is the SDK's probe interval plus its hedge delay.
	clientFailoverDelay = 200 * time.Millisecond
)

// link is an ordered pair of endpoints.
type link struct{ from, to *simnet.Endpoint }

// CutOff silently separates the nodes that isAffected selects from all others, from now on. A link closes linkTimeout after its
// first lost message. After clientFailoverDelay, their unconfirmed batches and the new load go to the other nodes.
func (c *Cluster) CutOff(isAffected func(*Node) bool) {
	c.closingLinks = map[link]bool{}
	c.Network.IsLinkDown = func(from, to *simnet.Endpoint) bool { return c.closingLinks[link{from, to}] }
	for _, node := range c.Nodes {
		node.isCutOff = isAffected(node)
	}
	c.Schedule(clientFailoverDelay, func() {
		var orphans []*submission
		for _, node := range c.Nodes {
			if node.isCutOff {
				orphans, node.pending, node.TakesNoLoad = append(orphans, node.pending...), nil, true
			}
		}
		for _, orphan := range orphans {
			c.resubmitBatch(c.drawEntryNode(), orphan)
		}
	})
}

// crossesCut reports whether message is lost to CutOff, and starts the timeout of its link.
func (c *Cluster) crossesCut(message *simnet.Message) bool {
	sender, lost := c.Nodes[message.From.Label], link{message.From, message.To}
	if sender.isCutOff == c.Nodes[message.To.Label].isCutOff {
		return false
	}
	if _, isClosing := c.closingLinks[lost]; !isClosing {
		c.closingLinks[lost] = false
		c.Schedule(linkTimeout, func() {
			c.closingLinks[lost] = true
			sender.HandleLinkChange(lost.to.ID, false)
		})
	}
	return true
}

// resubmitBatch acts as the API does: it admits the batch, or answers for the block that already has it.
func (c *Cluster) resubmitBatch(entry *Node, orphan *submission) {
	entry.pending = append(entry.pending, orphan)
	if orphan.height == 0 || orphan.height >= entry.State.GetView().GetHeight() {
		_ = entry.Mempool.Submit(orphan.batch) // A refused batch stays unconfirmed.
	} else if confirm, _ := entry.Store.ReadConfirm(orphan.height); confirm != nil {
		c.handleConfirm(entry, orphan.height)
	} else {
		entry.RequestConfirm(orphan.height)
	}
}
