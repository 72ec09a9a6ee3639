package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestAllowanceForLargeBlocksOutlastsSmallDownloadsAndDecaysWithTime(t *testing.T) {
	const largeHeight, smallHeight types.Height = 1, 2
	cluster, topology := newTestCluster(t, 1, 4, 4), simnet.NewLocalTopology()
	topology.UplinkBytesPerSecond = 1e6 / 8
	cluster.network = cluster.NewNetworkOn(topology)
	nodes := cluster.startNodes(2)
	nodes[0].config.Network.(*simnet.Endpoint).Location = simnet.Location{Machine: 1}
	for _, cluster.rowCount = range []int{4500, 0, 0} {
		cluster.extendChain(1, nodes...)
	}
	source := nodes[0].peers.getPeer(nodes[1].config.Self)
	advanceTime := func(duration time.Duration) { cluster.RunUntil(duration, func() bool { return false }) }
	downloadBlock := func(height types.Height) (result error) {
		isDone := false
		nodes[0].downloads.startDownload(source, objectKey{kind: blockObject, index: uint64(height)}, 1<<20, func(_ [][]byte, err error) { result, isDone = err, true })
		cluster.waitUntil(time.Minute, "the download", func() bool { return isDone })
		advanceTime(5 * time.Second) // Late chunks leave the link.
		return result
	}
	for attempt := 0; downloadBlock(largeHeight) != nil; attempt++ {
		if attempt == maxTimeoutDoublings {
			t.Fatal("every download of the large block has failed")
		}
	}
	for range maxTimeoutDoublings {
		cluster.requireNoError(downloadBlock(smallHeight))
	}
	if err := downloadBlock(largeHeight); err != nil || source.timeoutCount == 0 {
		t.Fatalf("after small downloads, the large one returned %v with timeoutCount %d", err, source.timeoutCount)
	}
	advanceTime(30 * time.Minute)
	if cluster.requireNoError(downloadBlock(smallHeight)); source.timeoutCount != 0 {
		t.Fatalf("timeoutCount is %d after 30 minutes, expected 0", source.timeoutCount)
	}
}
