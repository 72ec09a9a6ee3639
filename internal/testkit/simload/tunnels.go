package simload

import "github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"

// StartTunnels lets the chain start, and then carries all messages through tunnels whose paths are idle.
func (c *Cluster) StartTunnels() {
	c.RunUntil(startTimeout, func() bool { return len(c.blockHashes) >= startHeight })
	c.Network.Topology.Tunnels = simnet.NewTunnels()
}
