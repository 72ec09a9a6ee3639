package simload

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// The processor time of a validator's work on an ordinary machine.
const (
	signatureTime = 64 * time.Microsecond
	rowTime       = 8 * time.Microsecond
	messageTime   = 20 * time.Microsecond
	// slowMachineFactor multiplies those times on a slow machine.
	slowMachineFactor = 4
)

// attachProcessor makes the work of n take time on the cores of its machine.
func (c *Cluster) attachProcessor(n *Node, options *Options) {
	machine, factor := n.Endpoint.Location.Machine, int64(1)
	if c.processors[machine] == nil {
		c.processors[machine] = c.NewProcessor(options.CoresPerMachine)
	}
	if machine >= options.getMachineCount()-options.SlowMachineCount {
		factor = slowMachineFactor
	}
	n.Process.Processor = c.processors[machine]
	n.Process.TakeCPUTime = func() time.Duration {
		previousTime := n.cpuTime
		n.cpuTime = signatureTime*time.Duration(n.Signatures.GetVerifiedCount()) + rowTime*time.Duration(1+options.ExtraRowCount)*time.Duration(n.GetExecutedRowCount()) +
			messageTime*time.Duration(n.messageCount) + options.PairingTime/2*time.Duration(n.pairingCount)
		return time.Duration(factor * int64(n.cpuTime-previousTime))
	}
}

// countingScheme counts the pairings of node: one for each signature check, and one more for each call.
type countingScheme struct {
	modelscheme.Scheme
	node *Node
}

func (s countingScheme) Verify(checks ...types.SignatureCheck) bool {
	s.node.pairingCount += 1 + len(checks)
	return s.Scheme.Verify(checks...)
}

func (c *Cluster) chargeMessage(message *simnet.Message) {
	c.Nodes[message.From.Label].messageCount++
	c.Nodes[message.To.Label].messageCount++
}

// measureCPUTimes is called at the start and at the end of the measured time.
func (c *Cluster) measureCPUTimes(report *Report) {
	for index, node := range c.Nodes {
		report.cpuTimes[index] = node.cpuTime - report.cpuTimes[index]
	}
}
