package api

import (
	"context"
	"io"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"github.com/zuvaro-exchange-union/zuvaro/internal/node/fairshare"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/history"
	"github.com/zuvaro-exchange-union/zuvaro/internal/storage/store"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/chaintest"
	"github.com/zuvaro-exchange-union/zuvaro/internal/testkit/historygen"
	zuvarov1 "github.com/zuvaro-exchange-union/zuvaro/proto/zuvaro/v1"
	"github.com/zuvaro-exchange-union/zuvaro/types"
)

func TestSilentArchiveDelaysNoCallThatDoesNotNeedIt(t *testing.T) {
	node := startTestNode(t, func(node *testNode, dependencies *Dependencies) {
		dependencies.History = history.New(history.Config{Store: node.store.GetFullHistory(), RequestConfirm: node.requestConfirm})
		node.serverConfig.changeShares = func(config *fairshare.Config) {
			for _, lane := range []fairshare.Lane{paymentLane, readLane, blockLane} {
				config.Lanes[lane] = fairshare.LaneConfig{SlotCount: 1, AnonymousSlotCount: 1}
			}
		}
	})
	node.commitRandomHistory(12)
	node.check(node.dependencies.Index.WaitUntilCovered(t.Context(), 12))
	started, resumed := make(chan struct{}, 16), make(chan struct{})
	node.store.SetArchive(historygen.SilentArchive(func() {
		started <- struct{}{}
		<-resumed
	}))
	node.check(node.store.Prune(7))
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(resumed)
	for _, read := range []func(){
		func() {
			_, _ = node.chain.GetCommit(context.Background(), connect.NewRequest(&zuvarov1.GetCommitRequest{Height: 1}))
		},
		func() {
			_, _ = callMethod(node.ledger.GetTransfer, &zuvarov1.GetTransferRequest{Position: &zuvarov1.Position{Height: 2}}, node.signFirmToken(1))
		},
		func() {
			_, _ = callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: node.Genesis.Firms[2].Name, Cursor: &zuvarov1.Position{Height: 3}}, node.signFirmToken(2))
		},
	} {
		readers.Go(read)
		<-started
	}
	token := node.signFirmToken(0)
	chaintest.Must(callMethod(node.chain.GetStatus, &zuvarov1.GetStatusRequest{}, token))
	chaintest.Must(callMethod(node.query.ReadFeed, &zuvarov1.ReadFeedRequest{Firm: node.Genesis.Firms[0].Name, Cursor: &zuvarov1.Position{Height: 8}}, token))
	commit := chaintest.Must(callMethod(node.chain.GetCommit, &zuvarov1.GetCommitRequest{Height: 9}, token))
	chaintest.Must(callMethod(node.query.GetStatement, &zuvarov1.GetStatementRequest{StartTimeMs: commit.BlockTimeMs}, token))
}

// failingArchive fails every read as a broken connection does.
type failingArchive struct{ store.Archive }

func (failingArchive) ReadCommit(types.Height) (*store.Commit, error) {
	return nil, io.ErrUnexpectedEOF
}

func TestFailedReadOfTheArchiveIsNoInternalError(t *testing.T) {
	node := startTestNode(t, func(n *testNode, dependencies *Dependencies) {
		dependencies.History = history.New(history.Config{Store: n.store.GetFullHistory(), RequestConfirm: n.requestConfirm})
	})
	for range 4 {
		node.commitBatches()
	}
	node.store.SetArchive(failingArchive{})
	node.check(node.store.Prune(1))
	_, err := node.chain.GetCommit(t.Context(), connect.NewRequest(&zuvarov1.GetCommitRequest{Height: 1}))
	if connect.CodeOf(err) != connect.CodeUnavailable {
		t.Fatalf("the error is %v, expected code unavailable", err)
	}
}
