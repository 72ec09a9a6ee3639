package simload

import (
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/mempool"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// Fault is the misbehaviour of the faulty validators. They vote correctly, and no client submits to them.
type Fault string

// The faults.
const (
	NoFault Fault = ""
	// DroppingRelays send no block data, except as the proposer.
	DroppingRelays Fault = "drop"
	// CensoringProposers propose empty blocks.
	CensoringProposers Fault = "censor"
)

// faultyPowerPercent bounds the power of the faulty validators.
const faultyPowerPercent = 30

// drawFaults returns the fault of each validator.
func (c *Cluster) drawFaults(fault Fault, powers []types.Power) []Fault {
	faults := make([]Fault, len(powers))
	if fault == NoFault {
		return faults
	}
	remainingPower := c.Chain.Genesis.Validators.GetTotalPower() * faultyPowerPercent / 100
	for _, index := range c.Random.Perm(len(powers)) {
		if powers[index] <= remainingPower {
			faults[index], remainingPower = fault, remainingPower-powers[index]
		}
	}
	return faults
}

func (n *Node) isProposing() bool {
	view, position := n.State.GetView(), n.GetStatus().Position
	return position.Height == view.GetHeight() && view.GetProposer(position.Round) == n.Endpoint.Label
}

func (n *Node) dropsMessage(message *simnet.Message) bool {
	return n.Fault == DroppingRelays && message.Channel == transport.Broadcast && !n.isProposing()
}

func (n *Node) newLoop() eventloop.Loop {
	return censoringLoop{Loop: n.Process.NewLoop(), node: n}
}

// censoringLoop takes all batches from a censoring proposer's mempool before each timer, so that the builder's cuts find none.
type censoringLoop struct {
	eventloop.Loop
	node *Node
}

func (l censoringLoop) PostAfter(delay time.Duration, task func()) (cancel func()) {
	if l.node.Fault != CensoringProposers {
		return l.Loop.PostAfter(delay, task)
	}
	return l.Loop.PostAfter(delay, func() {
		if position := l.node.GetStatus().Position; l.node.isProposing() {
			l.node.Mempool.TakeBundles(mempool.CutRequest{Height: position.Height, Round: position.Round, BudgetFraction: 1})
		}
		task()
	})
}
