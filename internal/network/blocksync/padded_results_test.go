package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/codec"
)

func TestCatchUpRefusesABlockWithPaddedResults(t *testing.T) {
	cluster, paddedCount := newTestCluster(t, 1, 4, 10), 0
	cluster.extendChain(3, cluster.startNodes(3)...)
	cluster.rewriteMessages(func(_, _ int, original message) message {
		if chunk, isChunk := original.(*chunkResponse); isChunk {
			if proven, err := codec.Decode(chunk.data, readProvenBlock); err == nil {
				proven.commit.Results = make([]byte, 10_000)
				chunk.data = proven.block.AppendTo(proven.appendTo(nil))
				chunk.objectBytes = int64(len(chunk.data))
				paddedCount++
			}
		}
		return original
	})
	node := cluster.startNode(3, nil)
	if cluster.RunFor(5 * time.Second); paddedCount == 0 || node.getTip() != 0 {
		t.Fatalf("the tip is %d after %d padded blocks, expected 0", node.getTip(), paddedCount)
	}
	cluster.network.Intercept = nil
	cluster.waitUntil(2*invalidDataBackoff, "catch-up without padding", node.isAtTip)
}
