package replica_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/node/replica"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/crashfs"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// findPassedStopAfterRestore restores a follower as an earlier release does, and returns an error if it then runs above the stop.
// The restore imports blockCount blocks after its last sync.
func findPassedStopAfterRestore(t *testing.T, isDirectoryNew bool, blockCount types.Height) error {
	cluster := startClusterAboveAStop(t)
	source, node := cluster.nodes[0].replica, cluster.nodes[3]
	if isDirectoryNew {
		node.disk = crashfs.New()
	}
	tip := source.State.GetView().GetHeight() - 1
	// The restore of an earlier release stores a snapshot and its tip, but no store.SkippedStopFileName.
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

func TestFollowerThatAnEarlierReleaseRestoredIntoANewDirectoryDoesNotPassAStop(t *testing.T) {
	if err := errors.Join(findPassedStopAfterRestore(t, true, 0), findPassedStopAfterRestore(t, true, 1)); err != nil {
		t.Fatal(err)
	}
}

func TestFollowerThatAnEarlierReleaseRestoredDoesNotPassAStop(t *testing.T) {
	if err := errors.Join(findPassedStopAfterRestore(t, false, 0), findPassedStopAfterRestore(t, false, 2)); err != nil {
		t.Fatal(err)
	}
}

func TestFollowerThatAnEarlierReleaseRestoredHeightByHeightDoesNotPassAStop(t *testing.T) {
	knownissue.ExpectFailure(t, "update-stops-above-passed-stop", findPassedStopAfterRestore(t, false, 1))
}

func TestSurveyBeforeAQuorumStoresTheStopDoesNotSelectProtocol2(t *testing.T) {
	const tip = 5
	cluster := newStoppedCluster(t, types.Protocol1)
	// Validator 0 serves the certified block with a false next context, and validator 1 has not stored that block yet.
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion2, protocol2StopHeight, cluster.nodes[:1])
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion1, protocol2StopHeight-1, cluster.nodes[1:2])
	node := cluster.nodes[3]
	node.expectedHalt = replica.ErrStateDiverged
	for _, index := range []int{0, 1, 3} {
		cluster.start(index)
	}
	getHeight := func() types.Height { return node.replica.State.GetView().GetHeight() }
	cluster.scheduler.RunUntil(10*time.Second, func() bool { return getHeight() > protocol2StopHeight })

	// Validator 2 serves the chain that the quorum then continues in protocol 1.
	cluster.cutPower(0, 1)
	storeProtocol2Stop(t, cluster.fixture, types.ContextVersion1, tip, cluster.nodes[2:3])
	cluster.start(2)
	var violation error
	if !cluster.scheduler.RunUntil(time.Minute, func() bool { return getHeight() > tip }) {
		if node.replica.State.GetView().Context.Version == types.ContextVersion1 {
			t.Fatalf("catch-up ends at height %d in protocol 1, expected %d", getHeight(), tip+1)
		}
		violation = fmt.Errorf("the node has executed the stop in protocol 2 and stays at height %d, expected %d", getHeight(), tip+1)
	}
	knownissue.ExpectFailure(t, "passed-stop-executes-in-protocol-2", violation)
}
