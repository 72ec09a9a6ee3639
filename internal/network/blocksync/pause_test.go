package blocksync

import (
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/eventloop"
)

// pausingLoop has a clock that gains a second after each reading, as if the process were paused within its tasks.
type pausingLoop struct {
	eventloop.Loop
	pausedTime time.Duration
}

func (l *pausingLoop) GetMonotonicTime() time.Duration {
	l.pausedTime += time.Second
	return l.Loop.GetMonotonicTime() + l.pausedTime
}

func TestPauseAtTheStartOfADownloadEndsItOnlyInALaterTask(t *testing.T) {
	cluster := newTestCluster(t, 1, 2, 2)
	server := cluster.startNode(0, nil)
	client := cluster.startNode(1, func(config *Config) { config.Loop = &pausingLoop{Loop: config.Loop} })
	callCount := 0
	client.downloads.startDownload(client.peers.getPeer(server.config.Self), objectKey{kind: blockObject, index: 1}, 1, func([][]byte, error) { callCount++ })
	if callCount > 0 {
		t.Fatal("done ran before startDownload returned")
	}
	if cluster.RunFor(2 * time.Second); callCount != 1 {
		t.Errorf("done ran %d times, expected once", callCount)
	}
}
