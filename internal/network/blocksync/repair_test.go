package blocksync

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelchain"
)

func TestHeightThatWasUnreadableIsRestoredFromTheOwnDiskWithoutAPeer(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	cluster.extendChain(30, nodes...)
	cluster.RunFor(time.Second)
	for _, node := range nodes {
		node.disk.SetReadFault(func(string, int64, int64) error { return syscall.EIO })
		if _, err := node.store.ReadCommitted(7); !errors.Is(err, store.ErrDamaged) || !node.store.GetMissingHeights().Contains(7) {
			t.Fatalf("the read returned %v, expected ErrDamaged and a missing height", err)
		}
		node.disk.SetReadFault(nil)
	}
	cluster.rewriteMessages(func(int, int, message) message { return nil })
	for _, node := range nodes {
		node.requireCompleteHistory()
	}
}

func TestOneReadOfATruncatedLogGetsAllHigherHeightsRepairedQuickly(t *testing.T) {
	cluster := newTestCluster(t, 1, 4, 10)
	nodes := cluster.startNodes(4)
	cluster.extendChain(1, nodes...)
	cluster.requireNoError(nodes[0].store.Sync())
	path := "/data/log/" + modelchain.Must(nodes[0].disk.ListDirectory("/data/log"))[0]
	file := modelchain.Must(nodes[0].disk.OpenForWriting(path))
	firstOffset := modelchain.Must(file.GetSize())
	cluster.extendChain(200, nodes...)
	cluster.RunFor(time.Second)
	cluster.requireNoError(nodes[0].store.Sync())
	modelchain.Must(file.WriteAt(make([]byte, modelchain.Must(file.GetSize())-firstOffset), firstOffset))

	if _, err := nodes[0].store.ReadCommitted(2); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("the read returned %v, expected ErrDamaged", err)
	}
	cluster.waitUntil(20*time.Second, "repair of 200 heights", func() bool { return len(nodes[0].store.GetMissingHeights()) == 0 })
	nodes[0].requireCompleteHistory()
}
