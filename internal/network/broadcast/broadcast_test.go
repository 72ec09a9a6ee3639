package broadcast

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/crypto"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/limits"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/fuzzbounds"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestBlockCrossesNoLongLinkAgainAndEntersEachMachineOnce(t *testing.T) {
	cluster := newCluster(t, 96, simnet.NewGlobalTopology())
	var betweenSites, betweenMachines, blockBytes int
	cluster.network.Intercept = func(message *simnet.Message) bool {
		if from, to := message.From.Location, message.To.Location; from.Site != to.Site {
			betweenSites += len(message.Payload)
		} else if from != to && message.To != cluster.getProposer(0).endpoint {
			betweenMachines += len(message.Payload)
		}
		return true
	}
	parts := cluster.streamBlock(10)
	cluster.expectParts(110*time.Millisecond, parts...)
	for _, part := range parts {
		blockBytes += len(part.Data)
	}
	if machineCount := 24 - simnet.SiteCount; cluster.countRequests() > 0 || betweenSites > blockBytes/5 || betweenMachines > machineCount*blockBytes*11/10 {
		t.Errorf("a block of %d bytes cost %d requests, %d bytes between sites and %d between machines", blockBytes, cluster.countRequests(), betweenSites, betweenMachines)
	}
	if delivered := cluster.getReceiver(1).parts; len(delivered) != 10 || slices.ContainsFunc(delivered, func(part Part) bool { return part.IsPulled }) {
		t.Errorf("%d parts were delivered, expected each once and with its index", len(delivered))
	}
}

func TestValidatorsRouteAroundRelaysThatDropEverything(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, topology := range map[string]*simnet.Topology{"local": simnet.NewLocalTopology(), "global": simnet.NewGlobalTopology()} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t, 96, topology)
			isFaulty := func(endpoint *simnet.Endpoint) bool { return endpoint.Location.Machine%10 < 3 }
			cluster.network.Intercept = func(message *simnet.Message) bool {
				if message.Channel != transport.Broadcast || !isFaulty(message.From) || message.From == cluster.getProposer(0).endpoint {
					return true
				}
				decoded, _ := decodeMessage(message.Payload)
				return len(decoded.requestedKeys)+len(decoded.partRequests) > 0
			}
			countHonestRequests := func() (count uint64) {
				for _, node := range cluster.nodes {
					if !isFaulty(node.endpoint) {
						count += node.counters.requests.Load()
					}
				}
				return count
			}
			for height := types.Height(2); height <= 12; height++ {
				cluster.enterHeight(height)
				earlierCount := countHonestRequests()
				parts := cluster.streamBlock(10)
				cluster.expectParts(2*time.Second, parts...)
				cluster.commitParts(parts...)
				if requestCount := countHonestRequests() - earlierCount; (height == 2 && requestCount == 0) || (height >= 9 && requestCount > 0) {
					t.Errorf("honest validators made %d requests at height %d", requestCount, height)
				}
			}
		})
	}
}

func TestBundleThatOnlyTheProposerHasIsPulledByTheRootsAndBlamesNoParent(t *testing.T) {
	cluster := newCluster(t, 96, simnet.NewGlobalTopology())
	var parents [][6]transport.PeerID
	for _, node := range cluster.nodes {
		parents = append(parents, node.config.Overlay.GetTopology().Parents)
	}
	part := cluster.publishSlice(0, 0, cluster.newBundles(12, 1000))
	cluster.expectParts(400*time.Millisecond, part)
	cluster.commitParts(part)
	cluster.scheduler.RunFor(3 * time.Second)
	if askerCount := len(cluster.getProposer(0).server.servedBytes); askerCount > 40 {
		t.Errorf("%d validators pulled from the proposer", askerCount)
	}
	for index, node := range cluster.nodes {
		if node.config.Overlay.GetTopology().Parents != parents[index] {
			t.Fatalf("validator %d left a parent", index)
		}
	}
}

func TestBlockArrivesWithBrokenPairsAndLostMessages(t *testing.T) {
	topology := simnet.NewRegionalTopology()
	topology.BrokenPairRate = 0.1
	cluster := newCluster(t, 64, topology)
	cluster.expectParts(300*time.Millisecond, cluster.streamBlock(5)...)
	cluster.enterHeight(2)
	cluster.network.LossRate = 0.2
	cluster.expectParts(15*time.Second, cluster.streamBlock(5)...)
}

func TestLargePartThatIsNoSliceTravelsAsData(t *testing.T) {
	cluster := newCluster(t, 32, simnet.NewLocalTopology())
	data := cluster.newBundles(1, 1<<20)[0].Bytes
	cluster.getProposer(0).Publish(1, 0, types.MaxBlockSlices, data)
	if cluster.expectParts(100*time.Millisecond, Part{Hash: crypto.HashBytes(data), Data: data}); cluster.countRequests() > 0 {
		t.Errorf("%d requests were made", cluster.countRequests())
	}
}

func TestFetchFindsTheOnlyHolderAcrossRounds(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	part, fetcher := cluster.newSlice(0, 0, cluster.newBundles(3, 500)), cluster.getReceiver(1)
	cluster.getReceiver(2).Retain(1, part.Hash, part.Data)
	fetcher.Fetch(1, []types.Hash{part.Hash}, []transport.PeerID{cluster.getReceiver(3).self}, 0)
	for round := range types.Round(5) {
		for _, node := range cluster.nodes {
			node.SetRound(round)
		}
	}
	if cluster.scheduler.RunFor(time.Minute); !fetcher.hasHash(part.Hash) {
		t.Error("the part was not fetched")
	}
}

func TestFetchOfAnUnknownHashIsThrottledAndEndsWithTheHeight(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	cluster.nodes[0].Fetch(1, []types.Hash{{1}}, nil, 0)
	cluster.scheduler.RunFor(10 * time.Second)
	cluster.enterHeight(2)
	requestCount := cluster.countRequests()
	if cluster.scheduler.RunFor(10 * time.Second); requestCount > 15 || cluster.countRequests() != requestCount {
		t.Errorf("%d requests were made in the height, and %d in all", requestCount, cluster.countRequests())
	}
}

func TestPartsOfALaterRoundOrHeightAreDeliveredOnEntry(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	cluster.view = cluster.newView(2)
	cluster.getProposer(1).SetView(cluster.view)
	cluster.getProposer(1).SetRound(1)
	part := cluster.publishSlice(1, 0, cluster.newBundles(3, 500))
	cluster.scheduler.RunFor(10 * time.Millisecond)
	cluster.enterHeight(2)
	for _, node := range cluster.nodes {
		if len(node.parts) > 0 {
			t.Fatal("a part of the next round was delivered")
		}
		node.SetRound(1)
	}
	cluster.expectParts(time.Second, part)
}

// newSignedPart returns a message in which signer claims that the part with hash has content.
func newSignedPart(signer *testNode, hash types.Hash, content body) []byte {
	signed := &signedPart{streamKey: streamKey{height: 1}, hash: hash, body: content}
	signed.sign(types.Hash{}, signer.config.NodeKey)
	return (&message{tree: noTree, signedParts: [][]byte{signed.encoded}}).encode()
}

func TestPartOfAnotherSignerIsNotStoredOrRelayed(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	forger, data := cluster.getReceiver(1), []byte("forged")
	for _, node := range cluster.nodes {
		node.HandleMessage(forger.self, newSignedPart(forger, crypto.HashBytes(data), body{data: data}))
	}
	cluster.scheduler.RunFor(mutePeriod + time.Second)
	for index, node := range cluster.nodes {
		if len(node.parts) > 0 || node.counters.relayedMessages.Load() > 0 || node.counters.invalidMessages.Load() != 1 {
			t.Fatalf("validator %d has delivered or relayed the part, or not counted it", index)
		}
	}
	cluster.expectParts(100*time.Millisecond, cluster.streamBlock(1)...)
}

func TestFalseKeysAndFalseDataDoNotBlockTheTruePart(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	bundles, fetcher, holder, faulty := cluster.newBundles(4, 500), cluster.getReceiver(1), cluster.getReceiver(2), cluster.getReceiver(3)
	cluster.relayBundles(bundles)
	for index, content := range []body{{keys: []Key{bundles[0].Key}}, {keys: []Key{{1}}}, {data: []byte("false")}} {
		part := cluster.newSlice(0, 0, bundles[index:])
		holder.Retain(1, part.Hash, part.Data)
		fetcher.Fetch(1, []types.Hash{part.Hash}, []transport.PeerID{holder.self, faulty.self}, 0)
		cluster.scheduler.RunFor(time.Millisecond)
		fetcher.HandleMessage(faulty.self, (&message{tree: noTree, partResponses: []partResponse{{hash: part.Hash, body: content}}}).encode())
		if cluster.scheduler.RunFor(10 * time.Second); len(fetcher.parts) != index+1 || !bytes.Equal(fetcher.parts[index].Data, part.Data) {
			t.Fatalf("after the answer %+v, %d parts were delivered", content, len(fetcher.parts))
		}
	}
}

func TestMemoryAndServingAreBounded(t *testing.T) {
	cluster := newCluster(t, 8, simnet.NewLocalTopology())
	node := cluster.nodes[slices.IndexFunc(cluster.nodes, func(node *testNode) bool { return len(node.config.Overlay.GetTopology().Children[0]) == 0 })]
	parent, stranger := node.config.Overlay.GetTopology().Parents[0], transport.PeerID{9}
	node.HandleMessage(stranger, (&message{bundles: [][]byte{cluster.newBundles(1, 500)[0].Bytes}}).encode())
	if cluster.scheduler.RunFor(time.Millisecond); node.pool.byteCount > 0 {
		t.Error("a bundle of a peer that is no parent was stored")
	}
	for range 160 {
		node.HandleMessage(parent, (&message{bundles: [][]byte{cluster.newBundles(1, types.MaxBatchBytes)[0].Bytes}}).encode())
		cluster.scheduler.RunFor(time.Millisecond)
	}
	if node.pool.byteCount > limits.PoolUnits*limits.MinBufferUnit/2+types.MaxBatchBytes || node.counters.droppedBundles.Load() == 0 {
		t.Errorf("one parent filled %d bytes of the pool", node.pool.byteCount)
	}
	node.HandleMessage(stranger, (&message{tree: noTree, requestedKeys: slices.Repeat([]Key{node.pool.arrivals[0].Key}, 1000)}).encode())
	if cluster.scheduler.RunFor(time.Millisecond); node.server.servedBytes[stranger] > sharedBytesPerSecond*2/3 || !node.chargeAnswer(parent, 1000) {
		t.Errorf("one peer was served %d bytes, or left nothing to another", node.server.servedBytes[stranger])
	}
	cluster.scheduler.RunFor(PoolLifetime)
	if cluster.enterHeight(PoolLifetimeHeights); len(node.pool.entries) == 0 {
		t.Errorf("the pool is empty before %d heights have passed", PoolLifetimeHeights)
	}
	if cluster.enterHeight(1 + PoolLifetimeHeights); len(node.pool.entries) > 0 || node.pool.byteCount != 0 {
		t.Errorf("%d bundles of %d bytes outlive the pool's lifetime", len(node.pool.entries), node.pool.byteCount)
	}
}

func FuzzHandleMessage(f *testing.F) {
	seed := newCluster(f, 2, simnet.NewLocalTopology())
	bundle := seed.newBundles(1, 100)[0]
	f.Add(newSignedPart(seed.getProposer(0), types.Hash{1}, body{keys: []Key{bundle.Key}}))
	f.Add((&message{
		bundles: [][]byte{bundle.Bytes}, requestedKeys: []Key{bundle.Key}, offeredKeys: []Key{{1}},
		partRequests: []partRequest{{}}, partResponses: []partResponse{{hash: types.Hash{1}, body: body{data: []byte{1}}}},
	}).encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		fuzzbounds.Enforce(t, len(payload))
		cluster := newCluster(t, 2, simnet.NewLocalTopology())
		for index, node := range cluster.nodes {
			node.Fetch(1, []types.Hash{{1}}, nil, 0)
			node.HandleMessage(cluster.nodes[1-index].self, payload)
		}
		cluster.scheduler.RunFor(time.Second)
		for _, part := range slices.Concat(cluster.nodes[0].parts, cluster.nodes[1].parts) {
			if hash, _ := types.HashPart(part.Data); hash != part.Hash {
				t.Fatalf("part %s was delivered with other data", part.Hash)
			}
		}
	})
}

func TestFormerPeersLeaveNoEntry(t *testing.T) {
	cluster := newCluster(t, 4, simnet.NewLocalTopology())
	node := cluster.nodes[0]
	node.HandleMessage(transport.PeerID{1}, []byte("malformed"))
	node.pool.addEntry(cluster.newBundles(1, 100)[0], transport.PeerID{2}, 0)
	cluster.scheduler.RunFor(2 * mutePeriod)
	if cluster.enterHeight(1 + PoolLifetimeHeights); len(node.mutedUntil) > 0 || len(node.pool.sourceBytes) > 0 {
		t.Errorf("%d peers are muted and %d have a share of the pool, expected none", len(node.mutedUntil), len(node.pool.sourceBytes))
	}
}
