package replica_test

import (
	"errors"
	"testing"
	"time"

	"github.com/zuvaro-exchange-union/zuvaro/internal/core/chain"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/knownissue"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

// A successor chain takes over such a block. A receipt needs its confirm certificate, or the commit of its child.
func TestLastBlockOfAChainThatLostItsQuorumGetsAReceipt(t *testing.T) {
	cluster := newStoppedCluster(t, types.Protocol5)
	storeResults(t, []*chain.Result{chaintest.CommitBatches(cluster.fixture.NewState())}, cluster.nodes[:2])
	cluster.startNodes(0, 1)
	survivor := cluster.nodes[0].replica
	survivor.RequestConfirm(1)
	if cluster.scheduler.RunFor(time.Minute); survivor.Store.GetTip() != 1 {
		t.Fatalf("the tip is %d, expected 1", survivor.Store.GetTip())
	}
	var violation error
	if chaintest.Must(survivor.Store.ReadConfirm(1)) == nil {
		violation = errors.New("the committed block has neither a confirm certificate nor a child")
	}
	knownissue.ExpectFailure(t, "last-block-of-lost-chain-has-no-receipt", violation)
}
