package simload

import (
	"slices"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func (c *Cluster) waitForStart() bool {
	return c.RunUntil(startTimeout, func() bool { return len(c.blockHashes) >= startHeight })
}

// StartTunnels lets the chain start, and then carries all messages through tunnels whose paths are idle.
func (c *Cluster) StartTunnels() {
	c.waitForStart()
	c.Network.Topology.Tunnels = simnet.NewTunnels()
}

// ScheduleCutOff lets the chain start, and after delay cuts off share of the machines, drawn at random.
func (c *Cluster) ScheduleCutOff(delay time.Duration, share float64) {
	c.waitForStart()
	machineCount := 0
	for _, node := range c.Nodes {
		machineCount = max(machineCount, node.Endpoint.Location.Machine+1)
	}
	machines := c.Random.Perm(machineCount)[:int(min(share, 1)*float64(machineCount))]
	c.Schedule(delay, func() {
		c.CutOff(func(node *Node) bool { return slices.Contains(machines, node.Endpoint.Location.Machine) })
	})
}
