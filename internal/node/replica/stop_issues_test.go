package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/action"
	"github.com/zuvaro-exchange-union/zuvaro/internal/base/vfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/archive"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/modelscheme"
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

// Restore writes no marker of a skipped stop, so a node with a signer record seems to have run above it.
func TestRestoreFromAnArchiveDoesNotPassAStop(t *testing.T) {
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
	node.expectedHalt = chain.ErrInvalidBlock
	cluster.start(3)
	var violation error
	if cluster.scheduler.RunUntil(time.Minute, func() bool { return node.replica.GetStatus().IsVoting && node.confirmed > testStopHeight+10 }) {
		violation = fmt.Errorf("a validator without upgrade v2 votes at height %d, above the stop at %d", node.replica.GetStatus().Position.Height, testStopHeight)
	}
	knownissue.ExpectFailure(t, "restore-passes-upgrade-stop", violation)
}

// catchUpAcrossProtocol2Stop lets validator 3 catch up from genesis with a chain that has executed the stop of
// types.Protocol2Upgrade with a context of contextVersion. It returns an error unless the validator reaches the tip.
func catchUpAcrossProtocol2Stop(t *testing.T, contextVersion types.ContextVersion) error {
	const stopHeight, tip = 3, 5
	cluster := newTestCluster(t, 4)
	cluster.cutPower(0, 1, 2, 3)
	fixture := cluster.fixture
	fixture.Genesis.Version = uint8(types.Protocol1)
	fixture.ChainID = fixture.Genesis.GetChainID()
	state := fixture.NewState()
	proposal := fixture.NewProposal("upgrade", nil, &action.ScheduleStop{Height: stopHeight, Upgrade: types.Protocol2Upgrade})
	results := []*chain.Result{chaintest.CommitBatches(state, fixture.SignAction(chaintest.GetSigners(0)[0], 0, "upgrade", proposal))}
	for len(results) < tip {
		state.AdoptCommittedProtocol(types.Context{Version: contextVersion})
		results = append(results, chaintest.CommitBatches(state))
	}
	for index, node := range cluster.nodes {
		node.disk = crashfs.New()
		if err := replica.CreateSignerRecord(node.disk, "data", store.Options{LogID: 1}); err != nil {
			t.Fatal(err)
		}
		if index < 3 {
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
	lagging := cluster.nodes[3]
	lagging.expectedHalt = replica.ErrStateDiverged
	for index := range cluster.nodes {
		cluster.start(index)
	}
	if !cluster.scheduler.RunUntil(time.Minute, func() bool { return lagging.replica.State.GetView().GetHeight() > tip }) {
		return fmt.Errorf("catch-up ends at height %d of %d, with the stop at %d", lagging.replica.State.GetView().GetHeight()-1, tip, stopHeight)
	}
	return nil
}

// Catch-up executes a block before it knows the next context, which shows the protocol that a quorum has used.
func TestCatchUpPassesAProtocol2StopThatWasExecutedInProtocol1(t *testing.T) {
	if err := catchUpAcrossProtocol2Stop(t, types.ContextVersion2); err != nil {
		t.Fatalf("on a chain that has upgraded: %v", err)
	}
	knownissue.ExpectFailure(t, "passed-stop-blocks-catch-up", catchUpAcrossProtocol2Stop(t, types.ContextVersion1))
}
