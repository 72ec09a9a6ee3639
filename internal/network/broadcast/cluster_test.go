package broadcast

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

var allModes = []Mode{ModeDirect, ModeTree, ModeErasure}

type testNode struct {
	*Service
	process  *simnet.Process
	endpoint *simnet.Endpoint
	parts    []Part
	// arrivalTimes holds the time of the first delivery of each hash at the current height.
	arrivalTimes map[types.Hash]time.Duration
}

type testCluster struct {
	testing.TB
	scheduler  *simnet.Scheduler
	network    *simnet.Network
	validators *types.ValidatorSet
	view       *schedule.View
	nodes      []*testNode
	random     *rand.ChaCha8
}

// newCluster returns validatorCount services at height 1, with five validators in each firm.
func newCluster(t testing.TB, validatorCount int, config Config) *testCluster {
	cluster := &testCluster{TB: t, scheduler: simnet.NewScheduler(1), random: rand.NewChaCha8([32]byte{})}
	cluster.network = cluster.scheduler.NewNetwork()
	validators := make([]types.Validator, validatorCount)
	for index := range validators {
		config.NodeKey = crypto.NewEd25519PrivateKey(crypto.Seed{byte(index), byte(index >> 8)})
		validators[index] = types.Validator{
			Name: fmt.Sprint("v", index), Firm: fmt.Sprint("firm", index/5), Power: 1,
			PublicKey: crypto.BLSPublicKey{byte(index), byte(index >> 8)}, NodeKey: config.NodeKey.GetPublicKey(),
		}
		node := &testNode{process: cluster.scheduler.NewProcess()}
		node.endpoint = cluster.network.Attach(node.process, validators[index].NodeKey)
		config.Loop, config.Network = node.process.NewLoop(), node.endpoint
		config.OnPart = func(part Part) {
			node.parts = append(node.parts, part)
			if _, isKnown := node.arrivalTimes[part.Hash]; !isKnown {
				node.arrivalTimes[part.Hash] = cluster.scheduler.GetTime()
			}
		}
		node.Service = New(config)
		node.endpoint.Label, node.endpoint.Handlers[transport.Broadcast] = index, node.HandleMessage
		cluster.nodes = append(cluster.nodes, node)
	}
	var err error
	if cluster.validators, err = types.NewValidatorSet(validators); err != nil {
		t.Fatal(err)
	}
	cluster.enterHeight(1, nil)
	return cluster
}

func (c *testCluster) newView(height types.Height, absent types.Bitmap) *schedule.View {
	return &schedule.View{Context: types.Context{Height: height}, Parameters: types.NewDefaultParameters(), Validators: c.validators, Absent: absent}
}

func (c *testCluster) enterHeight(height types.Height, absent types.Bitmap) {
	c.view = c.newView(height, absent)
	for _, node := range c.nodes {
		node.parts, node.arrivalTimes = nil, map[types.Hash]time.Duration{}
		node.SetView(c.view)
	}
	c.scheduler.RunFor(time.Millisecond)
}

func (c *testCluster) getProposer(round types.Round) *testNode {
	return c.nodes[c.view.GetProposer(round)]
}

// getReceiver returns the validator that is distance after the proposer of round 0.
func (c *testCluster) getReceiver(distance int) *testNode {
	return c.nodes[(c.view.GetProposer(0)+distance)%len(c.nodes)]
}

func (c *testCluster) newPart(round types.Round, index uint32, size int) Part {
	data := make([]byte, size)
	_, _ = c.random.Read(data)
	return Part{Height: c.view.GetHeight(), Round: round, Index: index, Hash: crypto.HashBytes(data), Data: data}
}

func (c *testCluster) publishPart(round types.Round, index uint32, size int) Part {
	part := c.newPart(round, index, size)
	c.getProposer(round).Publish(part.Height, round, index, part.Data)
	return part
}

func (n *testNode) hasPart(expected Part) bool {
	for _, part := range n.parts {
		if part.Height == expected.Height && part.Round == expected.Round && part.Index == expected.Index &&
			part.IsPulled == expected.IsPulled && part.Hash == expected.Hash && bytes.Equal(part.Data, expected.Data) {
			return true
		}
	}
	return false
}

// expectParts checks that every running validator but the proposer gets exactly parts within a second.
func (c *testCluster) expectParts(parts ...Part) {
	c.Helper()
	c.scheduler.RunFor(time.Second)
	for index, node := range c.nodes {
		if node == c.getProposer(parts[0].Round) || node.process.IsStopped() {
			continue
		}
		for _, part := range parts {
			if !node.hasPart(part) || len(node.parts) != len(parts) {
				c.Fatalf("validator %d has %d parts, expected %d with index %d among them", index, len(node.parts), len(parts), part.Index)
			}
		}
	}
}

func (c *testCluster) countRequests() (count uint64) {
	for _, node := range c.nodes {
		count += node.counters.requests.Load()
	}
	return count
}

// decodeShard returns nil for another kind of message.
func decodeShard(payload []byte) *shardMessage {
	decoded, _ := decodeMessage(payload)
	shard, _ := decoded.(*shardMessage)
	return shard
}

// captureShards returns the shards that publish sends, and drops them.
func (c *testCluster) captureShards(publish func()) (payloads [][]byte) {
	c.network.Intercept = func(message *simnet.Message) bool {
		payloads = append(payloads, message.Payload)
		return false
	}
	publish()
	c.scheduler.RunFor(10 * time.Millisecond)
	c.network.Intercept = nil
	return payloads
}
