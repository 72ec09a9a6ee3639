package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/slowtest"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// changeStore runs change on the store of a stopped node.
func (n *testNode) changeStore(t *testing.T, change func(*store.Store) error) {
	t.Helper()
	blockStore := chaintest.Must(store.Open(n.disk, "data", store.Options{LogID: 1}))
	if err := errors.Join(change(blockStore), blockStore.Sync(), blockStore.Close()); err != nil {
		t.Fatal(err)
	}
}

func TestRestoreFromAnArchiveDoesNotPassAStop(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Run("validator", func(t *testing.T) { testRestoreAboveAStop(t, false) })
	t.Run("follower", func(t *testing.T) { testRestoreAboveAStop(t, true) })
}

func testRestoreAboveAStop(t *testing.T, isFollower bool) {
	cluster := startClusterAboveAStop(t)
	archived, accountsFile, logger := cluster.nodes[0].replica, cluster.fixture.AccountsFile, slog.New(slog.DiscardHandler)
	source := archive.Source{Bucket: archive.DirectoryBucket{FileSystem: crashfs.New(), Path: "archive"}, Genesis: cluster.fixture.Genesis, Scheme: modelscheme.Scheme{}}
	err := archive.NewArchiver(archive.ArchiverConfig{
		Source: source, Settings: archive.Settings{SegmentHeights: testStopHeight + 5, SnapshotIntervalHeights: 5}, Logger: logger,
		FileSystem: cluster.nodes[0].disk, DataDirectory: "data", Store: archived.Store, State: archived.State, LightClient: archived.LightClient,
		OpenAccountsFile: func() (*vfs.Reader, error) {
			return &vfs.Reader{SectionReader: io.NewSectionReader(bytes.NewReader(accountsFile), 0, int64(len(accountsFile))), Closer: io.NopCloser(nil)}, nil
		},
	}).ArchiveAndPrune(t.Context())
	if err != nil {
		t.Fatal(err)
	}

	node := cluster.nodes[3]
	node.changeStore(t, func(blockStore *store.Store) error {
		report, err := archive.Restore(t.Context(), source, blockStore, 0, logger)
		if err == nil && report.LastHeight <= testStopHeight {
			t.Fatalf("the restore ends at height %d, expected more than %d", report.LastHeight, testStopHeight)
		}
		return err
	})
	node.expectedHalt, node.isFollower = chain.ErrInvalidBlock, isFollower
	isVoting := func() bool {
		return (node.replica.GetStatus().IsVoting || (isFollower && !node.replica.State.GetView().IsStopped)) && node.confirmed > testStopHeight+10
	}
	for range 2 {
		if cluster.start(3); cluster.scheduler.RunUntil(time.Minute, isVoting) {
			t.Fatalf("a validator without upgrade v2 votes at height %d, above the stop at %d", node.replica.GetStatus().Position.Height, testStopHeight)
		}
		cluster.cutPower(3)
	}
	node.completedUpgrades = []string{"v2"}
	cluster.start(3)
	cluster.waitUntil(time.Minute, "the upgraded validator does not vote", isVoting)
}

// findPassedStopAfterRestore restores a follower as an earlier release does, and returns an error if it then runs above the stop.
// The restore imports blockCount blocks after its last sync.
func findPassedStopAfterRestore(t *testing.T, isDirectoryNew bool, blockCount types.Height) error {
	cluster := startClusterAboveAStop(t)
	source, node := cluster.nodes[0].replica, cluster.nodes[3]
	if isDirectoryNew {
		node.disk = crashfs.New()
	}
	tip := source.State.GetView().GetHeight() - 1
	// The restore of an earlier release stores a snapshot and its tip.
	node.changeStore(t, func(blockStore *store.Store) error {
		err := errors.Join(blockStore.ResetTip(*chaintest.Must(source.Store.ReadCommit(tip - blockCount))), blockStore.Sync())
		for height := tip - blockCount + 1; height <= tip; height++ {
			committed := chaintest.Must(source.Store.ReadCommitted(height))
			err = errors.Join(err, blockStore.AppendBlock(committed.Block), blockStore.AppendCommit(committed.Commit))
		}
		return errors.Join(err, blockStore.SaveSnapshot(tip, source.State.CaptureSnapshot()))
	})
	node.expectedHalt, node.isFollower = chain.ErrInvalidBlock, true
	if cluster.start(3); node.replica.State.GetView().GetHeight() != tip+1 {
		t.Fatalf("the follower starts at height %d, expected %d", node.replica.State.GetView().GetHeight(), tip+1)
	}
	cluster.cutPower(3) // The second start finds the files of the first.
	if cluster.start(3); cluster.scheduler.RunUntil(time.Minute, func() bool { return node.confirmed > tip+1 }) {
		return fmt.Errorf("a follower without upgrade v2 has executed height %d, above the stop at %d", node.confirmed, testStopHeight)
	}
	return nil
}

func TestFollowerThatAnEarlierReleaseRestoredDoesNotPassAStop(t *testing.T) {
	slowtest.SkipIfShort(t)
	for blockCount := range types.Height(3) {
		if err := errors.Join(findPassedStopAfterRestore(t, false, blockCount), findPassedStopAfterRestore(t, true, blockCount)); err != nil {
			t.Error(err)
		}
	}
}

const protocol2StopHeight = 3

// startAboveProtocol2Stop returns a chain at tip that has executed the stop of types.Protocol2Upgrade with a context of
// contextVersion. Its validator 3 is at genesis.
func startAboveProtocol2Stop(t *testing.T, contextVersion types.ContextVersion, tip int) *testCluster {
	cluster := newStoppedCluster(t, types.Protocol1)
	storeProtocol2Stop(t, cluster.fixture, contextVersion, tip, cluster.nodes[:3])
	for index := range cluster.nodes {
		cluster.start(index)
	}
	return cluster
}

// storeProtocol2Stop writes the chain of startAboveProtocol2Stop to the stores of nodes, which are stopped.
func storeProtocol2Stop(t *testing.T, fixture *chaintest.Fixture, contextVersion types.ContextVersion, tip int, nodes []*testNode) {
	state := fixture.NewState()
	proposal := fixture.NewProposal("upgrade", nil, &action.ScheduleStop{Height: protocol2StopHeight, Upgrade: types.Protocol2Upgrade})
	results := []*chain.Result{chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "upgrade", proposal))}
	for len(results) < tip {
		state.AdoptCommittedProtocol(types.Context{Version: contextVersion})
		results = append(results, chaintest.CommitBatches(state))
	}
	storeResults(t, results, nodes)
}

// storeResults commits the blocks of results in the stores of nodes, which are stopped. It stores no confirm.
func storeResults(t *testing.T, results []*chain.Result, nodes []*testNode) {
	for _, node := range nodes {
		node.changeStore(t, func(blockStore *store.Store) (err error) {
			for _, result := range results {
				header := result.Block.Header
				certificate := chaintest.SignStatement(result.View, header.GetStatement(types.Precommit, 0), 0, 1, 2).GetCertificate()
				commit := store.Commit{Header: header, Certificate: certificate, NextContext: result.NextView.Context, Results: result.Results.Encode()}
				err = errors.Join(err, blockStore.AppendBlock(result.Block), blockStore.AppendCommit(commit))
			}
			return err
		})
	}
}

func TestCatchUpPassesAProtocol2StopThatWasExecutedInProtocol1(t *testing.T) {
	const tip = 5
	for _, contextVersion := range []types.ContextVersion{types.ContextVersion2, types.ContextVersion1} {
		cluster := startAboveProtocol2Stop(t, contextVersion, tip)
		cluster.waitUntil(time.Minute, "catch-up ends below the tip", func() bool { return cluster.nodes[3].replica.State.GetView().GetHeight() > tip })
	}
}

func TestLastBlockAtAProtocol2StopIsNotExecutedInAnotherProtocol(t *testing.T) {
	cluster := startAboveProtocol2Stop(t, types.ContextVersion1, protocol2StopHeight)
	state := cluster.nodes[3].replica.State
	if cluster.scheduler.RunUntil(time.Minute, func() bool { return state.GetView().Context.Version != types.ContextVersion1 }) {
		t.Fatal("the block at the stop was executed in protocol 2, expected protocol 1")
	}
	if height := state.GetView().GetHeight(); height != protocol2StopHeight {
		t.Fatalf("the node waits at height %d, expected %d", height, protocol2StopHeight)
	}
}

// startBelowALyingSource returns a chain at tip that has passed the stop in protocol 1. Validator 3 has heard only from validator 0,
// which serves the certified block of the stop as its last one, with a false next context.
func startBelowALyingSource(t *testing.T, tip int) *testCluster {
	cluster := newStoppedCluster(t, types.Protocol1)
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion2, protocol2StopHeight, cluster.nodes[:1])
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion1, tip, cluster.nodes[1:3])
	cluster.start(0)
	cluster.start(3)
	cluster.scheduler.RunFor(10 * time.Second)
	return cluster
}

func TestLyingSourceDoesNotSelectProtocol2AtAPassedStop(t *testing.T) {
	const tip = 5
	cluster := startBelowALyingSource(t, tip)
	cluster.cutPower(0)
	cluster.start(1)
	cluster.start(2)
	cluster.waitUntil(time.Minute, "catch-up ends below the tip", func() bool { return cluster.nodes[3].replica.State.GetView().GetHeight() > tip })
}

func TestLyingSourceDoesNotSelectProtocol2AtAStopThatIsTheLastHeight(t *testing.T) {
	cluster := startBelowALyingSource(t, protocol2StopHeight)
	cluster.start(1)
	cluster.start(2)
	cluster.scheduler.RunFor(time.Minute)
	if context := cluster.nodes[3].replica.State.GetView().Context; context.Version != types.ContextVersion1 {
		t.Fatalf("the context of height %d is of protocol 2, expected protocol 1", context.Height)
	}
}

func TestLyingSourceBeforeAQuorumStoresTheStopDoesNotSelectProtocol2(t *testing.T) {
	const tip = 5
	cluster := newStoppedCluster(t, types.Protocol1)
	// Validator 0 serves the certified block with a false next context, and validator 1 has not stored that block yet.
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion2, protocol2StopHeight, cluster.nodes[:1])
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion1, protocol2StopHeight-1, cluster.nodes[1:2])
	node := cluster.nodes[3]
	for _, index := range []int{0, 1, 3} {
		cluster.start(index)
	}
	getHeight := func() types.Height { return node.replica.State.GetView().GetHeight() }
	cluster.scheduler.RunUntil(10*time.Second, func() bool { return getHeight() > protocol2StopHeight })

	// Validator 2 serves the chain that the quorum then continues in protocol 1.
	cluster.cutPower(0, 1)
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion1, tip, cluster.nodes[2:3])
	cluster.start(2)
	cluster.waitUntil(time.Minute, "catch-up ends below the tip", func() bool { return getHeight() > tip })
}

// testStopHeight is far enough from genesis that state sync overtakes catch-up.
const testStopHeight = 500

// startClusterAboveAStop returns a chain whose validator 3 has been down since genesis, and whose others have passed a stop.
func startClusterAboveAStop(t *testing.T) *testCluster {
	cluster := newTestCluster(t, 4)
	cluster.cutPower(0, 1, 2, 3)
	for index := range 3 {
		cluster.nodes[index].completedUpgrades = []string{"v2"}
		cluster.start(index)
	}
	node := cluster.nodes[0]
	cluster.waitUntil(time.Minute, "no height 2", func() bool { return node.replica.GetStatus().Position.Height >= 2 })
	proposal := cluster.fixture.NewProposal("stop", nil, &action.ScheduleStop{Height: testStopHeight, Upgrade: "v2"})
	chaintest.Must(0, submitBatch(node.replica, cluster.fixture.SignAction(chaintest.GetSigners(0)[0], 1, "stop", proposal)))
	cluster.waitUntil(time.Hour, "the stop is not passed", func() bool { return node.replica.GetStatus().Position.Height > testStopHeight+10 })
	if directory, _ := node.replica.State.GetDirectory(); directory.Stop.Height != testStopHeight {
		t.Fatalf("the stop is at height %d, expected %d", directory.Stop.Height, testStopHeight)
	}
	return cluster
}

// A node's data does not show whether it has executed the heights above a stop, or a restore has written them.
func TestNodeAboveAnUndeclaredStopIsStopped(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := startClusterAboveAStop(t)
	cluster.cutPower(0, 1, 2)
	for index, isFollower := range []bool{false, true} {
		node := cluster.nodes[index]
		node.completedUpgrades, node.isFollower = nil, isFollower
		if cluster.start(index); !node.replica.State.GetView().IsStopped {
			t.Errorf("with isFollower %v, the node runs above the stop without upgrade v2", isFollower)
		}
	}
}

func TestStopThatStateSyncHasSkippedOutlastsARestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := startClusterAboveAStop(t)
	node := cluster.nodes[3]
	node.expectedHalt = chain.ErrInvalidBlock
	cluster.start(3)
	getHeight := func() types.Height { return node.replica.State.GetView().GetHeight() }
	cluster.waitUntil(time.Minute, "no state sync above the stop", func() bool { return getHeight() > testStopHeight })
	for _, completedUpgrades := range [][]string{nil, {"v2"}} {
		cluster.cutPower(3)
		node.completedUpgrades = completedUpgrades
		cluster.start(3)
		if isStopped := node.replica.State.GetView().IsStopped; getHeight() <= testStopHeight || isStopped != (completedUpgrades == nil) {
			t.Fatalf("with the upgrades %v, IsStopped is %v at height %d", completedUpgrades, isStopped, getHeight())
		}
	}
}

func TestHaltAtAStopNamesTheUpgradeAndNoInvalidBlock(t *testing.T) {
	slowtest.SkipIfShort(t)
	cluster := startClusterAboveAStop(t)
	node := cluster.nodes[3]
	node.expectedHalt = chain.ErrInvalidBlock
	cluster.start(3)
	cluster.waitUntil(time.Minute, "the node does not halt", func() bool { return node.replica.GetStatus().HaltCause != nil })
	if text := node.replica.GetStatus().HaltCause.Error(); strings.Contains(text, "invalid") || !strings.Contains(text, `["v2"]`) {
		t.Fatalf("the cause is %q, expected only the missing upgrade", text)
	}
}
