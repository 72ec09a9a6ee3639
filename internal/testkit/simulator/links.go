package simulator

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

// linkState is the state of one direction of a link.
type linkState uint8

const (
	linkUp linkState = iota
	// linkSilent drops every message while both ends believe that the link is up.
	linkSilent
	// linkDown is known to the sender.
	linkDown
)

func (c *cluster) setLink(from, to *node, state linkState) {
	wasDown := c.links[from.label][to.label] == linkDown
	c.links[from.label][to.label] = state
	if wasDown != (state == linkDown) {
		c.reportLink(from, to)
	}
}

// reportLink tells observer the present state of its link to peer, as the transport does after a change.
func (c *cluster) reportLink(observer, peer *node) {
	if observer.replica != nil && observer.identity != peer.identity {
		observer.replica.HandleLinkChange(peer.peerID, observer.endpoint.IsConnected(peer.peerID))
	}
}

// partition sets the links from group to all other nodes to outgoing, and the reverse links to
// incoming. The adversary's nodes keep their links, so they reach both sides.
func (c *cluster) partition(group []*node, outgoing, incoming linkState) {
	for _, member := range group {
		for _, other := range c.nodes {
			if !slices.Contains(group, other) && !other.isByzantine && !member.isByzantine {
				c.setLink(member, other, outgoing)
				c.setLink(other, member, incoming)
			}
		}
	}
}

func (c *cluster) healLinks() {
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			c.setLink(from, to, linkUp)
		}
	}
}

// placeNodes puts the nodes on random machines of topology, some on the same one.
func (c *cluster) placeNodes(topology *simnet.Topology) {
	c.network.Topology = topology
	c.counts["run on a topology"]++
	for _, placed := range c.nodes {
		machine := c.Random.IntN(2 * len(c.nodes))
		placed.location = simnet.Location{Site: machine % simnet.SiteCount, Machine: machine}
	}
}

// getMaxDelay returns the longest time that a small message takes on an idle link.
func (c *cluster) getMaxDelay() time.Duration {
	var extraDelay time.Duration
	for _, member := range c.nodes {
		extraDelay = max(extraDelay, member.extraLinkDelay)
	}
	if topology := c.network.Topology; topology != nil {
		extraDelay += slices.Max(topology.RoundTrips[0]) / 2
	}
	return c.network.MaxDelay + extraDelay
}
