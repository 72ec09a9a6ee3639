package blocksync

import (
	"slices"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

const (
	// largeBlockRows make a block of two chunks.
	largeBlockRows = 4500
	missedHeights  = 7
	// healthyCount validators have a machine each at site 0, and the others are at site 1.
	healthyCount, returningCount, nodesPerMachine = 8, 6, 2
)

// siteCluster has a site whose validators return together.
type siteCluster struct {
	*testCluster
	healthy, returning []*testNode
	// siteBytes are the chunks that have entered site 1, and machineBytes those that have entered its machines.
	siteBytes, machineBytes int
	// rewrite, if set, changes or drops each chunk.
	rewrite func(from int, chunk *chunkResponse) bool
}

func newSiteCluster(t *testing.T, accountCount int, uplinkBytesPerSecond int64) *siteCluster {
	c, topology := &siteCluster{testCluster: newTestCluster(t, 1, healthyCount+returningCount, accountCount)}, simnet.NewRegionalTopology()
	topology.UplinkBytesPerSecond, topology.PacketLossRate = uplinkBytesPerSecond, 0
	c.network, c.rowCount = c.NewNetworkOn(topology), largeBlockRows
	c.network.Intercept = func(sent *simnet.Message) bool {
		chunk, isChunk := modelchain.Must(decodeMessage(slices.Clone(sent.Payload))).(*chunkResponse)
		if !isChunk || len(chunk.data) == 0 || (chunk.downloadID&backgroundIDBit != 0) {
			return true
		}
		if sent.From.Location.Site != sent.To.Location.Site {
			c.siteBytes += len(chunk.data)
		}
		if sent.From.Location != sent.To.Location {
			c.machineBytes += len(chunk.data)
		}
		isSent := c.rewrite == nil || c.rewrite(sent.From.Label, chunk)
		sent.Payload = encodeMessage(chunk)
		return isSent
	}
	for index := range healthyCount {
		c.healthy = append(c.healthy, c.startLocatedNode(index, simnet.Location{Machine: index}))
	}
	return c
}

func (c *testCluster) startLocatedNode(index int, location simnet.Location) *testNode {
	return c.startNode(index, func(config *Config) {
		config.Network.(*simnet.Endpoint).Location = location
		isWithin := func(maxRoundTrip time.Duration) func(transport.PeerID) bool {
			return func(id transport.PeerID) bool {
				roundTrip, isConnected := config.Network.GetRoundTrip(id)
				return isConnected && roundTrip <= maxRoundTrip
			}
		}
		config.IsOnMachine, config.IsAtSite = isWithin(100*time.Microsecond), isWithin(10*time.Millisecond)
	})
}

func (c *siteCluster) startReturningNodes() {
	for offset := range returningCount {
		node := c.startLocatedNode(healthyCount+offset, simnet.Location{Site: 1, Machine: healthyCount + offset/nodesPerMachine})
		node.ReportPeerTip(c.healthy[offset].config.Self, c.healthy[0].getTip())
		c.returning = append(c.returning, node)
	}
}

func (c *siteCluster) waitForTip(timeout time.Duration, nodes []*testNode) {
	c.t.Helper()
	c.waitUntil(timeout, "every returning node is at the tip", func() bool {
		return !slices.ContainsFunc(nodes, func(node *testNode) bool { return !node.isAtTip() })
	})
}

// requireOneCopy allows half a further copy of objectBytes, for the requests that precede the notices.
func (c *siteCluster) requireOneCopy(objectBytes int) {
	c.t.Helper()
	if c.siteBytes > objectBytes*3/2 || c.machineBytes > returningCount/nodesPerMachine*objectBytes*3/2 {
		c.t.Errorf("%d bytes entered the site and %d its machines, for objects of %d", c.siteBytes, c.machineBytes, objectBytes)
	}
}

func TestValidatorsThatReturnTogetherDownloadEachBlockOnceFromTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 2, 1e9/8)
	cluster.extendChain(missedHeights, cluster.healthy...)
	cluster.startReturningNodes()
	cluster.waitForTip(5*time.Second, cluster.returning)
	cluster.requireOneCopy(missedHeights * len(cluster.history[0].Block.AppendTo(nil)))
}

// Execution takes a tenth of a block interval, and nothing else may limit the catch-up.
func TestCatchUpWithoutSpareCapacityIsBoundOnlyByExecution(t *testing.T) {
	slowtest.SkipIfShort(t)
	const executionTime = 100 * time.Millisecond
	cluster := newSiteCluster(t, 2, 1e9/8)
	cluster.extendChain(missedHeights, cluster.healthy...)
	cluster.startReturningNodes()
	for _, node := range slices.Concat(cluster.healthy, cluster.returning) {
		applyBlock, loop := node.config.ApplyBlock, node.config.Loop
		node.config.GetSpareShare = func() float64 { return 0 }
		node.config.ApplyBlock = func(block *types.Block, certificate types.Certificate, done func(error)) {
			loop.PostAfter(executionTime, func() { applyBlock(block, certificate, done) })
		}
	}
	startTime := cluster.GetTime()
	cluster.waitForTip(missedHeights*executionTime+1500*time.Millisecond, cluster.returning)
	if duration := cluster.GetTime() - startTime; duration < missedHeights*executionTime {
		t.Errorf("the catch-up took %v, expected at least the execution of %d blocks", duration, missedHeights)
	}
}

// The snapshots are fewer than DefaultStateSyncLag heights ahead, but have fewer bytes than the blocks.
func TestWipedValidatorsDownloadOneSnapshotOnceFromTheOthers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 50_000, 1e9/8)
	cluster.extendChain(3*minSnapshotLag, cluster.healthy...)
	for _, node := range cluster.healthy {
		node.saveSnapshot()
	}
	cluster.extendChain(1, cluster.healthy...)
	cluster.startReturningNodes()
	cluster.waitForTip(5*time.Second, cluster.returning)
	for _, node := range cluster.returning {
		if node.installCount != 1 {
			t.Fatalf("a node has installed %d snapshots, expected 1", node.installCount)
		}
	}
	// Each node may have begun with initialCatchUpWindow blocks, and needs the last.
	blockBytes := len(cluster.history[0].Block.AppendTo(nil))
	cluster.requireOneCopy(int(cluster.healthy[0].server.getStatus().snapshotBytes) + (initialCatchUpWindow+returningCount)*blockBytes)
}

func TestFaultyMemberDelaysCatchUpForABoundedTime(t *testing.T) {
	slowtest.SkipIfShort(t)
	for name, rewrite := range map[string]func(*chunkResponse) bool{
		"silent":   func(*chunkResponse) bool { return false },
		"lying":    func(chunk *chunkResponse) bool { chunk.data[len(chunk.data)/2]++; return true },
		"refusing": func(chunk *chunkResponse) bool { chunk.objectBytes, chunk.data = 0, nil; return true },
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newSiteCluster(t, 2, 1e9/8)
			cluster.extendChain(missedHeights, cluster.healthy...)
			cluster.rewrite = func(from int, chunk *chunkResponse) bool { return from != healthyCount || rewrite(chunk) }
			cluster.startReturningNodes()
			cluster.waitForTip(7*time.Second, cluster.returning)
		})
	}
}

func TestMembersCatchUpFromHoldersOfTheLastRelease(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 2, 1e9/8)
	cluster.extendChain(missedHeights, cluster.healthy...)
	cluster.rewriteMessages(func(_, to int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && to < healthyCount && request.key.kind > archiveReportObject {
			request.key = objectKey{kind: blockObject, index: 1 << 40}
		}
		return original
	})
	cluster.startReturningNodes()
	cluster.waitForTip(5*time.Second, cluster.returning)
}

func TestNodeReportsThatItIsFarBehindUntilItIsNearTheTip(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 2)
	source := cluster.startNode(0, nil)
	cluster.extendChain(2*farLag, source)
	cluster.RunFor(time.Minute)
	var node *testNode
	var reports []bool
	node = cluster.startNode(1, func(config *Config) {
		config.OnLagChange = func(isFarBehind bool) {
			if reports = append(reports, isFarBehind); isFarBehind != (node.getTip()+nearLag < source.getTip()) {
				t.Errorf("isFarBehind is %t at height %d", isFarBehind, node.getTip())
			}
		}
	})
	node.HandleLinkUp(source.config.Self)
	if cluster.waitUntil(probeInterval, "catch-up", node.isAtTip); !slices.Equal(reports, []bool{true, false}) {
		t.Errorf("the reports are %v, expected true and then false", reports)
	}
}

func TestSlowProofDoesNotSeparateAMemberFromItsSite(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 50_000, 1e9/8)
	cluster.extendChain(3*minSnapshotLag, cluster.healthy...)
	for first := 0; first < healthyCount; first += 2 {
		cluster.healthy[first].saveSnapshot()
		cluster.healthy[first+1].saveSnapshot()
		cluster.extendChain(1, cluster.healthy...)
	}
	hasLostProof, heights := map[int]bool{}, map[uint64]bool{}
	cluster.rewriteMessages(func(from, _ int, original message) message {
		request, isRequest := original.(*chunkRequest)
		if isRequest && request.key.kind == snapshotObject {
			heights[request.key.index] = true
		} else if isRequest && request.key.kind == commitObject && from > healthyCount+1 && !hasLostProof[from] {
			hasLostProof[from] = true
			return nil
		}
		return original
	})
	cluster.startReturningNodes()
	if cluster.waitForTip(7*time.Second, cluster.returning); len(heights) != 1 {
		t.Errorf("the site downloaded the snapshots %v, expected one", heights)
	}
}

// Catch-up runs beside each attempt after the first, and must not reset what the earlier attempts have learnt of the link.
func TestStateSyncEndsBehindASlowLinkAmongDifferentOffers(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster, topology := newTestCluster(t, 1, 4, 300_000), simnet.NewLocalTopology()
	topology.UplinkBytesPerSecond = 1e6 / 8
	cluster.network, cluster.rowCount = cluster.NewNetworkOn(topology), 0
	sources := cluster.startNodes(3)
	cluster.extendChain(2*DefaultStateSyncLag, sources...)
	for _, source := range sources {
		source.saveSnapshot()
		cluster.extendChain(1, sources...)
	}
	cluster.withholdObjects(func(key objectKey) bool { return key.kind == blockObject || key.kind == sharedBlockObject })
	node := cluster.startLocatedNode(3, simnet.Location{Machine: 1})
	cluster.waitUntil(3*time.Minute, "state sync", func() bool { return node.installCount > 0 })
}

// The members of one machine send late and execute slowly, as on a host without processor time.
func TestSlowMachineDoesNotHoldUpItsSite(t *testing.T) {
	slowtest.SkipIfShort(t)
	const heightCount, executionTime = 40, 200 * time.Millisecond
	cluster := newSiteCluster(t, 2, 1e9/8)
	cluster.rowCount = 2 * largeBlockRows
	cluster.extendChain(heightCount, cluster.healthy...)
	cluster.startReturningNodes()
	for index, node := range cluster.returning {
		applyBlock, delay := node.config.ApplyBlock, executionTime
		if index < nodesPerMachine {
			delay *= 5
		}
		node.config.ApplyBlock = func(block *types.Block, certificate types.Certificate, done func(error)) {
			node.config.Loop.PostAfter(delay, func() { applyBlock(block, certificate, done) })
		}
	}
	countBytes := cluster.network.Intercept
	cluster.network.Intercept = func(sent *simnet.Message) bool {
		isSlow := sent.From.Location == cluster.returning[0].config.Network.(*simnet.Endpoint).Location && sent.From.Location != sent.To.Location
		if countBytes(sent); isSlow && len(sent.Payload) > minRequestBytes {
			cluster.network.Deliver(*sent, 1500*time.Millisecond)
			return false
		}
		return true
	}
	startTime := cluster.GetTime()
	cluster.waitForTip(time.Minute, cluster.returning[nodesPerMachine:])
	elapsed, copyCount := cluster.GetTime()-startTime, float64(cluster.siteBytes)/float64(heightCount*len(cluster.history[0].Block.AppendTo(nil)))
	if t.Logf("%v, %.1f copies", elapsed, copyCount); elapsed > heightCount*executionTime*3/2 || copyCount > 2 {
		t.Errorf("expected at most 1.5 times the execution, and 2 copies of the blocks")
	}
}

func TestMembersThatWaitForASlowHolderDoNotBypassEachOther(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 300_000, 4e6/8)
	cluster.rowCount = 0
	cluster.extendChain(DefaultStateSyncLag, cluster.healthy...)
	cluster.healthy[0].saveSnapshot()
	cluster.extendChain(1, cluster.healthy...)
	cluster.startReturningNodes()
	cluster.waitForTip(time.Minute, cluster.returning)
	cluster.requireOneCopy(int(cluster.healthy[0].server.getStatus().snapshotBytes))
}

func TestOneLargeBlockDoesNotMakeASnapshotLookCheap(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 200_000, 1e9/8)
	cluster.extendChain(minSnapshotLag+2, cluster.healthy...)
	cluster.healthy[0].saveSnapshot()
	cluster.rowCount *= 4
	cluster.extendChain(1, cluster.healthy...)
	node := cluster.startLocatedNode(healthyCount, simnet.Location{Machine: healthyCount})
	node.config.ApplyBlock = func(*types.Block, types.Certificate, func(error)) {}
	if cluster.RunFor(5 * time.Second); node.installCount > 0 {
		t.Error("the node has installed a snapshot that has more bytes than the blocks before it")
	}
}

func TestLostSizeProbesDoNotStartAReplayOfTheChain(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := newSiteCluster(t, 50_000, 1e9/8)
	cluster.extendChain(3*minSnapshotLag, cluster.healthy...)
	cluster.healthy[0].saveSnapshot()
	cluster.extendChain(1, cluster.healthy...)
	refusedCount, hasRequestedFirstBlock := 0, false
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if request, isRequest := original.(*chunkRequest); isRequest && request.key.kind == sharedBlockObject && refusedCount < probedBlockCount {
			request.key.index, refusedCount = 1<<40, refusedCount+1
		} else if isRequest && request.key.kind == blockObject && request.key.index == 1 && !request.isBackground() {
			hasRequestedFirstBlock = true
		}
		return original
	})
	node := cluster.startLocatedNode(healthyCount, simnet.Location{Machine: healthyCount})
	if cluster.waitUntil(5*time.Second, "state sync", node.isAtTip); hasRequestedFirstBlock {
		t.Error("the node has requested block 1, although a snapshot is cheaper")
	}
}
