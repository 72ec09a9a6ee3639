package broadcast

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func (c *testCluster) publishEarlyPart(index uint32, size int) Part {
	part := c.newPart(0, index, size)
	part.Height++
	c.nodes[c.view.GetEarlyProposer()].Publish(part.Height, 0, index, part.Data)
	return part
}

func TestEarlyPartsAreRelayedAndRepairedBeforeTheirHeight(t *testing.T) {
	for _, mode := range allModes {
		cluster := newCluster(t, 30, Config{Mode: mode})
		receiver := cluster.nodes[(cluster.view.GetEarlyProposer()+1)%len(cluster.nodes)]
		cluster.network.Intercept = func(message *simnet.Message) bool {
			shard := decodeShard(message.Payload)
			return shard == nil || shard.header.index > 0 || message.To != receiver.endpoint
		}
		first, second := cluster.publishEarlyPart(0, 200_000), cluster.publishEarlyPart(1, 200_000)
		cluster.scheduler.RunFor(time.Second)
		for index, node := range cluster.nodes {
			if len(node.parts) > 0 || (len(node.earlyParts) != 2 && index != cluster.view.GetEarlyProposer()) {
				t.Fatalf("%s: validator %d has %d parts and %d early parts, expected 0 and 2", mode, index, len(node.parts), len(node.earlyParts))
			}
		}
		cluster.enterHeight(2, nil)
		cluster.expectParts(first, second, cluster.publishPart(0, 2, 100))
	}
}

func TestWrongPredictionDeliversNothingAndMutesNobody(t *testing.T) {
	cluster := newCluster(t, 30, Config{})
	earlyProposer := cluster.view.GetEarlyProposer()
	cluster.publishEarlyPart(0, 200_000)
	cluster.scheduler.RunFor(time.Second)
	delayedPayloads := cluster.captureShards(func() { cluster.publishEarlyPart(1, 200_000) })
	cluster.enterHeight(2, types.NewBitmap(len(cluster.nodes), earlyProposer))
	cluster.nodes[earlyProposer].Publish(2, 0, 2, []byte("published after the parent's commit"))
	for _, node := range cluster.nodes {
		node.HandleMessage(cluster.getProposer(0).self, delayedPayloads[0])
	}
	cluster.expectParts(cluster.publishPart(0, 0, 200_000), cluster.publishPart(0, 1, 200_000))
	for index, node := range cluster.nodes {
		if len(node.mutedPeers) > 0 {
			t.Errorf("validator %d muted %d peers", index, len(node.mutedPeers))
		}
	}
}

func TestEarlyStreamIsBoundedAndRequiresTheEarlyProposersSignature(t *testing.T) {
	cluster := newCluster(t, 3, Config{})
	cluster.view.Parameters.MaxBlockBytes = types.MaxSliceBytes
	earlyProposer := cluster.view.GetEarlyProposer()
	forger, receiver := cluster.nodes[(earlyProposer+1)%3], cluster.nodes[(earlyProposer+2)%3]
	forger.publishPart(streamKey{height: 2}, 0, []byte("not from the early proposer"))
	if cluster.scheduler.RunFor(time.Second); len(receiver.earlyParts) > 0 || !receiver.mutedPeers[forger.self] {
		t.Fatal("the forged part was not refused")
	}
	for index := range uint32(20) {
		cluster.publishEarlyPart(index, 1<<20)
	}
	if cluster.scheduler.RunFor(5 * time.Second); len(receiver.earlyParts) != 17 {
		t.Errorf("accepted %d MiB for a block limit of 1 MiB and one part of 16 MiB", len(receiver.earlyParts))
	}
}
