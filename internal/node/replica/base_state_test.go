package replica_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
)

func TestFailedStartKeepsIntactSnapshots(t *testing.T) {
	generator, disk := historygen.New(historygen.Options{}), crashfs.New()
	blockStore := chaintest.Must(store.Open(disk, "data", store.Options{}))
	for range 2 {
		chaintest.Must(0, generator.CommitBatches().AppendTo(blockStore))
		chaintest.Must(0, blockStore.SaveSnapshot(generator.GetHeight(), generator.State.CaptureSnapshot()))
	}
	chaintest.Must(0, blockStore.Close())
	expected, errNoAccounts := chaintest.Must(disk.ListDirectory("data/snapshots")), errors.New("no accounts file")
	otherGenesis := *generator.Genesis
	otherGenesis.Name += "-other"

	for _, test := range []struct{ readErr, expectedErr error }{{syscall.EIO, errNoAccounts}, {syscall.ENOMEM, syscall.ENOMEM}, {nil, chain.ErrOtherChain}} {
		disk.SetReadFault(func(path string, _, _ int64) error {
			if strings.HasPrefix(path, "data/snapshots/") {
				return test.readErr
			}
			return nil
		})
		scheduler, nodeKey := simnet.NewScheduler(1), chaintest.GetNodeKey(modelscheme.Key(0))
		process := scheduler.NewProcess()
		config := replica.Config{
			Genesis: generator.Genesis, Scheme: generator.Scheme, NodeKey: nodeKey, FS: disk, DataDirectory: "data",
			OpenAccountsFile: func() (io.ReadCloser, error) { return nil, errNoAccounts },
			Network:          scheduler.NewNetwork().Attach(process, nodeKey.GetPublicKey()), NewLoop: process.NewLoop,
		}
		if test.readErr == nil {
			config.Genesis = &otherGenesis
		}
		_, err := replica.Open(config)
		if names := chaintest.Must(disk.ListDirectory("data/snapshots")); !errors.Is(err, test.expectedErr) || !slices.Equal(names, expected) {
			t.Fatalf("read error %v: Open returned %v and left the snapshots %v, expected %v and %v", test.readErr, err, names, test.expectedErr, expected)
		}
	}
	disk.SetReadFault(nil)
	requireRecovery(t, generator, disk)
}
