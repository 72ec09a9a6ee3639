package broadcast

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/schedule"
	"github.com/zuvaro-exchange-union/zuvaro/internal/network/overlay"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

type testNode struct {
	*Service
	process  *simnet.Process
	endpoint *simnet.Endpoint
	parts    []Part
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

// newCluster returns validatorCount services at height 1 whose trees have settled. Machines hold four validators, and go to the sites in turn.
func newCluster(t testing.TB, validatorCount int, topology *simnet.Topology) *testCluster {
	cluster := &testCluster{TB: t, scheduler: simnet.NewScheduler(1), random: rand.NewChaCha8([32]byte{})}
	topology.PacketLossRate = 0
	cluster.network = cluster.scheduler.NewNetworkOn(topology)
	validators := make([]types.Validator, validatorCount)
	for index := range validators {
		key := crypto.NewEd25519PrivateKey(crypto.Seed{byte(index), byte(index >> 8)})
		validators[index] = types.Validator{
			Name: fmt.Sprint("v", index), Firm: fmt.Sprint("firm", index/4), Power: 1,
			PublicKey: crypto.BLSPublicKey{byte(index), byte(index >> 8)}, NodeKey: key.GetPublicKey(),
		}
		node := &testNode{process: cluster.scheduler.NewProcess()}
		node.endpoint = cluster.network.Attach(node.process, key.GetPublicKey())
		node.endpoint.Label, node.endpoint.Location = index, simnet.Location{Site: index / 4 % simnet.SiteCount, Machine: index / 4}
		loop := node.process.NewLoop()
		trees := overlay.New(overlay.Config{Loop: loop, Network: node.endpoint, Self: key.GetPublicKey()})
		node.Service = New(Config{Loop: loop, Network: node.endpoint, Overlay: trees, NodeKey: key, OnPart: func(part Part) { node.parts = append(node.parts, part) }})
		node.endpoint.Handlers[transport.Broadcast], node.endpoint.Handlers[transport.Overlay] = node.HandleMessage, trees.HandleMessage
		cluster.nodes = append(cluster.nodes, node)
	}
	cluster.validators = chaintest.Must(types.NewValidatorSet(validators))
	cluster.enterHeight(1)
	cluster.scheduler.RunFor(2 * time.Second)
	return cluster
}

func (c *testCluster) newView(height types.Height) *schedule.View {
	return &schedule.View{Context: types.Context{Height: height}, Parameters: types.NewDefaultParameters(), Validators: c.validators}
}

func (c *testCluster) enterHeight(height types.Height) {
	c.view = c.newView(height)
	for _, node := range c.nodes {
		node.parts = nil
		node.config.Overlay.SetView(c.view)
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

func (c *testCluster) newBundles(count, size int) []Bundle {
	bundles := make([]Bundle, count)
	for index := range bundles {
		data := make([]byte, size)
		_, _ = c.random.Read(data)
		data[0] &= 0x7f // A types.Bundle without the prefix derives its digest from its bytes, as commitParts needs.
		bundles[index] = NewBundle(data)
	}
	return bundles
}

// relayBundles gives each bundle to the roots of its tree, as an entry node and their mempools do.
func (c *testCluster) relayBundles(bundles []Bundle) {
	for _, node := range c.nodes {
		for _, bundle := range bundles {
			if tree := bundle.Key.GetTree(); node.config.Overlay.GetTopology().RootTrees.Contains(tree) {
				node.Relay(tree, []Bundle{bundle})
			}
		}
	}
}

func (c *testCluster) newSlice(round types.Round, index uint32, bundles []Bundle) Part {
	var encoded []types.EncodedBundle
	for _, bundle := range bundles {
		encoded = append(encoded, bundle.EncodedBundle)
	}
	data, hash := types.EncodeSlice(encoded)
	return Part{Height: c.view.GetHeight(), Round: round, Index: index, Hash: hash, Data: data}
}

func (c *testCluster) publishSlice(round types.Round, index uint32, bundles []Bundle) Part {
	part := c.newSlice(round, index, bundles)
	c.getProposer(round).Publish(part.Height, round, index, part.Data)
	return part
}

// streamBlock relays and publishes a slice every 100 ms, and then lets the validators fetch them as for a proposal.
func (c *testCluster) streamBlock(sliceCount int) (parts []Part) {
	var hashes []types.Hash
	for index := range sliceCount {
		bundles := c.newBundles(30, 2000)
		c.relayBundles(bundles)
		c.scheduler.RunFor(100 * time.Millisecond)
		parts = append(parts, c.publishSlice(0, uint32(index), bundles))
		hashes = append(hashes, parts[index].Hash)
	}
	proposer := c.getProposer(0)
	for _, node := range c.nodes {
		roundTrip := c.network.Topology.GetRoundTrip(node.endpoint.Location, proposer.endpoint.Location)
		c.scheduler.Schedule(roundTrip/2, func() {
			missing := slices.DeleteFunc(slices.Clone(hashes), node.hasHash)
			node.Fetch(parts[0].Height, missing, []transport.PeerID{proposer.self}, 40*time.Millisecond)
		})
	}
	return parts
}

func (n *testNode) hasHash(hash types.Hash) bool {
	return slices.ContainsFunc(n.parts, func(part Part) bool { return part.Hash == hash })
}

// expectParts checks that after timeout every running validator but the proposer has the data of parts.
func (c *testCluster) expectParts(timeout time.Duration, parts ...Part) {
	c.Helper()
	c.scheduler.RunFor(timeout)
	for index, node := range c.nodes {
		if node == c.getProposer(parts[0].Round) || node.process.IsStopped() {
			continue
		}
		for _, expected := range parts {
			if !slices.ContainsFunc(node.parts, func(part Part) bool { return part.Hash == expected.Hash && bytes.Equal(part.Data, expected.Data) }) {
				c.Fatalf("validator %d lacks part %d of height %d after %v", index, expected.Index, expected.Height, timeout)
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

// commitParts commits a block of the slices in parts at every validator.
func (c *testCluster) commitParts(parts ...Part) {
	block := new(types.Block)
	for _, part := range parts {
		slice := &types.Slice{Hash: part.Hash, Bytes: part.Data}
		_, bundles := types.HashPart(part.Data)
		for _, bundle := range bundles {
			slice.Bundles = append(slice.Bundles, &types.Bundle{Bytes: bundle.Bytes})
		}
		block.Slices = append(block.Slices, slice)
	}
	for _, node := range c.nodes {
		node.HandleCommit(block)
	}
}
