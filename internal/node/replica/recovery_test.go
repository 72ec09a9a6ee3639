package replica_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/base/transport"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/consensus"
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

// findStatement returns the statement of a vote or a certificate, or the zero value.
func findStatement(message *simnet.Message) types.Statement {
	if message.Channel == transport.Consensus {
		switch decoded := chaintest.Must(consensus.DecodeMessage(message.Payload)).(type) {
		case *consensus.VoteMessage:
			return decoded.Vote.Statement
		case *consensus.CertificateMessage:
			return decoded.Certificate.Statement
		}
	}
	return types.Statement{}
}

func TestLockedBlockIsReloadedOnceTheDamagedHeightBelowItIsRepaired(t *testing.T) {
	const lockHeight = 4
	cluster := newTestCluster(t, 4)
	cluster.cutPower(3)
	lockedKey := cluster.fixture.Genesis.Validators.GetValidator(0).NodeKey
	// Only validator 0 learns of the polka, so only it stores the block.
	cluster.network.Intercept = func(message *simnet.Message) bool {
		statement := findStatement(message)
		return statement.Height != lockHeight || statement.Type != types.Prevote || message.To.ID == lockedKey
	}
	cluster.waitUntil(time.Minute, "validator 0 does not lock", func() bool {
		lock := chaintest.Must(consensus.DecodeVotingState(cluster.nodes[0].replica.Store.GetVotingState())).Lock
		return lock != nil && lock.Height == lockHeight
	})
	parent := chaintest.Must(cluster.nodes[0].replica.Store.ReadCommitted(lockHeight - 1))
	cluster.cutPower(0, 1, 2)
	damageRecord(t, cluster.nodes[0].disk, parent.Block.GetManifest().AppendTo(nil))

	cluster.network.Intercept = nil
	for index := range 3 {
		cluster.start(index)
	}
	if height := cluster.nodes[0].replica.GetStatus().Position.Height; height != lockHeight-1 {
		t.Fatalf("validator 0 starts at height %d, expected the damaged height %d", height, lockHeight-1)
	}
	cluster.waitUntil(time.Minute, "the locked height is not committed", func() bool { return len(cluster.blocks) >= lockHeight })
}

// damageRecord changes one byte of content in the first segment of the block log.
func damageRecord(t *testing.T, disk *crashfs.FS, content []byte) {
	t.Helper()
	path := "data/log/" + chaintest.Must(disk.ListDirectory("data/log"))[0]
	data := chaintest.Must(vfs.ReadFile(disk, path))
	data[bytes.Index(data, content)] ^= 1
	chaintest.Must(0, vfs.WriteFileAtomically(disk, path, data))
}

func TestStoredHeightOfProtocol1IsNeverConfirmed(t *testing.T) {
	for protocol, expectedIsConfirmed := range map[types.ProtocolVersion]bool{types.Protocol1: false, types.Protocol2: true} {
		fixture, disk := chaintest.NewFixture(chaintest.Options{ValidatorCount: 1}), crashfs.New()
		fixture.Genesis.Version = uint8(protocol)
		state, blockStore := fixture.NewState(), chaintest.Must(store.Open(disk, "data", store.Options{}))
		for range 2 {
			result := chaintest.CommitBlock(state, types.NewBlock(state.GetView().Context, state.GetView().Context.ParentTime+1, 0, nil, nil, nil))
			certificate := chaintest.SignStatement(result.View, result.Block.Header.GetStatement(types.Precommit, 0), 0).GetCertificate()
			chaintest.Must(0, blockStore.AppendBlock(result.Block))
			chaintest.Must(0, blockStore.AppendCommit(store.Commit{
				Header: result.Block.Header, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results.Encode(),
			}))
		}
		context := state.GetView().Context
		record := consensus.VotingState{Position: consensus.Position{Height: context.Height}, ContextHash: context.GetHash(), ParentTime: context.ParentTime}
		chaintest.Must(0, blockStore.AppendVotingState(record.Encode()))
		chaintest.Must(0, blockStore.Close())

		scheduler, nodeKey := simnet.NewScheduler(1), chaintest.GetNodeKey(0)
		process := scheduler.NewProcess()
		opened := chaintest.Must(replica.Open(replica.Config{
			Genesis: fixture.Genesis, Scheme: modelscheme.Scheme{}, NodeKey: nodeKey, ValidatorKey: modelscheme.Key(0), FS: disk, DataDirectory: "data",
			OpenAccountsFile: func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(fixture.AccountsFile)), nil },
			Network:          scheduler.NewNetwork().Attach(process, nodeKey.GetPublicKey()), NewLoop: process.NewLoop,
		}))
		scheduler.RunFor(10 * time.Second)
		if isConfirmed := chaintest.Must(opened.Store.ReadConfirm(1)) != nil; isConfirmed != expectedIsConfirmed {
			t.Errorf("protocol %d: height 1 is confirmed: %t, expected %t", protocol, isConfirmed, expectedIsConfirmed)
		}
	}
}
