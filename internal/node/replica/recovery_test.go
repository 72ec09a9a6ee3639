package replica_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/simnet"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestStartExecutesBlocksOnlyIfStoredResultsAreWrong(t *testing.T) {
	for _, hasWrongResults := range []bool{false, true} {
		generator, disk := historygen.New(historygen.Options{}), crashfs.New()
		blockStore := chaintest.Must(store.Open(disk, "data", store.Options{}))
		for range 10 {
			generated := generator.CommitBatches(generator.GenerateBatches(3, 5)...)
			if generator.GetHeight() == 4 {
				chaintest.Must(0, blockStore.SaveSnapshot(4, generator.State.CaptureSnapshot()))
			}
			if hasWrongResults && generator.GetHeight() == 7 {
				generated.Results = append(generated.Results, 0, byte(types.StatusInsufficientFunds))
			}
			chaintest.Must(0, generated.AppendTo(blockStore))
		}
		chaintest.Must(0, blockStore.Close())

		if output := requireRecovery(t, generator, disk); strings.Contains(output, "executing the stored blocks again") != hasWrongResults {
			t.Errorf("wrong results %t: the log is %q", hasWrongResults, output)
		}
	}
}

func TestStartPrefersTheRestartSnapshotUnlessItIsDamaged(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		generator, disk := historygen.New(historygen.Options{}), crashfs.New()
		blockStore := chaintest.Must(store.Open(disk, "data", store.Options{}))
		for range 10 {
			generated := generator.CommitBatches(generator.GenerateBatches(3, 5)...)
			switch generator.GetHeight() {
			case 4:
				chaintest.Must(0, blockStore.SaveSnapshot(4, generator.State.CaptureSnapshot()))
			case 6: // Only a start from height 4 reads these wrong results.
				generated.Results = append(generated.Results, 0, byte(types.StatusInsufficientFunds))
			case 8:
				content := encodeState(generator.State)
				if isDamaged {
					content[len(content)-1]++
				}
				chaintest.Must(blockStore.BeginSnapshot(store.RestartSnapshot, 8, bytes.NewReader(content)).WriteChunk())
			}
			chaintest.Must(0, generated.AppendTo(blockStore))
		}
		chaintest.Must(0, blockStore.Close())
		output := requireRecovery(t, generator, disk)
		if strings.Contains(output, "executing the stored blocks again") != isDamaged {
			t.Errorf("damaged %t: the log is %q", isDamaged, output)
		}
		if names := chaintest.Must(disk.ListDirectory("data/snapshots")); (len(names) == 1) != isDamaged {
			t.Errorf("damaged %t: the snapshots are %v", isDamaged, names)
		}
	}
}

// requireRecovery opens a replica on disk, compares its state with that of generator, and returns its log output.
func requireRecovery(t *testing.T, generator *historygen.Generator, disk *crashfs.FS) string {
	t.Helper()
	var output strings.Builder
	scheduler, nodeKey := simnet.NewScheduler(1), chaintest.GetNodeKey(modelscheme.Key(0))
	process := scheduler.NewProcess()
	opened := chaintest.Must(replica.Open(replica.Config{
		Genesis: generator.Genesis, Scheme: generator.Scheme, NodeKey: nodeKey, FS: disk, DataDirectory: "data",
		OpenAccountsFile: func() (io.ReadCloser, error) { return nil, errors.New("the snapshot was not used") },
		Network:          scheduler.NewNetwork().Attach(process, nodeKey.GetPublicKey()), NewLoop: process.NewLoop,
		Logger: slog.New(slog.NewTextHandler(&output, nil)),
	}))
	if opened.State.GetView().Context != generator.State.GetView().Context || !bytes.Equal(encodeState(opened.State), encodeState(generator.State)) {
		t.Errorf("the recovered state differs from the generated one; the log is %q", output.String())
	}
	return output.String()
}

func encodeState(state *chain.State) []byte {
	var buffer bytes.Buffer
	chaintest.Must(state.CaptureSnapshot().WriteTo(&buffer))
	return buffer.Bytes()
}
